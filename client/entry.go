package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"

	"harbor.example/kestrel/chain"
)

// A State says how far an order has come.
type State string

// The states. Only anchored facts lead to the last five.
const (
	Recorded   State = "recorded"   // nothing is signed
	Signed     State = "signed"     // Sign has handed out its payment, which the wallet won't send unasked
	Sent       State = "sent"       // nodes may have its payment, so only a proof can end it
	Cancelling State = "cancelling" // a void or a stop is racing its payment
	Lapsed     State = "lapsed"     // it is unpaid, and its payment can enter no more; it is signed again when asked
	Unverified State = "unverified" // the ledger has paid its ID, and no node shows on what terms
	Paid       State = "paid"
	Dropped    State = "dropped" // the balance did not cover it, or another row has taken its key
	Cancelled  State = "cancelled"
)

// Closed reports whether the order is over. A payroll can still pay a row that was Dropped or Cancelled, by a new order.
func (s State) Closed() bool { return s == Paid || s == Dropped || s == Cancelled }

// live reports whether the order may have a payment that has paid, or may yet.
func (s State) live() bool { return s == Signed || s == Sent || s == Cancelling }

// closedBy is the state that each record gives its order.
var closedBy = map[chain.Outcome]State{
	chain.OrderPaid: Paid, chain.OrderFailed: Dropped, chain.OrderVoided: Cancelled, chain.OrderStopped: Cancelled,
}

// An Entry is an order as the book has it.
type Entry struct {
	Key   string `json:"key"`
	State State  `json:"state"`
	// Placed is its date in Unix seconds, or 0.
	Placed uint64 `json:"placed,omitempty"`
	// To is zero for an order that is known only by its cancel, which no book keeps.
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
	// Payroll is the name of the payroll that it is a row of, if any.
	Payroll string `json:"payroll,omitempty"`
	attempt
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

// An attempt names one of the orders that can pay a payroll's row.
type attempt struct {
	// Twin counts the equal rows before it, Round the payroll's stops, and Try the row's orders that failed or were voided in that round.
	Twin  int `json:"twin,omitempty"`
	Round int `json:"round,omitempty"`
	Try   int `json:"try,omitempty"`
}

// after returns the attempt that may follow an anchored outcome which paid nothing. Every device finds the same one.
func (a attempt) after(outcome chain.Outcome) attempt {
	if outcome == chain.OrderStopped {
		return attempt{Twin: a.Twin, Round: a.Round + 1}
	}
	return attempt{a.Twin, a.Round, a.Try + 1}
}

// Certified names a block that a quorum has committed.
type Certified struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	// Batch has the payment. A reset that carries it keeps its ID.
	Batch chain.BatchRef `json:"batch,omitzero"`
}

// within reports whether the block is an anchored one, or one of its ancestors.
func (c *Certified) within(anchored *chain.Header) bool {
	return c.Fork == anchored.Fork && c.Height <= anchored.Height
}

// series returns an order that stands for all of a payroll's in one round.
func series(payer chain.Key, payroll string, placed uint64, round int) chain.Order {
	if round > 0 {
		payroll = fmt.Sprintf("%s\x00%d", payroll, round)
	}
	return chain.Order{Payer: payer, Series: payroll, Placed: placed}
}

// order returns what the ledger knows the entry by. A row's terms are in its ID.
func (e *Entry) order(payer chain.Key) chain.Order {
	if e.Payroll == "" {
		return chain.Order{Payer: payer, ID: e.Key, Placed: e.Placed}
	}
	o := series(payer, e.Payroll, e.Placed, e.Round)
	o.ID = string(appendFields(make([]byte, 0, 128), '/', e.To, e.Amount, e.Reference, uint64(e.Twin), uint64(e.Try)))
	return o
}

func appendFields(text []byte, between byte, payee chain.Key, numbers ...uint64) []byte {
	text = hex.AppendEncode(text, payee[:])
	for _, n := range numbers {
		text = strconv.AppendUint(append(text, between), n, 10)
	}
	return text
}

func (e *Entry) payment(payer chain.Key, since uint64) *chain.Payment {
	return new(e.order(payer).Pay(e.To, e.Amount, e.Reference, since))
}

const rowPrefix = "row-"

func newRow(payroll string, placed uint64, t terms, twin int) *Entry {
	name := append(strconv.AppendQuote(make([]byte, 0, 256), payroll), ' ')
	sum := sha256.Sum256(appendFields(name, ' ', t.to, t.amount, t.reference, uint64(twin)))
	return &Entry{
		Key: rowPrefix + hex.EncodeToString(sum[:12]), State: Recorded, Placed: placed,
		To: t.to, Amount: t.amount, Reference: t.reference, Payroll: payroll, attempt: attempt{Twin: twin},
	}
}

// The book's entries are never changed in place, so these return copies.

func (e Entry) in(state State) *Entry {
	e.State = state
	return &e
}

func (e Entry) with(state State, p *chain.Payment, r *chain.Receipt) *Entry {
	e.State, e.Payment, e.Receipt, e.Certified, e.Former = state, p, r, nil, nil
	return &e
}

// signed returns an order with a new payment. It keeps its Former, which can still win if the key has not converted.
func (e Entry) signed(state State, p *chain.Payment) *Entry {
	e.State, e.Since, e.Payment, e.Receipt, e.Certified = state, p.Since(), p, nil, nil
	return &e
}

// reopened returns a row with nothing signed for another attempt.
func (e Entry) reopened(a attempt) *Entry {
	e.attempt, e.Since = a, 0
	return e.with(Recorded, nil, nil)
}

// clearUntil is the second before which the order has no record. It is 0 if only all of the key's orders can show that.
func (e *Entry) clearUntil() uint64 { return max(e.Since, e.Placed) }

// unpaidUntil is the second before which no payment of either kind has paid the order. A void is signed without that.
func (e *Entry) unpaidUntil() uint64 {
	if e.Payment != nil && e.Payment.Kind() == chain.KindOrder {
		return e.Payment.Since()
	}
	return e.Placed
}

func (e *Entry) terms() terms { return terms{e.To, e.Amount, e.Reference} }

func (e *Entry) hasTerms() bool { return e.To != chain.Key{} }

// In reports whether the order is a row of a payroll.
func (e *Entry) In(payroll string) bool { return payroll != "" && e.Payroll == payroll }

// givenUp reports whether the order is closed, and paid nothing.
func (e *Entry) givenUp() bool { return e.State == Cancelled || e.State == Dropped }

// displaced reports whether the ledger has paid another row with this one's key.
func (e *Entry) displaced() bool {
	return e.State == Dropped && e.Receipt != nil && e.Receipt.Reason == chain.ReasonAlreadyPaid
}

// paid reports whether the order is proven to have paid, if only in a block that is not anchored.
func (e *Entry) paid() bool { return e.Receipt != nil && e.Receipt.Status.Paid() }

// outcome says what is known of the order. It has a status only if that is anchored, or was proven in this call.
func (e *Entry) outcome(chainID chain.Hash, proof *Outcome) (o Outcome) {
	switch {
	case proof != nil && same(proof.Payment, e.Payment) && (e.State.live() || proof.Receipt.Status.Settled()):
		o = *proof
	case e.Receipt != nil && e.Receipt.Status.Settled():
		o.Receipt = *e.Receipt
	case e.Payment != nil:
		o.Receipt.ID = e.Payment.ID(chainID)
	}
	o.Key, o.State, o.Payment = e.Key, e.State, e.Payment
	return o
}
