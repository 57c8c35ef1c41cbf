package sim

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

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

// isBehindARevokedOne reports that an earlier one of its sender's payments, or one whose nonce it would take, waits in the arrears, for a nonce or for its money.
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
		rivals := len(pay.places) == 0 && pay.Kind() == chain.KindNonce && other.Kind() == chain.KindNonce && other.Nonce == pay.Nonce
		return !entered && (rivals || other.mayPrecede(pay)) && w.mayYetEnter(other, tip) && (!w.mayEnter(other, tip) || other.Amount+tip.rules.Fee > tip.accounts[other.From].Balance)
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
