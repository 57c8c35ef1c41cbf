package archive

import (
	"context"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive/places"
)

// reindex works the index out again from the tables, so that damage to it loses nothing.
// The contents name the lost runs until it is done, so it starts again after a crash.
func (a *Archive) reindex(ctx context.Context) error {
	t := taking{Archive: a}
	for _, span := range a.Spans() {
		for height := span.After.Height + 1; height <= span.Through.Height; height++ {
			if err := t.reindexBlock(ctx, height); err != nil {
				return err
			}
		}
	}
	if err := t.writeRun(); err != nil {
		return err
	}
	return a.save(func(c *contents) { c.Runs, c.Converting = t.next.Runs, false })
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

func replaced(runs, old []places.Run, merged places.Run) []places.Run {
	return append(slices.DeleteFunc(runs, func(r places.Run) bool { return slices.Contains(old, r) }), merged)
}
