package client

import (
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// A State says how far an order has come.
type State string

// Only anchored facts lead to the last four, and the last three never change.
const (
	Unpaid    State = "unpaid" // the ledger has no record of it, though a transaction may be on its way
	Sent      State = "sent"   // a transaction is signed, and may pay or is only committed
	Open      State = "open"   // some of a payroll's steps have paid, and the rest is reserved
	Paid      State = "paid"
	Cancelled State = "cancelled"
	Dropped   State = "dropped" // an earlier release's payment has used it up, and the balance did not cover that
)

// An Outcome is a receipt and what stands behind it.
type Outcome struct {
	// Receipt holds only what is proven, so a final one has no fork or height.
	// Pending and reverted can't be proven: they are a node's word, and promise nothing.
	// A Wallet's has the ID of the order's transaction, unless a record is all the proof. A cancelled order's has no status.
	Receipt chain.Receipt `json:"receipt"`
	// Payment is nil while the payment is pending or reverted. From a Wallet it is nil unless an earlier release ended the order.
	Payment *chain.Payment `json:"payment,omitempty"`
	// Transaction is the one that was looked up by its ID, or that ended a Wallet's order if the proof shows that.
	Transaction *tx.Signed `json:"-"`
	// Block is the one that the quorum or the anchor signed. The outcome was settled in it or before it.
	Block *chain.Header `json:"block,omitempty"`
	// Rival is the payment that used the nonce of a dropped one, if its proof shows that.
	Rival *chain.Payment `json:"rival,omitempty"`
	// WaitsForNonce is a node's word that the payment is held up until another uses this nonce.
	WaitsForNonce *uint64 `json:"waits_for_nonce,omitempty"`

	// Key and State are the order's, if the outcome comes from a Wallet. Earlier says that the call has signed nothing. It is no lock, since several calls may sign.
	Key     string `json:"key,omitempty"`
	State   State  `json:"state,omitempty"`
	Earlier bool   `json:"earlier,omitempty"`

	// outdated says that the anchor has passed the payment's batch, so some node has a firmer proof.
	outdated bool
	// place and result are the payment's own in the ledger, if Receipt has a batch.
	place  api.Cursor
	result chain.Result
	// record is a lasting order's, if the outcome comes from that.
	record tx.Order
}

func (o Outcome) goesOn() bool { return o.State == Unpaid || o.State == Open }

// Firmness is how sure an outcome must be before a wait ends.
type Firmness string

const (
	// Committed ends a wait at committed or failed, which a reset can still undo, or at anything firmer.
	Committed Firmness = "committed"
	// Final ends a wait at final or dropped, which never change.
	Final Firmness = "final"
)

func (f Firmness) metBy(s chain.Status) bool { return s.Settled() || (f == Committed && s.Decided()) }

func (f Firmness) delay() nodes.Delay {
	if f == Committed {
		return nodes.Commit
	}
	return nodes.Finality
}

func (f Firmness) check() error {
	if f != Committed && f != Final {
		return fmt.Errorf("can't wait for %q; want committed or final", f)
	}
	return nil
}
