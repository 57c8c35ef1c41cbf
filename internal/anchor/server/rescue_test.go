package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/attendance"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// rescuable starts a chain with a final block. It returns the founders, and one more key.
func rescuable(t *testing.T, founders int) (*restart, *disk.Memory, []*validator) {
	c, dir := anchortest.New(founders, 12, 10*time.Minute), disk.NewMemory()
	r, all := &restart{T: t, Chain: c, cfg: configOf(c, dir)}, validatorsOf(c, founders+1)
	r.cfg.FirstProtocol = release.Suspensions
	r.launch()
	r.keepPolling(2*time.Second, all...)
	block := r.offer(all[0].log, 0)
	r.keepPolling(3*time.Second, all...)
	r.wantCheckpoint(block)
	return r, dir, all
}

// rescueBehind has witnesses poll until just before a rescue, and only the others read it.
func (r *restart) rescueBehind(witnesses, others []*validator) {
	r.Helper()
	fork := r.latest.Load().Log().Fork()
	r.keepPolling(attendance.RescueAfter-5*time.Second, slices.Concat(witnesses, others)...)
	r.keepPolling(8*time.Second, others...)
	if others[0].log.Fork() != fork+1 || witnesses[0].log.Fork() != fork {
		r.Fatalf("the witnesses are on fork %d, and the others on %d", witnesses[0].log.Fork(), others[0].log.Fork())
	}
}

func (r *restart) offerForkBlock(validators ...*validator) chain.Header {
	log := validators[0].log
	block, _ := log.ForkBlock(log.Fork())
	must.Get(r.prove([]chain.Certificate{r.Commit(log, block)}))
	r.keepPolling(3*time.Second, validators...)
	return block
}

// Those who were suspended are a quorum of the rescue's set, and share nobody with the old one. Deposits, claims and
// admissions wait for the same copies as a change of rules.
func TestNothingCountsAsSavedUntilWitnessesHaveTheRescue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all := rescuable(t, 10)
		voters, suspended := all[:4], all[4:10]
		r.keepPolling(attendance.RescueAfter+5*time.Second, voters...)
		r.wantCheckpoint(r.offerForkBlock(voters...))
		r.rescueBehind(voters[2:], suspended)

		r.saveAll(4, 5, 6, 7, 8, 9)
		r.approve(r.propose("block_interval", "2s", time.Second), 4, 5, 6, 7, 8, 9)
		r.keepPolling(3*time.Second, suspended...)
		if rules := r.rules(); rules.Copied || rules.InForce["block_interval"] == "2s" {
			t.Fatalf("a change has begun that a roll call of the old voters would lose: %+v", rules.Changes)
		}
		r.keepPolling(3*time.Second, all[2:10]...)
		if rules := r.rules(); !rules.Copied || rules.InForce["block_interval"] != "2s" {
			t.Errorf("the witnesses are not counted: %+v", rules.Changes)
		}
	})
}

// The rescue seats a joiner with nearly all the stake before its deadline, so a restored anchor does not wait for it.
func TestARescueThatChangesTheSeatsNeedsWitnessesOfTheOldOnes(t *testing.T) {
	for name, then := range map[string]func(r *restart, backup *disk.Memory, all []*validator, block chain.Header){
		"a restore loses nothing": func(r *restart, backup *disk.Memory, all []*validator, _ chain.Header) {
			final := r.latest.Load().Log().Checkpoint()
			r.end()
			r = startOn(r.T, r.Chain, backup, nil)
			r.keepPolling(10*time.Second, all[:4]...)
			r.signsAfter(0, true)
			r.wantCheckpoint(final)
		},
		"the witnesses save it": func(r *restart, _ *disk.Memory, all []*validator, block chain.Header) {
			r.keepPolling(3*time.Second, all[0], all[1], all[4])
			r.wantCheckpoint(block)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir, all := rescuable(t, 4)
				must.Get(r.register([]chain.Registration{r.Registration(4, 10_000, 0)}))
				r.poll(all...)
				backup := dir.Clone()
				r.rescueBehind(all[:2], all[4:])
				then(r, backup, all, r.offerForkBlock(all[4]))
			})
		})
	}
}
