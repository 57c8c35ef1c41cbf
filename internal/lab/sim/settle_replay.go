package sim

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// arrearsAt says whether the ledger still lists the orphan at a place, or else which batch took it off the list, if any.
func (b *batchState) arrearsAt(at place) (listed bool, settledBy *batchState) {
	for seq := at.batch.header.Seq; b.body != nil; b = b.parent {
		if r := b.replay; r == nil || seq < r.Arrears.From || seq > r.Arrears.Tip.Seq {
			continue
		} else if r.Arrears.Owes(seq) {
			return settledBy == nil, settledBy
		}
		settledBy = b
	}
	return false, settledBy
}

// wasLeftOut reports that the ledger refused a revoked transaction just before or after the batch that settled its
// orphan. Its payer may since have got the money or its old controller back, but a client must then send it again.
func (w *world) wasLeftOut(pay *payment, tip *batchState) bool {
	return pay.bill != nil && !w.model.waiting(pay) && slices.ContainsFunc(pay.places, func(at place) bool {
		_, b := tip.arrearsAt(at)
		return b != nil && (pay.refusalAt(b) != nil || pay.isBarredAt(b.parent))
	})
}

// isBehindARevokedOne reports that an earlier one of its sender's payments waits in the arrears, for a nonce or for its money.
func (w *world) isBehindARevokedOne(pay *payment, tip *batchState) bool {
	isListed := func(at place) bool {
		listed, _ := tip.arrearsAt(at)
		return listed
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
