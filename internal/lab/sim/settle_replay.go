package sim

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// mayWait reports that a payment has cause to wait for as long as it lives. It asks no node what that knows.
func (w *world) mayWait(pay *payment) bool {
	m := w.model
	tip := m.batch(m.head().Tip.ID)
	uncovered := pay.Amount > tip.accounts[pay.From].Balance-min(tip.accounts[pay.From].Balance, tip.rules.Charge(chain.PaidOpening))
	predates := pay.Kind() == chain.KindOrder && pay.Since() <= m.current().opened.Add(time.Minute).Seconds()
	switch {
	case m.fork() == 0:
		return false
	case w.isRivalOfAnUncoveredOne(pay, tip):
		return true
	case w.isBehindAHole(pay, tip), uncovered && pay.Kind() == chain.KindNonce:
		return m.hasLostOrphan(tip) || w.hasPrunedCarry(tip)
	}
	return uncovered && predates && (m.hasLostOrphan(tip) || w.hasPrunedCarry(tip) || m.hasSilentOldSet())
}

// hasLostOrphan reports that some certified batch is off the chain, and that no honest node which announced it has kept its disk.
func (m *model) hasLostOrphan(tip *batchState) bool {
	for at, block := range m.decided {
		if at.fork >= m.fork() || m.isOnChain(block.Tip, tip) {
			continue
		}
		held := slices.ContainsFunc(m.forks[at.fork].blocks, func(b *committedBlock) bool {
			return b != nil && b.Height >= at.height && slices.ContainsFunc(b.witnesses, func(s witness) bool { return s.intact() && s.node.honest() })
		})
		if !held {
			return true
		}
	}
	return false
}

// hasPrunedCarry reports that a validator's disk no longer has a batch which a reset carried. It can't tell that from a missing orphan.
func (w *world) hasPrunedCarry(tip *batchState) bool {
	m, set := w.model, w.members.latest()
	for at, block := range m.decided {
		if at.fork >= m.fork() || !m.isOnChain(block.Tip, tip) || block.Tip.Seq <= m.forks[at.fork+1].base.Tip.Seq {
			continue
		}
		for _, n := range w.nodesWhere((*node).running) {
			if _, err := n.process.store.Batch(block.Tip.ID); err != nil && set.Has(n.id) && n.honest() {
				return true
			}
		}
	}
	return false
}

func (m *model) isOnChain(ref chain.BatchRef, tip *batchState) bool {
	state := m.batches[ref.ID]
	return state != nil && tip.extends(state)
}

// hasSilentOldSet reports that some set has signed on an abandoned fork, and has no quorum of honest nodes left to say what.
func (m *model) hasSilentOldSet() bool {
	answers := func(key chain.Key) bool { return slices.ContainsFunc(m.w.byKey[key], (*node).honest) }
	return slices.ContainsFunc(m.w.members.sets, func(set *chain.Set) bool { return !set.IsQuorum(set.StakeOf(answers)) })
}

// isRivalOfAnUncoveredOne reports that a new payment would take the nonce of a revoked one which waits for its money.
func (w *world) isRivalOfAnUncoveredOne(pay *payment, tip *batchState) bool {
	return len(pay.places) == 0 && pay.Kind() == chain.KindNonce && slices.ContainsFunc(w.wallets.payments, func(other *payment) bool {
		return other.From == pay.From && other.Kind() == chain.KindNonce && other.Nonce == pay.Nonce && len(other.places) > 0 &&
			w.mayEnter(other, tip) && (w.awaitsItsMoney(other, tip) || w.mayWait(other))
	})
}

