package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// Seven joiners hold 37% of the stake. One gets the state after 2 s, which makes a quorum, and the rest get nothing.
// They still have their turns, before and after that moment.
func TestColdProposersLoseNoRound(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	shape := func(p *plan) {
		slowToReplay(p)
		p.validators, p.spares, p.lateSpares, p.maxValidators, p.signatureTime = 12, 7, 7, 19, time.Millisecond
	}
	var lost uint64
	var longest, total time.Duration
	const seeds = 8
	for seed := range uint64(seeds) {
		once(t, seed, shape, func(w *world) {
			c := w.coldThirdAfter(2, usualStake)
			var open bool
			w.drop(func(_, to *node, m *wire.Message) bool {
				return slices.Contains(c.joiners, to) && (m.Batch != nil || (m.Piece != nil && (!open || to != c.joiners[0])))
			})
			each(c.joiners, (*node).start)
			w.within(commitLimit, "all vote", func() bool {
				return w.model.head().Height > w.model.current().base.Height+1 && !slices.ContainsFunc(c.joiners, func(n *node) bool { return !n.process.replica.Ready.State().Voting })
			})
			w.commitBlocks(1)
			w.awaitLevel(c.warm[0], time.Second)
			rounds := func() uint64 { return c.warm[0].process.replica.Status().Counters.ExtraRounds }
			before := rounds()
			w.runFor(w.dice.span(0, time.Second))
			open = true
			w.within(commitLimit, "a joiner has the state", func() bool {
				_, borrowed := c.joiners[0].process.store.Loan()
				return borrowed
			})
			ready := w.now
			c.awaitFreshBatch(commitLimit)
			lost += rounds() - before
			longest, total = max(longest, w.now.Sub(ready)), total+w.now.Sub(ready)
		})
	}
	t.Logf("from a ready quorum to a fresh batch: %s on average and %s at most, with %d rounds lost", total/seeds, longest, lost)
	if lost > 0 {
		t.Errorf("%d rounds were lost", lost)
	}
}

// The owners go on spreading while the joiners fetch the state, which takes 3 s. No such run can be confirmed unless
// the joiners get it later.
func TestRunsThatJoinersMissedWaitForNoRecall(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const fetching, limit = 3 * time.Second, 2 * time.Second
	shape := func(p *plan) {
		slowToReplay(p)
		p.alwaysBusy, p.maxBatch, p.signatureTime, p.rich, p.paymentGap = true, 4096, 0, true, 24*time.Hour
	}
	for seed := range uint64(4) {
		once(t, seed, shape, func(w *world) {
			crowd := w.gatherCrowd()
			crowd.rate, crowd.overdrafts = 200, 0
			c := w.coldThirdAfter(2, usualStake)
			deadline := w.now
			var runs []byte
			w.drop(func(_, to *node, m *wire.Message) bool {
				if to == c.joiners[0] && w.now.Sub(deadline) < fetching {
					runs = append(runs, m.Run...)
				}
				return slices.Contains(c.joiners, to) && (m.Batch != nil || m.Piece != nil) && w.now.Sub(deadline) < fetching
			})
			each(c.joiners, (*node).start)
			c.awaitFreshBatch(commitLimit)
			w.runFor(limit)
			missed := slices.DeleteFunc(slices.Clone(crowd.orders), func(o *order) bool { return !bytes.Contains(runs, o.Signature[:]) })
			spread := len(missed)
			missed = slices.DeleteFunc(missed, func(o *order) bool { return o.paid })
			w.expect(spread > 0 && len(missed) == 0, "%d of the %d payments in those runs are unpaid %s after the first fresh batch", len(missed), spread, limit)
		})
	}
}
