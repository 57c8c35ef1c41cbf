package book

import (
	"math"

	"harbor.example/kestrel/chain"
)

// A Census says that a book has the key's records from one second until just before another, and how many payments it had Sent by then.
type Census struct {
	Since, Until, Sent uint64
	Account            chain.Account
}

// Waive gives up on what the book lacks from before a census, and returns how many payments that is.
func (b *Book) Waive(c Census) (waived uint64) {
	known := b.Reaching(math.MaxUint64).Counted
	for _, r := range b.all() {
		if r.Second >= c.Until && r.Key != chain.ConversionKey {
			known--
		}
	}
	h := b.Reaching(c.Until)
	if waived = c.Sent - min(b.uncounted(c.Account)+known, c.Sent); waived > 0 {
		h.Counted += c.Sent - known
		h.Waived = max(h.Waived, 1) // it lacks only nonce payments, unless there is a gap before the table
		if b.Through < c.Since {
			h.Waived = c.Since
			b.spareFromWaiver()
		}
	}
	if nonces, _ := b.used(c.Account); !b.Dismissed {
		waived += nonces - min(b.compared+uint64(len(b.accounted)), nonces)
	}
	b.Dismissed = true
	b.Write(Page{Horizon: h})
	return waived
}

func (b *Book) spareFromWaiver() {
	for _, e := range b.entriesAtHand((*Entry).mayYetPay) {
		spared := *e
		spared.Spared = true
		b.Put(&spared)
	}
}

// EndWaiver takes a waiver back, if the book now has every record up to a sight.
func (b *Book) EndWaiver(s Sight) {
	whole := Book{former: b.former, register: newRegister(func() {})}
	for _, r := range b.all() {
		whole.add(r)
	}
	if whole.uncounted(s.Account)+whole.count(s) == s.Account.Sent() && s.Second >= b.Waived {
		b.Write(Page{Horizon: whole.Reaching(b.Through)})
	}
}

// HangsOnWaiver reports whether an order of the book may be among the payments that were waived.
func (b *Book) HangsOnWaiver() bool {
	return b.entriesAtHand(func(e *Entry) bool { return e.Former == nil && e.Doubtful(Sight{Waived: b.Waived}) }) != nil
}
