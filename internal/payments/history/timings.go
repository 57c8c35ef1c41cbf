package history

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const (
	// timedBatches is half an hour's at the default pace. timedPayments bounds the memory of a busy node, at 8 bytes each.
	timedBatches, timedPayments = 18_000, 1 << 21
	// decisionsKept is how far the announced chain may trail the head, and still have its blocks' rounds.
	decisionsKept = 256
)

// A taking is when this node took a batch's entry from a client. The time has only its low bits, which last 49 days.
type taking struct{ index, at uint32 }

// before returns how long before a later time that was. A clock that has stepped back makes it 0.
func (t taking) before(later chain.Time) time.Duration {
	return time.Duration(max(int32(uint32(later)-t.at), 0)) * time.Millisecond
}

type decision struct {
	block    chain.Hash
	round    chain.Round
	proposer chain.Key
}

type timedBatch struct {
	// taken is in the order of the batch.
	taken            []taking
	committed, final chain.Time
	decision         decision
}

// timings remember when the newest batches' payments passed this node. They explain waits, and nothing rests on them.
type timings struct {
	waited func(until chain.Status, took time.Duration)

	mu        sync.Mutex
	batches   map[chain.Hash]*timedBatch
	oldest    []chain.Hash
	payments  int
	decisions [decisionsKept]decision
}

// Decided implements replica.Observer.
func (w *Writer) Decided(block chain.Header, round chain.Round, proposer chain.Key) {
	t := &w.timings
	t.mu.Lock()
	defer t.mu.Unlock()
	t.decisions[block.Height%decisionsKept] = decision{block.Hash(), round, proposer}
}

func (t *timings) add(batch chain.Hash, taken []taking) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.batches[batch] != nil {
		return
	}
	t.batches[batch], t.oldest, t.payments = &timedBatch{taken: taken}, append(t.oldest, batch), t.payments+len(taken)
	for len(t.oldest) > timedBatches || t.payments > timedPayments {
		t.payments -= len(t.batches[t.oldest[0]].taken)
		delete(t.batches, t.oldest[0])
		t.oldest = t.oldest[1:]
	}
}

// commit is told of a carried batch again. Its payments count in the waits only once.
func (t *timings) commit(block *chain.Header, batches []*batch, now chain.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	decided := t.decisions[block.Height%decisionsKept]
	if decided.block != block.Hash() {
		decided = decision{}
	}
	for _, b := range batches {
		if timed := t.batches[b.ID]; timed != nil {
			if timed.committed == 0 {
				t.count(chain.StatusCommitted, timed.taken, now)
			}
			timed.committed, timed.decision = now, decided
		}
	}
}

func (t *timings) finalize(batches []*batch, now chain.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range batches {
		if timed := t.batches[b.ID]; timed != nil {
			timed.final = now
			t.count(chain.StatusFinal, timed.taken, now)
		}
	}
}

func (t *timings) count(until chain.Status, taken []taking, now chain.Time) {
	for i := 0; t.waited != nil && i < len(taken); i++ {
		t.waited(until, taken[i].before(now))
	}
}

// Timing says when a payment in a block passed this node, or returns nil if that is not remembered.
func (h *History) Timing(of *chain.Receipt) *api.Timing {
	t := &h.timings
	t.mu.Lock()
	defer t.mu.Unlock()
	timed := t.batches[of.Batch]
	if timed == nil || timed.committed == 0 || of.Height == 0 {
		return nil
	}
	timing := &api.Timing{Committed: timed.committed, Final: timed.final}
	if i, found := slices.BinarySearchFunc(timed.taken, of.Index, func(t taking, index uint32) int { return cmp.Compare(t.index, index) }); found {
		timing.Received = timed.committed.Add(-timed.taken[i].before(timed.committed))
	}
	if decided := timed.decision; !decided.block.IsZero() {
		timing.Round, timing.Proposer = &decided.round, decided.proposer
	}
	return timing
}
