package store

import (
	"errors"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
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
	return &SnapshotPiece{Index: index, Batch: v.batch, Total: runs.Total, Orders: runs.Orders, Amendments: runs.Amendments, Accounts: accounts, Path: v.path(index)}, nil
}

// SavedHead returns the Seq of the batch whose state SaveHead has on disk, or 0.
func (b *Store) SavedHead() uint64 { return b.savedHead.Load() }

// SaveHead writes a view in place of the last, so that a start need not execute the batches up to it, or have them.
// Both states may move meanwhile. The file is only a shortcut, and goes once the final state has reached it.
func (b *Store) SaveHead(v *View) error {
	b.saving.Lock()
	defer b.saving.Unlock()
	if v.batch.Seq <= b.finalAt().Seq {
		return nil
	}
	m := newManifest(b.chainID, chain.Header{Tip: v.batch.Ref()}, v.batch, v.frozen.Runs())
	write := func(w io.Writer) error { return writeSnapshot(w, m, v.frozen.Run) }
	if err := disk.Replace(b.snapshots.dir, headName(v.batch.Seq).String(), write); err != nil {
		return err
	}
	if old := b.savedHead.Swap(v.batch.Seq); old != 0 && old != v.batch.Seq {
		if err := b.snapshots.dir.Remove(headName(old).String()); err != nil {
			return err
		}
	}
	return b.dropSavedHead()
}

// dropSavedHead needs saving.
func (b *Store) dropSavedHead() error {
	seq := b.savedHead.Load()
	if seq == 0 || seq > b.finalAt().Seq {
		return nil
	}
	b.savedHead.Store(0)
	return b.snapshots.dir.Remove(headName(seq).String())
}

// loadHead reads a saved head as a loan. Damage gives no loan, and is not the caller's failure.
func (b *Store) loadHead(name snapshotName) (l *loan, damage, err error) {
	s, err := openSnapshotFile(b.snapshots.dir, name, b.chainID)
	if err == nil {
		var state *ledger.State
		state, err = newSnapshot(nil, s).load(b.rules.first)
		if err = errors.Join(err, s.file.Close()); err == nil {
			return newLoan(s.Batch, state), nil, nil
		}
	}
	if errors.Is(err, reclog.ErrDamaged) {
		return nil, err, nil
	}
	return nil, nil, err
}
