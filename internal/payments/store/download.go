package store

import (
	"errors"
	"fmt"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A SnapshotPiece is a run of accounts that proves itself against an anchored block alone.
type SnapshotPiece struct {
	Height chain.Height `json:"height"`
	Index  uint64       `json:"index"`
	// Batch is the block's tip, and Total the number of accounts after it.
	Batch    chain.BatchHeader `json:"batch"`
	Total    uint64            `json:"total"`
	Accounts []byte            `json:"accounts"`
	Path     []chain.Hash      `json:"path"`
}

func (p *SnapshotPiece) verify(block chain.Header, pieceAccounts uint64) error {
	if p.Height != block.Height || p.Batch.Ref() != block.Tip {
		return fmt.Errorf("piece %d is not of block %d", p.Index, block.Height)
	}
	return ledger.Runs{Total: p.Total, Size: pieceAccounts}.Verify(p.Batch.LedgerRoot, p.Index, p.Accounts, p.Path)
}

// A Download collects a snapshot from peers that it need not trust. It is safe for concurrent use.
type Download struct {
	block         chain.Header
	pieceAccounts uint64

	mu     sync.Mutex
	batch  chain.BatchHeader
	pieces [][]byte
	held   int
}

// NewDownload starts on the snapshot of an anchored block.
func (b *Books) NewDownload(block chain.Header) *Download {
	return &Download{block: block, pieceAccounts: uint64(b.options.PieceAccounts)}
}

// Block returns the block whose snapshot this is.
func (d *Download) Block() chain.Header { return d.block }

// Accept keeps a piece, or returns ErrInvalid. A repeat changes nothing.
func (d *Download) Accept(piece *SnapshotPiece) error {
	if err := piece.verify(d.block, d.pieceAccounts); err != nil {
		return fmt.Errorf("snapshot piece is %w: %w", ErrInvalid, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.held == 0 { // the ledger root covers Total, so every piece has the same
		d.batch, d.pieces = piece.Batch, make([][]byte, ledger.Runs{Total: piece.Total, Size: d.pieceAccounts}.Count())
	}
	if d.pieces[piece.Index] == nil {
		d.pieces[piece.Index] = piece.Accounts
		d.held++
	}
	return nil
}

// Missing returns up to limit pieces to ask for. Until one has come, that is just piece 0.
func (d *Download) Missing(limit int) []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	var missing []uint64
	for i := 0; i < max(1, len(d.pieces)) && len(missing) < limit; i++ {
		if d.held == 0 || d.pieces[i] == nil {
			missing = append(missing, uint64(i))
		}
	}
	return missing
}

// Done reports whether every piece has come.
func (d *Download) Done() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.held > 0 && d.held == len(d.pieces)
}

// drain moves the pieces into a loader, freeing each as it goes.
func (d *Download) drain() (*ledger.Loader, error) {
	var loader ledger.Loader
	for i := range d.pieces {
		d.mu.Lock()
		piece := d.pieces[i]
		d.pieces[i] = []byte{}
		d.mu.Unlock()
		if err := loader.AddRun(piece); err != nil {
			return nil, err
		}
	}
	return &loader, nil
}

// Restore makes a finished download both states and the only snapshot, and uses
// it up. It returns ErrSettled if the final state has got as far by itself.
func (b *Books) Restore(d *Download) error {
	b.finalLane.Lock()
	defer b.finalLane.Unlock()
	if !d.Done() {
		return errors.New("the snapshot's download is not finished")
	}
	if d.block.Height <= b.finalBlock.Height {
		return fmt.Errorf("snapshot at height %d: %w", d.block.Height, ErrSettled)
	}
	loader, err := d.drain()
	if err != nil {
		return err
	}
	state, err := loader.Load(b.rules, d.block.Tip)
	if err != nil {
		return err
	}
	if state.Root() != d.batch.LedgerRoot {
		return fmt.Errorf("the snapshot at height %d does not match its ledger root", d.block.Height)
	}
	if err := b.snapshots.write(d.block, d.batch, ledger.Runs{Total: uint64(state.Len()), Size: d.pieceAccounts}, state); err != nil {
		return err
	}
	b.install(d.block, d.batch, state)
	// Nobody could sync on from an older snapshot: the batches between are missing.
	return b.snapshots.remove(func(_ *keptSnapshot, newer int) bool { return newer > 0 })
}

// install makes both states the one after an anchored block.
func (b *Books) install(block chain.Header, tip chain.BatchHeader, state *ledger.State) {
	b.batches.put(storedBatch{header: tip})
	b.children = nil
	b.changes.dropThrough(tip.Seq)
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	// The trunk stands in for the head meanwhile, so the old states can be freed before the copy.
	b.head.Store(state)
	b.final.Store(state)
	b.finalBlock = block
	b.head.Store(state.Branch())
}
