// Package verdict says what the ledger's record and a key's nonce payments make of a single order.
// The TypeScript wallet has the same function, and both run client/testdata/verdicts.json.
package verdict

// Facts are what a book and an anchored proof show of an order, and what its caller wants.
type Facts struct {
	// Record is how the ledger has ended the order: Paid, Dropped or Cancelled. It is Open if there is no record.
	Record Verdict
	// Cancelling says that a void is wanted.
	Cancelling bool

	// Salt says whether a nonce payment has the salt of the order's ID.
	Salt Salt
	// Equals counts the nonce payments on the order's very terms.
	Equals int
	// Alike says that one which no order owns is like the order, and Unseen that some can't be seen.
	Alike, Unseen bool

	// IfHeld is the caller's answer to a hold: "pay", "skip" or none. Accepted says that a skip names a like payment.
	IfHeld   string
	Accepted bool
}

// A Salt is empty if no payment has the order's.
type Salt string

// The payment is on the order's terms and free, or else on other terms or another order's.
const (
	Fits    Salt = "fits"
	Misfits Salt = "misfits"
)

// A Verdict is what a wallet does with an order.
type Verdict string

// The verdicts.
const (
	Open      Verdict = "open" // its payment or void may be signed
	Paid      Verdict = "paid"
	Dropped   Verdict = "dropped"
	Cancelled Verdict = "cancelled"
	Salted    Verdict = "salted"   // the nonce payment with its salt has paid it
	Accepted  Verdict = "accepted" // the one that its caller named has
	Held      Verdict = "held"     // a nonce payment may have paid it
)

// mostEquals keeps the chance that a salt's 21 bits match by accident under 1 in 100,000.
const mostEquals = 20

// Of reads no book, clock or network.
func Of(f Facts) Verdict {
	switch {
	case f.Record == Paid:
		return Paid
	case f.Salt == Fits && f.Equals <= mostEquals:
		return Salted
	case f.Accepted:
		return Accepted
	case f.Salt == Fits && f.IfHeld == "skip":
		return Salted
	case f.IfHeld == "pay" || (f.Salt == "" && !f.Alike && !f.Unseen):
		return f.Record
	case f.Record == Open && f.Cancelling: // a doubt holds no void back, and comes up again before the order is called cancelled
		return Open
	}
	return Held
}
