package book

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"harbor.example/kestrel/chain"
)

// A State says how far an order has come.
type State string

// The states. Only anchored facts lead to the last five.
const (
	Recorded   State = "recorded"
	Signed     State = "signed"
	Sent       State = "sent"
	Cancelling State = "cancelling"
	Lapsed     State = "lapsed"
	Unverified State = "unverified"
	Paid       State = "paid"
	Dropped    State = "dropped"
	Cancelled  State = "cancelled"
)

// Closed reports whether the order is over. A payroll can still pay a row that was Dropped or Cancelled, by a new order.
func (s State) Closed() bool { return s == Paid || s == Dropped || s == Cancelled }

// Live reports whether the order may have a payment that has paid, or may yet.
func (s State) Live() bool { return s == Signed || s == Sent || s == Cancelling }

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
	Attempt
	// Number counts the book's orders as they were recorded.
	Number uint64 `json:"number"`
	// Since is the second from which its latest payment or void was signed. The order has no record before that.
	Since uint64 `json:"since,omitempty"`
	// Payment is the latest that is known of it, and Receipt the latest that was proven of that payment.
	Payment *chain.Payment `json:"payment,omitempty"`
	Receipt *chain.Receipt `json:"receipt,omitempty"`
	// Certified is the block that proved Receipt, while that is not anchored.
	Certified *Certified `json:"certified,omitempty"`
	// Unproven says that a row is Paid by a record of its key, and that nothing has shown the terms behind that.
	Unproven bool `json:"unproven,omitempty"`
	// Former is the nonce payment that a released wallet signed for it, until the fate of that is proven.
	Former *chain.Payment `json:"former,omitempty"`
	// FormerCancel says that such a wallet began its cancel, which is over once Former can't pay.
	FormerCancel bool `json:"former_cancel,omitempty"`
	// Sheet is the hash of the last sheet that had the row beside an equal one.
	Sheet uint64 `json:"sheet,omitempty,string"`
	// Undone is the second of the row's last cancel that the payer has undone.
	Undone uint64 `json:"undone,omitempty"`
	// Spared says that the book had it at a waiver, which so does not cover it.
	Spared bool `json:"spared,omitempty"`
}

// An Attempt names one of the orders that can pay a payroll's row.
type Attempt struct {
	// Twin counts the equal rows before it, Round the payroll's stops, and Try the row's orders that failed or were voided in that round.
	Twin  int `json:"twin,omitempty"`
	Round int `json:"round,omitempty"`
	Try   int `json:"try,omitempty"`
}

// After returns the attempt that may follow an anchored outcome which paid nothing. Every device finds the same one.
func (a Attempt) After(outcome chain.Outcome) Attempt {
	if outcome == chain.OrderStopped {
		return Attempt{Twin: a.Twin, Round: a.Round + 1}
	}
	return Attempt{a.Twin, a.Round, a.Try + 1}
}

// Certified names a block that a quorum has committed.
type Certified struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	// Batch has the payment. A reset that carries it keeps its ID.
	Batch chain.BatchRef `json:"batch,omitzero"`
}

// Within reports whether the block is an anchored one, or one of its ancestors.
func (c *Certified) Within(anchored *chain.Header) bool {
	return c.Fork == anchored.Fork && c.Height <= anchored.Height
}

// Series returns an order that stands for all of a payroll's in one round.
func Series(payer chain.Key, payroll string, placed uint64, round int) chain.Order {
	if round > 0 {
		payroll = fmt.Sprintf("%s\x00%d", payroll, round)
	}
	return chain.Order{Payer: payer, Series: payroll, Placed: placed}
}

