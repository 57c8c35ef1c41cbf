package load

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A slot is all that is kept of a payment, since it can be signed again.
type slot struct {
	order
	fingerprint uint64
	// retryTick is when it is next overdue.
	retryTick uint32
	// node is who was last given it, and holder who last called it pending, if holds is not 0.
	node, holder uint16
	// Being taken and being refused have their own back-offs.
	holds, refusals uint8
	// held says that node took it and still answers. spared counts the times since then that it was not resent.
	held   bool
	spared uint8
	seen   bool
	// stranded says that its node has stopped answering, or is not ready.
	stranded bool
	// hedges says that it goes to another node when it is overdue, if the budget allows.
	hedges bool
	// pinned says that node has asked for it, or for an earlier nonce first, so the next try goes there.
	pinned bool
	gaveUp bool
	// taken says that its order has an outcome, perhaps by its respend.
	taken bool
	// transaction says that it is sent as one. Its transfer has its reference, and an ID that only the ledger can tell.
	transaction bool
	// final says that it is in an anchored block.
	final bool
}

// Slots are kept in pages, so that growing never copies millions while others wait for the lock.
const pageSize = 1 << 14

// A tracker is what the clients know. It fills in the record.
type tracker struct {
	mu     sync.Mutex
	record *Record
	pages  []*[pageSize]slot
	// closedInSeries are the rows and stops that a node has lately called closed.
	closedInSeries []uint32
	// numbers finds a respend by its fingerprint, and any payment on a plain system, whose results have no references.
	// Among 11 million, two share one in about one run of 300,000, and the check then fails loudly.
	numbers map[uint64]uint32
	// respentByTransaction has the respends that are known by their reference alone.
	respentByTransaction map[uint32]bool
	blocks               map[chain.Hash]int
	batches              map[chain.Hash]int
	finals               map[chain.Hash]bool
	// listed is the fork that first listed each batch.
	listed map[int]chain.Fork
	// line is the chain as the client now believes it: indexes into Record.Blocks.
	line        map[chain.Height]int
	fork        chain.Fork
	height      chain.Height
	finalHeight chain.Height
	// These are as in Progress, since its last report.
	worstWait, finalIn time.Duration
	hedging            *hedging
	// toldAt is when a block, or that one is final, was last news.
	toldAt time.Duration
	// Every payment below oldest has been seen.
	oldest int
	// unpaid finds a payment that is not yet seen by its sender and nonce. It reaches up to indexed, and grows only when a node names a nonce.
	unpaid  map[order]uint32
	indexed int
	// forsaken counts the payments that were given up, and not seen since.
	forsaken int
	// open has the numbers below opened that are not final, and retired the blocks whose payments have left it.
	open    []uint32
	opened  int
	retired map[int]bool
}

func newTracker(record *Record, at api.Status) *tracker {
	return &tracker{hedging: newHedging(), record: record, fork: at.Fork, height: at.Height, finalHeight: at.FinalHeight,
		numbers: map[uint64]uint32{}, respentByTransaction: map[uint32]bool{}, blocks: map[chain.Hash]int{}, batches: map[chain.Hash]int{},
		finals: map[chain.Hash]bool{}, listed: map[int]chain.Fork{}, line: map[chain.Height]int{}, unpaid: map[order]uint32{}, retired: map[int]bool{}}
}

func (t *tracker) now() time.Duration { return time.Since(t.record.Start) }

// with runs f under the lock.
func (t *tracker) with(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
}

// slot needs the lock.
func (t *tracker) slot(number uint32) *slot {
	i := int(number &^ Respent)
	for i/pageSize >= len(t.pages) {
		t.pages = append(t.pages, new([pageSize]slot))
	}
	return &t.pages[i/pageSize][i%pageSize]
}

// fingerprint returns the first 8 bytes of an ID.
func fingerprint(id []byte) uint64 { return binary.BigEndian.Uint64(id) }

// expect must see a payment before any node does.
func (t *tracker) expect(payments []signed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range payments {
		if p := &payments[i]; p.transaction != nil && p.number&Respent != 0 {
			t.respentByTransaction[p.number] = true
		} else if t.record.Plain || p.number&Respent != 0 {
			t.numbers[fingerprint(p.id[:])] = p.number
		} else {
			s := t.slot(p.number)
			s.fingerprint, s.transaction = fingerprint(p.id[:]), p.transaction != nil
		}
	}
}

