package client

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// A State says how far an order has come. Its method Closed reports whether the order is over.
type State = book.State

// The states. Only anchored facts lead to the last five. A payroll can still pay a row that was Dropped or Cancelled, by a new order.
const (
	Recorded   = book.Recorded   // nothing is signed
	Signed     = book.Signed     // Sign has handed out its payment, which the wallet won't send unasked
	Sent       = book.Sent       // nodes may have its payment, so only a proof can end it
	Cancelling = book.Cancelling // a void or a stop is racing its payment
	Lapsed     = book.Lapsed     // it is unpaid, and its payment can enter no more; it is signed again when asked
	Unverified = book.Unverified // the ledger has paid its ID, and no node shows on what terms
	Paid       = book.Paid
	Dropped    = book.Dropped // the balance did not cover it, or another row has taken its key
	Cancelled  = book.Cancelled
)

// Certified names a block that a quorum has committed, by its Fork and Height, and the Batch that has a payment.
type Certified = book.Certified

// An Entry is an order as the book has it.
type Entry struct {
	Key   string `json:"key"`
	State State  `json:"state"`
	// Placed is its date in Unix seconds, or 0.
	Placed    uint64    `json:"placed,omitempty"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
	// Payroll is the name of the payroll that it is a row of, if any.
	Payroll string `json:"payroll,omitempty"`
	// Twin counts the equal rows before it, Round the payroll's stops, and Try the row's orders that failed or were voided in that round.
	Twin  int `json:"twin,omitempty"`
	Round int `json:"round,omitempty"`
	Try   int `json:"try,omitempty"`
	// Number counts the book's orders as they were recorded.
	Number uint64 `json:"number"`
	// Since is the second from which its latest payment or void was signed. The order has no record before that.
	Since uint64 `json:"since,omitempty"`
	// Payment is the latest that is known of it, and Receipt the latest that was proven of that payment.
	Payment *chain.Payment `json:"payment,omitempty"`
	Receipt *chain.Receipt `json:"receipt,omitempty"`
	// Certified is the block that proved Receipt, while that is not anchored.
	Certified *Certified `json:"certified,omitempty"`
	// Former is the nonce payment that a released wallet signed for it, until the fate of that is proven.
	Former *chain.Payment `json:"former,omitempty"`
}

// In reports whether the order is a row of a payroll.
func (e *Entry) In(payroll string) bool {
	return payroll != "" && book.Plain(e.Payroll) == book.Plain(payroll)
}

func entryOf(e *book.Entry) Entry {
	return Entry{
		Key: e.Key, State: e.Shown(), Placed: e.Placed, To: e.To, Amount: e.Amount, Reference: e.Reference,
		Payroll: e.Payroll, Twin: e.Twin, Round: e.Round, Try: e.Try, Number: e.Number, Since: e.Since,
		Payment: e.Payment, Receipt: e.Receipt, Certified: e.Certified, Former: e.Former,
	}
}
