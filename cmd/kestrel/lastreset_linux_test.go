package main

import (
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAMemberKeepsItsLastResetWhereARebootLeavesIt(t *testing.T) {
	m := newLoneMember(t)
	m.startAlone()
	devnettest.Eventually(t, "a removal", func() bool {
		_, err := m.client.Remove(t.Context(), m.Token, m.Genesis.Validators[0].Key)
		return err == nil
	})
	devnettest.Eventually(t, "a copy of its reset", func() bool { return len(must.Get(filepath.Glob(m.cache+"/kestrel/reset-*"))) > 0 })
}

const oneReset = `
cluster = {validators = 1, epoch = "2s"}
expect.resets = 1
timeline.steps = [
  {at = "epoch", do = "hold-proofs"}, {do = "register", nodes = "0", stake = 200},
  {at = "deadline", do = "release-proofs"}, {at = "anchored", do = "wait"},
]`

// With the same seed, a member that found that note would wait for a set which this run has yet to seat.
func TestAScenarioLeavesNoNoteOfItsReset(t *testing.T) {
	cluster(t)
	file, cache := filepath.Join(t.TempDir(), "reset.toml"), t.TempDir()
	must.Pass(t, os.WriteFile(file, []byte(oneReset), 0o600))
	run := kestrel(t, "scenario", file)
	run.Env = append(run.Environ(), "XDG_CACHE_HOME="+cache)
	if out, err := run.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if left := must.Get(filepath.Glob(cache + "/kestrel/*")); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
