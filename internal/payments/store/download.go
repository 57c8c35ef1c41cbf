package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"weak"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx/trie"
)

// A SnapshotPiece is a run of accounts or of records. It proves itself against an anchored block, with the help of piece 0 if the ledger has lasting records.
type SnapshotPiece struct {
	Height chain.Height `json:"height"`
	Index  uint64       `json:"index"`
	// Batch is the block's tip, and Total the number of accounts after it.
	Batch      chain.BatchHeader `json:"batch"`
	Total      uint64            `json:"total"`
	Orders     *ledger.Outline   `json:"orders,omitempty"`
	Amendments chain.Amendments  `json:"amendments,omitempty"`
	Supply     chain.Supply      `json:"supply,omitzero"`
	// Lasting is only in piece 0, since it grows with the chain's age.
	Lasting *trie.Outline `json:"lasting,omitempty"`
	// Accounts holds the run, of any kind.
	Accounts []byte       `json:"accounts"`
	Path     []chain.Hash `json:"path"`
	// Edited says that Accounts holds edits to the state that the asker has borrowed.
	Edited bool `json:"edited,omitempty"`
	// These bound the size of a loan, which no anchored block stands behind.
	Anchored        *FinalAccount `json:"anchored,omitempty"`
	AnchoredLasting *FinalRecords `json:"anchored_lasting,omitempty"`
}

func newPiece(height chain.Height, batch chain.BatchHeader, r ledger.Runs, index uint64, run []byte, path []chain.Hash) *SnapshotPiece {
	p := &SnapshotPiece{Height: height, Index: index, Batch: batch, Total: r.Total, Orders: r.Orders, Amendments: r.Amendments, Supply: r.Supply, Accounts: run, Path: path}
	if index == 0 {
		p.Lasting = r.Lasting
	}
	return p
}

// runs takes the outline of piece 0, if that has come.
func (p *SnapshotPiece) runs(pieceAccounts uint64, lasting *trie.Outline) ledger.Runs {
	return ledger.Runs{Total: p.Total, Size: pieceAccounts, Orders: p.Orders, Amendments: p.Amendments, Supply: p.Supply, Lasting: cmp.Or(p.Lasting, lasting)}
}

// verify is faster with a Still that has the same addresses. like may be nil.
func (p *SnapshotPiece) verify(block chain.Header, pieceAccounts uint64, lasting *trie.Outline, like *ledger.State) (*ledger.SoundRun, error) {
	if p.Height != block.Height || p.Batch.Ref() != block.Tip {
		return nil, fmt.Errorf("piece %d is not of block %d", p.Index, block.Height)
	}
	return p.runs(pieceAccounts, lasting).Verify(p.Batch.LedgerRoot, p.Index, p.Accounts, p.Path, like)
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
	holding       func() holding
	// lent is the borrowed state, if this is a snapshot behind a loan.
	lent    *ledger.State
	partial *partial
	room    int64
	// onDisk is nil if the pieces are only in memory. It is set once, with the first piece.
	onDisk   *partialLease
	openFile sync.Once

	mu     sync.Mutex
	batch  chain.BatchHeader
	runs   ledger.Runs
	loader *ledger.Loader
	// hashes has the subtree root of each piece that has come.
	hashes map[uint64]chain.Hash
	// unread has the paths of the pieces that an earlier download left on disk.
	unread map[uint64][]chain.Hash
	// All pieces below lowest have come.
	lowest uint64
	// state is set if it was needed before the snapshot could be written.
	state *ledger.State
}

// ErrUnfinished means that a download lacks pieces. One that was Done does if the opening balances have been read since.
var ErrUnfinished = errors.New("the download is not finished")

var errUsedUp = errors.New("the snapshot's download was already used")

// NewDownload starts on the snapshot of an anchored block. For a loan, only the block's Tip is set,
// and a lender may prove its size by any of the blocks that are given as anchored.
func (b *Store) NewDownload(block chain.Header, anchored ...chain.Header) *Download {
	enacted, _ := b.rules.read()
	table := b.rules.largest(func(r *chain.LedgerRules) int { return r.OrderTable })
	d := &Download{
		block: block, pieceAccounts: uint64(b.options.PieceAccounts), anchored: anchored,
		loanAllowance: b.loanAllowance, mostRecords: uint64(table + chain.ReplayLimit(b.LargestBatch())), enacted: enacted, newLoader: b.newLoader,
		admitSupply: b.rules.admitSupply, holding: b.holding, partial: &b.partial,
	}
	b.opening.rival.Store(new(weak.Make(d)))
	if l := b.loan.Load(); l != nil && block.Height > 0 {
		d.lent = l.trunk
	}
	return d
}

// WithRoom says how many bytes the disk can spare, or 0 if that is unknown.
func (d *Download) WithRoom(bytes int64) *Download {
	d.room = bytes
	return d
}

// Block returns the block whose snapshot this is.
func (d *Download) Block() chain.Header { return d.block }

