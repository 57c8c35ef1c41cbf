//go:build faults && linux

package openbug

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// A script exits with one of these, or else its own rig has failed.
const (
	systemDidRight = 0
	bugShowed      = 1
)

const (
	root = "../../.."
	// tries allows for a busy machine, on which a script can miss the moment that its case needs.
	tries      = 3
	longestRun = 15 * time.Minute
)

// Each script shows one bug on real processes. testdata/README.md explains the files beside it.
func TestOpenScripts(t *testing.T) {
	kestrel := filepath.Join(t.TempDir(), "kestrel")
	if output, err := exec.Command("go", "build", "-C", root, "-o", kestrel, "./cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, script := range must.Get(filepath.Glob("testdata/*/*/repro")) {
		folder := filepath.Dir(script)
		if _, err := os.Stat(filepath.Join(folder, "mended")); err == nil {
			continue
		}
		t.Run(filepath.Base(folder), func(t *testing.T) {
			t.Parallel()
			if commit, err := os.ReadFile(filepath.Join(folder, "release")); err == nil && exec.Command("git", "cat-file", "-e", strings.TrimSpace(string(commit))).Run() != nil {
				t.Skip("this copy of the source has no history to build that release from")
			}
			_, notRacy := os.Stat(filepath.Join(folder, "racy"))
			for try := 1; ; try++ {
				switch code, output := run(t, script, kestrel); {
				case code == bugShowed:
					Expect(t, errors.New(output[strings.LastIndex(output, "\n")+1:]))
				case code == systemDidRight && notRacy == nil:
					t.Log("the race went the right way this time")
				case try < tries:
					t.Logf("try %d ended with code %d", try, code)
					continue
				case code == systemDidRight:
					Expect(t, nil)
				default:
					t.Errorf("the script could not run its case, and ended with code %d:\n%s", code, output)
				}
				return
			}
		})
	}
}

func run(t *testing.T, script, kestrel string) (code int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), longestRun)
	defer cancel()
	cmd := exec.CommandContext(ctx, must.Get(filepath.Abs(script)))
	cmd.Dir, cmd.Env, cmd.WaitDelay = root, append(os.Environ(), "KESTREL="+kestrel), 5*time.Second
	// In a group of its own, so that no node outlives the script.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	printed, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // it fails if none is left
	return cmd.ProcessState.ExitCode(), strings.TrimSpace(string(printed))
}
