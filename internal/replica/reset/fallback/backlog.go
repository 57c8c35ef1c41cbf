package fallback

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

// batchesFed is how many full batches of payments the pool is kept supplied with.
// With two, the next block is ready the moment that the last one commits.
const batchesFed = 2

// paymentsKept of the newest orphans stay in memory for peers, and as many again of older ones that are still owed.
const paymentsKept = 4 * largestBatch

// A stage is how far a parted batch has got at this node.
type stage uint8

const (
	lacked stage = iota
	// inHand is on disk, or checked and in memory, or empty.
	inHand
	// reserved waits for an earlier batch, while the pool keeps its payments' nonces from rivals.
	reserved
	// fed has gone into the pool for inclusion, or has expired.
	fed
)

// A parted batch is an orphan that can no longer be carried.
type parted struct {
	header chain.BatchHeader
	// fork is the abandoned one that it expires with.
	fork  chain.Fork
	stage stage
	// body is nil for one that is stored on disk.
	body   *chain.Batch
	stored bool
	// By the holeClock, it was first in hand or on offer at firstHad, and has been so since hadSince. Each is 0 if not.
	firstHad, hadSince time.Duration
	// skips says that it has given up waiting for its parent.
	skips bool
	// index counts the batches that were known before it.
	index int
	// deleted says that this node lacks it, and that a peer calls it settled.
	deleted bool
	request
}

func (b *parted) bytes() int { return int(b.header.Count) * chain.EntrySize }

// A request is the pull of one parted batch.
type request struct {
	peers.Request
	// servedAt is when a peer was first seen to serve it.
	servedAt chain.Time
	// waitingOn was asked last.
	waitingOn *reports.Reporter
	// checking counts the answers that the caller has yet to judge.
	checking int
	// doubted are those that were asked among many.
	doubted []*reports.Reporter
}

// A reading is what the pool is doing with some of a backlog's batches.
type reading uint8

const (
	idle reading = iota
	feeding
	reserving
	shelving
)

// A backlog puts the parted batches in order. It says which to fetch, which to read, and which wait for a hole.
type backlog struct {
	// full is the number of payments in a full batch.
	full  int
	known map[chain.Hash]*parted
	// lacks are the headers that must come before more can be queued.
	lacks []chain.BatchRef
	// queue is what has not been fed, in the order that it is fetched.
	queue []*parted
	// firstRead are the reading's batches that have not been read before.
	reading   reading
	firstRead []*parted
	// recent have been read, and are kept for peers that are behind.
	recent []*parted
}

func newBacklog(full int) backlog { return backlog{full: full, known: map[chain.Hash]*parted{}} }

// add takes a run that is newest first. belowOthers says that its descendants were queued before it.
func (q *backlog) add(run []*parted, belowOthers bool) {
	for _, b := range slices.Backward(run) {
		b.index = len(q.known)
		q.known[b.header.ID()], q.queue = b, append(q.queue, b)
	}
	if belowOthers {
		q.sortQueue()
	}
}

func (q *backlog) sortQueue() {
	slices.SortStableFunc(q.queue, func(a, b *parted) int { return cmp.Compare(a.header.Seq, b.header.Seq) })
}

func (q *backlog) queuesStored() bool {
	return slices.ContainsFunc(q.queue, func(b *parted) bool { return b.stored })
}

// waits reports that a batch is held up by its parent, which it returns if the header is known.
func (q *backlog) waits(b *parted) (parent *parted, held bool) {
	if b.skips {
		return nil, false
	}
	if parent = q.known[b.header.Parent]; parent != nil {
		return parent, parent.stage != fed
	}
	return nil, slices.Contains(q.lacks, b.header.ParentRef())
}

// inOrder yields the next batches that can be had with all before them, and the payments ahead of each.
// Each fork has its own window, since a holder of one seems to offer another's batches with the same numbers.
func (q *backlog) inOrder(window int, offered func(*parted) bool) func(func(*parted, int) bool) {
	return func(yield func(*parted, int) bool) {
		ahead, batches, payments := map[*parted]bool{}, map[chain.Fork]int{}, map[chain.Fork]int{}
		for _, b := range q.queue {
			if batches[b.fork] == window || payments[b.fork] >= batchesFed*q.full {
				continue
			}
			if parent, held := q.waits(b); (held && !ahead[parent]) || (b.stage == lacked && !offered(b)) {
				continue
			}
			if !yield(b, payments[b.fork]) {
				return
			}
			ahead[b] = true
			batches[b.fork]++
			payments[b.fork] += int(b.header.Count)
		}
	}
}