func (t *tracker) hasBlock(hash chain.Hash) (known bool) {
	t.with(func() { _, known = t.blocks[hash] })
	return known
}

func (t *tracker) hasBatch(id chain.Hash) (known bool) {
	t.with(func() { _, known = t.batches[id] })
	return known
}

// recognize tells which of this part's payments a line is, if any. It needs the lock.
func (t *tracker) recognize(line *api.Line) (number uint32, own bool) {
	listed := fingerprint(line.ShortID())
	number, own = t.record.Number(line.Reference())
	if own && int(number) < t.record.Sent {
		return number, t.slot(number).fingerprint == listed || t.slot(number).transaction
	}
	if own && t.respentByTransaction[number] {
		return number, true
	}
	number, own = t.numbers[listed]
	return number, own
}

// addBatch reports whether the batch is news. It leaves the numbers for sortBatches, since the payments' clocks are still running.
func (t *tracker) addBatch(id chain.Hash, listing api.Listing) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.batches[id]; known {
		return false
	}
	batch, oldest := Batch{ID: id, Paid: make(Numbers, 0, listing.Len())}, uint32(Respent)
	news, sample := 0, uint32(0)
	for i := range listing.Len() {
		line := listing.Line(i)
		number, own := t.recognize(line)
		if !own {
			continue
		}
		if line.Paid() {
			batch.Paid = append(batch.Paid, number)
		} else {
			batch.Failed = append(batch.Failed, number)
		}
		if s := t.slot(number); !s.seen {
			t.see(s)
			oldest = min(oldest, number&^Respent)
			if news++; rand.IntN(news) == 0 {
				sample = number &^ Respent
			}
		}
	}
	if oldest != Respent {
		due, _ := t.record.Plan.Due(int(oldest))
		t.worstWait = max(t.worstWait, t.now()-due)
		due, _ = t.record.Plan.Due(int(sample))
		t.hedging.observeCommits(news, t.now()-due)
	}
	t.batches[id] = len(t.record.Batches)
	t.record.Batches = append(t.record.Batches, batch)
	return true
}

// see needs the lock.
func (t *tracker) see(s *slot) {
	s.seen = true
	delete(t.unpaid, s.order)
	if s.gaveUp {
		t.forsaken--
	}
}

// unsee makes a payment one that waits for a block again. It needs the lock.
func (t *tracker) unsee(number uint32) {
	t.slot(number).seen, t.oldest = false, min(t.oldest, int(number))
}

// firstUnseen needs the lock.
func (t *tracker) firstUnseen() int {
	for t.oldest < t.record.Sent && t.slot(uint32(t.oldest)).seen {
		t.oldest++
	}
	return t.oldest
}

// findUnpaid returns the payment with this sender and nonce, if it was sent and is in no block. It needs the lock.
func (t *tracker) findUnpaid(o order) (number uint32, found bool) {
	for t.indexed = max(t.indexed, t.oldest); t.indexed < t.record.Sent; t.indexed++ {
		if s := t.slot(uint32(t.indexed)); !s.seen {
			t.unpaid[s.order] = uint32(t.indexed)
		}
	}
	number, found = t.unpaid[o]
	return number, found
}

// sortBatches completes the record once nothing else uses it.
func (t *tracker) sortBatches() {
	var sorting sync.WaitGroup
	for _, batch := range t.record.Batches {
		sorting.Go(func() { slices.Sort(batch.Paid); slices.Sort(batch.Failed) })
	}
	sorting.Wait()
}

// addBlock takes a block whose batches are all known. If it is news, it
// returns the block's index, and the batches that it carried from a lower fork.
func (t *tracker) addBlock(b *api.Block) (index int, carried []Batch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.blocks[b.Hash]; known {
		return 0, nil
	}
	block := Block{Fork: b.Fork, Height: b.Height, Hash: b.Hash, Parent: b.Parent, Known: t.now()}
	for _, id := range b.Batches {
		batch := t.batches[id]
		block.Batches = append(block.Batches, batch)
		if fork, listed := t.listed[batch]; !listed {
			t.listed[batch] = b.Fork
		} else if fork < b.Fork {
			carried = append(carried, t.record.Batches[batch])
		}
	}
	if t.record.Transcript != nil {
		t.record.Transcript.addBlock(b)
	}
	index = len(t.record.Blocks)
	t.blocks[b.Hash], t.toldAt = index, block.Known
	t.record.Blocks = append(t.record.Blocks, block)
	t.switchTo(b.Fork, b.Height)
	if b.Fork == t.fork {
		t.height = max(t.height, b.Height)
	}
	if _, taken := t.line[b.Height]; !taken && b.Height <= t.height {
		t.line[b.Height] = index
	}
	return index, carried
}

