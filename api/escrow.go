package api

import "harbor.example/kestrel/chain"

// A Deposit is the body of the anchor's POST /v1/deposits.
type Deposit struct {
	// ID names the transfer into the escrow. The log publishes it.
	ID        string    `json:"id"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string,omitempty"`
	// Placed is the transfer's own date, in Unix seconds, and the same in each repeat. Only deposits whose IDs rise can do without it.
	Placed uint64 `json:"placed,omitempty"`
}

// A DepositRank orders deposits: by their dates, then by the lengths of their IDs, and then by the IDs.
type DepositRank struct {
	Placed uint64 `json:"placed,omitempty"`
	ID     string `json:"id"`
}

// Movement returns the deposit as the anchor's log holds it.
func (d Deposit) Movement() chain.Movement {
	return chain.Movement{Kind: chain.MovementDeposit, ID: d.ID, To: d.To, Amount: d.Amount, Reference: d.Reference, Placed: d.Placed}
}

// PaymentID returns the ID under which nodes give the deposit's receipt and proof.
func (d Deposit) PaymentID(chainID chain.Hash) chain.Hash {
	return new(d.Movement().Entry(0)).ID(chainID)
}

// Deposited answers a deposit once that is confirmed, and each repeat of it alike.
type Deposited struct {
	Deposit
	Payment chain.Hash `json:"payment"`
}

// Claimed answers the anchor's POST /v1/claims, once all that it tells of is confirmed. Its three amounts add up to the proven balance of the exit.
type Claimed struct {
	To chain.Key `json:"to"`
	// Paid is what this very call paid, as the movement with that number.
	Paid     uint64 `json:"paid,string"`
	Movement uint64 `json:"movement,omitempty"`
	// Earlier is what other calls had paid since the proof, such as one whose answer was lost.
	Earlier uint64 `json:"earlier,string"`
	// Left is what the cap on the outflow holds back until Reopens. That is 0 if the cap is.
	Left    uint64     `json:"left,string"`
	Reopens chain.Time `json:"reopens,omitempty"`
}

// Forced answers the anchor's POST /v1/withdrawals, once the withdrawal is a confirmed movement.
type Forced struct {
	Movement uint64 `json:"movement"`
}

// Escrow answers the anchor's GET /v1/escrow, as of the confirmed movements. Opening plus Deposited, less Claimed, is the supply's Total.
type Escrow struct {
	// On says that the anchor takes deposits and claims.
	On     bool         `json:"on"`
	Supply chain.Supply `json:"supply"`
	// Deposited and Claimed are in decimal digits, and may pass 64 bits.
	Opening   uint64 `json:"opening,string"`
	Deposited string `json:"deposited"`
	Claimed   string `json:"claimed"`
	// Unconfirmed counts the later movements, which a restore could still lose, and Settled those that the anchor knows to be final in the ledger.
	Unconfirmed uint64 `json:"unconfirmed"`
	Settled     uint64 `json:"settled"`
	// OutflowRoom is how much of MaxOutflow may be claimed now.
	MaxOutflow  uint64 `json:"max_outflow,string"`
	OutflowRoom uint64 `json:"outflow_room,string"`
	// Floor is the highest deposit that the anchor has forgotten.
	Floor DepositRank `json:"floor,omitzero"`
	// Standstill says how near the chain is to closing. Once it has Closed, the supply stays as it was, and PaidOut adds up the payouts.
	Standstill Standstill `json:"standstill,omitzero"`
	Closed     *Closed    `json:"closed,omitempty"`
	PaidOut    uint64     `json:"paid_out,string,omitempty"`
}

// Movements answers the anchor's GET /v1/movements with confirmed ones.
type Movements struct {
	// Before is the supply before the first that was asked for.
	Before    chain.Supply `json:"before"`
	Movements []Movement   `json:"movements"`
}

// A Movement is one of the escrow's, with the balance that it left.
type Movement struct {
	Number uint64 `json:"number"`
	chain.Movement
	Time    chain.Time `json:"time"`
	Balance uint64     `json:"balance,string"`
}
