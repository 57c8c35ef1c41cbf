package api

import "harbor.example/kestrel/chain"

// A ClosingCause says what had stood still for close_after.
type ClosingCause string

// The causes.
const (
	NoFinalBatch      ClosingCause = "no_final_batch"
	UnsettledMovement ClosingCause = "unsettled_movement"
)

// Meaning completes the words "the chain closes, since".
func (c ClosingCause) Meaning() string {
	if c == UnsettledMovement {
		return "a movement of the escrow has not become final in the ledger"
	}
	return "no new batch has become final"
}

// A Standstill says how near a chain is to closing. It is zero on a chain that works, or that can't close.
type Standstill struct {
	// Cause is what has stood still for longest, and LastedMS counts the whole epochs of that.
	Cause    ClosingCause `json:"cause"`
	LastedMS int64        `json:"lasted_ms"`
	// LeftMS is what close_after still allows.
	LeftMS int64 `json:"left_ms"`
}

// Closed describes the closing of a chain.
type Closed struct {
	// ID stays the same if a restored anchor logs the closing again.
	ID    chain.Hash   `json:"id"`
	Cause ClosingCause `json:"cause"`
	// Block is the last final one. Every payout is proved against its tip.
	Block chain.Header `json:"block"`
	// Balance is the escrow's at the closing, which all the payouts add up to.
	Balance uint64 `json:"balance,string"`
}

// A Payout takes money from the escrow of a closed chain. It is all of an Account, or else gives back a Deposit that the ledger never made.
type Payout struct {
	// ID is the same, and so is the amount, if a restored anchor logs the payout again.
	ID      string    `json:"id"`
	Account chain.Key `json:"account,omitzero"`
	To      chain.Key `json:"to,omitzero"`
	Deposit string    `json:"deposit,omitempty"`
	Amount  uint64    `json:"amount,string"`
}

// PaidOut answers the anchor's POST /v1/payouts/claims.
type PaidOut struct {
	Payout
	// Earlier says that another call had made the payout, perhaps to another address.
	Earlier bool `json:"earlier"`
	// More says that nothing is paid yet, since the claim has further pages.
	More bool `json:"more,omitempty"`
}

// Payouts answers the anchor's GET /v1/payouts.
type Payouts struct {
	Closing chain.Hash `json:"closing"`
	Payouts []Payout   `json:"payouts"`
	// Next is the cursor to go on from.
	Next string `json:"next"`
}
