package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func spreadingSet(p *plan) {
	noWallets(p)
	p.validators, p.maxValidators, p.maxBatch, p.alwaysBusy, p.rich, p.latency = 20, 20, 4000, true, true, 70*time.Millisecond
	p.extraWallets = 200
}

// expectNoSetback fails if a round has failed or a batch was pulled whole since it was called.
func (w *world) expectNoSetback(mayPull ...*node) (check func()) {
	setbacks := func() (count uint64) {
		for _, n := range w.nodesWhere((*node).honest) {
			counters := n.process.replica.Status().Counters
			if count += counters.ExtraRounds; !slices.Contains(mayPull, n) {
				count += counters.BatchesPulled
			}
		}
		return count
	}
	before := setbacks()
	return func() { w.expect(setbacks() == before, "a round failed, or a batch was pulled whole") }
}

func TestARunShownToTheProposerAloneCostsNoRound(t *testing.T) {
	t.Parallel()
	play(t, 2, spreadingSet, func(w *world) {
		w.commitBlocks(2)
		turn := w.awaitTurn(anyTurn)
		origin, check := w.bystander(turn), w.expectNoSetback()
		// Nobody but the proposer can answer a pull, and it must not have to answer them all.
		served := 0
		defer w.drop(func(from, to *node, m *wire.Message) bool {
			if from == turn.proposer && len(m.Pulled) > 0 {
				served++
			}
			return from == origin && (len(m.Pulled) > 0 || (len(m.Run) > 0 && to != turn.proposer))
		})()
		w.runToDue(turn, -200*time.Millisecond)
		w.payAt(origin, w.senderOwnedBy(origin, 0), 100)
		w.expectNextBatchOf(100)
		took := w.now.Sub(turn.due)
		t.Logf("it committed %s after it was due", took)
		w.expect(took < 800*time.Millisecond && served < len(w.nodes)/3, "it took %s, and the proposer served %d pulls", took, served)
		w.runFor(300 * time.Millisecond)
		check()
	})
}

func TestARunGetsPastAFifthOfHostileRelays(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { spreadingSet(p); p.directBytes = 1 }, func(w *world) {
		w.commitBlocks(2)
		turn := w.awaitTurn(anyTurn)
		check, relayed := w.expectNoSetback(), 0
		defer w.drop(func(from, _ *node, m *wire.Message) bool {
			if m.Bundle != nil && m.Relay {
				relayed++
			}
			return from.index%5 == 0 && (len(m.Pulled) > 0 || (m.Shard != nil && !m.Relay))
		})()
		w.payAt(w.bystander(turn), w.senderOwnedBy(w.bystander(turn), 0), 100)
		w.expectNextBatchOf(100)
		took := w.now.Sub(turn.due)
		t.Logf("it committed %s after it was due", took)
		w.expect(relayed > 0 && took < 400*time.Millisecond, "it took %s, with %d shards", took, relayed)
		check()
	})
}

// countSendings counts the messages that carry a payment from its origin to a peer.
func (w *world) countSendings(origin *node, count *int) (stop func()) {
	return w.drop(func(from, _ *node, m *wire.Message) bool {
		if from == origin && (len(m.Run) > 0 || len(m.Payments) > 0 || len(m.Handed) > 0) {
			*count++
		}
		return false
	})
}

func TestRunsOutliveAFailedRound(t *testing.T) {
	t.Parallel()
	play(t, 2, spreadingSet, func(w *world) {
		w.commitBlocks(2)
		turn := w.awaitTurn(anyTurn)
		origin, sendings := w.bystander(turn), 0
		defer w.countSendings(origin, &sendings)()
		w.loseProposals(turn, 1)
		w.payAt(origin, w.senderOwnedBy(origin, 0), 100)
		w.expectNextBatchOf(100)
		w.expect(sendings == len(w.nodes)-1, "the origin sent %d messages", sendings)
	})
}

func TestTheProposerGetsPaymentsInOneHopWhenBlocksFollowAtOnce(t *testing.T) {
	t.Parallel()
	const payments = 100
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.maxValidators, p.blockInterval, p.latency, p.snapshotEvery = 10, 10, time.Millisecond, 70*time.Millisecond, 1000
		p.extraWallets, p.maxBatch, p.jobTime = payments, 4000, time.Millisecond
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(4)
		sent, waits := map[*payment]chain.Time{}, []time.Duration{}
		for i := range payments {
			w.after(time.Duration(i)*37*time.Millisecond, func() {
				pay := w.newPaymentFor(payingWallets+i, 0, longLife)
				w.nodes[i%len(w.nodes)].process.submit(pay)
				sent[pay] = w.now
			})
		}
		began, first := w.now, w.model.head().Height
		for len(waits) < payments {
			w.commitBlocks(1)
			for pay, at := range sent {
				if slices.ContainsFunc(pay.places, func(p place) bool { return p.batch.header.Ref() == w.model.head().Tip }) {
					waits = append(waits, w.now.Sub(at))
				}
			}
		}
		block, longest := w.now.Sub(began)/time.Duration(w.model.head().Height-first), slices.Max(waits)
		t.Logf("a block takes %s, and the longest wait is %s", block, longest)
		w.expect(longest < 2*block+w.plan.latency*3/2, "a payment waited %s, with blocks %s apart", longest, block)
	})
}

// A node that is a little too slow trails the chain by a batch or two for good, and so never holds the head's.
func TestANodeThatTrailsKeepsUsingRuns(t *testing.T) {
	t.Parallel()
	const blocks = 14
	// The fifth is next in line, so it is sent runs, and yet no block waits for it.
	once(t, 0, func(p *plan) { spreadingSet(p); p.validators, p.maxValidators = 5, 4 }, func(w *world) {
		w.commitBlocks(2)
		slow, trailed := w.nodesWhere(func(n *node) bool { return !w.members.latest().Has(n.id) })[0].process, 0
		for nonce := range uint64(blocks) {
			for sender := 1; sender < 4; sender++ {
				w.nodes[sender].process.submit(w.newPaymentFor(sender, nonce, longLife))
			}
			height, level := w.model.head().Height, false
			w.within(commitLimit, "a block", func() bool {
				s := slow.replica.Status()
				if slow.slowness = time.Second; s.HeadHeight > s.Height+2 {
					slow.slowness = 0
				}
				level = level || s.Height == s.HeadHeight
				return w.model.head().Height > height
			})
			if !level {
				trailed++
			}
		}
		c := slow.replica.Status().Counters
		slow.slowness = 0
		w.expect(trailed >= blocks-3 && c.RunsPulled+c.BatchesPulled == 0, "it trailed at %d blocks, and pulled %d runs and %d batches", trailed, c.RunsPulled, c.BatchesPulled)
	})
}
