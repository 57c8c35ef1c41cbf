package server

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// restoreOnSameMachine brings a reset that gives a joiner some stake, and restores a backup from before its registration. The machine's memory stays.
func restoreOnSameMachine(t *testing.T, stake chain.Stake, meanwhile func(*restart, *validator)) (*restart, []*validator) {
	r, dir, all := running(t, 1)
	memory := disk.NewMemory()
	restartOn := func(dir disk.Dir) {
		r.end()
		r = &restart{T: t, Chain: r.Chain, cfg: configOf(r.Chain, dir)}
		r.cfg.Memory = []disk.Dir{memory}
		r.launch()
	}
	restartOn(dir)
	r.keepPolling(5*time.Second, all...)
	backup := dir.Clone()
	must.Get(r.register([]chain.Registration{r.Registration(4, stake, 1)}))
	meanwhile(r, all[4])
	restartOn(backup)
	return r, all
}

func TestARestoredAnchorWaitsForTheSetOfAResetThatItRemembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var block chain.Header
		r, all := restoreOnSameMachine(t, 10_000, func(r *restart, joiner *validator) { block = r.anchorAResetWith(joiner) })
		if r.keepPolling(time.Minute, all[:4]...); r.isSigning() {
			t.Fatal("it signs on without the fork block, which was final")
		}
		if r.keepPolling(time.Minute, all...); !r.isSigning() {
			t.Error("it still signs nothing")
		}
		r.wantCheckpoint(block)
	})
}

func TestARememberedResetThatItsSetNeverSavedIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, all := restoreOnSameMachine(t, 2, func(r *restart, joiner *validator) { r.keepPolling(3*time.Minute, joiner) })
		if r.keepPolling(10*time.Second, all[:4]...); all[4].log.Fork() == 0 || !r.isSigning() {
			t.Errorf("after a lost reset to fork %d, it signs: %t", all[4].log.Fork(), r.isSigning())
		}
	})
}

func TestAResetGoesAheadThoughItCannotBeRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 10_000)
		r.end()
		cleared := disk.NewMemory()
		r = &restart{T: t, Chain: r.Chain, cfg: configOf(r.Chain, dir)}
		r.cfg.Memory = []disk.Dir{cleared}
		r.launch()
		r.keepPolling(5*time.Second, all...)
		cleared.SetHook(func(disk.Op, string) error { return fs.ErrNotExist })
		r.anchorAResetWith(all[4])
	})
}

func TestAloneGivesUpNoResetThatTheMachineRemembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, all := restoreOnSameMachine(t, 10_000, func(r *restart, joiner *validator) { r.anchorAResetWith(joiner) })
		rebooted := []disk.Dir{disk.NewMemory(), r.cfg.Memory[0]}
		for _, memory := range [][]disk.Dir{rebooted, nil} {
			r.end()
			r.cfg.Memory, r.cfg.Alone = memory, true
			r.launch()
			if r.keepPolling(time.Minute, all[:4]...); r.isSigning() != (memory == nil) {
				t.Fatalf("with %d folders, it signs: %t", len(memory), r.isSigning())
			}
		}
	})
}

func TestASecondHistorysResetHoldsNoTrueLogUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		backup, memory := dir.Clone(), []disk.Dir{disk.NewMemory()}
		r.keepPolling(70*time.Second, all[:4]...)
		r.end()
		r.cfg.Dir, r.cfg.Memory, r.cfg.Alone = backup, memory, true
		r.launch()
		must.Get(r.register([]chain.Registration{r.Registration(4, 10_000, 1)}))
		r.keepPolling(5*time.Minute, all[4])
		r.end()
		r.cfg.Dir, r.cfg.Alone = dir, false
		r.launch()
		if r.keepPolling(10*time.Second, all[:4]...); all[4].log.Fork() == 0 || !r.isSigning() {
			t.Errorf("after a second history with fork %d, it signs: %t", all[4].log.Fork(), r.isSigning())
		}
	})
}
