//go:build faults

package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/devnet"
)

func TestABuildTwoVersionsAheadIsRefused(t *testing.T) {
	ahead := filepath.Join(t.TempDir(), "kestrel")
	runTool(t, "go", "build", "-o", ahead, "-ldflags", "-X harbor.example/kestrel/internal/base/release.ahead=2", ".")
	net := loneValidator(t)
	refused := func(command string, process int, flags ...string) {
		net.Process(process).Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		run := exec.CommandContext(ctx, ahead, append([]string{command, "--home", net.Home(process)}, flags...)...)
		out, err := run.CombinedOutput()
		if cancel(); run.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), "this build is too new") {
			t.Fatalf("the %s ended with %v:\n%s", command, err, out)
		}
	}
	refused("node", 0)
	refused("anchor", devnet.Anchor, "--alone")
}
