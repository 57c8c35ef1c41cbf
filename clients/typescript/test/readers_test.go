package test

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestLongAnswersAndSlowLinks(t *testing.T) {
	t.Parallel()
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "--import", filepath.Join(esbuild(t, "readers.ts", "--out-extension:.js=.mjs"), "readers.mjs"), "--eval",
		`for (const [name, run] of Object.entries(cases)) await run(AbortSignal.timeout(20_000)).catch((error) => console.log(name + ": " + error))`)
	if failures, err := node.CombinedOutput(); err != nil || len(failures) > 0 {
		t.Errorf("%v\n%s", err, failures)
	}
}
