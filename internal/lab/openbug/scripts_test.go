//go:build faults && linux

package openbug

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// Each testdata/GROUP/NAME/repro shows an open bug on real processes. It exits 1
// if the bug shows, 0 if the system does right, and 2 if it could not set the case up. A file named racy beside it says that either may come.
func TestOpenScripts(t *testing.T) {
	root, binary := must.Get(filepath.Abs("../../..")), filepath.Join(t.TempDir(), "kestrel")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../../../cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, script := range must.Get(filepath.Glob(filepath.Join(must.Get(filepath.Abs("testdata")), "*", "*", "repro"))) {
		t.Run(filepath.Base(filepath.Dir(script)), func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), script)
			run.Dir, run.Env = root, append(os.Environ(), "KESTREL="+binary)
			out, err := run.CombinedOutput()
			var wrong error
			if err != nil {
				out = bytes.TrimSpace(out)
				wrong = errors.New(string(out[bytes.LastIndexByte(out, '\n')+1:]))
			}
			_, absent := os.Stat(filepath.Join(filepath.Dir(script), "racy"))
			switch {
			case absent == nil:
				Racy(t, wrong)
			case run.ProcessState.ExitCode() == 0 || run.ProcessState.ExitCode() == 1:
				Expect(t, wrong)
			default:
				t.Fatalf("%v\n%s", err, out)
			}
		})
	}
}
