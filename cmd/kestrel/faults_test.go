//go:build faults

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/lastrelease"
)

// TestFaultScenarios plays every shipped scenario that no other test does, but for the benchmarks.
func TestFaultScenarios(t *testing.T) {
	cluster(t)
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	t.Run("rolling-upgrade to the next version", playUpgradeToNext)
	for _, name := range upgradeScenarios {
		t.Run(name+" from the last release", func(t *testing.T) {
			playUpgrade(t, name, lastrelease.Build(t), must.Get(os.Executable()))
		})
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".toml")
		if slices.Contains([]string{"demo", "brief", "query-storm"}, name) || strings.HasPrefix(name, "bench-") || slices.Contains(slices.Concat(smallScenarios, heavyScenarios, upgradeScenarios), name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "forced-withdrawal" {
				hostile := filepath.Join(t.TempDir(), "hostile")
				runTool(t, "go", "build", "-o", hostile, "../../internal/lab/hostile")
				playShipped(t, name, "--hostile-binary", hostile)
			} else if slices.Contains(slowPaced, name) {
				playShipped(t, name, "--block-interval", "1s")
			} else {
				playShipped(t, name)
			}
		})
	}
}

// slowPaced keep a block a second, as older chains do. At the default pace each takes up to three cores, and four run at once.
var slowPaced = []string{"cold-joiners", "crash-mid-rollback", "payout-workers", "registration-flood", "registration-flood-held"}

var upgradeScenarios = []string{"rolling-upgrade", "upgrade-fallback", "upgrade-late-holders"}

// heavyScenarios load 30,000 payments a second or more, which leaves no cores to share.
var heavyScenarios = []string{"fallback", "deep-restart", "burst"}

func TestHeavyScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	for _, name := range heavyScenarios {
		t.Run(name, func(t *testing.T) { playShipped(t, name) })
	}
}

// playUpgradeToNext goes from this build to one that speaks the next version.
func playUpgradeToNext(t *testing.T) {
	next := filepath.Join(t.TempDir(), "kestrel-next")
	runTool(t, "go", "build", "-o", next, "-ldflags", "-X harbor.example/kestrel/internal/base/release.ahead=1", ".")
	playUpgrade(t, "rolling-upgrade", must.Get(os.Executable()), next)
}

func playUpgrade(t *testing.T, name, from, to string) {
	t.Parallel()
	out, err := exec.CommandContext(t.Context(), to, "scenario", "../../scenarios/"+name+".toml", "--node-binary", from).CombinedOutput()
	if t.Log(string(out)); err != nil || strings.Contains(string(out), "nothing is switched on") {
		t.Fatalf("the scenario failed, or switched no version: %v", err)
	}
}
