// Package archive owns the history that a node keeps for good. It takes only what the anchor
// has signed for, from the node itself or from others, and in any order. A reset never touches it.
//
// All of it is in files that are read by number or through a search tree on disk, so neither
// memory nor open files follow its size. One small file, the contents, says what counts. It is
// replaced once the rest is synced, so a power cut loses only the step that it interrupts.
package archive

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/rowfile"
	"harbor.example/kestrel/internal/payments/archive/places"
)

// Config is what an Archive is built from.
type Config struct {
	Genesis  *chain.Genesis
	Verifier chain.Verifier
	Dir      disk.Dir
	Log      *slog.Logger
	// NextProof returns the entry of the first proof after a height, or nil if that is not known. It may be nil itself.
	NextProof func(ctx context.Context, after chain.Height) *anchor.Entry
	// Room returns how many more bytes the archive may write. It may be nil, for no limit.
	Room func() (int64, error)
	// RulesOf returns those that a batch was made under. It may be nil, for a chain whose rules never change.
	RulesOf func(chain.BatchRef) chain.LedgerRules
	// Keys returns the anchor's. Confirm is asked about the last entry of each stretch, and returns its block or a later
	// one, which rests on more than a key which may be retired. Both are nil for an anchor that keeps the key of genesis.
	Keys    func() anchor.Keys
	Confirm func(context.Context, *anchor.Entry) (chain.Header, error)
}

// A Span is an unbroken stretch of blocks. Its last is one that the anchor signed for.
type Span struct {
	// After is the block before its first, and AfterTip is that block's batch.
	After    chain.Header      `json:"after"`
	AfterTip chain.BatchHeader `json:"after_tip"`
	Through  chain.Header      `json:"through"`
}

// An Archive may be read by any goroutine, while others use its Writer.
type Archive struct {
	Writer *Writer

	cfg                             Config
	chainID                         chain.Hash
	folder                          rowfile.Folder
	blocks, batches, payments, tops rowfile.Table

	contents atomic.Pointer[contents]
	lastRun  atomic.Uint64
	packs    atomic.Bool
	// promised is the room that the merges in progress may take.
	promised atomic.Int64
	// searching is held by searches, so that a merge does not delete a run under them.
	searching sync.RWMutex
	// saving guards changes to the contents.
	saving sync.Mutex
	damage damage
}

// A Writer adds to an archive, merges its index, and finds and mends its damage.
type Writer struct {
	*Archive
	milestones milestones
	// writing is held while the tables are written.
	writing sync.Mutex
	// merging is guarded by saving.
	merging map[places.Run]bool
}

// Open reads the contents, and deletes what an interrupted step left. That takes no longer with age,
// unless a file of the index is missing. It then works the index out again.
func Open(ctx context.Context, cfg Config) (*Archive, error) {
	table := func(name string, rowBytes int) rowfile.Table {
		return rowfile.Table{Name: name, RowBytes: rowBytes, FileRows: 1 << 26}
	}
	a := &Archive{
		cfg: cfg, chainID: cfg.Genesis.ChainID(),
		damage: damage{sections: map[chain.Height]bool{}, suspected: make(chan struct{}, 1)},
		blocks: table("blocks", binary.Size(blockRow{})), batches: table("batches", binary.Size(batchRow{})),
		payments: table("payments", chain.EntrySize), tops: table("tops", len(chain.Hash{})),
	}
	a.Writer = &Writer{Archive: a, merging: map[places.Run]bool{}}
	names, err := cfg.Dir.List()
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(names, a.isOwn) {
		a.contents.Store(&contents{ChainID: a.chainID})
		return a, a.takeOwner(false)
	}
	if err := a.load(names); err != nil {
		return nil, err
	}
	if err := a.convertTables(ctx, names); err != nil {
		return nil, err
	}
	var kept []string
	whole := !a.contents.Load().Converting
	for _, run := range a.contents.Load().Runs {
		kept, whole = append(kept, run.Name()), whole && slices.Contains(names, run.Name()) && !run.IsCutShort(a.folder)
		a.lastRun.Store(max(a.lastRun.Load(), run.Number))
	}
	for _, name := range names {
		if strings.HasPrefix(name, places.FilePrefix) && (!whole || !slices.Contains(kept, name)) {
			if err := cfg.Dir.Remove(name); err != nil {
				return nil, err
			}
		}
	}
	if whole {
		if len(a.contents.Load().Unindexed) > 0 {
			a.condemnIndex(errUnindexed) // the rows may have been mended since
		}
		return a, nil
	}
	cfg.Log.Warn("the archive's index lacks a file or is of an older format, so the node works it out again before it starts", "payments", a.Size())
	return a, a.reindex(ctx, a.contents.Load())
}

