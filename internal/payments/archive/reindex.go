package archive

import (
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/reclog"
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
	var bytes int64
	for _, run := range old.Runs {
		bytes += 2 * run.Bytes() // its last merge may copy all of it
	}
	if err := a.needRoom(bytes); err != nil {
		return err
	}
	a.promised.Add(bytes)
	defer a.promised.Add(-bytes)
	if err := a.reindex(ctx, old); errors.Is(err, reclog.ErrDamaged) {
		return nil // it is tried again once the tables are mended
	} else if err != nil {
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
		for height := span.After.Height + 1; height <= span.Through.Height; height++ {
			if err := t.reindexBlock(ctx, height); errors.Is(err, reclog.ErrDamaged) {
				a.noteDamage(height, err)
				return errors.Join(err, a.remove(t.next.Runs))
			} else if err != nil {
				return err
			}
		}
	}
	if err := t.writeRun(); err != nil {
		return err
	}
	return a.save(func(c *contents) { c.Runs, c.Converting = replaced(c.Runs, old.Runs, t.next.Runs...), false })
}

func (t *taking) reindexBlock(ctx context.Context, height chain.Height) error {
	block, batches, err := t.readBlock(height)
	if err != nil {
		return err
	}
	if err := t.index(blockSlot(&block.Header)); err != nil {
		return err
	}
	for i := range batches {
		batch, err := t.readBatch(&batches[i])
		if err != nil {
			return err
		}
		if err := t.index(append(t.paymentSlots(batch), batchSlot(&batch.Header))...); err != nil {
			return err
		}
	}
	if due := places.Due(t.next.Runs); due != nil {
		run, err := places.Merge(ctx, t.folder, t.lastRun.Add(1), due)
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
