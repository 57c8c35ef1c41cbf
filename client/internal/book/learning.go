package book

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// These are the only ways in which a book comes to close an order.

// A Proof is what has been proven of a payment that entered a batch. Seq is that batch's, and Block the one that was signed.
type Proof struct {
	Payment *chain.Payment
	Receipt chain.Receipt
	Block   *chain.Header
	Seq     uint64
}

// Learn takes in the proof that one of the key's payments has entered a batch.
func (b *Book) Learn(o Proof) {
	p, receipt := o.Payment, &o.Receipt
	switch {
	case !receipt.Status.Settled():
		b.noteCertificate(o)
	case p.Kind() == chain.KindNonce:
		b.learnFormer(p, receipt)
	default:
		r := Record{chain.OrderRecord{Key: p.OrderKey(), Second: receipt.Time.Seconds(), Since: p.Since(), Outcome: p.Outcome(receipt.Status.Paid())}, o.Seq}
		b.AddRecords([]Record{r})
		if _, known := b.references[r.OrderRecord]; !known && r.Key.InSeries() && (p.Kind() != chain.KindOrder || p.IsMemo() || IsForward(p)) {
			b.Write(Page{References: []Reference{{r.OrderRecord, p.Reference}}})
		}
		if nonces, converts := p.Converts(); converts && b.nonces == nil {
			b.Write(Page{Nonces: &nonces})
		}
		if e := b.OpenOrder(r.Key); e != nil && b.Put(b.ClosedBy(e, o)).Forwarded() {
			b.moveOn(e)
		}
	}
}

func (b *Book) AddRecords(records []Record) {
	if added := slices.DeleteFunc(records, func(r Record) bool { return b.has(r.Key, r.Second) }); len(added) > 0 {
		b.Write(Page{Records: added})
	}
}

// ClosedBy returns an order as an anchored payment or void with its key leaves it. It takes the ledger's terms, which may be another device's.
func (b *Book) ClosedBy(e *Entry, o Proof) *Entry {
	p, outcome := o.Payment, o.Payment.Outcome(o.Receipt.Status.Paid())
	if outcome != chain.OrderPaid && (p.Since() > e.unpaidUntil() || e.Former != nil || IsForward(p)) {
		return e // only a sight shows that nothing paid it earlier
	} else if p.Kind() != chain.KindOrder {
		return b.cancelled(e, outcome)
	} else if e.Payroll != "" && (TermsOf(p) != e.Terms() || e.cancelOutlasts(outcome)) {
		return e // another row has its key, or it has a next attempt, which a sight deals with
	}
	closed := e.with(closedBy[outcome], p, new(o.Receipt))
	closed.To, closed.Amount, closed.Reference = p.To, p.Amount, p.Reference
	return closed
}

// cancelOutlasts reports whether a row's cancel must go on after an outcome, since any run would try the row again.
func (e *Entry) cancelOutlasts(outcome chain.Outcome) bool {
	return e.State == Cancelling && e.Payroll != "" && outcome == chain.OrderFailed
}

func (b *Book) cancelled(e *Entry, by chain.Outcome) *Entry {
	if e.Payment == nil || e.GivenUp() {
		return e.InState(Cancelled)
	}
	reason := chain.ReasonCancelled
	if by == chain.OrderStopped {
		reason = chain.ReasonStopped
	}
	return e.with(Cancelled, e.Payment, &chain.Receipt{ID: e.Payment.ID(b.chainID), Status: chain.StatusDropped, Reason: reason})
}

// noteCertificate keeps the block of a committed payment, by which the anchor alone can close its order once nodes have pruned it.
func (b *Book) noteCertificate(o Proof) {
	p := o.Payment
	e := b.OpenOrder(p.OrderKey())
	if p.Kind() != chain.KindOrder || e == nil || (!e.State.Live() && e.State != Lapsed) || e.Terms() != TermsOf(p) {
		return
	} else if e.State == Lapsed { // another device has signed it again
		e = e.InState(Sent)
	}
	block := Certified{o.Block.Fork, o.Block.Height, chain.BatchRef{ID: o.Receipt.Batch, Seq: o.Seq}}
	if e.Certified == nil || *e.Certified != block {
		noted := e.with(e.State, p, new(o.Receipt))
		noted.Certified = &block
		b.Put(noted)
	}
}

