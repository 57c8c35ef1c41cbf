package client

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// learn takes in the proven outcome of a payment with a good signature: an order's, a void or a stranger.
func (b *book) learn(p *chain.Payment, o *Outcome, chainID chain.Hash) {
	receipt := o.Receipt
	switch {
	case !receipt.Status.Settled():
		b.noteCertificate(p, &receipt, Certified{o.Block.Fork, o.Block.Height, chain.BatchRef{ID: receipt.Batch, Seq: o.place.Seq}})
	case !receipt.Batch.IsZero():
		b.learnUser(p, &receipt, chainID)
	case p.IsVoid() && o.Rival != nil && o.Rival.IsVoid(): // one that the book has since renewed
		b.learnUser(o.Rival, nil, chainID)
	default:
		b.lapse(p, &receipt)
		if o.Rival != nil {
			b.learnUser(o.Rival, nil, chainID)
		}
	}
}

// lapse takes in that a payment can never enter a block.
func (b *book) lapse(p *chain.Payment, receipt *chain.Receipt) {
	gap := b.gapAt(p.Nonce)
	if receipt.Reason == chain.ReasonExpired {
		gap.Expired = max(gap.Expired, p.Expiry())
		b.write(page{marks: marks{Anchored: chain.Time(1000 * (p.Expiry() + 1))}})
	}
	for _, e := range b.holders(p.Nonce) {
		if same(e.Payment, p) {
			b.move(e, moveLapse, nil, receipt)
			b.write(page{Gaps: []gapNote{gap}})
		}
	}
	if same(p, gap.Void) {
		b.write(page{Gaps: []gapNote{gap.with(nil, nil)}})
	}
}

// learnUser takes in the payment that has used a nonce for good. With no receipt, it is a rival
// whose signature and result are not proven, so it is left for a comparison unless it is a void.
func (b *book) learnUser(user *chain.Payment, receipt *chain.Receipt, chainID chain.Hash) {
	nonce, owned, unmet := user.Nonce, user.IsVoid(), b.lacks(user) || b.lacksVoid(user)
	for _, e := range b.holders(nonce) {
		if !same(e.Payment, user) {
			lost := chain.Receipt{ID: e.Payment.ID(chainID), Status: chain.StatusDropped, Reason: chain.ReasonReplaced}
			if receipt != nil && e.Payment.ExpiredAt(receipt.Time) {
				lost.Reason = chain.ReasonExpired
			}
			b.move(e, moveLapse, nil, &lost)
		} else if receipt != nil {
			b.move(e, moveFor(receipt), nil, receipt)
			owned = owned || !e.Foreign
		}
	}
	if nonce >= b.Floor {
		b.write(page{marks: marks{Floor: nonce + 1}})
	}
	if b.knows(nonce) || (receipt == nil && !owned) {
		return
	}
	paid := !owned && receipt.Status.Paid()
	if paid {
		b.meet(stranger{Payment: *user, Time: receipt.Time, Receipt: receipt})
	} else if unmet {
		b.becomeUnsure()
	}
	b.write(page{Dismissed: slices.Clone(b.unproven[nonce]), Accounted: []uint64{nonce}})
}

// learnTime takes in that the nonces from one on were unused in an anchored batch of some time.
func (b *book) learnTime(unused uint64, at chain.Time, chainID chain.Hash) {
	for nonce := range b.open() {
		payments := []*chain.Payment{b.gaps[nonce].Void}
		for _, e := range b.holders(nonce) {
			payments = append(payments, e.Payment)
		}
		for _, p := range payments {
			if p != nil && nonce >= unused && p.ExpiredAt(at) {
				b.lapse(p, &chain.Receipt{ID: p.ID(chainID), Status: chain.StatusDropped, Reason: chain.ReasonExpired})
			}
		}
	}
	var expired []chain.Payment
	for nonce, payments := range b.unproven {
		for _, p := range payments {
			if nonce >= unused && p.ExpiredAt(at) {
				expired = append(expired, p)
			}
		}
	}
	if expired != nil {
		b.write(page{Dismissed: expired, marks: marks{Anchored: at}})
	}
}

