package archive

import (
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive/places"
)

// condemnIndex marks the present runs for replacement. A run does not say which blocks it covers, so all must go.
func (a *Archive) condemnIndex(cause error) {
	a.saving.Lock()
	defer a.saving.Unlock()
	if a.damage.index.CompareAndSwap(nil, a.contents.Load()) {
		a.cfg.Log.Error("the archive's index is damaged, and will be worked out again", "cause", cause)
	}
}

// replaceIndex works a condemned index out again, while what is sound of it goes on answering.
func (a *Archive) replaceIndex(ctx context.Context) error {
	old := a.damage.index.Load()
	if old == nil {
		return nil
	}
	bytes := bytesOf(old.Runs)
	if err := a.needRoom(bytes); err != nil {
		return err
	}
	a.promised.Add(bytes)
	defer a.promised.Add(-bytes)
	if err := a.reindex(ctx, old); err != nil {
		return err
	}
	a.damage.index.Store(nil)
	return a.retire(old.Runs)
}

// reindex works out the runs of some earlier contents again from the tables, so that damage to them loses nothing.
// The contents name the lost runs until it is done, so it starts again after a crash.
func (a *Archive) reindex(ctx context.Context, old *contents) error {
	t := taking{Archive: a}
	for _, span := range old.Spans {
		if err := t.reindexSpan(ctx, span); err != nil {
			return err
		}
	}
	if err := t.writeRun(); err != nil {
		return err
	}
	return a.save(func(c *contents) {
		c.Runs, c.Unindexed, c.Converting = replaced(c.Runs, old.Runs, t.next.Runs...), t.next.Unindexed, false
	})
}

// reindexSpan leaves a hole for each row that it can't read, so that one which no source has costs no more than itself.
func (t *taking) reindexSpan(ctx context.Context, span Span) error {
	seq := span.AfterTip.Seq
	for height := span.After.Height + 1; height <= span.Through.Height; height++ {
		block, lost := readRow[blockRow](&t.blocks, uint64(height))
		if lost != nil {
			t.leaveHole(height, placeOf(seq+1, 0), placeOf(seq+1, 0), lost)
			if height < span.Through.Height {
				continue // its batches are indexed with the next block's
			}
			block.Header = span.Through
		}
		err := t.index(blockSlot(&block.Header))
		for ; err == nil && seq < block.Header.Tip.Seq; seq++ {
			err = t.reindexBatch(height, seq+1)
		}
		if err = errors.Join(err, t.mergeDue(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (t *taking) reindexBatch(height chain.Height, seq uint64) error {
	row, lost := readRow[batchRow](&t.batches, seq)
	if lost != nil {
		t.leaveHole(height, placeOf(seq, 0), placeOf(seq, lastIndex), lost)
		return nil
	}
	slots := []places.Slot{batchSlot(&row.Header)}
	if batch, err := t.readBatch(&row); err == nil {
		return t.index(append(slots, t.paymentSlots(batch, placeOf(seq, 0))...)...)
	}
	for i := range row.Header.Count {
		place := placeOf(seq, i)
		if entry, lost := t.payments.Read(row.Payments+uint64(i), 1); lost != nil {
			t.leaveHole(row.Height, place, place+1, lost)
		} else {
			slots = append(slots, t.paymentSlots(&chain.Batch{Body: entry}, place)...)
		}
	}
	return t.index(slots...)
}

func (t *taking) leaveHole(height chain.Height, from, until uint64, cause error) {
	t.noteDamage(height, cause)
	t.next.Unindexed = t.next.Unindexed.with(from, until)
}

// mergeDue leaves a merge that does not fit to the keeper, since a start must not wait for room.
func (t *taking) mergeDue(ctx context.Context) error {
	if due := places.Due(t.next.Runs); due != nil && t.needRoom(bytesOf(due)) == nil {
		run, err := places.Merge(ctx, t.folder, t.lastRun.Add(1), t.runForm(), due)
		if err != nil {
			return err
		}
		t.next.Runs = replaced(t.next.Runs, due, run)
		return t.remove(due)
	}
	return ctx.Err()
}

func replaced(runs, old []places.Run, merged ...places.Run) []places.Run {
	return append(slices.DeleteFunc(runs, func(r places.Run) bool { return slices.Contains(old, r) }), merged...)
}
