package store

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// AnchoredAccounts counts the accounts in the final state. It never falls, and their indexes are the same on every node.
func (b *Store) AnchoredAccounts() int { return b.final.Load().Packer().Accounts() }

// Pack appends the compact form of payments, for a node that has at least known AnchoredAccounts.
func (b *Store) Pack(buf []byte, payments []chain.Payment, known int) (packed []byte, places []ledger.Places) {
	return b.final.Load().Packer().Pack(buf, payments, known)
}

// Unpack reads at most limit packed payments. ledger.ErrUnknownAccount may only mean that this node is behind.
func (b *Store) Unpack(packed []byte, limit int) ([]chain.Payment, []ledger.Places, error) {
	payments, places, err := b.final.Load().Packer().Unpack(b.chainID, packed, limit)
	if l := b.loan.Load(); l != nil && errors.Is(err, ledger.ErrUnknownAccount) {
		// A loan has every anchored account, but its later ones may never be, so its places are not passed on.
		payments, places, err = l.trunk.Packer().Unpack(b.chainID, packed, limit)
		clear(places)
	}
	return payments, places, err
}

// PackBody is Pack for a batch's body.
func (b *Store) PackBody(buf []byte, batch *chain.Batch, known int) []byte {
	return b.final.Load().Packer().PackBody(buf, batch, known)
}

// UnpackBody is Unpack for a batch's body.
func (b *Store) UnpackBody(packed []byte, limit int) ([]byte, error) {
	body, err := b.final.Load().Packer().UnpackBody(packed, limit)
	if l := b.loan.Load(); l != nil && errors.Is(err, ledger.ErrUnknownAccount) {
		return l.trunk.Packer().UnpackBody(packed, limit)
	}
	return body, err
}

// ShortestBody is PackBody, unless the body is no longer as it is. So the length tells which form it has.
func (b *Store) ShortestBody(batch *chain.Batch, known int) []byte {
	if packed := b.PackBody(nil, batch, known); len(packed) < len(batch.Body) {
		return packed
	}
	return batch.Body
}

// WholeBody undoes ShortestBody, for a batch of count payments.
func (b *Store) WholeBody(body []byte, count int) ([]byte, error) {
	if len(body) < count*chain.EntrySize {
		return b.UnpackBody(body, min(count, chain.LargestReplay(b.LargestBatch())))
	}
	return body, nil
}