// LearnAnchored closes the committed orders whose blocks pass a test.
func (b *Book) LearnAnchored(anchored func(*Certified) bool) {
	for _, e := range b.OpenEntries(func(e *Entry) bool { return e.Certified != nil && anchored(e.Certified) }) {
		o := Proof{Payment: e.Payment, Receipt: *e.Receipt}
		o.Receipt.Status, o.Receipt.Fork, o.Receipt.Height, o.Seq = chain.StatusDropped, 0, 0, e.Certified.Batch.Seq
		if e.HasPaid() {
			o.Receipt.Status = chain.StatusFinal
		}
		b.Learn(o)
	}
}

// learnFormer takes in the anchored user of a nonce.
func (b *Book) learnFormer(user *chain.Payment, receipt *chain.Receipt) {
	owned := false
	for _, key := range slices.Collect(maps.Keys(b.byFormer[user.Nonce])) {
		e := b.orders[key]
		if needsVoid := e.State == Cancelling && !e.FormerCancel; Same(e.Former, user) && (receipt.Status.Paid() || !needsVoid) {
			owned = true
			b.Put(e.with(map[bool]State{true: Paid, false: Dropped}[receipt.Status.Paid()], user, new(*receipt)))
		} else {
			b.Put(e.Lapsed())
		}
	}
	if b.knows(user.Nonce) {
		return
	}
	change := Page{Accounted: []uint64{user.Nonce}}
	if !owned && receipt.Status.Paid() && !user.IsVoid() {
		change.Strangers = []Stranger{{Payment: *user, Receipt: *receipt}}
	}
	b.Write(change)
}

// DropFormer takes in that a nonce payment has expired with its nonce unused.
func (b *Book) DropFormer(p *chain.Payment) {
	for _, key := range slices.Collect(maps.Keys(b.byFormer[p.Nonce])) {
		if e := b.orders[key]; Same(e.Former, p) {
			b.Put(e.Lapsed())
		}
	}
}

// EndFormerCancels closes the orders that a released wallet was cancelling, and whose payments can pay no more.
func (b *Book) EndFormerCancels() {
	for _, e := range b.OpenEntries(func(e *Entry) bool { return e.State == Cancelling && e.FormerCancel && e.Former == nil }) {
		b.Put(b.cancelled(e, chain.OrderVoided))
	}
}

// Lapsed returns an order whose payment has not paid, and never can.
func (e *Entry) Lapsed() *Entry {
	if e.State == Cancelling || e.State == Cancelled {
		return e.with(e.State, e.Payment, nil)
	}
	return e.with(Lapsed, e.Payment, nil)
}

// Adopt counts a stranger as an order's payment.
func (b *Book) Adopt(e *Entry, s Stranger) *Entry {
	s.Taken = true
	b.Write(Page{Strangers: []Stranger{s}})
	return b.Put(e.with(Paid, &s.Payment, &s.Receipt))
}

// Settled returns an order as a sight of its key leaves it. If that is neither closed nor doubtful, it is clear until the sight's second.
func (b *Book) Settled(e *Entry, s Sight) *Entry {
	if (e.State == Paid && !e.Unproven) || (e.State.Closed() && e.Payroll == "") {
		return e
	}
	if e.Former != nil {
		if used, known := b.used(s.Account); !known || e.Former.Nonce < used || !s.Account.Converted() {
			return e
		}
		e = e.Lapsed()
	}
	r, at, open, found := b.follow(e, s)
	switch {
	case e.Doubtful(s) && (!found || r.Outcome == chain.OrderStopped):
		return e
	case !found && open != e.Attempt && !e.State.Closed():
		return e.movedTo(open)
	case !found && e.State != Cancelling && e.State.Live() && s.Outlasts(max(e.Since, e.unpaidUntil())):
		return e.Lapsed()
	case !found || (e.State == closedBy[r.Outcome] && !e.Unproven) || e.State == Unverified:
		return e
	case r.Outcome == chain.OrderPaid && e.Payroll == "":
		return e.InState(Unverified)
	case closedBy[r.Outcome] == Cancelled:
		return b.cancelled(e, r.Outcome)
	case e.cancelOutlasts(r.Outcome):
		return e.Reopened(open).ToBeCancelled()
	}
	closed := e.InState(closedBy[r.Outcome])
	closed.Attempt = at
	p := closed.Unsigned(b.Payer, r.Since)
	if Same(p, e.Payment) {
		p = e.Payment // which has its signature
	}
	receipt := &chain.Receipt{ID: p.ID(b.chainID), Status: chain.StatusFinal, Time: chain.Time(1000 * r.Second)}
	if r.Outcome == chain.OrderFailed {
		receipt.Status, receipt.Reason = chain.StatusDropped, chain.ReasonInsufficientFunds
	} else if shown := b.paidOn[r.OrderRecord]; e.Displaced() || (shown != Terms{} && shown != e.Terms()) {
		closed.State, receipt.Status, receipt.Reason = Dropped, chain.StatusDropped, chain.ReasonAlreadyPaid
	}
	closed.Unproven = closed.State == Paid && b.paidOn[r.OrderRecord] == Terms{} && (e.Unproven || e.Payment == nil || e.Payment.OrderKey() != r.Key)
	return closed.with(closed.State, p, receipt)
}

