package store

import (
	"errors"
	"fmt"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A SnapshotPiece is a run of accounts, or of the records of orders, that proves itself against an anchored block alone.
type SnapshotPiece struct {
	Height chain.Height `json:"height"`
	Index  uint64       `json:"index"`
	// Batch is the block's tip, and Total the number of accounts after it.
	Batch      chain.BatchHeader `json:"batch"`
	Total      uint64            `json:"total"`
	Orders     *ledger.Outline   `json:"orders,omitempty"`
	Amendments chain.Amendments  `json:"amendments,omitempty"`
	Supply     chain.Supply      `json:"supply,omitzero"`
	// Accounts holds the run, of either kind.
	Accounts []byte       `json:"accounts"`
	Path     []chain.Hash `json:"path"`
	// Anchored bounds the size of a loan, which no anchored block stands behind.
	Anchored *FinalAccount `json:"anchored,omitempty"`
}

// verify returns the hash of the piece's subtree.
func (p *SnapshotPiece) verify(block chain.Header, pieceAccounts uint64) (chain.Hash, error) {
	if p.Height != block.Height || p.Batch.Ref() != block.Tip {
		return chain.Hash{}, fmt.Errorf("piece %d is not of block %d", p.Index, block.Height)
	}
	return ledger.Runs{Total: p.Total, Size: pieceAccounts, Orders: p.Orders, Amendments: p.Amendments, Supply: p.Supply}.Verify(p.Batch.LedgerRoot, p.Index, p.Accounts, p.Path)
}

// A Download collects a snapshot from peers that it need not trust. It is safe for concurrent use.
type Download struct {
	block         chain.Header
	pieceAccounts uint64
	loanAllowance uint64
	mostRecords   uint64
	anchored      []chain.Header
	enacted       []chain.LedgerChange
	newLoader     func(total uint64) *ledger.Loader
	admitSupply   func(chain.Supply) error

	mu     sync.Mutex
	batch  chain.BatchHeader
	runs   ledger.Runs
	loader *ledger.Loader
	// hashes has the subtree root of each piece that has come.
	hashes map[uint64]chain.Hash
	// state is set if it was needed before the snapshot could be written.
	state *ledger.State
}

var errUsedUp = errors.New("the snapshot's download was already used")

// NewDownload starts on the snapshot of an anchored block. For a loan, only the block's Tip is set,
// and a lender may prove its size by any of the blocks that are given as anchored.
func (b *Store) NewDownload(block chain.Header, anchored ...chain.Header) *Download {
	enacted, _ := b.rules.read()
	table := b.rules.largest(func(r *chain.LedgerRules) int { return r.OrderTable })
	return &Download{
		block: block, pieceAccounts: uint64(b.options.PieceAccounts), anchored: anchored,
		loanAllowance: b.loanAllowance, mostRecords: uint64(table + b.LargestBatch()), enacted: enacted, newLoader: b.newLoader, admitSupply: b.rules.admitSupply,
	}
}

// Block returns the block whose snapshot this is.
func (d *Download) Block() chain.Header { return d.block }

// Accept keeps a piece, or returns ErrInvalid. A repeat changes nothing.
func (d *Download) Accept(piece *SnapshotPiece) error {
	hash, err := piece.verify(d.block, d.pieceAccounts)
	if err != nil {
		return fmt.Errorf("snapshot piece is %w: %w", ErrInvalid, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.hashes) == 0 { // the ledger root covers Total, Orders, Amendments and Supply, so every piece has the same
		if err := d.checkLoan(piece); err != nil && d.block.Height == 0 {
			return err
		}
		d.batch, d.runs = piece.Batch, ledger.Runs{Total: piece.Total, Size: d.pieceAccounts, Orders: piece.Orders, Amendments: piece.Amendments, Supply: piece.Supply}
		d.loader, d.hashes = d.newLoader(piece.Total), map[uint64]chain.Hash{}
	}
	if d.hashes[piece.Index].IsZero() {
		d.loader.SetRun(d.runs, piece.Index, piece.Accounts)
		d.hashes[piece.Index] = hash
	}
	return nil
}

// Missing returns up to limit pieces to ask for. Until one has come, that is just piece 0.
func (d *Download) Missing(limit int) []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	var missing []uint64
	for i, count := uint64(0), d.pieces(); i < count && len(missing) < limit; i++ {
		if d.hashes[i].IsZero() {
			missing = append(missing, i)
		}
	}
	return missing
}

// Done reports whether every piece has come.
func (d *Download) Done() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return uint64(len(d.hashes)) == d.pieces()
}

// pieces is how many are known to exist.
func (d *Download) pieces() uint64 {
	if len(d.hashes) == 0 {
		return 1
	}
	return d.runs.Count()
}

func (d *Download) useUp() (*ledger.Loader, error) {
	loader := d.loader
	if loader == nil {
		return nil, errUsedUp
	}
	d.loader = nil
	return loader, nil
}
