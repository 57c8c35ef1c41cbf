package store

import (
	"errors"
	"io"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Still is the final state as it was at one block. It takes memory for each account that changes while it is kept.
type Still struct {
	block chain.Header
	batch chain.BatchHeader
	state *ledger.State
}

// StillFinal returns the final state for SaveSnapshot, or nil if there is none to save. It belongs to the Final lane.
func (b *Store) StillFinal() *Still {
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	final, batch, err := b.restingFinal()
	if err != nil || b.finalBlock.Height == 0 {
		return nil
	}
	return &Still{b.finalBlock, batch, final.Still()}
}

// SaveSnapshot writes a snapshot unless there is one as new, and deletes those that are no longer needed. Both states may move meanwhile.
func (b *Store) SaveSnapshot(s *Still) error {
	b.saving.Lock()
	defer b.saving.Unlock()
	if s == nil || slices.ContainsFunc(b.Snapshots(), func(kept chain.Height) bool { return kept >= s.block.Height }) {
		return nil
	}
	write := func(w io.Writer, m manifest) error { return writeSnapshot(w, m, s.state.Run) }
	if err := b.snapshots.write(s.block, s.batch, s.state.Runs(uint64(b.options.PieceAccounts)), write); err != nil {
		return err
	}
	return errors.Join(b.snapshots.retire(), b.dropSavedHead())
}

// Snapshot saves the final state where it is.
func (b *Store) Snapshot() error { return b.SaveSnapshot(b.StillFinal()) }