// Order returns what the ledger knows the entry by. A row's terms are in its ID.
func (e *Entry) Order(payer chain.Key) chain.Order {
	if e.Payroll == "" {
		return chain.Order{Payer: payer, ID: e.Key, Placed: e.Placed}
	}
	o := Series(payer, e.Payroll, e.Placed, e.Round)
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

func (e *Entry) Unsigned(payer chain.Key, since uint64) *chain.Payment {
	return new(e.Order(payer).Pay(e.To, e.Amount, e.Reference, since))
}

const rowPrefix = "row-"

func NewRow(payroll string, placed uint64, t Terms, twin int) *Entry {
	name := append(strconv.AppendQuote(make([]byte, 0, 256), payroll), ' ')
	sum := sha256.Sum256(appendFields(name, ' ', t.To, t.Amount, t.Reference, uint64(twin)))
	return &Entry{
		Key: rowPrefix + hex.EncodeToString(sum[:12]), State: Recorded, Placed: placed,
		To: t.To, Amount: t.Amount, Reference: t.Reference, Payroll: payroll, Attempt: Attempt{Twin: twin},
	}
}

// The book's entries are never changed in place, so these return copies.

func (e Entry) InState(state State) *Entry {
	e.State = state
	return &e
}

func (e Entry) with(state State, p *chain.Payment, r *chain.Receipt) *Entry {
	e.State, e.Payment, e.Receipt, e.Certified, e.Former = state, p, r, nil, nil
	return &e
}

// WithSigned returns an order with a new payment. It keeps its Former, which can still win if the key has not converted.
func (e Entry) WithSigned(state State, p *chain.Payment) *Entry {
	e.State, e.Since, e.Payment, e.Receipt, e.Certified = state, p.Since(), p, nil, nil
	return &e
}

// From returns an order in a state, whose latest payment or void is signed from a second.
func (e *Entry) From(state State, since uint64) *Entry {
	if e.State != state || e.Since != since {
		e = e.InState(state)
		e.Since = since
	}
	return e
}

// ToBeCancelled returns an order once a cancel has begun, unless it is too late for one.
func (e *Entry) ToBeCancelled() *Entry {
	if e.State.Closed() || (e.State == Cancelling && !e.FormerCancel) || e.State == Unverified {
		return e
	}
	e = e.InState(Cancelling)
	e.FormerCancel = false // this one must bind other devices
	return e
}

// Reopened returns a row with nothing signed for another attempt.
func (e Entry) Reopened(a Attempt) *Entry {
	e.Attempt, e.Since = a, 0
	return e.with(Recorded, nil, nil)
}

// ClearUntil is the second before which the order has no record. It is 0 if only all of the key's orders can show that.
func (e *Entry) ClearUntil() uint64 { return max(e.Since, e.Placed) }

// unpaidUntil is the second before which no payment of either kind has paid the order. A void is signed without that.
func (e *Entry) unpaidUntil() uint64 {
	if e.Payment != nil && e.Payment.Kind() == chain.KindOrder {
		return e.Payment.Since()
	}
	return e.Placed
}

func (e *Entry) Terms() Terms { return Terms{e.To, e.Amount, e.Reference} }

func (e *Entry) HasTerms() bool { return e.To != chain.Key{} }

// In reports whether the order is a row of a payroll.
func (e *Entry) In(payroll string) bool { return payroll != "" && e.Payroll == payroll }

// Shown is the state that the wallet's user is told.
func (e *Entry) Shown() State {
	if e.Unproven {
		return Unverified
	} else if e.Forwarded() {
		return Lapsed
	}
	return e.State
}

// Forwarded reports whether a forward has closed the entry, which then says nothing of its order.
func (e *Entry) Forwarded() bool {
	return e.State == Paid && e.Payment != nil && IsForward(e.Payment) && e.Key != Plain(e.Key)
}

// GivenUp reports whether the order is closed, and paid nothing.
func (e *Entry) GivenUp() bool { return e.State == Cancelled || e.State == Dropped }

// Displaced reports whether the ledger has paid another row with this one's key.
func (e *Entry) Displaced() bool {
	return e.State == Dropped && e.Receipt != nil && e.Receipt.Reason == chain.ReasonAlreadyPaid
}

// HasPaid reports whether the order is proven to have paid, if only in a block that is not anchored.
func (e *Entry) HasPaid() bool { return e.Receipt != nil && e.Receipt.Status.Paid() }

func isRow(key string) bool { return strings.HasPrefix(key, rowPrefix) }

// annexed reports whether an entry belongs in the annex. Such a one never changes again.
func (e *Entry) annexed() bool { return e.State == Paid && !e.Unproven && isRow(e.Key) }

// isFiledAs reports whether two entries with one key are the same open order, so that one can replace the other with no hashing.
func (e *Entry) isFiledAs(other *Entry) bool {
	return !e.State.Closed() && !other.State.Closed() && e.Former == other.Former &&
		e.Payroll == other.Payroll && e.Placed == other.Placed && e.Attempt == other.Attempt && e.Terms() == other.Terms()
}

// ErrKeyReused is the error of DiffersFrom.
var ErrKeyReused = errors.New("the ID belongs to an order with other terms")

// DiffersFrom refuses a second order under one key.
func (e *Entry) DiffersFrom(asked *Entry) error {
	switch {
	case e.Placed != asked.Placed && e.Placed == 0:
		return fmt.Errorf("%w: %q has no date", ErrKeyReused, e.Key)
	case e.Placed != asked.Placed:
		return fmt.Errorf("%w: %q is dated %s", ErrKeyReused, e.Key, Dated(chain.Time(1000*e.Placed)))
	case e.HasTerms() && asked.HasTerms() && e.Terms() != asked.Terms() && !e.Forwarded():
		return fmt.Errorf("%w: %q is %d to %s, with reference %d", ErrKeyReused, e.Key, e.Amount, e.To, e.Reference)
	}
	return nil
}

// Owed reports whether a run could make the row pay.
func (e *Entry) Owed() bool { return !e.State.Closed() && e.State != Cancelling && !e.HasPaid() }

// mayHavePaidBefore reports whether a waived payment from before a second may have been that of an order which the book had by then.
func (e *Entry) mayHavePaidBefore(waived uint64) bool {
	return e.ClearUntil() < waived && e.mayYetPay() && (e.Spared || (e.Payment != nil && e.Since != 0))
}

// mayYetPay counts a row that was dropped or cancelled, since any device can try it again.
func (e *Entry) mayYetPay() bool { return !e.State.Closed() || (e.Payroll != "" && e.State != Paid) }

// IsGivenUpByNonce reports whether a single order's cancel or overdraft may be known only to this book, since nothing with its own key has ended it.
func (e *Entry) IsGivenUpByNonce() bool {
	overdrew := e.State == Dropped && e.Payment != nil && e.Payment.Kind() == chain.KindNonce
	return (e.State == Cancelled || overdrew) && e.Payroll == "" && e.Since == 0 && e.Placed == 0
}
