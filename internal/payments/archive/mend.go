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
		err := a.mendFrom(ctx, source, sections, terms{slack: mostSlack, lastResort: i > len(k.Others)})
		if _, theirs := errors.AsType[SourceError](err); isAtFault(err) {
			k.Log.Warn("a source did not mend the archive", "source", fmt.Sprint(source), "cause", err)
		} else if err != nil && !theirs && !errors.Is(err, ErrNoRoom) {
			return false, err
		}
		sections = slices.DeleteFunc(sections, a.clearIfSound)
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
func (a *Archive) clearIfSound(section chain.Height) bool {
	for height := section + 1; height <= section+sectionBlocks; height++ {
		if _, held := a.holds(height); held {
			if _, err := a.checkBlock(height); err != nil {
				return false
			}
		}
	}
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	delete(a.damage.sections, section)
	return true
}

// mendFrom takes what a source has of some sections, which are in order. A fault of the source's in one stretch does not keep it from the next.
func (a *Archive) mendFrom(ctx context.Context, source Source, sections []chain.Height, allowed terms) (fault error) {
	var after chain.Height
	for _, section := range sections {
		for after = a.pastGap(max(after, section)); after < min(section+sectionBlocks, a.Top()); {
			o, err := a.outlineFrom(ctx, source, after, allowed)
			if errors.Is(err, history.ErrUnknown) {
				span, _ := a.spanAt(after + 1)
				after = a.pastGap(span.Through.Height) // peers say nothing of a later span until they are asked about that
				continue
			} else if err != nil {
				return SourceError{err}
			}
			err = a.mendStretch(ctx, source, o)
			if _, theirs := errors.AsType[SourceError](err); theirs {
				fault = err
			} else if err != nil {
				return err
			}
			after = a.pastGap(o.Blocks[len(o.Blocks)-1].Height)
		}
	}
	return fault
}

// pastGap returns a height, or the end of the gap that follows it.
func (a *Archive) pastGap(after chain.Height) chain.Height {
	for _, span := range a.Spans() {
		if span.Through.Height > after {
			return max(after, span.After.Height)
		}
	}
	return after
}

// mendStretch rewrites the damaged rows among an outline's blocks. Sound rows keep their bytes, so readers and power cuts lose nothing.
func (a *Archive) mendStretch(ctx context.Context, source Source, o *Outline) (fault error) {
	blocks, batches := o.rows(o.Blocks[len(o.Blocks)-1])
	ctx, cancel := context.WithTimeout(ctx, patienceFor(batches))
	defer cancel()
	for i := range blocks {
		if err := a.mendBlock(&blocks[i]); err != nil {
			return err
		}
	}
	for i := range batches {
		err := a.mendBatch(ctx, source, batches[i])
		if _, theirs := errors.AsType[SourceError](err); theirs {
			fault = err
		} else if err != nil {
			return err
		}
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	if err := a.sync(); err != nil {
		return err
	}
	return fault
}

func (a *Archive) mendBlock(row *blockRow) error {
	height := uint64(row.Header.Height)
	// A proof needs the block that the row's entry is for.
	if span, held := a.holds(row.Header.Height); !held || row.AnchoredAt > span.Through.Height {
		return nil
	}
	if _, err := readRow[blockRow](&a.blocks, height); err == nil {
		return nil
	}
	if err := a.needRoom(bytesPerHeader); err != nil {
		return err
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	return a.blocks.Write(height, appendRow(nil, row))
}

func (a *Archive) mendBatch(ctx context.Context, source Source, row batchRow) error {
	if _, held := a.holds(row.Height); !held {
		return nil
	}
	stored, lost := readRow[batchRow](&a.batches, row.Header.Seq)
	if lost == nil && stored.Header != row.Header {
		return SourceError{fmt.Errorf("the anchor has signed for its batch %d, and also for another that this archive holds", row.Header.Seq)}
	} else if lost == nil && a.checkBody(&stored) == nil {
		return nil
	}
	if err := a.needRoom(int64(row.Header.Count)*bytesPerPayment + bytesPerHeader); err != nil {
		return err
	}
	bodies, err := a.fetch(ctx, source, []batchRow{row})
	if err != nil {
		return SourceError{err}
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	if lost == nil {
		return errors.Join(a.payments.Write(stored.Payments, bodies[0].entries), a.tops.Write(stored.Tops, bodies[0].tops))
	}
	return a.moveBatch(&row, &bodies[0])
}

// moveBatch stores a body at the tables' ends, since only its lost row said where it was.
func (a *Archive) moveBatch(row *batchRow, b *body) error {
	now, count := a.contents.Load(), uint64(row.Header.Count)
	row.Payments, row.Tops = now.Payments, now.Tops
	if count > 0 {
		if err := errors.Join(a.payments.Write(row.Payments, b.entries), a.tops.Write(row.Tops, b.tops), a.sync()); err != nil {
			return err
		}
		if err := a.save(func(c *contents) {
			c.Payments, c.Stranded, c.Tops = c.Payments+count, c.Stranded+count, c.Tops+uint64(len(b.tops)/topBytes)
		}); err != nil {
			return err
		}
	}
	return a.batches.Write(row.Header.Seq, appendRow(nil, row))
}
