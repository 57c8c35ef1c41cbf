package client

import (
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

// outcomeOf says what is known of an order. It has a status only if that is anchored, or was proven in this call.
func outcomeOf(e *book.Entry, chainID chain.Hash, proof *Outcome) (o Outcome) {
	switch {
	case e.Unproven || e.Forwarded():
		return Outcome{Key: e.Key, State: e.Shown()}
	case proof != nil && book.Same(proof.Payment, e.Payment) && (e.State.Live() || proof.Receipt.Status.Settled()):
		o = *proof
	case e.Receipt != nil && e.Receipt.Status.Settled():
		o.Receipt = *e.Receipt
	case e.Payment != nil:
		o.Receipt.ID = e.Payment.ID(chainID)
	}
	o.Key, o.State, o.Payment = e.Key, e.State, e.Payment
	return o
}

// An Outcome is a receipt and what stands behind it.
type Outcome struct {
	// Receipt holds only what is proven, so a final one has no fork or height.
	// Pending and reverted can't be proven: they are a node's word, and promise nothing.
	Receipt chain.Receipt `json:"receipt"`
	// Payment and Block are nil while the payment is pending or reverted.
	Payment *chain.Payment `json:"payment,omitempty"`
	// Block is the one that the quorum or the anchor signed. The outcome was settled in it or before it.
	// It is nil if a Wallet gives the outcome from its book.
	Block *chain.Header `json:"block,omitempty"`
	// Rival is the payment that used the nonce of a dropped one, if its proof shows that.
	Rival *chain.Payment `json:"rival,omitempty"`
	// WaitsForNonce is a node's word that the payment is held up until another uses this nonce.
	WaitsForNonce *uint64 `json:"waits_for_nonce,omitempty"`

	// Key and State are the order's, if the outcome comes from a Wallet. Earlier says that another call made the payment.
	Key     string `json:"key,omitempty"`
	State   State  `json:"state,omitempty"`
	Earlier bool   `json:"earlier,omitempty"`
	// PaidAs comes with ErrPaidOtherwise, and says how the key has paid.
	PaidAs string `json:"paid_as,omitempty"`

	// outdated says that the anchor has passed the payment's batch, so some node has a firmer proof.
	outdated bool
	// place and result are the payment's own in the ledger, if Receipt has a batch.
	place  api.Cursor
	result chain.Result
}

// forBook needs an outcome that has a batch.
func (o *Outcome) forBook() book.Proof {
	return book.Proof{Payment: o.Payment, Receipt: o.Receipt, Block: o.Block, Seq: o.place.Seq}
}

// Firmness is how sure an outcome must be before a wait ends.
type Firmness string

const (
	// Committed ends a wait at committed or failed, which a reset can still undo, or at anything firmer.
	Committed Firmness = "committed"
	// Final ends a wait at final or dropped, which never change.
	Final Firmness = "final"
)

func (f Firmness) metBy(s chain.Status) bool { return s.Settled() || (f == Committed && s.Decided()) }

func (f Firmness) check() error {
	if f != Committed && f != Final {
		return fmt.Errorf("can't wait for %q; want committed or final", f)
	}
	return nil
}
