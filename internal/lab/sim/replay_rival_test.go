package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A revocation is a new fork that has parted from a wallet's payments. A liar with just under a third of its stake wants to spend their nonces again.
type revocation struct {
	*world
	holder, liar *node
	revoked      []chain.Payment
	// offered counts the rivals that the liar has proposed.
	offered int
}

func forRevocation(p *plan) {
	noWallets(p)
	p.validators, p.spares, p.lateSpares, p.snapshotEvery = 1, 4, 4, 1024
	p.maxBatch, p.rich, p.extraWallets = 4, true, 1
}

func (w *world) revokePayments(count int) *revocation {
	r := &revocation{world: w, holder: w.nodes[0], liar: w.nodes[1]}
	w.wallets.stopped = true
	release := w.holdProofs()
	w.commitBlocks(2)
	for nonce := range uint64(count) {
		r.holder.process.submit(w.smallPayment(payingWallets, nonce))
	}
	w.within(time.Minute, "the payments commit", func() bool { return len(w.committedPayments()) == count })
	w.commitBlocks(1)
	r.revoked = w.committedPayments()
	r.holder.kill()
	for i, stake := range []chain.Stake{149, 100, 100, 100} {
		w.post(w.nodes[1+i].key, stake*usualStake)
		w.nodes[1+i].start()
	}
	w.post(r.holder.key, 0)
	release()
	w.awaitReset()
	w.within(anchoringLimit, "the new fork goes on", func() bool { return w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying })
	return r
}

// startSlowly brings the holder back on a link that carries one more orphan in each gap.
func (r *revocation) startSlowly(gap time.Duration) {
	r.dripOrphans(r.holder, gap)
	r.holder.start()
}

func (w *world) dripOrphans(holder *node, gap time.Duration) {
	due, last := map[chain.Hash]chain.Time{}, chain.Time(0)
	w.drop(func(from, to *node, m *wire.Message) bool {
		if from != holder || m.Batch == nil || m.Proposal != nil {
			return false
		}
		id := m.Batch.Header.ID()
		if due[id] == 0 {
			last = max(last, w.now).Add(gap)
			due[id] = last
		}
		if sender := from.process; w.now < due[id] {
			w.at(due[id], func() {
				if sender.alive() {
					w.transmit(sender, to, m)
				}
			})
		}
		return w.now < due[id]
	})
}

func (w *world) isPaused() bool { return len(w.model.batch(w.model.head().Tip.ID).pauses) > 0 }

// attackFrom has the liar say that it lacks the ledger, and propose a rival for the next owed nonce in each turn from a height on.
func (r *revocation) attackFrom(height chain.Height) {
	z := r.takeOver([]*node{r.liar}, func() bool { return false })
	z.replaceProposals(r.liar, func(own *wire.Proposal) *wire.Message {
		head, nonce := r.model.head(), len(r.committedPayments())
		p := &wire.Proposal{Header: r.anchor.authority.Log().Child(head, head.Cursor), Round: own.Round}
		if p.Header.Height < height || nonce == len(r.revoked) {
			return &wire.Message{Proposal: p}
		}
		rival := r.revoked[len(r.revoked)-1-nonce]
		rival.Amount += 1 + uint64(r.offered)
		batch := z.as(r.liar).forcedBatch(p, r.signPayment(payingWallets, rival).Payment)
		r.model.bodies[batch.Header.ID()] = batch
		p.Header.Tip, p.Batch = batch.Header.Ref(), &batch.Header
		r.offered++
		return &wire.Message{Proposal: p, Batch: batch}
	})
	r.drop(func(from, to *node, m *wire.Message) bool {
		if from != r.liar || z.allowed[m] || m.Status == nil || r.model.head().Height+2 < height {
			return false
		}
		if m.Proposal != nil && m.Proposal.Header.Height > r.model.head().Height+1 { // it is the first to have seen a commit
			r.after(20*time.Millisecond, func() { r.transmit(from.process, to, m) })
		}
		status := *m.Status
		status.Held = 0
		z.send(from, to, &wire.Message{Status: &status})
		return true
	})
}

