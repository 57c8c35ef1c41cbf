package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// witnessed is running, on a machine that keeps a trace.
func witnessed(t *testing.T, joinerStake chain.Stake) (*restart, []*validator) {
	r, _, all := running(t, joinerStake)
	r.end()
	r.cfg.Group.Dir = disk.NewMemory()
	r.reboot()
	r.launch()
	r.poll(all...)
	r.signsAfter(0, true)
	return r, all
}

func (r *restart) reboot() { r.cfg.Group.Witness = disk.NewMemory() }

func (r *restart) copyOfHome() Config {
	copied := r.cfg
	copied.Dir, copied.Group.Dir = r.cfg.Dir.(*disk.Memory).Clone(), r.cfg.Group.Dir.(*disk.Memory).Clone()
	return copied
}

// nameRoll has validators poll with the last roll call that they answered, and read nothing.
func (r *restart) nameRoll(roll chain.Hash, validators ...*validator) {
	for _, v := range validators {
		r.get(remote.Holding{Len: v.log.Len(), Saved: v.log.Len(), Hash: v.log.Hash(), Roll: roll}.SignedBy(r.ID, r.Key(v.number)).Path())
	}
}

// foundersResume has a joiner with nearly all the stake never start, and leave an epoch later. A second reset should give the
// founders the chain back. The anchor is down for 2 s, from some time after that leave. The first deadline is 30 s after it.
func foundersResume(t *testing.T, after time.Duration, meanwhile func(*restart)) (resumed bool) {
	synctest.Test(t, func(t *testing.T) {
		r, all := witnessed(t, 10_000)
		founders, roll := all[:4], r.roll()
		r.keepPolling(90*time.Second, founders...)
		must.Get(r.register([]chain.Registration{r.Registration(4, 0, 1)}))
		r.keepPolling(after, founders...)
		r.end()
		time.Sleep(2 * time.Second)
		meanwhile(r)
		r.launch()
		r.nameRoll(roll, founders...)
		r.keepPolling(5*time.Minute, founders...)
		resumed = founders[0].log.Required() == 2
	})
	return resumed
}

func TestARestartedAnchorWaitsForNoAbsentSet(t *testing.T) {
	if !foundersResume(t, 29*time.Second, func(*restart) {}) {
		t.Error("the anchor waits for the joiner")
	}
}

func TestATraceVouchesForNoHomeThatLacksAFinalBlock(t *testing.T) {
	// Each returns the last roll call that the founders answered.
	for name, goOn := range map[string]func(r *restart, all []*validator) chain.Hash{
		"the anchor ran on": func(r *restart, _ []*validator) chain.Hash { return r.roll() },
		"a copy ran on another machine": func(r *restart, all []*validator) chain.Hash {
			r.end()
			r.reboot()
			r.launch()
			r.nameRoll(r.roll(), all[:4]...)
			return r.roll()
		},
		"and the founders have lost their answers to it": func(r *restart, all []*validator) chain.Hash {
			before := r.roll()
			r.end()
			r.reboot()
			r.launch()
			r.nameRoll(r.roll(), all[:4]...)
			return before
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, all := witnessed(t, 10_000)
				old := r.copyOfHome()
				roll := goOn(r, all)
				r.anchorAResetWith(all[4])
				for range 2 { // the second start matches the trace of the first
					r.end()
					r.cfg = old
					r.launch()
					r.nameRoll(roll, all[:4]...)
					r.keepPolling(time.Minute, all[:4]...)
					r.signsAfter(0, false)
				}
			})
		})
	}
}
