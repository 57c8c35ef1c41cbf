// Package api owns the shapes that a node's HTTP API sends, so that the server
// and its clients share one definition.
package api

import (
	"time"

	"harbor.example/kestrel/chain"
)

// MaxPayments is the most payments that one POST /v1/payments may hold.
const MaxPayments = 1000

// MaxProofRows is the most rows that one proof can be asked to cover too. It keeps the URL within what gateways take.
const MaxProofRows = 500

// NewSenderHold is the longest that a node holds a post while it finds out whether a sender has just been paid.
// It goes by the chain's first rules, and NewSenderHoldAt by any others.
func NewSenderHold(g *chain.Genesis) time.Duration { return NewSenderHoldAt(g.BlockInterval) }

// NewSenderHoldAt is NewSenderHold for some time between blocks.
func NewSenderHoldAt(interval time.Duration) time.Duration {
	return min(max(3*interval, time.Second), 20*time.Second)
}

// Waiting is what GET /v1/payments/{id} adds to the receipt of a payment that is behind another nonce.
type Waiting struct {
	// Nonce is the sender's next, which some payment must use first.
	Nonce *uint64 `json:"waits_for_nonce,omitempty"`
}

// Status answers GET /v1/status.
type Status struct {
	ChainID     chain.Hash   `json:"chain_id"`
	Fee         uint64       `json:"fee,string"`
	Ready       bool         `json:"ready"`
	Voting      bool         `json:"voting"`
	CutOff      bool         `json:"cut_off"`
	Fork        chain.Fork   `json:"fork"`
	Height      chain.Height `json:"height"`
	FinalHeight chain.Height `json:"final_height"`
	// OrderFloor is the Unix second at or before which the ledger takes no order's date.
	OrderFloor uint64 `json:"order_floor,omitempty"`
	// Release is the node's build, as `kestrel version` prints it.
	Release string `json:"release,omitempty"`
}

// Block answers GET /v1/blocks/{height}, and is the data of a block event.
type Block struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
	Parent chain.Hash   `json:"parent"`
	Status chain.Status `json:"status"`
	// Batches are those that the block added, in order; Payments is how many they hold.
	Batches  []chain.Hash `json:"batches"`
	Payments uint64       `json:"payments"`
	// Time is that of the newest batch up to this block, in Unix milliseconds.
	Time chain.Time `json:"time"`
}

// Account answers GET /v1/accounts/{address}.
type Account struct {
	Committed AccountState `json:"committed"`
	Final     AccountState `json:"final"`
}

// AccountState is an account as of the block at Height. One that nobody has paid is all zeros.
type AccountState struct {
	chain.Account
	Exists bool         `json:"exists"`
	Height chain.Height `json:"height"`
}

// The names of server-sent events.
const (
	EventBlock   = "block"   // a Block
	EventFinal   = "final"   // a Final
	EventReset   = "reset"   // a Reset
	EventPayment = "payment" // a chain.Receipt
)

// CutOffComment is the line on a stream that says the node is cut off. As a comment, it disturbs no reader that doesn't know it.
const CutOffComment = ": " + string(CodeCutOff)

// Final says that every block up to this one is anchored.
type Final struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

// Reset names the discarded heights. If there were none, LastDiscarded is FirstDiscarded-1.
type Reset struct {
	OldFork        chain.Fork   `json:"old_fork"`
	Fork           chain.Fork   `json:"fork"`
	FirstDiscarded chain.Height `json:"first_discarded"`
	LastDiscarded  chain.Height `json:"last_discarded"`
	// Payments counts those in the discarded blocks.
	Payments uint64 `json:"payments_rolled_back"`
}

// HistoryVersion is the version that a caller names for an AccountHistory if it knows that fees can change.
const HistoryVersion = 2

// AccountHistory answers GET /v1/accounts/{address}/payments.
type AccountHistory struct {
	Payments []AccountPayment `json:"payments"`
	// Next is the cursor after the last payment looked at. More says that it is worth asking again now.
	Next string `json:"next"`
	More bool   `json:"more"`
	// FromHeight is the first block of the unbroken history that the page is from.
	FromHeight chain.Height `json:"from_height"`
	// Reverted are payments that a reset took out of their blocks, newest first. They are only on a page that
	// reaches the newest block, and the cursor does not pass them. RevertedMore says that there may be older ones.
	Reverted     []AccountPayment `json:"reverted,omitempty"`
	RevertedMore bool             `json:"reverted_more,omitempty"`
}

// AccountPayment is a payment to or from an account. It also answers GET /v1/accounts/{address}/nonces/{nonce}.
type AccountPayment struct {
	Payment chain.Payment `json:"payment"`
	Receipt chain.Receipt `json:"receipt"`
}

// Unanchored answers GET /v1/accounts/{address}/unanchored.
type Unanchored struct {
	// Payments are the sender's from a nonce on, in no order: in blocks, reverted, or waiting at this node.
	Payments []chain.Payment `json:"payments"`
	// Next is the nonce to ask from for more, if there may be any.
	Next *uint64 `json:"next,omitempty"`
	// Resetting says that a reset may yet bring back payments that this node lacks.
	Resetting bool `json:"resetting"`
}
