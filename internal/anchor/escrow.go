package anchor

import (
	"math/big"
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// An Escrow is what the log says of the money behind the ledger. A copy never changes, and is for reading only.
type Escrow struct {
	// Held are the movements since Base. A summary keeps those that are not settled.
	Base chain.Supply   `json:"base"`
	Held []HeldMovement `json:"held,omitempty"`
	// Confirmed counts the movements that no restore can lose, and Settled those that a quorum has seen in a final ledger.
	Confirmed uint64 `json:"confirmed"`
	Settled   uint64 `json:"settled"`
	// Due counts those that no batch of payments may pass, once they are confirmed. DueNext were confirmed when the present epoch began.
	Due     uint64 `json:"due"`
	DueNext uint64 `json:"due_next"`

	Opening uint64 `json:"opening"`
	// Deposited is the sum of all deposits, in its high and low halves.
	Deposited [2]uint64  `json:"deposited"`
	IDs       DepositIDs `json:"ids"`
	Outflow   Outflow    `json:"outflow,omitempty"`
	// Closing is in no summary, since those end at a proof.
	Closing *Closing `json:"-"`
}

// A HeldMovement is one with the place and time of its entry, and the supply that it left.
type HeldMovement struct {
	chain.Movement
	Index uint64       `json:"index"`
	Time  chain.Time   `json:"time"`
	After chain.Supply `json:"after"`
	// Exit is the one that a claim debits.
	Exit chain.Key `json:"exit,omitzero"`
}

// Escrow returns the log's. It is zero until it opens.
func (r *roster) Escrow() Escrow { return r.escrow }

// Supply returns that after every movement, confirmed or not.
func (e Escrow) Supply() chain.Supply {
	supply, _ := e.SupplyAt(e.Base.Movements + uint64(len(e.Held)))
	return supply
}

// Overdue counts the movements that must come before the next payment.
func (e Escrow) Overdue() uint64 { return min(e.Due, e.Confirmed) }

// IsOpen reports whether the log has the first movement.
func (e Escrow) IsOpen() bool { return e.Base.Movements > 0 || len(e.Held) > 0 }

// SupplyAt returns that after so many movements, if they are held.
func (e Escrow) SupplyAt(count uint64) (_ chain.Supply, held bool) {
	if count <= e.Base.Movements || count-e.Base.Movements > uint64(len(e.Held)) {
		return e.Base, count == e.Base.Movements
	}
	return e.Held[count-e.Base.Movements-1].After, true
}

// Between returns the movements from one number until before another, or none unless they are all held.
func (e Escrow) Between(from, until uint64) []HeldMovement {
	if from < e.Base.Movements || from > until || until > e.Supply().Movements {
		return nil
	}
	return slices.Clip(e.Held[from-e.Base.Movements : until-e.Base.Movements])
}

// Body returns that of the batch which makes the same.
func (e Escrow) Body(from, until uint64) (body []byte) {
	for i, m := range e.Between(from, until) {
		body = chain.AppendEntry(body, new(m.Entry(from+uint64(i))), chain.Paid)
	}
	return body
}

// Totals returns the sums of all confirmed deposits and claims.
func (e Escrow) Totals() (deposited, claimed *big.Int) {
	whole := func(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
	deposited, claimed = whole(e.Deposited[0]), whole(e.Opening)
	deposited.Lsh(deposited, 64).Add(deposited, whole(e.Deposited[1]))
	for _, m := range e.Between(e.Confirmed, e.Supply().Movements) {
		if m.Kind == chain.MovementDeposit {
			deposited.Sub(deposited, whole(m.Amount))
		}
	}
	left, _ := e.SupplyAt(max(e.Confirmed, 1))
	return deposited, claimed.Add(claimed, deposited).Sub(claimed, whole(left.Total))
}

// note takes any entry that has been checked.
func (e *Escrow) note(entry *Entry) {
	if entry.Epoch != nil {
		e.Due, e.DueNext = max(e.Due, e.DueNext), e.Confirmed
	}
	// An orphan's payments may have spent any of these, since a restore can lose the entry that confirmed one.
	if entry.ForkBlock != nil {
		e.Due = e.Supply().Movements
	}
	if c := must.Get(entry.Closing()); c != nil {
		e.close(c, entry)
	}
	switch step := must.Get(entry.EscrowStep()); {
	case step == nil:
	case step.Movement != nil:
		e.move(*step.Movement, entry)
	default:
		e.Confirmed, e.Settled = max(e.Confirmed, step.Confirmed), max(e.Settled, step.Settled)
	}
}

func (e *Escrow) move(m chain.Movement, entry *Entry) {
	before := e.Supply()
	held := HeldMovement{Movement: m, Index: entry.Index, Time: entry.Time, After: must.Get(before.After(new(m.Entry(before.Movements))))}
	switch m.Kind {
	case chain.MovementOpening:
		e.Opening = m.Amount
	case chain.MovementDeposit:
		low, carry := bits.Add64(e.Deposited[1], m.Amount, 0)
		e.Deposited = [2]uint64{e.Deposited[0] + carry, low}
		e.IDs.add(m)
	case chain.MovementClaim:
		held.Exit, e.Outflow = chain.ExitOf(m.To), e.Outflow.With(m.Amount, entry.Time)
	}
	e.Held = append(e.Held, held)
}

// apart returns a copy that can take entries without writing to this one's arrays.
func (e Escrow) apart() Escrow {
	e.Held, e.IDs.Open.Marks = slices.Clip(e.Held), slices.Clip(e.IDs.Open.Marks)
	return e
}

func (e *Escrow) forgetSettled() {
	base, _ := e.SupplyAt(e.Settled)
	e.Base, e.Held = base, e.Between(e.Settled, e.Supply().Movements)
}
