package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

func onProtocol(protocol release.Protocol) func(*plan) {
	return func(p *plan) { forRevocation(p); p.protocol = protocol }
}

func TestVotersMakeEachInstalmentThemselvesOnceTheProtocolAllows(t *testing.T) {
	t.Parallel()
	for _, protocol := range []release.Protocol{release.Replays - 1, release.Replays} {
		once(t, 0, onProtocol(protocol), func(w *world) {
			r := w.revokePayments(80)
			r.startSlowly(100 * time.Millisecond)
			r.expectAllBack()
			replayed := w.counts["payment replayed"]
			w.expect((protocol < release.Replays && replayed == 0) || (protocol == release.Replays && replayed >= 80), "%d payments came in instalments", replayed)
			each(w.nodes[1:], func(n *node) {
				w.expect(statusOf(n).Counters.BatchesPulled == 0, "%s pulled %d batches", n, statusOf(n).Counters.BatchesPulled)
			})
		})
	}
}

// One voter hears of no orphan for a while, and seems to have read them all. The quorum needs it.
func TestAVoterThatLacksAnInstalmentsOrphansStopsNothing(t *testing.T) {
	t.Parallel()
	once(t, 0, forRevocation, func(w *world) {
		r := w.revokePayments(40)
		lacking, deaf, proposed := w.nodes[1], true, 0
		w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Proposal != nil && m.Proposal.Instalment != nil && m.Proposal.Instalment.Last > 0 {
				proposed++
			}
			if from == r.holder && to != lacking && m.Report != nil {
				w.transmit(lacking.process, to, &wire.Message{Report: &wire.Report{Fork: 1, Read: m.Report.Read}})
			}
			return deaf && (to == lacking || from == lacking) && m.Report != nil && len(m.Report.Orphans)+int(m.Report.Serves.To) > 0
		})
		w.nodes[4].kill()
		r.holder.start()
		other := w.smallPayment(1, 0)
		w.within(commitLimit, "an instalment is proposed", func() bool { return proposed > 0 })
		w.nodes[2].process.submit(other)
		w.within(35*time.Second, "another payment commits", func() bool { return w.hasCommitted(other) })
		deaf = false
		w.within(time.Minute, "all are back", func() bool { return len(w.committedPayments()) == len(r.revoked)+1 })
	})
}

// The holder stops for good in the middle.
func TestASilenceLastsAlikeAtAnyBlockInterval(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second} {
		once(t, 0, func(p *plan) {
			forRevocation(p)
			p.maxBatch, p.anchors = 8, 1
		}, func(w *world) {
			r := w.revokePayments(48)
			w.enact(chain.Settings{"block_interval": interval.String()}, 0)
			w.runFor(rulesLimit)
			r.startSlowly(2 * time.Second)
			w.within(time.Minute, "the replay begins", func() bool { return len(w.committedPayments()) > 0 })
			r.holder.kill()
			w.drop(func(from, _ *node, _ *wire.Message) bool { return from == r.holder })
			began := w.now
			w.within(time.Minute, "the pause ends", func() bool { return !w.isPaused() })
			took := w.now.Sub(began)
			w.expect(took >= documentedSilence-time.Second && took <= documentedSilence+3*time.Second, "with blocks each %s, it took %s", interval, took)
		})
	}
}

// The pause is the ledger's, so no node has to remember it.
func TestAPauseOutlastsEveryNodesRestart(t *testing.T) {
	t.Parallel()
	play(t, 2, forRevocation, func(w *world) {
		r := w.revokePayments(40)
		r.startSlowly(500 * time.Millisecond)
		w.within(commitLimit, "the replay begins", func() bool { return len(w.committedPayments()) > 0 })
		each(w.nodes, (*node).kill)
		each(w.nodes[1:], (*node).start)
		rival := r.revoked[len(r.revoked)-1-len(w.committedPayments())]
		rival.Amount++
		signed := w.signPayment(payingWallets, rival)
		w.within(commitLimit, "a node takes the rival", func() bool { return w.nodes[1].running() && w.nodes[1].process.submit(signed) })
		w.runFor(4 * time.Second)
		r.holder.start()
		r.expectAllBack()
	})
}

