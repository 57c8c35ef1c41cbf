package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// The only honest holder of 100 orphans has little stake, and serves one at each pace. A liar with just under a third claims them too,
// and serves no body. It may answer with one header at a time, or send each unasked, just ahead of a round trip of 250 ms.
// It may also report later blocks, and a prevoted rival, that nobody serves. Warm joiners have the checkpoint, so their waits end with the holder's.
// It may split its stake among many seats, each of which reports another of those blocks.
func TestALiarCannotKeepASmallHolderFromBeingAsked(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, c := range []struct {
		hidden                     chain.Height
		extraSeats                 int
		drip, unasked, rival, warm bool
		pace                       time.Duration
	}{
		{}, {drip: true}, {unasked: true}, {hidden: 3, drip: true}, {warm: true}, {hidden: 3, warm: true},
		{hidden: 3, warm: true, pace: 300 * time.Millisecond}, {hidden: 3, warm: true, rival: true}, {hidden: 3, warm: true, rival: true, pace: 300 * time.Millisecond},
		{hidden: 1, extraSeats: 19, warm: true, rival: true, pace: 300 * time.Millisecond}, {hidden: 20, extraSeats: 19, warm: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			runs := 0
			shape := func(p *plan) {
				p.spares, p.lateSpares, p.maxValidators, p.snapshotEvery = 3+c.extraSeats, 3+c.extraSeats, 16+c.extraSeats, 1024
			}
			onceSuited(t, shape, func(w *world) bool {
				liar, holder, joiners, liars := w.nodes[0], w.nodes[1], w.nodes[4:7], slices.Concat(w.nodes[:1], w.nodes[7:])
				for _, change := range [][2]int{{2, 321}, {3, 321}, {0, 320}, {1, 2}} {
					w.expect(w.post(w.nodes[change[0]].key, chain.Stake(change[1])*usualStake), "the anchor refused a stake")
				}
				w.within(anchoringLimit, "the stakes are anchored", func() bool {
					s := statusOf(holder)
					return s.Stake == 2*usualStake && s.Checkpoint.SetCursor == s.Registrations
				})
				if c.warm {
					each(joiners, (*node).start)
					w.commitBlocks(5)
				}
				release := w.holdProofs()
				w.commitBlocks(2)
				if c.warm {
					each(joiners, (*node).kill)
				}
				rival := w.hidePrevoteQuorum(holder)
				w.commitBlocks(100)
				w.runFor(300 * time.Millisecond)
				holder.kill()
				held := w.model.forks[0].blocks[w.model.head().Height-3]
				w.commitBlocks(int(max(c.hidden, 3)) + 1)
				if c.extraSeats > 0 {
					each(liars, func(n *node) { w.post(n.key, 320*usualStake/chain.Stake(len(liars))) })
				}
				each(joiners, func(n *node) { w.post(n.key, 321*usualStake) })
				each(w.nodes[2:4], func(n *node) { w.post(n.key, 0) })
				w.awaitReset()
				var certs []chain.Certificate
				for back := range c.hidden {
					read, _ := liar.process.replica.Report.Certificate(statusOf(liar).HeadHeight - back)
					cert, err := read()
					w.must(err)
					certs = append(certs, *cert)
				}
				if c.rival {
					certs = append(certs, rival)
				}
				each(w.nodes[2:4], (*node).kill)
				z, last := w.takeOver(liars, func() bool { return false }), held.Tip.Seq+uint64(max(c.hidden, 3))
				late, reset, base := map[*wire.Message]bool{}, w.now, w.model.checkpoint().Tip.Seq
				w.drop(func(from, to *node, m *wire.Message) bool {
					if b := m.Batch; b != nil && from == holder && b.Header.Time < reset && b.Header.Seq > base {
						if due := reset.Add(time.Duration(b.Header.Seq-base) * c.pace); due > w.now {
							w.at(due, func() { w.transmit(from.process, to, m) })
							return true
						}
					}
					if seat := slices.Index(liars, from); seat >= 0 && !z.allowed[m] && m.Status != nil {
						told := certs
						if c.extraSeats > 0 && len(certs) > 0 {
							told = certs[seat%len(certs):][:1]
						}
						z.send(from, to, &wire.Message{Status: &wire.Status{Fork: 1, Oldest: 1, Held: last}, Report: &wire.Report{Fork: 1, Orphans: told}})
					}
					if want := m.Want; want != nil && want.Kind == wire.WantBatchHeaders && w.model.batch(want.ID).header.Seq <= last {
						one := &wire.Message{BatchHeaders: []chain.BatchHeader{w.model.batch(want.ID).header}}
						if c.drip && to == liar {
							w.at(w.now.Add(300*time.Millisecond), func() { z.send(liar, from, one) })
						}
						if c.unasked && to != liar {
							w.at(w.now.Add(200*time.Millisecond), func() { z.send(liar, from, one) })
						}
					}
					if c.unasked && from != liar && len(m.BatchHeaders) > 0 && !late[m] {
						late[m] = true
						w.at(w.now.Add(250*time.Millisecond), func() { w.transmit(from.process, to, m) })
						return true
					}
					return from.byzantine && !z.allowed[m]
				})
				release()
				each(liars[1:], (*node).start)
				holder.start()
				w.runFor(2 * time.Second)
				each(joiners, (*node).start)
				w.within(time.Minute, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
				w.expect(!held.revoked, "the receipts of %s were revoked", describeBlock(held.Header))
				runs++
				return runs == 3 || c.extraSeats > 0
			})
		})
	}
}

