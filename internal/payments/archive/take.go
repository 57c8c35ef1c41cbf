package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/archive/places"
)

const (
	// runSlots bounds the memory for sorting, when a carry makes one stretch very long.
	runSlots = 1 << 21
	// maxSpans keeps a source from splitting gaps without end. Past it, a gap is filled only from its start.
	maxSpans = 32
	// Bodies are fetched and checked ahead of the writing, up to these bounds.
	fetchesAtOnce   = 16
	paymentsAtOnce  = 1 << 18
	bytesPerPayment = 220
	bytesPerHeader  = 512
	// A source has patience for a stretch, and a second more for each slowestRate payments.
	patience    = 30 * time.Second
	slowestRate = 5000
)

// A SourceError is the fault of a source. The archive is as it was, and another source can be tried.
type SourceError struct{ error }

func (e SourceError) Unwrap() error { return e.error }

// Take adds the oldest stretch that a source has in the gap after a height, which is 0 or the end
// of a span. It wraps history.ErrUnknown if the source has none. Any error but a SourceError or ErrNoRoom is fatal.
func (a *Archive) Take(ctx context.Context, source Source, after chain.Height) error {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o, err := source.Outline(asking, after)
	if err == nil {
		err = a.check(o)
	}
	var span Span
	if err == nil {
		span, err = a.newPart(o, after)
	}
	if err != nil {
		return SourceError{err}
	}
	t := taking{Archive: a, next: *a.contents.Load()}
	t.next.Runs = nil
	err = t.write(ctx, source, o, span)
	if failure := errors.Join(a.blocks.Sync(), a.batches.Sync(), a.payments.Sync(), a.tops.Sync()); failure != nil {
		return failure
	}
	if err != nil {
		if failure := a.remove(t.next.Runs); failure != nil {
			return failure
		}
		return err
	}
	return a.save(func(c *contents) {
		c.add(span)
		c.Runs, c.Payments, c.Tops = append(c.Runs, t.next.Runs...), t.next.Payments, t.next.Tops
	})
}

// newPart returns the part of an outline that lies in the gap after a height.
func (a *Archive) newPart(o *Outline, after chain.Height) (Span, error) {
	span := Span{After: o.Blocks[0], AfterTip: o.Batches[0], Through: o.Blocks[len(o.Blocks)-1]}
	if span.After.Height < after {
		return span, fmt.Errorf("it was asked for blocks after %d, and gave earlier ones", after)
	}
	if span.After.Height > after && span.After.Height < a.Top() && len(a.Spans()) >= maxSpans {
		return span, errNothingLater
	}
	for _, held := range a.Spans() {
		var ours, theirs chain.Header
		switch {
		case held.Through.Height == span.After.Height:
			ours, theirs = held.Through, span.After
		case held.Through.Height <= after || held.After.Height > span.Through.Height:
		case held.After.Height <= span.After.Height:
			return span, errNothingLater
		default:
			span.Through = o.Blocks[held.After.Height-span.After.Height]
			ours, theirs = held.After, span.Through
			if !slices.ContainsFunc(o.Anchored, func(e anchor.Entry) bool {
				return held.After.Height <= e.Proof.Height && e.Proof.Height <= held.Through.Height
			}) {
				return span, fmt.Errorf("it leaves out the anchor's entry for block %d", held.Through.Height)
			}
		}
		if ours != theirs {
			return span, fmt.Errorf("the anchor has signed for its block %d, and also for another that this archive holds", theirs.Height)
		}
	}
	return span, nil
}

// A taking writes rows that no reader looks at until the contents are saved.
type taking struct {
	*Archive
	// next has the new runs, and the tables' lengths.
	next  contents
	slots []places.Slot
}