// switchTo forgets the blocks from a height up, if the fork is new. It needs the lock.
func (t *tracker) switchTo(fork chain.Fork, firstDiscarded chain.Height) {
	if fork <= t.fork {
		return
	}
	for height := range t.line {
		if height >= firstDiscarded {
			delete(t.line, height)
		}
	}
	t.fork, t.height = fork, firstDiscarded-1
}

func (t *tracker) addFinal(final api.Final) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.finals[final.Hash] {
		t.finals[final.Hash], t.toldAt = true, t.now()
		t.finalHeight = max(t.finalHeight, final.Height)
		t.record.Finals = append(t.record.Finals, Final{final, t.now()})
		t.timeFinal(final.Hash)
	}
}

// timeFinal needs the lock.
func (t *tracker) timeFinal(block chain.Hash) {
	index, known := t.blocks[block]
	if !known {
		return
	}
	oldest := uint32(Respent)
	t.eachNumber(index, func(number uint32) { oldest = min(oldest, number) })
	if oldest != Respent {
		due, _ := t.record.Plan.Due(int(oldest))
		t.finalIn = t.now() - due
	}
}

// batchesIn returns the batches of the believed chain from one height through another. It needs the lock.
func (t *tracker) batchesIn(first, last chain.Height) (batches []Batch) {
	for height, block := range t.line {
		if height >= first && height <= last {
			for _, batch := range t.record.Blocks[block].Batches {
				batches = append(batches, t.record.Batches[batch])
			}
		}
	}
	return batches
}

func countPayments(batches []Batch) (payments int) {
	for i := range batches {
		payments += batches[i].Len()
	}
	return payments
}

// unsettled lists sent payments that are in no block of the believed chain: up
// to limit that were rolled back, and as many that were never seen.
func (t *tracker) unsettled(limit int) []uint32 {
	return t.unsettledIf(limit, func(uint32, *slot) bool { return true })
}

func (t *tracker) unsettledIf(limit int, wanted func(number uint32, s *slot) bool) (numbers []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.retireFinal()
	if len(t.open) == 0 {
		return nil
	}
	first := t.open[0]
	included := make([]bool, t.record.Sent-int(first))
	for _, block := range t.line {
		if !t.retired[block] {
			t.eachNumber(block, func(number uint32) {
				if number >= first {
					included[number-first] = true
				}
			})
		}
	}
	taken := map[bool]int{}
	for _, number := range t.open {
		if s := t.slot(number); !included[number-first] && taken[s.seen] < limit && wanted(number, s) {
			taken[s.seen]++
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// retireFinal brings open up to date, so that a search costs no more in a long run than in a short one. It needs the lock.
func (t *tracker) retireFinal() {
	var finalParent chain.Hash
	for height := t.finalHeight; height > 0; height-- {
		block, known := t.line[height]
		if !known {
			continue
		}
		b := &t.record.Blocks[block]
		if b.Hash != finalParent && !t.finals[b.Hash] {
			continue
		}
		if finalParent = b.Parent; !t.retired[block] {
			t.retired[block] = true
			t.eachNumber(block, func(number uint32) { t.slot(number).final = true })
		}
	}
	for ; t.opened < t.record.Sent; t.opened++ {
		t.open = append(t.open, uint32(t.opened))
	}
	t.open = slices.DeleteFunc(t.open, func(number uint32) bool { return t.slot(number).final })
}

// eachNumber visits a block's payments, without the respends. It needs the lock.
func (t *tracker) eachNumber(block int, visit func(uint32)) {
	for _, batch := range t.record.Blocks[block].Batches {
		for _, list := range []Numbers{t.record.Batches[batch].Paid, t.record.Batches[batch].Failed} {
			for _, number := range list {
				if int(number) < t.record.Sent {
					visit(number)
				}
			}
		}
	}
}
