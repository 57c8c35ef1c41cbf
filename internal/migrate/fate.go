package migrate

import (
	"harbor.example/kestrel/chain"
)

// A Fate is what has become of an old debt. Where sources differ, the later in this list holds.
type Fate int

// The fates.
const (
	Owed      Fate = iota // nothing has paid it or ended it
	Dropped               // the balance did not cover it
	Cancelled             // or a cancel was begun
	Doubtful              // it may have paid, or has paid on terms that nothing shows
	Paid
)

var fateNames = []string{"owed", "dropped", "cancelled", "doubtful", "paid"}

func (f Fate) String() string { return fateNames[f] }

// MarshalText writes its name.
func (f Fate) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// An ending is a fate, with the terms if that is Paid.
type ending struct {
	fate Fate
	terms
}

func (e ending) or(other ending) ending {
	if other.fate > e.fate {
		return other
	}
	return e
}

// isForward reports whether a payment only ended another spelling of an ID. Its reference is "forward" in ASCII.
func isForward(p *chain.Payment) bool {
	return p != nil && termsOf(p) == terms{To: p.From, Reference: 0x666f7277617264}
}

// byLedger says how plain payments have ended an order key.
func (p *past) byLedger(key chain.OrderKey) (e ending) {
	for _, r := range p.table[key] {
		switch {
		case r.byTransaction || isForward(r.payment):
		case r.Outcome == chain.OrderPaid && r.payment != nil:
			e = e.or(ending{Paid, termsOf(r.payment)})
		case r.Outcome == chain.OrderPaid:
			e = e.or(ending{fate: Doubtful})
		case r.Outcome == chain.OrderFailed:
			e = e.or(ending{fate: Dropped})
		default:
			e = e.or(ending{fate: Cancelled})
		}
	}
	return e
}

// byBook says how a debt has ended, by its book and by the payments by nonce.
func (p *past) byBook(d *debt) ending {
	fate := Owed
	for _, signed := range d.byNonce() {
		if user, used := p.users[signed.Nonce]; used && user.Receipt.ID == signed.ID(p.chainID) && user.Receipt.Status.Paid() {
			return ending{Paid, d.terms}
		} else if used && user.Receipt.ID == signed.ID(p.chainID) {
			fate = Dropped
		} else if !used && d.isLive() && p.nonces[signed.Nonce] { // another book has seen the nonce used, perhaps by this payment
			return ending{fate: Doubtful}
		}
	}
	switch {
	case d.State == "paid":
		return ending{Paid, d.terms}
	case d.State == "unverified", d.isLive() && p.lacking > 0:
		fate = Doubtful
	case d.State == "cancelled", d.State == "cancelling":
		fate = Cancelled
	case d.State == "dropped":
		fate = Dropped
	}
	return ending{fate: fate}
}

// isLive reports whether the book last knew the debt with a payment that could still pay.
func (d *debt) isLive() bool {
	return d.State == "signed" || d.State == "sent" || d.State == "cancelling" || d.State == "open"
}

// ofSingle is the whole ending of a single order, under the spelling that its book has.
func (p *past) ofSingle(d *debt) ending {
	key := chain.Order{Payer: p.payer, ID: d.ID, Placed: d.Placed}.Key()
	if d.State == "paid" && isForward(d.Payment) {
		return ending{}
	}
	e := p.byLedger(key).or(p.byBook(d))
	// A wallet that signed an order had compared it with these.
	if compared := d.Payment != nil && d.Payment.Kind() != chain.KindNonce; e.fate == Owed && !compared && p.alike[terms{To: d.To, Amount: d.Amount}] > 0 {
		e.fate = Doubtful
	}
	return e
}