// Accept keeps a piece, or returns ErrInvalid. A repeat changes nothing. While the opening balances
// are being read, a sound piece stays missing, since there is no ledger yet to share memory with.
func (d *Download) Accept(piece *SnapshotPiece) error {
	room := runRooms.Get().(*[]byte)
	defer runRooms.Put(room)
	var run *ledger.SoundRun
	piece, err := d.inFull(piece, room)
	if err == nil {
		run, err = piece.verify(d.block, d.pieceAccounts, d.lasting(), d.lent)
	}
	if err != nil {
		return fmt.Errorf("snapshot piece is %w: %w", ErrInvalid, err)
	}
	if begun, err := d.begin(piece); !begun {
		return err
	}
	d.openFile.Do(d.resume)
	d.onDisk.write(piece) // first, so that a download that is Done has filled its file
	d.keep(run)
	d.readOn(*piece)
	return nil
}

func (d *Download) lasting() *trie.Outline {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.runs.Lasting
}

// begin learns the ledger's size from the first piece. The ledger root covers that, so every piece has the same.
func (d *Download) begin(piece *SnapshotPiece) (begun bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hashes != nil || d.holding() == readingOpening {
		return d.hashes != nil, nil
	}
	if err := d.checkLoan(piece); err != nil && d.block.Height == 0 {
		return false, err
	}
	if d.runs.Size == 0 {
		d.batch, d.runs = piece.Batch, piece.runs(d.pieceAccounts, nil)
	}
	d.loader, d.hashes = d.newLoader(piece.Total), map[uint64]chain.Hash{}
	return true, nil
}

// startOver drops the pieces in memory if they are of a ledger of at least that many accounts, and returns its size.
// They are taken again, from the disk if they are there, once they can share memory with the opening balances. d may be nil.
func (d *Download) startOver(from uint64) (dropped uint64) {
	if d == nil {
		return 0
	}
	d.mu.Lock()
	if d.loader != nil && d.runs.Total >= from {
		d.loader, d.hashes, d.lowest, dropped = nil, nil, 0, d.runs.Total
	}
	d.mu.Unlock()
	if dropped > 0 {
		d.openFile.Do(d.resume)
		d.listUnread()
	}
	return dropped
}

func (d *Download) keep(run *ledger.SoundRun) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.loader != nil && d.hashes[run.Index].IsZero() {
		d.loader.Keep(d.runs, run)
		d.hashes[run.Index] = run.Hash
	}
}

// rereadRun is how many pieces on disk follow each that is fetched again. So they are read in short jobs, on all cores.
const rereadRun = 64

func (d *Download) resume() {
	if d.block.Height == 0 || d.runs.Count() < leastPartialPieces {
		return
	}
	// A node fetches a snapshot only while one more would fit.
	hasRoom := d.room == 0 || d.room > d.runs.Offset(d.runs.Count())*17/8
	d.onDisk = d.partial.take(snapshotName{d.block.Height, d.block.Tip.Seq}, d.runs, hasRoom)
	d.listUnread()
}

func (d *Download) listUnread() {
	unread := d.onDisk.paths()
	maps.DeleteFunc(unread, func(i uint64, _ []chain.Hash) bool { return i%rereadRun == 0 })
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unread = unread
}

// readOn takes the pieces on disk that follow one. Any that fails is missing again.
func (d *Download) readOn(piece SnapshotPiece) {
	for {
		d.mu.Lock()
		if d.loader == nil {
			d.mu.Unlock()
			return
		}
		delete(d.unread, piece.Index)
		piece.Index++
		piece.Path = d.unread[piece.Index]
		d.mu.Unlock()
		if piece.Path == nil {
			return
		}
		piece.Accounts = d.onDisk.read(piece.Index)
		if run, err := piece.verify(d.block, d.pieceAccounts, d.lasting(), d.lent); err == nil {
			d.keep(run)
		}
	}
}

// Missing returns up to limit pieces to ask for. Until one has come, that is just piece 0.
func (d *Download) Missing(limit int) []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	for !d.hashes[d.lowest].IsZero() {
		d.lowest++
	}
	var missing []uint64
	for i, count := d.lowest, d.pieces(); i < count && len(missing) < limit; i++ {
		if d.hashes[i].IsZero() && d.unread[i] == nil {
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
	d.mu.Lock()
	defer d.mu.Unlock()
	if uint64(len(d.hashes)) != d.pieces() {
		return nil, ErrUnfinished
	}
	loader := d.loader
	if loader == nil {
		return nil, errUsedUp
	}
	d.loader = nil
	return loader, nil
}

// finishFile reports whether the file that the download has filled is now its snapshot's.
func (d *Download) finishFile(chainID chain.Hash) bool {
	m, hashes := newManifest(chainID, d.block, d.batch, d.runs), make([]chain.Hash, d.runs.Count())
	for i := range hashes {
		hashes[i] = d.hashes[uint64(i)]
	}
	return m.setHashes(hashes) == nil && d.onDisk.finish(m.trailer())
}