// SettledRow is Settled, but leaves open the cancel of a single row. Another device may have undone any stop or void that a sight shows.
func (b *Book) SettledRow(e *Entry, s Sight) *Entry {
	settled := b.Settled(e, s)
	if e.State == Cancelling && !e.FormerCancel && settled.State == Cancelled && b.Payrolls[e.Payroll].Stop == nil {
		return e
	}
	return settled
}

// movedTo returns a row whose round has been stopped, though not cancelled.
func (e Entry) movedTo(a Attempt) *Entry {
	if e.Attempt = a; e.State.Live() {
		return e.Lapsed()
	}
	return &e
}

// follow returns the record that decides an order, and its attempt. For a row that is the one
// that paid, or the last that failed or was cancelled. open is the attempt that follows them.
func (b *Book) follow(e *Entry, s Sight) (last Record, at, open Attempt, found bool) {
	if first := *e; e.Round > 0 { // a book with a waiver may have paid it in an ended round
		first.Attempt = Attempt{Twin: e.Twin}
		if r, at, open, found := b.follow(&first, s); found && r.Outcome == chain.OrderPaid {
			return r, at, open, true
		}
	}
	last, found = b.StrayVoid(e, s)
	for next := *e; ; {
		r, ended := b.deciding(next.Order(b.Payer), s)
		if ended && (r.Outcome != chain.OrderStopped || b.Rounds(e.Payroll, e.Placed).Cancelled(next.Round)) {
			last, at, found = r, next.Attempt, true
		}
		if !ended || r.Outcome == chain.OrderPaid || e.Payroll == "" {
			return last, at, next.Attempt, found
		}
		next.Attempt = next.After(r.Outcome)
	}
}

// LastOutcome returns the record by which a row has paid, or else last failed or was cancelled.
func (b *Book) LastOutcome(e *Entry, s Sight) (Record, bool) {
	last, _, _, found := b.follow(e, s)
	return last, found
}

// OpenAttempt returns the attempt by which a row that has not paid can do so.
func (b *Book) OpenAttempt(e *Entry, s Sight) Attempt {
	_, _, open, _ := b.follow(e, s)
	return open
}

// Barred reports whether a nonce payment may have paid an order, which must then be compared with those.
func (b *Book) Barred(e *Entry, s Sight) bool {
	if !s.Account.UsedNonces() || MadeDate(e.Key) != 0 {
		return false
	}
	_, found := b.First(chain.ConversionKey, e.unpaidUntil())
	unseen := s.ByRegister && b.of(chain.ConversionKey) == nil
	return found || unseen || e.unpaidUntil() == 0 || !s.Account.Converted()
}

// Enters reports whether a payment that is signed from a second is clear of the conversion, and of a sight's floor.
func (b *Book) Enters(since uint64, s Sight) bool {
	_, barred := b.First(chain.ConversionKey, since)
	return !barred && !s.Outlasts(since)
}

// Since returns the second from which an order that a sight leaves open may be signed, or 0 while the conversion still bars that.
func (b *Book) Since(e *Entry, s Sight) uint64 {
	since := max(s.Second, e.ClearUntil())
	if _, bars := b.First(chain.ConversionKey, since); bars {
		return 0
	}
	return since
}

// Doubtful reports whether the order may have paid unseen. No waiver covers that.
func (e *Entry) Doubtful(s Sight) bool {
	return e.Former != nil || e.mayHavePaidBefore(s.Waived)
}

// Stuck is doubtful, but for a nonce payment that has yet to enter. The conversion ends that, as does the first order of a new key.
func (e *Entry) Stuck(s Sight) bool {
	waits := e.Former != nil && !s.Account.Converted() && e.Former.Nonce >= s.Account.Nonce
	return e.Doubtful(s) && !waits
}