// A liar fills the places for certificates with last blocks that nobody serves, and the holder of an earlier one returns after the carry.
// The liar may keep its highest back until the holder's anchored state has passed the numbers of all.
func TestHiddenBlocksDoNotStopTheFallback(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ hidden, keptBack chain.Height }{{}, {hidden: 12}, {hidden: 12, keptBack: 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			once(t, 0, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery, p.paymentGap = 4, 4, 1024, 24*time.Hour }, func(w *world) {
				liar, holder, joiners := w.nodes[0], w.nodes[1], w.nodes[4:]
				w.wallets.stopped = true
				each(joiners, (*node).start)
				w.commitBlocks(10)
				release := w.holdProofs()
				w.commitBlocks(3)
				each(joiners, (*node).kill)
				paid, _ := w.twoSpends()
				holder.process.submit(paid)
				w.commitBlocks(5)
				w.expect(statusAt(holder, paid).Status.Paid(), "the holder gave no receipt")
				holder.kill()
				w.commitBlocks(14)
				each(joiners, func(n *node) { w.post(n.key, 5*usualStake) })
				each(w.nodes[1:4], func(n *node) { w.post(n.key, 0) })
				w.awaitReset()
				var certs []chain.Certificate
				for back := range c.hidden {
					read, _ := liar.process.replica.Report.Certificate(statusOf(liar).HeadHeight - back)
					cert, err := read()
					w.must(err)
					certs = append(certs, *cert)
				}
				each(w.nodes[2:4], (*node).kill)
				z, told := w.takeOver([]*node{liar}, func() bool { return false }), certs[c.keptBack:]
				w.drop(func(from, to *node, m *wire.Message) bool {
					if from == liar && !z.allowed[m] && m.Status != nil {
						z.send(liar, to, &wire.Message{Status: &wire.Status{Fork: 1, Oldest: 1}, Report: &wire.Report{Fork: 1, Orphans: told}})
					}
					return from == liar && !z.allowed[m]
				})
				release()
				each(joiners, (*node).start)
				w.within(time.Minute, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
				w.commitBlocks(50)
				heal := w.drop(func(from, _ *node, m *wire.Message) bool { return from == holder && m.Report != nil })
				holder.start()
				w.runFor(8 * time.Second) // it hears the liar first
				told = certs
				w.runFor(2 * time.Second)
				heal()
				w.within(commitLimit, "the payment is re-included", func() bool { return statusAt(holder, paid).Status.Paid() && statusAt(joiners[0], paid).Status.Paid() })
			})
		})
	}
}
