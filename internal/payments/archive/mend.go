package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/history"
)

// mend repairs the damage that is known: the tables from the sources, and then the index from the tables.
// The others are asked a second time, as a last resort.
func (k *Keeper) mend(ctx context.Context) (again bool, err error) {
	a := k.Archive
	if !a.Damaged() {
		return false, nil
	}
	sections := a.damagedSections()
	damaged := len(sections)
	for i, source := range slices.Concat([]Source{k.Node}, k.Others, k.Others) {
		err := a.Writer.mendFrom(ctx, source, sections, terms{slack: mostSlack, lastResort: i > len(k.Others)})
		if _, theirs := errors.AsType[SourceError](err); isAtFault(err) {
			k.Log.Warn("a source did not mend the archive", "source", fmt.Sprint(source), "cause", err)
		} else if err != nil && !theirs && !errors.Is(err, ErrNoRoom) {
			return false, err
		}
		sections = slices.DeleteFunc(sections, a.Writer.clearIfSound)
	}
	if len(sections) < damaged && len(a.contents.Load().Unindexed) > 0 {
		a.condemnIndex(errUnindexed)
	}
	err = a.replaceIndex(ctx)
	if !a.Damaged() {
		k.Log.Info("the archive is mended")
	} else if len(sections) > 0 || err != nil {
		_ = wait.For(ctx, restFor)
	}
	return false, err
}

// clearIfSound forgets the damage in a section if all of it now reads.
func (w *Writer) clearIfSound(section chain.Height) bool {
	for height := section + 1; height <= section+sectionBlocks; height++ {
		if _, held := w.holds(height); held {
			if _, err := w.checkBlock(height); err != nil {
				return false
			}
		}
	}
	w.damage.mu.Lock()
	defer w.damage.mu.Unlock()
	delete(w.damage.sections, section)
	return true
}

// mendFrom takes what a source has of some sections, which are in order. A fault of the source's in one stretch does not keep it from the next.
func (w *Writer) mendFrom(ctx context.Context, source Source, sections []chain.Height, allowed terms) (fault error) {
	var after chain.Height
	for _, section := range sections {
		for after = w.pastGap(max(after, section)); after < min(section+sectionBlocks, w.Top()); {
			o, err := w.outlineFrom(ctx, source, after, allowed)
			if errors.Is(err, history.ErrUnknown) {
				span, _ := w.spanAt(after + 1)
				after = w.pastGap(span.Through.Height) // peers say nothing of a later span until they are asked about that
				continue
			} else if err != nil {
				return SourceError{err}
			}
			err = w.mendStretch(ctx, source, o)
			if _, theirs := errors.AsType[SourceError](err); theirs {
				fault = err
			} else if err != nil {
				return err
			}
			after = w.pastGap(o.Blocks[len(o.Blocks)-1].Height)
		}
	}
	return fault
}

// pastGap returns a height, or the end of the gap that follows it.
func (w *Writer) pastGap(after chain.Height) chain.Height {
	for _, span := range w.Spans() {
		if span.Through.Height > after {
			return max(after, span.After.Height)
		}
	}
	return after
}

// mendStretch rewrites the damaged rows among an outline's blocks. Sound rows keep their bytes, so readers and power cuts lose nothing.
func (w *Writer) mendStretch(ctx context.Context, source Source, o *Outline) (fault error) {
	blocks, batches := o.rows(o.Blocks[len(o.Blocks)-1])
	ctx, cancel := context.WithTimeout(ctx, patienceFor(batches))
	defer cancel()
	for i := range blocks {
		if err := w.mendBlock(&blocks[i]); err != nil {
			return err
		}
	}
	for i := range batches {
		err := w.mendBatch(ctx, source, batches[i])
		if _, theirs := errors.AsType[SourceError](err); theirs {
			fault = err
		} else if err != nil {
			return err
		}
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	if err := w.sync(); err != nil {
		return err
	}
	return fault
}

func (w *Writer) mendBlock(row *blockRow) error {
	height := uint64(row.Header.Height)
	// A proof needs the block that the row's entry is for.
	if span, held := w.holds(row.Header.Height); !held || row.AnchoredAt > span.Through.Height {
		return nil
	}
	if _, err := readRow[blockRow](&w.blocks, height); err == nil {
		return nil
	}
	if err := w.needRoom(bytesPerHeader); err != nil {
		return err
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	return w.blocks.Write(height, appendRow(nil, row))
}

func (w *Writer) mendBatch(ctx context.Context, source Source, row batchRow) error {
	if _, held := w.holds(row.Height); !held {
		return nil
	}
	stored, lost := readRow[batchRow](&w.batches, row.Header.Seq)
	if lost == nil && stored.Header != row.Header {
		return SourceError{fmt.Errorf("the anchor has signed for its batch %d, and also for another that this archive holds", row.Header.Seq)}
	} else if lost == nil && w.checkBody(&stored) == nil {
		return nil
	}
	if err := w.needRoom(int64(row.Header.Count)*bytesPerPayment + bytesPerHeader); err != nil {
		return err
	}
	bodies, err := w.fetch(ctx, source, []batchRow{row})
	if err != nil {
		return SourceError{err}
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	if lost == nil {
		return errors.Join(w.payments.Write(stored.Payments, bodies[0].entries), w.tops.Write(stored.Tops, bodies[0].tops))
	}
	return w.moveBatch(&row, &bodies[0])
}

// moveBatch stores a body at the tables' ends, since only its lost row said where it was.
func (w *Writer) moveBatch(row *batchRow, b *body) error {
	now, count := w.contents.Load(), uint64(row.Header.Count)
	row.Payments, row.Tops = now.Payments, now.Tops
	if count > 0 {
		if err := errors.Join(w.payments.Write(row.Payments, b.entries), w.tops.Write(row.Tops, b.tops), w.sync()); err != nil {
			return err
		}
		if err := w.save(func(c *contents) {
			c.Payments, c.Stranded, c.Tops = c.Payments+count, c.Stranded+count, c.Tops+uint64(len(b.tops)/topBytes)
		}); err != nil {
			return err
		}
	}
	return w.batches.Write(row.Header.Seq, appendRow(nil, row))
}