func (b *book) noteCertificate(p *chain.Payment, receipt *chain.Receipt, block Certified) {
	for _, e := range b.holders(p.Nonce) {
		if same(e.Payment, p) && (e.Receipt == nil || *e.Receipt != *receipt || e.Certified.Fork != block.Fork) {
			noted := *e
			noted.Receipt, noted.Certified = receipt, &block
			b.write(page{Orders: []*Entry{&noted}})
		}
	}
	if p.IsVoid() {
		b.write(page{Gaps: []gapNote{b.gapAt(p.Nonce).with(p, &block)}})
	}
}

// learnAnchored settles the committed payments whose blocks pass a test. Most callers
// wait only for committed, and nodes may have pruned the payment before the wallet next runs.
func (b *book) learnAnchored(chainID chain.Hash, anchored func(*Certified) bool) {
	for _, e := range b.liveEntries() {
		if e.Certified == nil || !anchored(e.Certified) {
			continue
		}
		receipt := *e.Receipt
		receipt.Status, receipt.Fork, receipt.Height = chain.StatusDropped, 0, 0
		if e.paid() {
			receipt.Status = chain.StatusFinal
		}
		b.learnUser(e.Payment, &receipt, chainID)
	}
	for _, gap := range b.gaps {
		if gap.Certified != nil && anchored(gap.Certified) {
			b.learnUser(gap.Void, nil, chainID)
		}
	}
}

// knows reports whether the book has the anchored payment of a nonce, or has been told to do without.
func (b *book) knows(nonce uint64) bool { return nonce < b.Compared || b.accounted[nonce] }

// lacks reports whether a payment of this key would be a new stranger.
func (b *book) lacks(p *chain.Payment) bool {
	return !b.knows(p.Nonce) && !p.IsVoid() && !b.holds(p) &&
		!slices.ContainsFunc(b.unproven[p.Nonce], func(other chain.Payment) bool { return same(&other, p) })
}

// expired reports whether a listed payment can never pay. One below the committed nonce may have entered a block in time.
func (b *book) expired(p *chain.Payment, committed uint64) bool {
	return p.Expiry() <= b.gaps[p.Nonce].Expired || (p.Nonce >= committed && p.ExpiredAt(b.Anchored))
}

// lacksVoid reports whether a payment is another book's void. That is like no order, but shows that there is another book.
func (b *book) lacksVoid(p *chain.Payment) bool {
	return p.IsVoid() && !b.knows(p.Nonce) && b.gaps[p.Nonce].Void == nil && !b.holds(p)
}

func (b *book) holds(p *chain.Payment) bool {
	return slices.ContainsFunc(b.holders(p.Nonce), func(e *Entry) bool { return same(e.Payment, p) })
}

// meet notes a stranger. One that is met again keeps its Number, and so the rulings on it.
func (b *book) meet(s stranger) {
	s.Number = b.Count + 1
	if s.Payment.ExpiredAt(s.Time) { // it may have been in a block for days, and must not pass for a newer debt's
		s.Time = chain.Time(1000 * s.Payment.Expiry())
	}
	if before := b.findStranger(&s.Payment); before != nil {
		s.Number, s.Unrelated = before.Number, before.Unrelated
	} else {
		b.becomeUnsure()
	}
	b.write(page{Strangers: []stranger{s}, marks: marks{Count: s.Number}})
}

// adopt makes a stranger an order's payment. It returns the order as sent, since none may be called paid before the book is saved.
func (b *book) adopt(e *Entry, s *suspect) *Entry {
	marked := *e
	marked.Adopted, marked.Shared = true, s.takenBy != nil
	e = b.move(&marked, moveAdopt, &s.Payment, nil)
	if s.Receipt != nil {
		b.move(e, movePay, nil, s.Receipt)
	}
	return e
}

// claimGaps lets the book void the unused nonces below an adopted payment.
func (b *book) claimGaps(from, below uint64) {
	for nonce := from; nonce < min(below, from+window); nonce++ {
		if b.live[nonce] == nil {
			b.write(page{Gaps: []gapNote{b.gapAt(nonce)}})
		}
	}
}
