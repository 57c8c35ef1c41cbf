package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Each node has too few payments to count as a pile, but together they are more than a proposer spells out.
func TestASurgeOnAQuietChainEntersTheNextBatch(t *testing.T) {
	t.Parallel()
	const validators, each = 12, 600
	shape := func(p *plan) {
		spreadingSet(p)
		p.validators, p.maxValidators, p.maxBatch, p.alwaysBusy, p.extraWallets = validators, validators, 20_000, false, validators
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(3)
		for i := range validators {
			w.payAt(w.nodes[i], payingWallets+i, each)
		}
		w.expectNextBatchOf(validators * each)
	})
}

// A hiccup makes payments wait, but nobody is refused, so the gaps that each node sees in a busy sender's nonces are filled at the others.
func TestABusySenderLosesNoBlockAfterAHiccup(t *testing.T) {
	t.Parallel()
	const validators, each, blocks = 6, 100, 3
	shape := func(p *plan) {
		spreadingSet(p)
		p.validators, p.maxValidators, p.extraWallets = validators, validators, validators+blocks
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(3)
		turn := w.awaitTurn(anyTurn)
		w.loseProposals(turn, 3)
		for i := range validators {
			w.payAt(w.nodes[i], payingWallets+i, 1)
		}
		began := w.now
		w.expectNextBatchOf(validators)
		w.expect(w.now.Sub(began) > 2500*time.Millisecond, "the hiccup took only %s", w.now.Sub(began))
		w.commitBlocks(2)
		for block := range blocks {
			for nonce := range uint64(each) {
				w.nodes[nonce%validators].process.submit(w.newPaymentFor(payingWallets+validators+block, nonce, longLife))
			}
			w.expectNextBatchOf(each)
		}
	})
}

// Runs pile up during a reset, and what the first fresh batch leaves out waits a whole interval more.
// A batch takes only runs that a quorum has confirmed, so the carry is held for that long.
func TestTheBatchThatEndsACarryTakesMoreThanAPart(t *testing.T) {
	t.Parallel()
	if left := leftOutAfterACarry(t, 0, 300*time.Millisecond); left != 0 {
		t.Errorf("the first fresh batch left %d payments out", left)
	}
}

// Confirmations race a carry that nothing holds, and win about three times in four.
func TestRunsAreMostlyConfirmedBeforeAQuickCarryEnds(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const seeds, atLeast = 20, 12
	won := 0
	for seed := range uint64(seeds) {
		if leftOutAfterACarry(t, seed, 0) == 0 {
			won++
		}
	}
	if t.Logf("the first fresh batch took all in %d of %d seeds", won, seeds); won < atLeast {
		t.Errorf("want at least %d", atLeast)
	}
}

// leftOutAfterACarry posts 66,000 payments just after a deadline, and returns how many the first fresh batch lacks.
func leftOutAfterACarry(t *testing.T, seed uint64, hold time.Duration) (left int) {
	t.Helper()
	const validators, each = 6, 11_000
	shape := func(p *plan) {
		spreadingSet(p)
		p.validators, p.maxBatch, p.extraWallets, p.jobTime = validators, 1<<17, validators, time.Millisecond
	}
	once(t, seed, shape, func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(2)
		w.resetNow()
		w.runFor(20 * time.Millisecond) // a block of the old fork is due at the deadline, and must take none of them
		for i := range validators {
			w.payAt(w.nodes[i], payingWallets+i, each)
		}
		until := w.now.Add(hold)
		w.drop(func(_, _ *node, m *wire.Message) bool { return w.now < until && carries(m, chain.Precommit) })
		w.within(commitLimit, "the end of the carry", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		left = validators*each - int(w.model.batch(w.model.head().Tip.ID).header.Count)
	})
	return left
}

func TestTheBatchThatEndsACarryTakesWhatTheOldForkLeft(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const validators, each = 6, 11_000
	shape := func(p *plan) {
		spreadingSet(p)
		p.validators, p.maxBatch, p.extraWallets, p.jobTime = validators, 1<<17, validators, time.Millisecond
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool { return m.Proposal != nil && m.Proposal.Header.Fork == 0 }))
		for i := range validators {
			w.payAt(w.nodes[i], payingWallets+i, each)
		}
		w.runFor(time.Second)
		w.resetNow()
		began := w.now
		w.within(commitLimit, "the end of the carry", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		tip := w.model.batch(w.model.head().Tip.ID).header
		t.Logf("it committed %s after the deadline", w.now.Sub(began))
		w.expect(tip.Count == validators*each, "the first fresh batch holds %d payments", tip.Count)
	})
}

// Payments that reach their owners after the deadline need no hand-over, so they are in time as well.
func TestTheBatchThatEndsACarryTakesWhatOwnersGotAfterTheDeadline(t *testing.T) {
	t.Parallel()
	const validators, each = 6, 11_000
	shape := func(p *plan) {
		spreadingSet(p)
		p.validators, p.maxBatch, p.jobTime = validators, 1<<17, time.Millisecond
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		w.resetNow()
		w.runFor(20 * time.Millisecond) // a block of the old fork is due at the deadline, and must take none of them
		owned := map[chain.Key]bool{}
		for _, n := range w.nodes[:validators] {
			owned[w.payAt(n, w.senderOwnedBy(n, 0), each).From] = true
		}
		w.within(commitLimit, "the end of the carry", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		tip, taken := w.model.batch(w.model.head().Tip.ID).body, 0
		for i := range tip.Len() { // the check of progress may add a payment of its own
			if owned[tip.Payment(i).From] {
				taken++
			}
		}
		w.expect(taken == validators*each, "the first fresh batch holds %d of the payments", taken)
	})
}
