package history

import (
	"slices"
	"sort"
	"sync/atomic"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A batch is one that some block has committed.
type batch struct {
	chain.BatchRef
	time       chain.Time
	maxExpires uint64
	// height is that of the block that holds it now, or 0 for an orphan.
	height chain.Height
	fork   chain.Fork
	count  uint32
	// payments are its entries as countPayments has them. Until it is counted, each entry stands for one.
	payments uint32
	counted  bool
	// run and first are where the index has it, unless it is empty.
	run, first uint32
	// gone says that its payments can no longer be read.
	gone bool
	// hidden says that it is indexed but not yet announced, so its payments are still pending.
	hidden bool
	// discarded says that a reset is known to have taken it off the chain. At a start, every batch is an orphan at first.
	discarded bool
	// deletedBy is the final batch as of when the store was first seen to have deleted this orphan, or 0.
	deletedBy uint64
	// rules are noted when a reset discards it, since the store then goes by the new fork's changes.
	rules atomic.Pointer[chain.LedgerRules]
}

func newBatch(header *chain.BatchHeader) *batch {
	return &batch{BatchRef: header.Ref(), time: header.Time, count: header.Count, payments: header.Count, counted: header.Count == 0}
}

// A block keeps what clients are told of a header.
type block struct {
	fork chain.Fork
	hash chain.Hash
	tip  chain.BatchRef
	// time is the tip's, and payments a running total.
	time     chain.Time
	payments uint64
	// header is kept only from the final block on, for the proofs of the blocks above it.
	header *chain.Header
}

// A timeline is the announced chain, and the batches that resets took off it.
type timeline struct {
	fork        chain.Fork
	base, final chain.Height
	// lastUnread is the highest block with a batch that was deleted before it could be indexed, or 0.
	lastUnread chain.Height
	// firstDoubted is the lowest height that an unannounced reset would discard, or 0.
	firstDoubted chain.Height
	// blocks starts with the base, and batches just after the base's tip.
	blocks  []block
	batches []*batch
	// earlier are anchored batches from before a gap that a snapshot left. Only receipts are read from them.
	earlier []*batch

	orphans        map[chain.Hash]*batch
	orphanPayments uint64
	// discardsUnsaved says that the orphans that are discarded have changed.
	discardsUnsaved bool
	// discards counts all that have been made.
	discards int
	// dropsLostThrough is the last batch that can have dropped a payment of an orphan that is gone.
	dropsLostThrough uint64
}

func (t *timeline) height() chain.Height { return t.base + chain.Height(max(len(t.blocks), 1)-1) }
func (t *timeline) head() block          { return t.block(t.height()) }
func (t *timeline) baseSeq() uint64      { return t.block(t.base).tip.Seq }

// start returns the height after which every payment can be read. No answer speaks for the blocks up to it.
func (t *timeline) start() chain.Height { return max(t.base, t.lastUnread) }

// block returns the zero block for a height that is not kept.
func (t *timeline) block(height chain.Height) block {
	if height < t.base || height-t.base >= chain.Height(len(t.blocks)) {
		return block{}
	}
	return t.blocks[height-t.base]
}

// between returns the batches after one seq, up to and including another.
func (t *timeline) between(after, through uint64) []*batch {
	offset := func(seq uint64) uint64 { return min(max(seq, t.baseSeq())-t.baseSeq(), uint64(len(t.batches))) }
	return t.batches[offset(min(after, through)):offset(through)]
}

// added returns the batches of the blocks after one height, up to and including another.
func (t *timeline) added(after, through chain.Height) []*batch {
	return t.between(t.block(after).tip.Seq, t.block(through).tip.Seq)
}

// idAt returns the chain's batch at a seq, or the zero hash if that is not kept.
func (t *timeline) idAt(seq uint64) chain.Hash {
	if seq == t.baseSeq() {
		return t.block(t.base).tip.ID
	}
	if found := t.between(seq-1, seq); len(found) == 1 {
		return found[0].ID
	}
	return chain.Hash{}
}

func (t *timeline) holds(ref chain.BatchRef) bool { return t.idAt(ref.Seq) == ref.ID }

// startsBefore reports that no batch of a Unix second or a later one is before the start.
func (t *timeline) startsBefore(second uint64) bool {
	at := t.block(t.start()).time
	return t.start() == 0 || (at != 0 && at.Seconds() < second)
}

// since returns the batches of a Unix second and later.
func (t *timeline) since(second uint64) []*batch {
	return t.batches[sort.Search(len(t.batches), func(i int) bool { return t.batches[i].time.Seconds() >= second }):]
}

// expiredBy returns the seq of the first kept batch that is too late for p.
func (t *timeline) expiredBy(p *chain.Payment) uint64 {
	if p.ExpiredAt(t.block(t.base).time) {
		return t.baseSeq()
	}
	return t.baseSeq() + 1 + uint64(sort.Search(len(t.batches), func(i int) bool { return p.ExpiredAt(t.batches[i].time) }))
}

func (t *timeline) extend(header *chain.Header, added []*batch) {
	next := t.head()
	next.fork, next.hash, next.tip, next.header = header.Fork, header.Hash(), header.Tip, header
	for _, b := range added {
		t.place(b, header)
		next.time = b.time
		next.payments += uint64(b.payments)
		if b.gone {
			t.lastUnread = header.Height
		}
	}
	t.fork = max(t.fork, header.Fork)
	t.blocks, t.batches = append(t.blocks, next), append(t.batches, added...)
}

// place records the block that holds a batch.
func (t *timeline) place(b *batch, in *chain.Header) {
	t.adopt(b)
	b.height, b.fork, b.hidden, b.discarded = in.Height, in.Fork, false, false
}

// finalize moves the final height up.
func (t *timeline) finalize(height chain.Height) {
	for ; t.final < height; t.final++ {
		t.blocks[t.final-t.base].header = nil
	}
}

// forgetEarlier gives up all that is before the base.
func (t *timeline) forgetEarlier() {
	for _, b := range t.earlier {
		b.gone = true
	}
	t.earlier = nil
}

// discardAbove cuts the chain back to a height, and returns the batches that it took off.
func (t *timeline) discardAbove(height chain.Height) []*batch {
	if height >= t.height() {
		return nil
	}
	discarded := slices.Clone(t.added(height, t.height()))
	for _, b := range discarded {
		t.discard(b)
	}
	t.blocks, t.batches = t.blocks[:height-t.base+1], t.batches[:len(t.batches)-len(discarded)]
	t.lastUnread = min(t.lastUnread, height)
	return discarded
}

// startAt makes an anchored block the base. What was announced up to it is anchored too, and becomes earlier.
func (t *timeline) startAt(base *chain.Header, tipTime chain.Time) {
	onChain := t.block(base.Height).hash == base.Hash()
	passed := t.between(0, base.Tip.Seq)
	t.earlier = append(t.earlier, passed...)
	if onChain {
		t.blocks, t.batches = t.blocks[base.Height-t.base:], t.batches[len(passed):]
	} else {
		t.batches = nil
		t.blocks = []block{{fork: base.Fork, hash: base.Hash(), tip: base.Tip, time: tipTime, header: base}}
		t.final = base.Height
	}
	t.base, t.final, t.fork = base.Height, max(t.final, base.Height), max(t.fork, base.Fork)
	for _, b := range t.orphans {
		// A skip is no pruning: it deletes no batch, and what it passes over may settle payments that nobody has asked for yet.
		// A stream may also have yet to hear of a drop in any block after the base.
		if needed := b.discarded && (!onChain || b.maxExpires >= t.blocks[0].time.Seconds()); b.Seq <= base.Tip.Seq && !needed {
			if b.discarded {
				t.dropsLostThrough = base.Tip.Seq
			}
			b.gone = true
			t.adopt(b)
		}
	}
}

// unsettled reports whether an orphan may hold a payment that can still enter a block.
func (t *timeline) unsettled(b *batch) bool {
	return t.orphans[b.ID] == b && b.maxExpires >= t.block(t.final).time.Seconds()
}

func (t *timeline) discard(b *batch) {
	t.discardsUnsaved = t.discardsUnsaved || (!b.discarded && b.indexed())
	b.discarded = true
	t.discards++
	t.orphan(b)
}

func (t *timeline) orphan(b *batch) {
	b.height, b.hidden = 0, false
	if b.count > 0 && !b.gone && t.orphans[b.ID] == nil {
		t.orphans[b.ID] = b
		t.orphanPayments += uint64(b.payments)
	}
}

// adopt makes b no longer an orphan.
func (t *timeline) adopt(b *batch) {
	if t.orphans[b.ID] != nil {
		delete(t.orphans, b.ID)
		t.orphanPayments -= uint64(b.payments)
		t.discardsUnsaved = t.discardsUnsaved || b.discarded
	}
}

// describe returns a block above the base as clients see it.
func (t *timeline) describe(height chain.Height) api.Block {
	this, parent := t.block(height), t.block(height-1)
	described := api.Block{
		Fork: this.fork, Height: height, Hash: this.hash, Parent: parent.hash, Status: chain.StatusCommitted,
		Batches: make([]chain.Hash, 0, this.tip.Seq-parent.tip.Seq), Time: this.time,
	}
	if height <= t.final {
		described.Status = chain.StatusFinal
	}
	for _, b := range t.added(height-1, height) {
		described.Batches, described.Payments = append(described.Batches, b.ID), described.Payments+uint64(b.count)
	}
	return described
}
