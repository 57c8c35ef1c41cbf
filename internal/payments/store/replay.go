package store

import (
	"fmt"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

// leastBeside is the fewest payments or accounts for which a step is worth sharing with another core.
const leastBeside = 1024

// replay applies stored batches one at a time, so that readers always see the
// state after one of them. It hashes nothing. It calls applied after each.
func (b *Store) replay(state *ledger.State, path []chain.BatchRef, applied func()) (err error) {
	isHead := state == b.head.Load()
	if isHead {
		defer b.noteHeadsStep(nil)
	}
	var next *chain.Batch // the batch to apply next, if it was read ahead
	for i, ref := range path {
		if isHead {
			b.noteHeadsStep(path[i:])
		}
		if change := b.changeFor(state, ref); change != nil {
			state.Apply(ref, change, nil)
			next = nil
		} else if next, err = b.executeFirst(state, path[i:], next); err != nil {
			return err
		}
		applied()
	}
	return nil
}

// changeFor returns what a state's next batch does, if that is at hand. After a start both states have the same way to go,
// so the final one waits for the head's work on a batch, and leaves it the cores.
func (b *Store) changeFor(state *ledger.State, next chain.BatchRef) *ledger.Change {
	for {
		step := b.headsStep.Load()
		if change := b.changes.get(next); change != nil || state == b.head.Load() || !step.leadsTo(next) {
			return change
		}
		<-step.done
	}
}

// A replayStep is the head's work on the first batch of a path.
type replayStep struct {
	path []chain.BatchRef
	done chan struct{}
}

func (s *replayStep) leadsTo(ref chain.BatchRef) bool {
	return s != nil && len(s.path) > 0 && ref.Seq-s.path[0].Seq < uint64(len(s.path)) && s.path[ref.Seq-s.path[0].Seq] == ref
}

func (b *Store) noteHeadsStep(path []chain.BatchRef) {
	if last := b.headsStep.Swap(&replayStep{path, make(chan struct{})}); last != nil {
		close(last.done)
	}
}

// executeFirst executes the first batch of a path, which may have been read already, and reads the second meanwhile.
func (b *Store) executeFirst(state *ledger.State, path []chain.BatchRef, first *chain.Batch) (second *chain.Batch, err error) {
	if first == nil {
		if first, err = b.batches.read(path[0].ID); err != nil {
			return nil, err
		}
	}
	cores.Beside(first.Len() >= leastBeside, func() {
		if len(path) > 1 && b.changes.get(path[1]) == nil {
			second, _ = b.batches.read(path[1].ID) // if this fails, the next pass reads it again and says why
		}
	}, func() { err = b.execute(state, first) })
	return second, err
}

func (b *Store) execute(state *ledger.State, batch *chain.Batch) error {
	b.effort.begin()
	defer b.effort.end()
	change, err := state.Execute(batch)
	if err != nil {
		return fmt.Errorf("stored batch %d no longer executes: %w", batch.Header.Seq, err)
	}
	ref := batch.Header.Ref()
	if state == b.head.Load() {
		b.changes.put(ref, change)
		b.noteConversions(ref, change)
	}
	state.Apply(ref, change, nil)
	return nil
}

// checkRoot compares a state with what its batch says it is.
func (b *Store) checkRoot(state *ledger.State) error {
	header, ok := b.headerOf(state.At().ID)
	if !ok {
		return settled(state.At()) // it was pruned
	}
	b.effort.begin()
	defer b.effort.end()
	return sameRoot(state.Root(), header)
}

func sameRoot(root chain.Hash, header chain.BatchHeader) error {
	if root != header.LedgerRoot {
		return fmt.Errorf("the ledger after batch %d has root %s, but the batch says %s", header.Seq, root, header.LedgerRoot)
	}
	return nil
}

const (
	// usualCachedBytes holds four minutes of changes at 3,000 payments a second.
	usualCachedBytes = 26 << 20
	// At higher rates the cache grows to hold leastCached batches, up to maxCachedBytes: 40 s at 200,000 a second.
	leastCached    = 64
	maxCachedBytes = 256 << 20
)

// A changeCache keeps what the newest batches did to the accounts, so that the
// final state can follow the head without reading or executing them again, and the head can step back.
type changeCache struct {
	mu      sync.Mutex
	byBatch map[chain.BatchRef]*ledger.Change
	order   []chain.BatchRef
	bytes   int
}

func (c *changeCache) get(batch chain.BatchRef) *ledger.Change {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byBatch[batch]
}

func (c *changeCache) put(batch chain.BatchRef, change *ledger.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byBatch[batch] != nil {
		return
	}
	c.byBatch[batch], c.order, c.bytes = change, append(c.order, batch), c.bytes+change.Bytes()
	for ; c.bytes > maxCachedBytes || (c.bytes > usualCachedBytes && len(c.order) > leastCached); c.order = c.order[1:] {
		c.forget(c.order[0])
	}
}

func (c *changeCache) dropThrough(seq uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.order = slices.DeleteFunc(c.order, func(batch chain.BatchRef) bool {
		if batch.Seq <= seq {
			c.forget(batch)
		}
		return batch.Seq <= seq
	})
}

func (c *changeCache) forget(batch chain.BatchRef) {
	c.bytes -= c.byBatch[batch].Bytes()
	delete(c.byBatch, batch)
}
