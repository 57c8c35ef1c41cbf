package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// grind gives an unborn spare a fresh key that, with the given stake, beats the present set in a draw with the
// newest seed that anyone can know. It gives up after five times the tries that its share of the stake should need.
func (w *world) grind(n *node, honest *chain.Set, stake chain.Stake, fork chain.Fork, height chain.Height) (tries int) {
	log := w.anchor.authority.Log()
	seed := log.Seed(min(fork, log.Fork()), log.Registrations())
	for {
		tries++
		key := w.newKey()
		set := chain.NewSet(append(slices.Clone(honest.Members()), chain.Validator{Key: key.Public(), Stake: stake}), honest.Len()+1)
		if set.Draw(seed, height)[0] == key.Public() || chain.Stake(tries)*stake > 5*honest.Total() {
			delete(w.byKey, n.id)
			n.key, n.id, n.byzantine = key, key.Public(), true
			w.byKey[n.id] = []*node{n}
			return tries
		}
	}
}

func withGrinders(count int) func(*plan) {
	return func(p *plan) {
		p.spares, p.lateSpares, p.maxValidators, p.paymentGap, p.snapshotEvery = count, count, 256, 24*time.Hour, 1024
	}
}

// Keys with 0.8% of the stake try to revoke every unanchored receipt and spend a committed payment's nonce again,
// while all the honest validators are up, connected and hold every orphan.
//
// The checkpoint is public and stands still while proofs fail, so the heights after the fork block are known.
// Each key is ground to lead one of them, and proposes an idle block, which voters always accept, to run out
// the carry's timeouts. The last then proposes the respend.
func TestGroundKeysRunOutTheCarry(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const keys = 34
	once(t, 0, withGrinders(keys), func(w *world) {
		w.wallets.stopped = true
		w.commitBlocks(3)
		release := w.holdProofs()
		w.commitBlocks(2)
		paid := w.signPayment(1, chain.Payment{To: w.wallets.keys[2].Public(), Amount: 300, Expires: w.now.Add(longLife).Seconds()})
		back := w.signPayment(1, chain.Payment{To: w.wallets.keys[3].Public(), Amount: 300, Expires: w.now.Add(longLife).Seconds()})
		honest := w.nodes[:4]
		honest[0].process.submit(paid)
		w.commitBlocks(3)
		before, _ := honest[0].process.history.Receipt(paid.id)
		w.expect(before.Status == chain.StatusCommitted, "the payment is %s", before.Status)

		forkHeight, set, tries := w.model.checkpoint().Height+1, w.members.latest(), 0
		for i, n := range w.nodes[4:] {
			tries += w.grind(n, set, 1, 1, forkHeight+1+chain.Height(i))
			w.expect(w.register(n.key, 1), "over the fault budget")
			n.start()
		}
		z := w.takeOver(w.nodes[4:], func() bool { return w.model.fork() == 1 })
		w.awaitReset()
		release()
		began := w.now
		w.within(commitLimit, "the fork block", func() bool { return w.model.head().Fork == 1 })

		for w.model.head().Carrying {
			parent := w.model.head()
			if w.runFor(100 * time.Millisecond); parent.Height > forkHeight {
				w.runFor(500 * time.Millisecond) // quicker blocks would not count toward the timeout
			}
			leader := w.nodeOf(w.rota(1, parent.Height+1)[0])
			if leader.byzantine {
				m := &wire.Message{Proposal: &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor)}}
				if p := m.Proposal; honest[0].process.replica.Status().Carry.Timeouts >= 4 {
					m.Batch = z.as(leader).freshBatch(p, []chain.Payment{back.Payment})
					w.model.bodies[m.Batch.Header.ID()] = m.Batch
					p.Header.Tip, p.Header.Carrying, p.Batch = m.Batch.Header.Ref(), false, &m.Batch.Header
				}
				z.signed(leader, m.Proposal)
				each(w.nodes, func(n *node) { z.send(leader, n, m) })
			}
			w.within(commitLimit, "a block", func() bool { return w.model.head() != parent })
		}
		took := w.now.Sub(began)
		w.runFor(20 * time.Second)
		after, _ := honest[0].process.history.Receipt(paid.id)
		if !after.Status.Paid() {
			t.Errorf("a committed payment is now %s (%s), %s after the reset; the faulty hold %d of %d stake and tried %d keys; the simulator's checks passed, with %d excused as a timeout",
				after.Status, after.Reason, took, keys, w.members.latest().Total(), tries, w.counts["receipts revoked: the carry timed out"])
		}
	})
}

// Keys with 0.5% of the stake are ground to lead the first 20 rounds after the fork block. They only stay silent.
func TestGroundKeysStallTheFirstBlockAfterAReset(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	once(t, 0, withGrinders(20), func(w *world) {
		w.commitBlocks(3)
		release := w.holdProofs()
		w.commitBlocks(2)
		forkHeight, set := w.model.checkpoint().Height+1, w.members.latest()
		for _, n := range w.nodes[4:] {
			w.grind(n, set, 1, 1, forkHeight+1)
			w.expect(w.register(n.key, 1), "over the fault budget")
			n.start()
		}
		w.takeOver(w.nodes[4:], func() bool { return w.model.fork() == 1 })
		w.awaitReset()
		release()
		began := w.now
		w.runUntil(5*time.Minute, func() bool { return w.model.head().Fork == 1 && w.model.head().Height > forkHeight })
		if wait := w.now.Sub(began); wait > commitLimit {
			t.Errorf("the first block after the fork block took %s", wait)
		}
	})
}

// Keys ground to win the provers' draw, which goes by the clock, try to keep all proofs from a healthy anchor,
// and so to cause a reset. Each key here takes one place in one turn.
func TestGroundKeysStopAnchoring(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const turns = 14
	once(t, 0, func(p *plan) { withGrinders(3 * turns)(p); p.epoch = 10 * time.Second }, func(w *world) {
		w.commitBlocks(3)
		first, set := w.now/2000+5, w.members.latest()
		for i, n := range w.nodes[4:] {
			w.grind(n, set, 1, 0, chain.Height(first)+chain.Height(i/3)|1<<63)
			w.expect(w.register(n.key, 1), "over the fault budget")
			n.start()
		}
		w.runFor((first * 2000).Sub(w.now))
		each(w.nodes[4:], func(n *node) { n.cutFromAnchor = true }) // they only fail to prove
		w.runFor(time.Second)
		w.nudgeStake()
		began, head, checkpoint := w.now, w.model.head(), w.model.checkpoint()
		w.runUntil(2*turns*time.Second, func() bool {
			if w.model.fork() == 0 {
				head = w.model.head()
			}
			return w.model.checkpoint() != checkpoint || w.model.fork() > 0
		})
		if w.model.fork() > 0 {
			t.Errorf("no proof for %s with the anchor well, and then a reset that discards %d blocks; the faulty hold %d of %d stake",
				w.now.Sub(began), head.Height-checkpoint.Height, 3*turns, w.members.latest().Total())
		}
	})
}