func (t *taking) write(ctx context.Context, source Source, o *Outline, span Span) error {
	base := span.AfterTip.Seq
	batches, payments := make([]batchRow, span.Through.Tip.Seq-base), int64(0)
	for i := range batches {
		batches[i].Header = o.Batches[i+1]
		payments += int64(batches[i].Header.Count)
	}
	if err := t.needRoom(payments*bytesPerPayment + int64(len(o.Blocks)+len(batches))*bytesPerHeader); err != nil {
		return err
	}
	t.slots = make([]places.Slot, 0, min(runSlots, 3*int(payments)+len(o.Blocks)+len(batches)))
	var rows []byte
	for i, anchored := 1, o.Anchored; o.Blocks[i-1] != span.Through; i++ {
		header, entry := o.Blocks[i], &anchored[0]
		added := batches[o.Blocks[i-1].Tip.Seq-base : header.Tip.Seq-base]
		for j := range added {
			added[j].Fork, added[j].Height = header.Fork, header.Height
		}
		row := blockRow{
			Header: header, Batches: uint64(len(added)), Time: o.Batches[header.Tip.Seq-base].Time,
			AnchoredAt: entry.Proof.Height, Entry: entryRow{entry.Index, entry.Prev, entry.Time, entry.Signature},
		}
		if row.AnchoredAt == header.Height {
			anchored = anchored[1:]
		}
		rows, t.slots = appendRow(rows, &row), append(t.slots, blockSlot(&header))
	}
	if err := t.blocks.Write(uint64(span.After.Height+1), rows); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(payments/slowestRate)*time.Second)
	defer cancel()
	for rest := batches; len(rest) > 0; {
		bodies, err := t.fetch(ctx, source, rest)
		if err != nil {
			return SourceError{err}
		}
		for i := range bodies {
			if err := t.writeBatch(&rest[i], &bodies[i]); err != nil {
				return err
			}
		}
		rest = rest[len(bodies):]
	}
	rows = rows[:0]
	for i := range batches {
		rows = appendRow(rows, &batches[i])
	}
	if err := t.batches.Write(base+1, rows); err != nil {
		return err
	}
	return t.writeRun()
}

// A body is a batch's payments, which match its header, and what the archive works out from them.
type body struct {
	entries, tops []byte
	slots         []places.Slot
}

// fetch returns the bodies of the first few batches.
func (t *taking) fetch(ctx context.Context, source Source, batches []batchRow) ([]body, error) {
	count := 0
	for payments := 0; count < len(batches) && payments < paymentsAtOnce; count++ {
		payments += int(batches[count].Header.Count)
	}
	bodies := make([]body, count)
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchesAtOnce)
	for i := range bodies {
		if header := &batches[i].Header; header.Count > 0 {
			fetches.Go(func() error {
				entries, err := source.Body(ctx, header)
				if err == nil {
					bodies[i], err = t.digest(&chain.Batch{Header: *header, Body: entries})
				}
				if err != nil {
					// Not wrapped: a source that outlines a batch and then lacks it is at fault.
					return fmt.Errorf("batch %d: %s", header.Seq, err.Error())
				}
				return nil
			})
		}
	}
	return bodies, fetches.Wait()
}

// digest checks no signature, since a quorum did so before the anchor accepted the body's hash.
func (a *Archive) digest(batch *chain.Batch) (body, error) {
	if sha256.Sum256(batch.Body) != batch.Header.BodyHash {
		return body{}, chain.ErrWrongBody
	}
	b := body{entries: batch.Body, slots: a.paymentSlots(batch)}
	if topsOf(batch.Header.Count) > 0 {
		for _, top := range batch.ReceiptTree(batch.Claims(a.chainID))[groupHeight] {
			b.tops = append(b.tops, top[:]...)
		}
	}
	return b, nil
}

func (t *taking) writeBatch(row *batchRow, b *body) error {
	row.Payments, row.Tops = t.next.Payments, t.next.Tops
	t.next.Payments += uint64(row.Header.Count)
	t.next.Tops += uint64(topsOf(row.Header.Count))
	return errors.Join(t.index(b.slots...), t.index(batchSlot(&row.Header)), t.payments.Write(row.Payments, b.entries), t.tops.Write(row.Tops, b.tops))
}

func (t *taking) index(slots ...places.Slot) (err error) {
	if len(t.slots) > 0 && len(t.slots)+len(slots) > runSlots {
		err = t.writeRun()
	}
	t.slots = append(t.slots, slots...)
	return err
}

func (t *taking) writeRun() error {
	run, err := places.Write(t.folder, t.lastRun.Add(1), t.slots)
	t.next.Runs, t.slots = append(t.next.Runs, run), t.slots[:0]
	return err
}
