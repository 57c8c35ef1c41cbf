package store

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A View is the head state as it was after one batch, for joiners or for the disk. Anyone may read it.
type View struct {
	batch  chain.BatchHeader
	frozen *ledger.Frozen
	path   func(piece uint64) []chain.Hash
}

// Freeze moves the head to a batch as MoveTo does, and copies it.
func (b *Store) Freeze(tip chain.BatchRef) (*View, error) {
	if err := b.MoveTo(tip); err != nil {
		return nil, err
	}
	batch, known := b.headerOf(tip.ID)
	if !known {
		return nil, settled(tip)
	}
	frozen := b.head.Load().Freeze(uint64(b.options.PieceAccounts))
	return &View{batch: batch, frozen: frozen, path: frozen.Runs().Paths(frozen.Hashes)}, nil
}

// Piece returns a piece whose Height is 0, since no anchored block stands behind it, or ErrNotFound.
func (v *View) Piece(index uint64) (*SnapshotPiece, error) {
	runs := v.frozen.Runs()
	if index >= runs.Count() {
		return nil, fmt.Errorf("piece %d of the state after batch %d: %w", index, v.batch.Seq, ErrNotFound)
	}
	accounts, _ := v.frozen.Run(make([]byte, 0, runs.Bytes(index)), runs, index)
	return newPiece(0, v.batch, runs, index, accounts, v.path(index)), nil
}