// AllowPacking lets the archive pack the new files of its index, which the release before can't read.
func (a *Archive) AllowPacking() { a.packs.Store(true) }

func (a *Archive) runForm() places.Form {
	if a.packs.Load() || a.contents.Load().Version == packedVersion {
		return places.Packed
	}
	return places.Plain
}

func (a *Archive) tables() []*rowfile.Table {
	return []*rowfile.Table{&a.blocks, &a.batches, &a.payments, &a.tops}
}

// isOwn reports that a file shows that an archive was begun here.
func (a *Archive) isOwn(name string) bool {
	return name == contentsFile || name == spareFile || slices.ContainsFunc(a.tables(), func(t *rowfile.Table) bool { return strings.HasPrefix(name, t.Name) })
}

func (a *Archive) sync() error {
	return errors.Join(a.blocks.Sync(), a.batches.Sync(), a.payments.Sync(), a.tops.Sync())
}

func (a *Archive) useOwner(owner chain.Hash) {
	a.folder = rowfile.Folder{Dir: a.cfg.Dir, Owner: owner}
	for _, table := range a.tables() {
		table.Dir = a.folder
	}
}

// takeOwner is the first write to a new archive, or to one of version 1.
func (a *Archive) takeOwner(converting bool) error {
	var owner chain.Hash
	_, _ = rand.Read(owner[:]) // documented never to fail
	a.useOwner(owner)
	return a.save(func(c *contents) { c.Version, c.Owner, c.Converting = formatVersion, owner, converting })
}

// Spans returns what the archive holds, oldest first. The caller must not change them.
func (a *Archive) Spans() []Span { return a.contents.Load().Spans }

// Size counts the payments.
func (a *Archive) Size() uint64 {
	c := a.contents.Load()
	return c.Payments - c.Stranded
}

// spanAt returns the span that holds a block, or that starts just after it.
func (a *Archive) spanAt(height chain.Height) (Span, bool) {
	for _, span := range a.Spans() {
		if span.After.Height <= height && height <= span.Through.Height {
			return span, true
		}
	}
	return Span{}, false
}

// GapEndsBy reports whether a gap follows one height, and has ended by another.
func (a *Archive) GapEndsBy(after, height chain.Height) bool {
	for _, span := range a.Spans() {
		if span.Through.Height > after {
			return after < span.After.Height && span.After.Height <= height
		}
	}
	return false
}

// Top returns the height of the newest block, or 0.
func (a *Archive) Top() (top chain.Height) {
	for _, span := range a.Spans() {
		top = span.Through.Height
	}
	return top
}

// Unbroken returns the batches that the archive has since its newest gap.
func (a *Archive) Unbroken() (after, through uint64) {
	for _, span := range a.Spans() {
		after, through = span.After.Tip.Seq, span.Through.Tip.Seq
	}
	return after, through
}

// Missing counts the blocks below the newest that the archive lacks.
func (a *Archive) Missing() (count chain.Height) {
	var after chain.Height
	for _, span := range a.Spans() {
		count, after = count+span.After.Height-after, span.Through.Height
	}
	return count
}

func (a *Archive) blocksBelow(height chain.Height) (count chain.Height) {
	for _, span := range a.Spans() {
		count += min(span.Through.Height+1, height) - min(span.After.Height+1, height)
	}
	return count
}

// ErrNoRoom means that a step was not begun, because the disk is too full for it.
var ErrNoRoom = errors.New("the disk has no room for the archive to grow")

func (a *Archive) needRoom(bytes int64) error {
	if a.cfg.Room == nil {
		return nil
	}
	room, err := a.cfg.Room()
	if room -= a.promised.Load(); err == nil && room < bytes {
		err = fmt.Errorf("%w: its next step needs %d MiB more", ErrNoRoom, (bytes-room)>>20+1)
	}
	return err
}
