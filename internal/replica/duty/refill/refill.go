// Package refill fetches the anchored history that damage has taken from below the ledger's snapshot. Nothing waits for it.
// Clients are told of blocks only in their order, so the node starts afresh to show what it has got back.
package refill

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/upkeep"
)

const (
	// askAgainAfter spaces out the requests for what no peer has supplied.
	askAgainAfter = 2 * time.Second
	// After so many such rounds in a row, a hole that is filled no longer waits for the older ones.
	patientRounds = 10
)

// ErrRefilled stops a node so that it can start again.
var ErrRefilled = errors.New("the node has fetched history that its disk had lost, and shows it from its next start")

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Genesis  *chain.Genesis
	Store    *store.Store
	Dir      disk.Dir
	BlockLog *blocklog.Log
	Peers    *peers.Table
	Upkeep   *upkeep.Machine
	Ready    *ready.Watch

	SnapshotEvery uint64
	// Retained is as in replica.Observer.
	Retained func(afterSeq uint64)
}

// A Filler works on one walk at a time.
type Filler struct {
	Config
	// floor is zero if it is unknown.
	floor floor
	// A snapshot up to batch replaces only stands in for what damage has taken. It is 0 if the start met none.
	replaces uint64
	walk     *walk
}

// Survey looks for holes. It follows the loading of the blocks, of which the chain forgets those before a hole.
func (f *Filler) Survey() error {
	start, stored := f.history().Start(f.Store.Base()), f.Store.Stored()
	_, hasBlocks := f.Chain.Block(start.Height - 1)
	damaged := f.BlockLog.HasGaps() || len(f.Store.Repairs()) > 0
	saved, found := readFloor(f.Dir, f.ChainID)
	// The store notices a missing file only by its neighbours, but the floor says where history reached.
	if damaged || (found && start.Height > 0 && start.Tip.Seq >= saved.seq && !f.Store.HasBody(start.Tip.ID)) {
		had := f.Store.Base().Tip.Seq
		if len(stored) > 0 {
			had = max(had, stored[len(stored)-1].Seq)
		}
		f.replaces = had + 2*chainstate.Quickest(f.BlockInterval()).In(time.Duration(f.SnapshotEvery)*time.Second)
	}
	oldest := slices.IndexFunc(stored, func(b chain.BatchHeader) bool { return f.Store.HasBody(b.ID()) })
	switch {
	case found:
		f.floor = saved
	case start.Height == 0:
		f.floor = floor{1, 1, 0}
	case oldest >= 0 && (damaged || (!hasBlocks && start == f.Store.Base())):
		f.floor = floor{1, stored[oldest].Seq, stored[oldest].Seq - 1}
	default:
		return nil // an earlier release has left the folder, and the next pruning sets the floor
	}
	f.Retained(f.floor.shownAfter)
	if start.Height > 0 {
		f.walkFrom(start)
	}
	if found {
		return nil
	}
	return f.floor.save(f.Dir, f.ChainID)
}

func (f *Filler) history() chainstate.History {
	return chainstate.History{State: f.Chain, Genesis: f.Genesis.Header(), HasBody: f.Store.HasBody}
}

// StartAfter gives up all that is older than a block.
func (f *Filler) StartAfter(block chain.Header) {
	next := floor{block.Height + 1, block.Tip.Seq + 1, block.Tip.Seq}
	if b, _ := f.Chain.Block(block.Height); b.Ref.Segment > 0 && f.Store.HasBody(block.Tip.ID) {
		next.height, next.seq = block.Height, block.Tip.Seq
	}
	f.floor, f.walk = next, nil
	f.Jobs.Run(jobs.Final, "save where history starts", func() error { return next.save(f.Dir, f.ChainID) }, nil)
}

// SkipTo comes before history starts again at a later block. The gap is a hole only if damage has caused the skip.
func (f *Filler) SkipTo(block chain.Header) {
	if f.floor == (floor{}) || block.Tip.Seq > f.replaces {
		f.StartAfter(block)
		return
	}
	f.walkFrom(block)
	f.walk.gained = true
}

// Step starts the next round of requests, unless the node has better things to do.
func (f *Filler) Step() {
	w := f.walk
	if w == nil || w.waiting > 0 || !f.Ready.State().Ready || f.Carrying() || f.Upkeep.Disk().Shedding || !f.Clock.Reached(w.restsUntil) {
		return
	}
	w.descend(f.Store)
	done := !w.lacksBlock() && !w.lacksBatch()
	switch {
	case w.gained && (done || (w.failures >= patientRounds && w.passedHole())):
		f.Jobs.Fail(ErrRefilled)
	case done:
		f.walk = nil
	default:
		if !w.told {
			w.told = true
			f.Log.Warn("this node has lost some of its history, and asks its peers for it", "before_height", w.start.Height+1)
		}
		f.ask(w)
	}
}

// A walk follows the hashes down from the start of unbroken history to the floor.
type walk struct {
	floor floor
	start chain.Header
	// block is the lowest that is on disk with all above it, and batch the highest that may not be.
	block chain.Header
	batch chain.BatchRef
	// blocks are on disk. headers are those of batches that are still to come.
	blocks  map[chain.Height]chain.Header
	headers map[chain.Hash]chain.BatchHeader
	// beyond is the newest whole block before the first hole, or zero.
	beyond chain.Header

	// waiting counts the round's requests and writes. failures counts the rounds in a row that brought nothing.
	waiting, failures int
	restsUntil        chain.Time
	gained, told      bool
}

func (f *Filler) walkFrom(start chain.Header) {
	w := &walk{floor: f.floor, start: start, block: start, batch: start.Tip, blocks: map[chain.Height]chain.Header{}, headers: map[chain.Hash]chain.BatchHeader{}}
	// A start reads no block from before the anchor's summary.
	first := f.Anchor.Anchored()[0]
	w.floor.height, w.floor.seq = max(w.floor.height, first.Height, 1), max(w.floor.seq, first.Tip.Seq, 1)
	if f.walk != nil {
		w.blocks = f.walk.blocks
	}
	for _, b := range f.Chain.Blocks() {
		if b.Header.Height < start.Height {
			w.blocks[b.Header.Height] = b.Header
		}
	}
	for block := range f.history().Earlier(start) {
		w.beyond = block
	}
	f.walk = w
}

func (w *walk) lacksBlock() bool {
	return w.block.Height > w.floor.height && w.block.Tip.Seq >= w.floor.seq
}

func (w *walk) lacksBatch() bool { return w.batch.Seq >= w.floor.seq }

func (w *walk) passedHole() bool {
	return w.block.Height < w.beyond.Height && w.batch.Seq < w.beyond.Tip.Seq
}

// descend goes as far as the disk has everything.
func (w *walk) descend(books *store.Store) {
	for parent := w.blocks[w.block.Height-1]; w.lacksBlock() && parent.Hash() == w.block.Parent; parent = w.blocks[parent.Height-1] {
		w.block = parent
	}
	for w.lacksBatch() && books.HasBody(w.batch.ID) {
		header, _ := books.BatchHeader(w.batch.ID)
		delete(w.headers, w.batch.ID)
		w.batch = header.ParentRef()
	}
}