// holes returns the first thing that each fork's batches wait for: a lacked batch, or nil for a header.
func (q *backlog) holes() map[chain.Fork]*parted {
	holes := map[chain.Fork]*parted{}
	for _, b := range q.queue {
		if _, found := holes[b.fork]; found {
			continue
		}
		if parent, held := q.waits(b); held && parent == nil {
			holes[b.fork] = nil
		} else if b.stage == lacked {
			holes[b.fork] = b
		}
	}
	return holes
}

// beyond returns the first few lacked batches that a source gives, of the forks whose hole it can't fill.
// Each source has its own few, so a liar that offers the hole crowds out no honest holder of what follows.
func (q *backlog) beyond(holes map[chain.Fork]*parted, few int, gives func(*parted) bool) (batches []*parted) {
	payments := 0
	for _, b := range q.queue {
		if b.stage != lacked || !gives(b) {
			continue
		}
		if hole := holes[b.fork]; hole == nil || !gives(hole) {
			batches, payments = append(batches, b), payments+int(b.header.Count)
			if len(batches) == few || (len(batches) >= firstWindow && payments >= batchesFed*q.full) {
				break
			}
		}
	}
	return batches
}

// feed starts a reading of about so many payments, in order. It returns nothing if no batch can follow those that are fed.
func (q *backlog) feed(room int) (batches []chain.Batch) {
	q.queue = slices.DeleteFunc(q.queue, func(b *parted) bool {
		if _, held := q.waits(b); room > 0 && b.stage != lacked && !held {
			room -= int(b.header.Count)
			batches = append(batches, q.read(b, feeding, fed))
		}
		return b.stage == fed
	})
	return batches
}

// reserve starts a reading of about so many payments, from batches that are in hand, in any order.
func (q *backlog) reserve(room int) (batches []chain.Batch) {
	for _, b := range q.queue {
		if room > 0 && b.isReservable() {
			room -= int(b.header.Count)
			batches = append(batches, q.read(b, reserving, reserved))
		}
	}
	return batches
}

func (b *parted) isReservable() bool { return b.stage == inHand && b.header.Count > 0 }

func (q *backlog) read(b *parted, purpose reading, next stage) chain.Batch {
	if b.stage == inHand {
		q.firstRead = append(q.firstRead, b)
	}
	q.reading, b.stage = purpose, next
	if b.body != nil {
		return *b.body
	}
	return chain.Batch{Header: b.header}
}

// anyUnread reports that some certified batch's nonces are not yet known.
func (q *backlog) anyUnread() bool {
	return len(q.lacks) > 0 || slices.ContainsFunc(q.queue, func(b *parted) bool { return b.stage == lacked || b.isReservable() })
}

// endReading frees the bodies that there is no room for. The pool has what it needs of a reserved batch.
func (q *backlog) endReading(owes func(chain.Hash) bool) {
	q.recent = append(q.recent, q.firstRead...)
	q.reading, q.firstRead = idle, nil
	kept := 0
	for i, b := range slices.Backward(q.recent) {
		if with := kept + int(b.header.Count); with <= paymentsKept || (with <= 2*paymentsKept && owes(b.header.ID())) {
			kept = with
		} else {
			b.body, q.recent[i], kept = nil, nil, max(kept, paymentsKept+1)
		}
	}
	q.recent = slices.DeleteFunc(q.recent, func(b *parted) bool { return b == nil })
}

// forget frees the batches that are kept for peers.
func (q *backlog) forget() {
	for _, b := range q.recent {
		b.body = nil
	}
	q.recent = nil
}

// expire forgets the batches of forks whose payments can no longer pay.
func (q *backlog) expire(firstLive chain.Fork) {
	q.queue = slices.DeleteFunc(q.queue, func(b *parted) bool {
		if b.fork < firstLive {
			b.stage = fed
		}
		return b.stage == fed
	})
}
