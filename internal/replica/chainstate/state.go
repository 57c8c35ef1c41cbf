// Package chainstate owns a node's picture of the two chains: the blocks of the present fork, the
// known batches, and the three heads. What was committed, stored and anchored goes in. Everything
// else reads copies, so only this package writes the picture.
//
// The heads are final <= published <= head. The head is as far as agreement has got, and needs only
// headers. The published block has all its batches checked and on disk. The final block is in the anchored state.
package chainstate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/calendar"
	"harbor.example/kestrel/internal/base/reclog"
)

// A Block is one of the present chain. Its certificate stays on disk.
type Block struct {
	Header chain.Header
	// Ref is where its record is, if Saved. Certified says that the record is a commit certificate.
	Ref       reclog.Ref
	Saved     bool
	Certified bool
	// Payments and Bytes are running totals of its batches' entries and sizes, set when the block is published.
	Payments, Bytes uint64
}

// A Reader is a State that can't be written.
type Reader interface {
	Head() chain.Header
	Published() chain.Header
	Block(chain.Height) (Block, bool)
	Batch(chain.Hash) Batch
	Between(ancestor, tip chain.BatchRef) ([]chain.BatchRef, Linkage)
	Keeps(chain.BatchRef) bool
	Holds(chain.BatchRef) bool
	HighestStored() uint64
	BuildsOn(chain.BatchRef) bool
	Bare() bool
	Loan() (tip chain.BatchRef, counts bool)
	Tempo() Tempo
}

const notedTogether = 256

// A State is the picture.
type State struct {
	blocks                         map[chain.Height]Block
	head, published, final, oldest chain.Header
	headCert                       *chain.Certificate
	batches                        map[chain.Hash]Batch
	// These spare Prune a visit to all that is kept. lowest is at or below every block's height, and segments counts
	// the blocks in each file of the log. noted has every batch, under its Seq divided by notedTogether.
	lowest   chain.Height
	segments map[uint32]int
	noted    calendar.Calendar[uint64, chain.Hash]
	// bodies are those of the Checked batches.
	bodies map[chain.Hash]*chain.Batch
	// ahead are the batches at that stage, by rising Seq.
	ahead []chain.BatchRef
	loan  loan
	// stored counts the batches that have come to be kept, and highestStored is the number of the furthest.
	stored, highestStored uint64
	// noOpening says that the node lacks the state at genesis.
	noOpening bool
	// tempo was measured at this batch.
	tempo    Tempo
	measured chain.BatchRef
}

// New returns a State that knows nothing.
func New() *State {
	return &State{blocks: map[chain.Height]Block{}, segments: map[uint32]int{}, batches: map[chain.Hash]Batch{}, bodies: map[chain.Hash]*chain.Batch{}}
}

// LackOpening says that the node has no opening balances.
func (s *State) LackOpening() { s.noOpening = true }

// Bare reports that no batch is kept until a snapshot comes, not even that of genesis.
func (s *State) Bare() bool { return s.noOpening && s.final.Height == 0 }

// Head returns the newest block known to be committed.
func (s *State) Head() chain.Header { return s.head }

// HeadCert returns the head's commit certificate, or nil if the head was learned from the anchor.
func (s *State) HeadCert() *chain.Certificate { return s.headCert }

// Published returns the newest block announced to clients.
func (s *State) Published() chain.Header { return s.published }

// Final returns the block that the anchored state is at.
func (s *State) Final() chain.Header { return s.final }

// Oldest returns the block that kept history starts after.
func (s *State) Oldest() chain.Header { return s.oldest }

// Block looks a block up by its height.
func (s *State) Block(height chain.Height) (Block, bool) {
	b, ok := s.blocks[height]
	return b, ok
}

// LacksHeaders reports that the next block to publish was skipped, by a jump to the checkpoint.
func (s *State) LacksHeaders() bool {
	_, known := s.blocks[s.published.Height+1]
	return !known && s.published.Height < s.head.Height
}

