package client

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// These are the only ways in which a book comes to close an order.

// learn takes in the proof that one of the key's payments has entered a batch.
func (b *book) learn(o *Outcome) {
	p, receipt := o.Payment, &o.Receipt
	switch {
	case !receipt.Status.Settled():
		b.noteCertificate(o)
	case p.Kind() == chain.KindNonce:
		b.learnFormer(p, receipt)
	default:
		r := record{chain.OrderRecord{Key: p.OrderKey(), Second: receipt.Time.Seconds(), Since: p.Since(), Outcome: p.Outcome(receipt.Status.Paid())}, o.place.Seq}
		b.addRecords([]record{r})
		if nonces, converts := p.Converts(); converts && b.nonces == nil {
			b.write(page{Nonces: &nonces})
		}
		if e := b.orders[b.open[r.Key]]; e != nil {
			b.put(b.closedBy(e, o))
		}
	}
}

func (b *book) addRecords(records []record) {
	if added := slices.DeleteFunc(records, func(r record) bool { return b.has(r.Key, r.Second) }); len(added) > 0 {
		b.write(page{Records: added})
	}
}

// closedBy returns an order as an anchored payment or void with its key leaves it. It takes the ledger's terms, which may be another device's.
func (b *book) closedBy(e *Entry, o *Outcome) *Entry {
	p, outcome := o.Payment, o.Payment.Outcome(o.Receipt.Status.Paid())
	if outcome != chain.OrderPaid && (p.Since() > e.unpaidUntil() || e.Former != nil) {
		return e // only a sight shows that nothing paid it earlier
	} else if p.Kind() != chain.KindOrder {
		return b.cancelled(e, outcome)
	} else if e.Payroll != "" && termsOf(p) != e.terms() {
		return e // another row has its key, which a sight deals with
	}
	closed := e.with(closedBy[outcome], p, new(o.Receipt))
	closed.To, closed.Amount, closed.Reference = p.To, p.Amount, p.Reference
	return closed
}

func (b *book) cancelled(e *Entry, by chain.Outcome) *Entry {
	if e.Payment == nil || e.givenUp() {
		return e.in(Cancelled)
	}
	reason := chain.ReasonCancelled
	if by == chain.OrderStopped {
		reason = chain.ReasonStopped
	}
	return e.with(Cancelled, e.Payment, &chain.Receipt{ID: e.Payment.ID(b.chainID), Status: chain.StatusDropped, Reason: reason})
}

// noteCertificate keeps the block of a committed payment, by which the anchor alone can close its order once nodes have pruned it.
func (b *book) noteCertificate(o *Outcome) {
	p := o.Payment
	e := b.orders[b.open[p.OrderKey()]]
	if p.Kind() != chain.KindOrder || e == nil || !e.State.live() || e.terms() != termsOf(p) {
		return
	}
	block := Certified{o.Block.Fork, o.Block.Height, chain.BatchRef{ID: o.Receipt.Batch, Seq: o.place.Seq}}
	if e.Certified == nil || *e.Certified != block {
		noted := e.with(e.State, p, new(o.Receipt))
		noted.Certified = &block
		b.put(noted)
	}
}

// learnAnchored closes the committed orders whose blocks pass a test.
func (b *book) learnAnchored(anchored func(*Certified) bool) {
	for _, e := range b.openEntries(func(e *Entry) bool { return e.Certified != nil && anchored(e.Certified) }) {
		o := Outcome{Payment: e.Payment, Receipt: *e.Receipt}
		o.Receipt.Status, o.Receipt.Fork, o.Receipt.Height, o.place.Seq = chain.StatusDropped, 0, 0, e.Certified.Batch.Seq
		if e.paid() {
			o.Receipt.Status = chain.StatusFinal
		}
		b.learn(&o)
	}
}

// learnFormer takes in the anchored user of a nonce.
func (b *book) learnFormer(user *chain.Payment, receipt *chain.Receipt) {
	owned := false
	for _, key := range slices.Collect(maps.Keys(b.byFormer[user.Nonce])) {
		e := b.orders[key]
		if same(e.Former, user) {
			owned = true
			b.put(e.with(map[bool]State{true: Paid, false: Dropped}[receipt.Status.Paid()], user, new(*receipt)))
		} else {
			b.put(e.lapsed())
		}
	}
	if b.knows(user.Nonce) {
		return
	}
	change := page{Accounted: []uint64{user.Nonce}}
	if !owned && receipt.Status.Paid() && !user.IsVoid() {
		change.Strangers = []stranger{{Payment: *user, Receipt: *receipt}}
	}
	b.write(change)
}

// lapsed returns an order whose payment has not paid, and never can.
func (e *Entry) lapsed() *Entry {
	if e.State == Cancelling || e.State == Cancelled {
		return e.with(e.State, e.Payment, nil)
	}
	return e.with(Lapsed, e.Payment, nil)
}

