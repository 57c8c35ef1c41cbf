//go:build faults

package test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

func TestOpenANameThatIsSlowerThanThePatienceIsNeverReached(t *testing.T) {
	t.Parallel()
	out, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "--import", filepath.Join(esbuild(t, "readers.ts", "--out-extension:.js=.mjs"), "readers.mjs"), "--eval",
		`await askBySlowName(AbortSignal.timeout(8000)).catch((error) => console.log(String(error)))`).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if len(out) > 0 {
		err = errors.New(string(out))
	}
	openbug.Expect(t, err)
}
