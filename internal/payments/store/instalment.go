package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// feesLast is how long after a change a replay may charge the fees from before it. It outlasts any payment's life.
	feesLast = 3 * time.Hour
	// mostRestated amendments in that time are enough, since the ledger keeps each for ever.
	mostRestated = 512
)

// ErrRefused means that an instalment may not follow its parent.
var ErrRefused = errors.New("the instalment is refused")

// AllowReplays takes how many forks the anchor's log has abandoned, or 0 while its protocol has no replays. It reports a change.
func (b *Store) AllowReplays(forks chain.Fork) bool {
	return b.rules.replayable.Swap(uint64(forks)) != uint64(forks)
}

// AllowReturningHolders takes whether the anchor's log has switched that on. It reports a change.
func (b *Store) AllowReturningHolders(on bool) bool { return b.rules.returningHolders.Swap(on) != on }

// HeadOwed returns the arrears of the head state.
func (b *Store) HeadOwed() ledger.Owed { return b.head.Load().Owed() }

// HeadCounted returns how many abandoned forks need no census after the head state.
func (b *Store) HeadCounted() chain.Fork { return b.head.Load().Counted() }

// FinalCounted is HeadCounted for the final state.
func (b *Store) FinalCounted() chain.Fork { return b.readableFinal().Counted() }

// Enacted returns what Enact was last given.
func (b *Store) Enacted() []chain.LedgerChange {
	enacted, _ := b.rules.read()
	return enacted
}

// Replayed returns what a batch that was checked or built lately says of its replay, or nil.
func (b *Store) Replayed(batch chain.BatchRef) *chain.Replay {
	if change := b.changes.get(batch); change != nil {
		return change.Replay()
	}
	return nil
}

func limitOf(batch *chain.Batch, maxBatch int) int {
	if batch.Replays() {
		return chain.LargestReplay(maxBatch)
	}
	return maxBatch
}

// admitReplay bounds what a hostile old set can write in a batch that is then carried.
func (r *rules) admitReplay(batch *chain.Batch, book *chain.RuleBook) error {
	if !batch.Replays() {
		return nil
	}
	replay, err := batch.Replay()
	if err != nil {
		return invalid(batch, "%v", err)
	}
	if uint64(replay.Arrears.Fork) >= r.replayable.Load() || !r.mayCharge(replay.Fees, batch.Header.Time, book) || (replay.KeepsOpen && !r.returningHolders.Load()) {
		return fmt.Errorf("batch %d is %w: it replays a fork, charges a fee or needs a protocol that the log lacks: %w", batch.Header.Seq, ErrInvalid, ErrNotEnacted)
	}
	return nil
}

// mayCharge reports that some fees are in force, or were lately, or have lately fallen due. A longer log never turns that to false.
func (r *rules) mayCharge(fees chain.Fees, at chain.Time, book *chain.RuleBook) bool {
	if fees == book.Rules().Fees() {
		return true
	}
	since, restated, lately := at.Add(-feesLast), 0, false
	for i, a := range book.Amendments {
		switch {
		case a.Time < since:
		case book.Amendments.Restates(i):
			restated++
		default:
			lately = lately || book.InForceAt(a.Seq).Fees() == fees
		}
	}
	enacted, _ := r.read()
	fellDue := slices.ContainsFunc(enacted, func(c chain.LedgerChange) bool { return c.Rules.Fees() == fees && c.Date >= since && c.Date <= at })
	return restated < mostRestated && (lately || fellDue)
}

// ReplayOf returns what a stored batch says of its replay, or nil if it is not a replay's.
func (b *Store) ReplayOf(ref chain.BatchRef) *chain.Replay {
	header, stored := b.BatchHeader(ref.ID)
	if !stored || header.Count < chain.ReplayEntries || b.rules.replayable.Load() == 0 {
		return nil
	}
	start := chain.Batch{Header: header}
	for i := range chain.ReplayEntries {
		entry, result, err := b.Entry(ref.ID, i)
		if err != nil || !entry.IsReplay() {
			return nil
		}
		start.Body = chain.AppendEntry(start.Body, &entry, result)
	}
	replay, _ := start.Replay()
	return replay
}

// StillOpen takes the payments that the state after a committed batch has closed out of some orphans.
func (b *Store) StillOpen(tip chain.BatchRef, orphans []*ledger.Orphan) (open []*ledger.Orphan, err error) {
	head, header, err := b.headAt(tip)
	if err != nil {
		return nil, err
	}
	for _, o := range orphans {
		open = append(open, head.StillOpen(o, header.Time))
	}
	return open, nil
}

func (b *Store) headAt(tip chain.BatchRef) (*ledger.State, chain.BatchHeader, error) {
	err := b.MoveTo(tip)
	header, known := b.headerOf(tip.ID)
	if err == nil && !known {
		err = settled(tip)
	}
	return b.head.Load(), header, err
}

// BuildInstalment makes and saves the child of parent that an instalment calls for, dated no earlier than at. It returns
// nil if that would bring the replay no further, unless it is made anyway. It leaves the head at the parent.
func (b *Store) BuildInstalment(parent chain.BatchRef, at chain.Time, in *chain.Instalment, orphans []*ledger.Orphan, anyway bool) (*chain.Batch, error) {
	head, header, err := b.headAt(parent)
	if err != nil {
		return nil, err
	}
	at, orphans = max(at, header.Time), slices.Clone(orphans)
	for i, o := range orphans {
		if _, exists, _ := head.Account(o.Fees.Account); !exists || !b.rules.mayCharge(o.Fees, at, head.Book()) {
			orphans[i] = new(*o)
			orphans[i].Fees = head.Book().Rules().Fees()
		}
	}
	replayed, err := head.Replay(b.chainID, at, in, orphans, b.rules.returningHolders.Load())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if !replayed.Advances && !anyway {
		return nil, nil
	}
	return b.saveReplayed(parent, at, replayed)
}

// BuildPlainReplay is BuildInstalment for a chain whose protocol has no arrears.
func (b *Store) BuildPlainReplay(parent chain.BatchRef, at chain.Time, limit int, orphans []*ledger.Orphan, whole bool) (*chain.Batch, error) {
	head, header, err := b.headAt(parent)
	if err != nil {
		return nil, err
	}
	at = max(at, header.Time)
	if replayed := head.ReplayPlainly(b.chainID, at, limit, orphans, whole); replayed.Advances {
		return b.saveReplayed(parent, at, replayed)
	}
	return nil, nil
}

func (b *Store) saveReplayed(parent chain.BatchRef, at chain.Time, r *ledger.Replayed) (*chain.Batch, error) {
	var preview *ledger.Preview
	var attached []byte
	sealer, record, large := new(chain.Sealer), b.batches.newRecord(), len(r.IDs) >= leastBeside
	cores.Beside(large, func() {
		attached = r.Attached()
		b.batches.isolateIfLarge(r.Body)
		record.Grow(r.Body)
	}, func() {
		cores.Beside(large, func() { sealer.Absorb(r.Body, r.IDs) }, func() { preview = b.head.Load().Preview(r.Change) })
	})
	batch := sealer.Seal(parent, at, r.Body, r.IDs, preview.Root)
	batch.Attached = attached
	if !b.has(batch.Header.ID()) {
		written, err := b.batches.write(batch, record)
		if err == nil {
			err = b.batches.publish(written)
		}
		if err != nil {
			return nil, err
		}
	}
	b.adopt(child{batch.Header.Ref(), r.Change, preview})
	return batch, nil
}