// adopt counts a stranger as an order's payment.
func (b *book) adopt(e *Entry, s stranger) *Entry {
	s.Taken = true
	b.write(page{Strangers: []stranger{s}})
	return b.put(e.with(Paid, &s.Payment, &s.Receipt))
}

// settled returns an order as a sight of its key leaves it. If that is neither closed nor doubtful, it is clear until the sight's second.
func (b *book) settled(e *Entry, s sight) *Entry {
	if e.State == Paid || (e.State.Closed() && e.Payroll == "") {
		return e
	}
	if e.Former != nil {
		if used, known := b.used(s.account); !known || e.Former.Nonce < used || !s.account.Converted() {
			return e
		}
		e = e.lapsed()
	}
	r, at, found := b.lastRecord(e, s)
	switch {
	case e.doubtful(s) && (!found || r.Outcome == chain.OrderStopped):
		return e
	case !found && e.State != Cancelling && e.State.live() && s.outlasts(e.Since):
		return e.lapsed()
	case !found || e.State == closedBy[r.Outcome] || e.State == Unverified:
		return e
	case r.Outcome == chain.OrderPaid && e.Payroll == "":
		return e.in(Unverified)
	case closedBy[r.Outcome] == Cancelled:
		return b.cancelled(e, r.Outcome)
	}
	closed := e.in(closedBy[r.Outcome])
	closed.attempt = at
	p := closed.payment(b.payer, r.Since)
	if same(p, e.Payment) {
		p = e.Payment // which has its signature
	}
	receipt := &chain.Receipt{ID: p.ID(b.chainID), Status: chain.StatusFinal, Time: chain.Time(1000 * r.Second)}
	if r.Outcome == chain.OrderFailed {
		receipt.Status, receipt.Reason = chain.StatusDropped, chain.ReasonInsufficientFunds
	} else if shown := b.paidOn[r.OrderRecord]; e.displaced() || (shown != terms{} && shown != e.terms()) {
		closed.State, receipt.Status, receipt.Reason = Dropped, chain.StatusDropped, chain.ReasonAlreadyPaid
	}
	return closed.with(closed.State, p, receipt)
}

// lastRecord returns the record that decides an order. For a row it follows the attempts, to the one that paid or the last that ended.
func (b *book) lastRecord(e *Entry, s sight) (last record, at attempt, found bool) {
	for next := *e; ; next.attempt = at.after(last.Outcome) {
		r, ended := b.deciding(next.order(b.payer), s)
		if ended {
			last, at, found = r, next.attempt, true
		}
		if !ended || r.Outcome == chain.OrderPaid || e.Payroll == "" {
			return last, at, found
		}
	}
}

// uncounted returns how many of an account's payments the register's count leaves out: those by nonce, as far as they are known, and their conversion.
func (b *book) uncounted(account chain.Account) (nonces uint64) {
	if b.Waived != 0 {
		return 0
	}
	if nonces, _ = b.used(account); account.UsedNonces() && account.Converted() {
		nonces++
	}
	return nonces
}

// barred reports whether a nonce payment may have paid an order, which must then be compared with those.
func (b *book) barred(e *Entry, s sight) bool {
	if !s.account.UsedNonces() || madeDate(e.Key) != 0 {
		return false
	}
	_, found := b.first(chain.ConversionKey, e.unpaidUntil())
	unseen := s.byRegister && b.of(chain.ConversionKey) == nil
	return found || unseen || e.unpaidUntil() == 0 || !s.account.Converted()
}

// enters reports whether a payment that is signed from a second is clear of the conversion, and of a sight's floor.
func (b *book) enters(since uint64, s sight) bool {
	_, barred := b.first(chain.ConversionKey, since)
	return !barred && !s.outlasts(since)
}

// since returns the second from which an order that a sight leaves open may be signed, or 0 while the conversion still bars that.
func (b *book) since(e *Entry, s sight) uint64 {
	since := max(s.second, e.clearUntil())
	if _, bars := b.first(chain.ConversionKey, since); bars {
		return 0
	}
	return since
}

// doubtful reports whether the order's own payment may have paid unseen. No waiver covers that.
func (e *Entry) doubtful(s sight) bool {
	return e.Former != nil || (e.State.live() && e.Payment != nil && e.Since != 0 && e.Since < s.waived)
}

// stuck is doubtful, but for a nonce payment that has yet to enter. The conversion ends that, as does the first order of a new key.
func (e *Entry) stuck(s sight) bool {
	waits := e.Former != nil && !s.account.Converted() && e.Former.Nonce >= s.account.Nonce
	return e.doubtful(s) && !waits
}
