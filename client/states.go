package client

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A State says how far an order has come.
type State string

// The states. The last three never change.
const (
	Recorded   State = "recorded"   // nothing is signed
	Held       State = "held"       // nothing is signed, since the chain may have paid it already
	Lapsed     State = "lapsed"     // its payment expired or was replaced; it is signed again when asked
	Signed     State = "signed"     // Sign has handed out its payment, which the wallet won't send unasked
	Sent       State = "sent"       // nodes may have its payment, so only a proof can end it
	Cancelling State = "cancelling" // a void is racing its payment for the nonce
	Paid       State = "paid"
	Dropped    State = "dropped" // the balance did not cover it
	Cancelled  State = "cancelled"
)

// Closed reports whether the state can never change.
func (s State) Closed() bool { return len(moves[s]) == 0 }

// live reports whether the order has a payment that may yet pay, or have paid.
func (s State) live() bool { return moves[s][movePay] != "" }

// unsigned reports whether the order needs a new payment before it can pay.
func (s State) unsigned() bool { return moves[s][moveSign] != "" }

type move string

// The last three are made by anchored proofs.
const (
	moveSign     move = "sign"
	moveSend     move = "send"
	moveHold     move = "hold"
	moveAdopt    move = "adopt"
	moveCancel   move = "cancel"
	movePay      move = "pay"
	moveOverdraw move = "overdraw"
	moveLapse    move = "lapse"
)

var (
	unsignedMoves = map[move]State{moveSign: Signed, moveHold: Held, moveAdopt: Sent, moveCancel: Cancelled}
	liveMoves     = map[move]State{moveSend: Sent, moveCancel: Cancelling, movePay: Paid, moveOverdraw: Dropped, moveLapse: Lapsed}

	// moves is the table in testdata/book.json, which the TypeScript client follows too.
	moves = map[State]map[move]State{
		Recorded: unsignedMoves, Held: unsignedMoves, Lapsed: unsignedMoves,
		Signed: liveMoves, Sent: liveMoves,
		Cancelling: {moveCancel: Cancelling, movePay: Paid, moveOverdraw: Cancelled, moveLapse: Cancelled},
	}
)

// moveFor returns the move that an anchored receipt makes.
func moveFor(r *chain.Receipt) move {
	switch {
	case r.Status.Paid():
		return movePay
	case r.Reason == chain.ReasonInsufficientFunds:
		return moveOverdraw
	}
	return moveLapse
}

// An Entry is an order as the book has it.
type Entry struct {
	Key       string    `json:"key"`
	State     State     `json:"state"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
	// Payroll is the name of the payroll that it is a row of, if any.
	Payroll string `json:"payroll,omitempty"`
	// AlsoIn names the later payrolls that have skipped a row as the same debt.
	AlsoIn []string `json:"also_in,omitempty"`
	// RowReferences has the reference of each of those rows that differs from the order's.
	RowReferences map[string]uint64 `json:"row_references,omitempty"`
	// CalledOff says that a cancel came after it was Dropped, so that a payroll no longer owes its row.
	CalledOff bool `json:"called_off,omitempty"`
	// ReplacedIn names the payrolls in which another order has taken over its row, after it was Dropped or Cancelled.
	ReplacedIn []string `json:"replaced_in,omitempty"`
	// Number counts the book's orders as they were recorded.
	Number uint64 `json:"number"`
	// Ruled says that no order or unknown payment with a Number up to it has paid this one, and RuledUnseen
	// that none has of the unknown payments below that nonce which no node shows. The payer has accepted both.
	Ruled       uint64 `json:"ruled,omitempty"`
	RuledUnseen uint64 `json:"ruled_unseen,omitempty"`
	// Unrelated says that it is for no payroll's row.
	Unrelated bool `json:"unrelated,omitempty"`
	// Payment is the latest that was signed for it, and Receipt the latest that was proven of that payment.
	Payment *chain.Payment `json:"payment,omitempty"`
	Receipt *chain.Receipt `json:"receipt,omitempty"`
	// Certified is the block that proved Receipt, while that is not anchored.
	Certified *Certified `json:"certified,omitempty"`
	// Chosen says that the caller named the nonce.
	Chosen bool `json:"chosen,omitempty"`
	// Foreign says that the book did not sign the payment, which may so belong to an order that it has lost.
	Foreign bool `json:"foreign,omitempty"`
	// Shown is the ID of the payment that its caller was last asked about.
	Shown chain.Hash `json:"shown,omitzero"`
	// Adopted says that the order was skipped for its payment, and Shared that another order had been before it.
	Adopted bool `json:"adopted,omitempty"`
	Shared  bool `json:"shared,omitempty"`
	// Recalled says that the wallet began the cancel, which is to end the payment and not the order.
	Recalled bool `json:"recalled,omitempty"`
	// NonceUsed is set by Pending if an anchored payment has used the nonce, and no node has shown which.
	NonceUsed bool `json:"nonce_used,omitempty"`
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

func (e *Entry) terms() terms { return terms{e.To, e.Amount, e.Reference} }

// rowTerms returns the terms of the payroll's row that the order stands for.
func (e *Entry) rowTerms(payroll string) terms {
	if reference, differs := e.RowReferences[payroll]; differs {
		return terms{e.To, e.Amount, reference}
	}
	return e.terms()
}

// keyless reports whether the order's caller gave it no name.
func (e *Entry) keyless() bool {
	return e.Payroll == "" && e.AlsoIn == nil && madeKeys.MatchString(e.Key)
}

// In reports whether the order stands for a row of a payroll.
func (e *Entry) In(payroll string) bool {
	return e.Payroll == payroll || slices.Contains(e.AlsoIn, payroll)
}

// StandsIn is like In, but leaves out an order whose row another has taken over. So it counts each row once.
func (e *Entry) StandsIn(payroll string) bool {
	return e.In(payroll) && !slices.Contains(e.ReplacedIn, payroll)
}

// givenUp reports whether the order is closed, and paid nothing.
func (e *Entry) givenUp() bool { return e.State == Cancelled || e.State == Dropped }

// paid reports whether the order is proven to have paid, if only in a block that is not anchored.
func (e *Entry) paid() bool { return e.Receipt != nil && e.Receipt.Status.Paid() }

// adopter reports whether the order is the first to have been skipped for a payment that has paid, or may yet.
func (e *Entry) adopter() bool { return e.Adopted && !e.Shared && (e.State.live() || e.State == Paid) }

// adrift reports whether the order may have been sent, and has not been seen in a block.
func (e *Entry) adrift() bool { return e.State == Sent && e.Receipt == nil }

func (e *Entry) owed() bool { return !e.State.Closed() && !e.paid() }