func (r *revocation) expectAllBack() {
	r.within(2*time.Minute, "every nonce is used", func() bool { return len(r.committedPayments()) == len(r.revoked) })
	r.expect(slices.Equal(r.committedPayments(), r.revoked), "a rival won, of %d offered", r.offered)
}

// The draw gives the liar seven heights in a row while all read the orphans. An idle block follows each rival that is refused.
func TestALiarsRunOfTurnsDoesNotBeatTheFallback(t *testing.T) {
	t.Parallel()
	const streak, lead = 7, 4
	onceSuited(t, forRevocation, func(w *world) bool {
		r := w.revokePayments(80)
		from, opened := w.model.head().Height+lead, chain.Height(0)
		for last := from + 600; opened < streak; opened++ {
			if w.rota(1, from+opened)[0] != r.liar.id {
				from, opened = from+opened+1, ^chain.Height(0)
			}
			if from > last {
				return false
			}
		}
		w.within(time.Hour, "the streak is near", func() bool { return w.model.head().Height+lead >= from })
		r.attackFrom(from)
		r.startSlowly(time.Second)
		r.expectAllBack()
		w.expect(r.offered >= streak, "only %d rivals were offered", r.offered)
		return true
	})
}

// Honest batches are lost for a while, as on a slow link. Those rounds are not the voters' doing, and must not wear them down.
func TestFailedRoundsLetNoRivalPastTheFallback(t *testing.T) {
	t.Parallel()
	once(t, 0, forRevocation, func(w *world) {
		r := w.revokePayments(40)
		r.startSlowly(time.Second)
		w.within(commitLimit, "the replay begins", func() bool { return len(w.committedPayments()) > 0 })
		r.attackFrom(0)
		heal := w.drop(func(from, _ *node, m *wire.Message) bool { return from != r.liar && m.Proposal != nil })
		w.within(time.Minute, "five rivals", func() bool { return r.offered == 5 })
		heal()
		r.expectAllBack()
	})
}

// A wallet spent what another had just paid it. The liar would have that payment fail, by putting it first.
func TestALiarCannotMakeAnOwedPaymentFail(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { noWallets(p); p.spares, p.lateSpares = 4, 4 }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		funding, _ := w.twoSpends()
		spend := w.signPayment(2, chain.Payment{To: w.wallets.keys[3].Public(), Amount: openingBalance + 100, Expires: funding.Expires})
		for _, pay := range []*payment{funding, spend} {
			w.nodes[0].process.submit(pay)
			w.within(commitLimit, "the payment is paid", func() bool { return statusAt(w.nodes[0], pay).Status.Paid() })
		}
		holders, liar, honest := w.resetWithoutHolders(release), w.nodes[4], w.nodes[5]
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)

		z, offered := w.takeOver([]*node{liar}, func() bool { return false }), 0
		heal := w.drop(func(from, _ *node, m *wire.Message) bool {
			return from != liar && m.Proposal != nil && m.Proposal.Batch != nil && m.Proposal.Batch.Count > chain.ReplayEntries
		})
		z.replaceProposals(liar, func(own *wire.Proposal) *wire.Message {
			head := w.model.head()
			p := &wire.Proposal{Header: w.anchor.authority.Log().Child(head, head.Cursor), Round: own.Round}
			if !w.isPaused() || slices.ContainsFunc(w.nodes[4:], func(n *node) bool { return heldAt(n) < 2 }) {
				return &wire.Message{Proposal: p}
			}
			batch := z.as(liar).forcedBatch(p, []chain.Payment{spend.Payment, funding.Payment}[:1+offered%2]...)
			w.model.bodies[batch.Header.ID()] = batch
			p.Header.Tip, p.Batch = batch.Header.Ref(), &batch.Header
			offered++
			return &wire.Message{Proposal: p, Batch: batch}
		})
		w.dripOrphans(holders[0], 2*time.Second)
		holders[0].start()
		w.within(time.Minute, "the liar has its turns", func() bool { return offered == 3 || w.hasCommitted(spend) })
		heal()
		w.within(time.Minute, "the payment is paid again", func() bool { return statusAt(honest, spend).Status.Paid() })
	})
}