// The first holder has only the early blocks, and so only a lower certificate.
func TestALaterHolderExtendsTheArrears(t *testing.T) {
	t.Parallel()
	play(t, 2, blockedOrphans, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		first, second := w.smallPayment(1, 0), w.smallPayment(1, 1)
		w.commitApart(first)
		w.commitBlocks(2)
		w.nodes[3].kill()
		w.commitApart(second)
		w.commitBlocks(2)
		each(w.nodes[:3], (*node).cutPower)
		w.replaceSet()
		release()
		w.awaitReset()
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
		for i, pay := range []*payment{first, second} {
			w.nodes[3-i].start()
			w.within(time.Minute, "its payment is back", func() bool { return w.hasCommitted(pay) })
			w.runFor(30 * time.Second)
		}
	})
}

// The chain is on protocol 7 when the holder returns, and a payment still waits when 8 is switched on.
func TestTheReplayTakesUpOrphansFromBeforeItsProtocol(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { blockedOrphans(p); p.protocol, p.anchors = release.Replays-1, 1 }, func(w *world) {
		b := w.blockAPayment()
		b.awaitBlocked()
		w.enact(chain.Settings{"protocol": "8"}, 0)
		w.within(anchoringLimit, "the ledger has arrears", func() bool { return w.counts["a batch replayed"] > 0 })
		b.fillThenRival()
		b.expectNoRivalWins()
	})
}

// The tenant's wallet posts the rent again while no node in reach has the wage.
func TestAnOrderThatIsSentAgainWaitsForTheOldSet(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		once(t, 0, blockedOrphans, func(w *world) {
			w.wallets.stopped = true
			release := w.holdProofs()
			wage, _ := w.twoSpends()
			w.commitApart(wage)
			order := w.debtOf(2, "rent", w.now.Seconds(), nil)
			rent := w.signOrder(order, order.Pay(w.genesis.FeeAccount, openingBalance+100, 0, w.now.Seconds()))
			w.commitApart(rent)
			holders := w.resetWithoutHolders(release)
			w.within(time.Minute, "a node takes it again", func() bool { return w.nodes[4].process.submit(rent) })
			w.runFor(7 * time.Minute)
			w.expect(!w.entered(rent), "it has entered ahead of its money")
			if !returns {
				w.within(chain.OrderLife-6*time.Minute, "it is dropped", func() bool { return statusAt(w.nodes[4], rent).Status == chain.StatusDropped })
				return
			}
			holders[0].start()
			w.within(time.Minute, "it enters", func() bool { return w.entered(rent) })
			w.expect(w.hasPaid(rent), "it has failed")
		})
	}
}

// An orphan takes the follower's uplink for 10 s, and its pleas wait behind that.
func TestAFollowerKeepsTheUpstreamsThatItIsSendingAnOrphanTo(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) {
		noWallets(p)
		p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.maxBatch, p.rich, p.extraWallets = 1, 5, 4, 1024, 2000, true, 1
	}, func(w *world) {
		w.wallets.stopped = true
		old, set, follower := w.nodes[0], w.nodes[1:5], w.nodes[5]
		release := w.holdProofs()
		w.commitBlocks(2)
		last := w.payThrough(old, payingWallets, 1500)
		w.within(commitLimit, "they commit", func() bool { return w.hasCommitted(last) })
		w.commitBlocks(2)
		each([]*node{old, follower}, (*node).kill)
		each(set, func(n *node) { w.post(n.key, usualStake); n.start() })
		w.post(old.key, 0)
		release()
		w.awaitReset()
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
		w.expect(!w.hasCommitted(last), "they were carried")

		var busyUntil chain.Time
		sent := map[*wire.Message]bool{}
		w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
			isOrphan := m.Batch != nil && m.Batch.Len() > 500
			if from != follower || sent[m] || (!isOrphan && (m.Plea == nil || w.now >= busyUntil || !follower.process.replica.Tree.IsUpstream(to.id))) {
				return false
			}
			if isOrphan {
				busyUntil, sent[m] = w.now.Add(10*time.Second), true
				wasUpstream := follower.process.replica.Tree.IsUpstream(to.id)
				w.at(busyUntil, func() {
					w.expect(!wasUpstream || follower.process.replica.Tree.IsUpstream(to.id), "it left an upstream that it was sending an orphan to")
					w.transmit(from.process, to, m)
				})
			}
			return true
		}))
		follower.start()
		w.within(time.Minute, "they are back", func() bool { return w.hasCommitted(last) })
	})
}