// Blocks returns all that are kept, oldest first. There may be gaps.
func (s *State) Blocks() []Block {
	return slices.SortedFunc(maps.Values(s.blocks), func(a, b Block) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
}

// Contradicts returns an error if another block is kept at an anchored one's height.
func (s *State) Contradicts(anchored chain.Header) error {
	if b, ok := s.blocks[anchored.Height]; ok && b.Header != anchored {
		return fmt.Errorf("the anchor holds block %s at height %d, but this node committed %s: a third of the stake or more has signed both",
			anchored.Hash(), anchored.Height, b.Header.Hash())
	}
	return nil
}

// Keep adds a block to the chain.
func (s *State) Keep(b Block) {
	s.leaveSegment(s.blocks[b.Header.Height])
	s.blocks[b.Header.Height], s.lowest = b, min(s.lowest, b.Header.Height)
	if b.Ref.Segment > 0 {
		s.segments[b.Ref.Segment]++
	}
}

func (s *State) leaveSegment(b Block) {
	if segment := b.Ref.Segment; s.segments[segment] > 1 {
		s.segments[segment]--
	} else {
		delete(s.segments, segment)
	}
}

func (s *State) forget(height chain.Height) {
	s.leaveSegment(s.blocks[height])
	delete(s.blocks, height)
}

// Saved says where a kept block's record is, unless a reset has discarded the block meanwhile.
func (s *State) Saved(header chain.Header, ref reclog.Ref) {
	if b, ok := s.blocks[header.Height]; ok && b.Header == header {
		b.Ref, b.Saved = ref, true
		s.Keep(b)
	}
}

// Commit moves the head on to a certified block that follows it.
func (s *State) Commit(cert *chain.Certificate) { s.head, s.headCert = cert.Header, cert }

// JumpTo makes a block the head without its certificate, since it is anchored or was saved here.
func (s *State) JumpTo(block chain.Header) { s.head, s.headCert = block, nil }

// Discard forgets the blocks that match.
func (s *State) Discard(match func(chain.Header) bool) {
	for height, b := range s.blocks {
		if match(b.Header) {
			s.forget(height)
		}
	}
}

// PublishNext moves the published block on by one, if the next and its batches are on disk, and
// returns the batches that it adds.
func (s *State) PublishNext() (added []chain.BatchHeader, ok bool, err error) {
	next := s.blocks[s.published.Height+1]
	if !next.Saved || !s.Keeps(next.Header.Tip) {
		return nil, false, nil
	}
	path, found := s.Between(s.published.Tip, next.Header.Tip)
	if found != Linked || next.Header.Parent != s.published.Hash() {
		return nil, false, fmt.Errorf("block %d does not follow block %d: a quorum is faulty, or this node's data is damaged",
			next.Header.Height, s.published.Height)
	}
	s.markPublished(path, true)
	added = make([]chain.BatchHeader, len(path))
	before := s.blocks[s.published.Height]
	next.Payments, next.Bytes = before.Payments, before.Bytes
	for i, ref := range path {
		b := s.batches[ref.ID]
		added[i], next.Payments, next.Bytes = b.Header, next.Payments+uint64(b.Header.Count), next.Bytes+uint64(b.Size())
	}
	s.Keep(next)
	s.published = next.Header
	return added, true, nil
}

// Unpublish takes back the blocks above the checkpoint. Their batches stay stored, as orphans.
func (s *State) Unpublish(checkpoint chain.Header) {
	if path, found := s.Between(checkpoint.Tip, s.published.Tip); found == Linked {
		s.markPublished(path, false)
	}
	s.published = checkpoint
}

// Finalize says that the anchored state has reached a published block.
func (s *State) Finalize(block chain.Header) {
	s.final = block
	s.settleAhead()
}

// Rebase starts history at an anchored block whose state is on disk.
func (s *State) Rebase(base chain.Header) {
	s.Discard(func(h chain.Header) bool { return h.Height < base.Height })
	if _, ok := s.blocks[base.Height]; !ok {
		s.Keep(Block{Header: base})
	}
	if s.batches[base.Tip.ID].Stage == Stored {
		s.markPublished([]chain.BatchRef{base.Tip}, true)
	}
	s.oldest, s.published = base, base
	s.Finalize(base)
}

// Prune forgets what is older than an anchored block, but for the spared batches. It returns the first
// segment of the block log that is still needed, or 0 if no kept block has a record.
func (s *State) Prune(through chain.Header, spared map[chain.Hash]bool) (firstSegment uint32) {
	s.oldest = through
	if through.Height > s.lowest+chain.Height(len(s.blocks)) { // as after a snapshot
		s.Discard(func(h chain.Header) bool { return h.Height < through.Height })
		s.lowest = through.Height
	}
	for ; s.lowest < through.Height; s.lowest++ {
		s.forget(s.lowest)
	}
	for _, id := range s.noted.Take(through.Tip.Seq/notedTogether, math.MaxInt) {
		if seq := s.batches[id].Header.Seq; seq >= through.Tip.Seq || spared[id] {
			s.noted.Add(seq/notedTogether, id)
		} else {
			delete(s.batches, id)
			delete(s.bodies, id)
		}
	}
	if len(s.segments) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Keys(s.segments)))
}