// arrearsAt returns the arrears that still list the orphan at a place after a batch, or else the batch that took it off
// their list, if any. Each fork numbers its orphans alike, so only arrears whose tip descends from that one count.
func (m *model) arrearsAt(b *batchState, at place) (listing []*chain.Arrears, settledBy *batchState) {
	last, ended := map[chain.Fork]*batchState{}, map[chain.Fork]bool{}
	for seq := at.batch.header.Seq; b.body != nil; b = b.parent {
		if b.replay == nil {
			continue
		}
		switch a := &b.replay.Arrears; {
		case ended[a.Fork] || seq < a.From || !m.leadsTo(at.batch, a.Tip):
		case !a.Owes(seq):
			if last[a.Fork] = b; settledBy == nil || settledBy.replay.Arrears.Fork == a.Fork {
				settledBy = b
			}
		case last[a.Fork] == nil:
			listing = append(listing, a)
			fallthrough
		default:
			ended[a.Fork] = true
		}
	}
	if len(listing) > 0 {
		return listing, nil
	}
	return nil, settledBy
}

// leadsTo is extends for a tip that may be invalid, or that nobody has made.
func (m *model) leadsTo(b *batchState, tip chain.BatchRef) bool {
	for tip.Seq > b.header.Seq {
		if state := m.batches[tip.ID]; state != nil {
			return state.extends(b)
		}
		body := m.bodies[tip.ID]
		if body == nil {
			return false
		}
		tip = body.Header.ParentRef()
	}
	return tip == b.header.Ref()
}

// isBehindAHole reports that a payment, or a revoked one of its sender's that comes first, is listed after an orphan which was passed
// and is still owed. A nonce payment that is next and covered has no cause to wait there.
func (w *world) isBehindAHole(pay *payment, tip *batchState) bool {
	followsHole := func(at place) bool {
		listing, _ := w.model.arrearsAt(tip, at)
		return slices.ContainsFunc(listing, func(a *chain.Arrears) bool { return a.FirstOwed(a.From) < min(a.Passed, at.batch.header.Seq) })
	}
	return slices.ContainsFunc(w.wallets.payments, func(other *payment) bool {
		if other != pay && (other.From != pay.From || !other.mayPrecede(pay)) {
			return false
		}
		_, entered := other.placeIn(tip)
		_, payeeExists := tip.accounts[other.To]
		ready := other.Kind() == chain.KindNonce && w.mayEnter(other, tip) && payeeExists && other.Amount+tip.rules.Fee <= tip.accounts[other.From].Balance
		return !entered && !ready && slices.ContainsFunc(other.places, followsHole)
	})
}

// wasLeftOut reports that the ledger refused a revoked transaction just before or after the batch that settled its
// orphan. Its payer may since have got the money or its old controller back, but a client must then send it again.
func (w *world) wasLeftOut(pay *payment, tip *batchState) bool {
	return pay.bill != nil && !w.model.waiting(pay) && slices.ContainsFunc(pay.places, func(at place) bool {
		_, b := w.model.arrearsAt(tip, at)
		return b != nil && (pay.refusalAt(b) != nil || pay.isBarredAt(b.parent))
	})
}

// isBehindARevokedOne reports that an earlier one of its sender's payments waits in the arrears, for a nonce or for its money.
func (w *world) isBehindARevokedOne(pay *payment, tip *batchState) bool {
	isListed := func(at place) bool {
		listing, _ := w.model.arrearsAt(tip, at)
		return len(listing) > 0
	}
	return slices.ContainsFunc(w.wallets.payments, func(other *payment) bool {
		if other == pay || other.From != pay.From || other.ExpiredAt(w.now) || !slices.ContainsFunc(other.places, isListed) {
			return false
		}
		_, entered := other.placeIn(tip)
		return !entered && other.mayPrecede(pay) && w.mayYetEnter(other, tip) && (!w.mayEnter(other, tip) || other.Amount+tip.rules.Fee > tip.accounts[other.From].Balance)
	})
}

// mayPrecede reports that a revoked payment comes before another of its sender's: by nonce, or else by an old place. A new one comes last.
func (p *payment) mayPrecede(other *payment) bool {
	if p.Kind() == chain.KindNonce && other.Kind() == chain.KindNonce {
		return p.Nonce < other.Nonce
	}
	return len(other.places) == 0 || slices.ContainsFunc(p.places, func(own place) bool {
		return slices.ContainsFunc(other.places, func(theirs place) bool {
			return cmp.Or(cmp.Compare(own.batch.header.Seq, theirs.batch.header.Seq), cmp.Compare(own.index, theirs.index)) < 0
		})
	})
}
