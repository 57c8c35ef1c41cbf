package archive

import (
	"cmp"
	"context"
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
	// Bodies are fetched and checked ahead of the writing, up to these bounds.
	fetchesAtOnce   = 16
	paymentsAtOnce  = 1 << 18
	bytesPerPayment = 220
	bytesPerHeader  = 512
	// A source has patience for a stretch, and a second more for each slowestRate payments, slowestBodies bodies or slowestHeaders headers.
	patience       = 30 * time.Second
	slowestRate    = 5000
	slowestBodies  = 50
	slowestHeaders = 250
)

// A SourceError is the fault of a source. The archive is as it was, and another source can be tried.
type SourceError struct{ error }

func (e SourceError) Unwrap() error { return e.error }

// Take adds the oldest stretch that a source has in the gap after a height, which is 0 or the end
// of a span. It wraps history.ErrUnknown if the source has none. Any error but a SourceError or ErrNoRoom is fatal.
func (w *Writer) Take(ctx context.Context, source Source, after chain.Height) error {
	return w.takeOn(ctx, source, after, usualTerms)
}

// terms are what a source is allowed.
type terms struct {
	// slack is how many times the usual time it has for the headers and bodies.
	slack time.Duration
	// maySplit lets it start inside a gap.
	maySplit bool
	// lastResort lets it say where a long proof ends.
	lastResort bool
}

var usualTerms = terms{slack: 1, maySplit: true}

// takeOn is Take on other terms. One call may fill a gap while another adds to the end.
func (w *Writer) takeOn(ctx context.Context, source Source, after chain.Height, allowed terms) (err error) {
	o, err := w.outlineFrom(ctx, source, after, allowed)
	var span Span
	if err == nil {
		span, err = w.newPart(o, after)
	}
	if err == nil && span.After.Height > after && !allowed.maySplit {
		err = errNothingLater
	}
	if err != nil {
		return SourceError{err}
	}
	blocks, batches := o.rows(span.Through)
	bytes := paymentsIn(batches)*bytesPerPayment + int64(len(blocks)+len(batches))*bytesPerHeader
	// The node itself is never slow, and gives the blocks past the top.
	spooled := paymentsIn(batches) >= paymentsAtOnce && span.Through.Height < w.Top()
	if spooled {
		bytes += paymentsIn(batches) * chain.EntrySize
	}
	if err := w.needRoom(bytes); err != nil {
		return err
	}
	w.promised.Add(bytes)
	defer w.promised.Add(-bytes)
	ctx, cancel := context.WithTimeout(ctx, allowed.slack*patienceFor(batches))
	defer cancel()
	var from bodySource = source
	if spooled {
		s, failure := w.newSpool()
		if failure != nil {
			return failure
		}
		defer func() { err = cmp.Or(s.close(), err) }()
		if err := w.fillSpool(ctx, s, source, batches); err != nil {
			return err
		}
		from = s
	}
	// These are all the bodies of a shorter stretch, so a slow source holds up no other writer.
	bodies, err := w.fetch(ctx, from, batches)
	if err != nil {
		return SourceError{err}
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	t := taking{Archive: w.Archive, next: *w.contents.Load()}
	t.next.Runs = nil
	err = t.write(ctx, from, blocks, batches, bodies)
	if failure := w.sync(); failure != nil {
		return failure
	}
	if err != nil {
		if failure := w.remove(t.next.Runs); failure != nil {
			return failure
		}
		return err
	}
	return w.save(func(c *contents) {
		c.add(span)
		c.Runs, c.Payments, c.Tops = append(c.Runs, t.next.Runs...), t.next.Payments, t.next.Tops
	})
}

// outlineFrom returns an anchored outline that differs from no block that the archive can still read.
func (w *Writer) outlineFrom(ctx context.Context, source Source, after chain.Height, allowed terms) (*Outline, error) {
	o, err := w.checkedOutline(ctx, source, after, allowed)
	if err == nil && w.cfg.Confirm != nil {
		err = w.confirm(ctx, source, &o.Anchored[len(o.Anchored)-1], allowed.slack)
	}
	if err != nil {
		return nil, err
	}
	if o.Blocks[0].Height < after {
		return nil, fmt.Errorf("it was asked for blocks after %d, and gave earlier ones", after)
	}
	for _, theirs := range o.Blocks {
		span, held := w.holds(theirs.Height)
		if !held {
			continue
		}
		ours, err := readRow[blockRow](&w.blocks, uint64(theirs.Height))
		if (err == nil && ours.Header != theirs) || (theirs.Height == span.Through.Height && span.Through != theirs) {
			return nil, fmt.Errorf("the anchor has signed for its block %d, and also for another that this archive holds", theirs.Height)
		}
	}
	return o, o.complete(ctx, source, allowed.slack)
}

// newPart returns the part of an outline that lies in the gap after a height.
func (w *Writer) newPart(o *Outline, after chain.Height) (Span, error) {
	span := Span{After: o.Blocks[0], AfterTip: o.Batches[0], Through: o.Blocks[len(o.Blocks)-1]}
	for _, held := range w.Spans() {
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

// write takes the bodies of the first few batches, and fetches the rest.
func (t *taking) write(ctx context.Context, source bodySource, blocks []blockRow, batches []batchRow, bodies []body) (err error) {
	t.slots = make([]places.Slot, 0, min(runSlots, 3*int(paymentsIn(batches))+len(blocks)+len(batches)))
	var rows []byte
	for i := range blocks {
		rows, t.slots = appendRow(rows, &blocks[i]), append(t.slots, blockSlot(&blocks[i].Header))
	}
	if err := t.blocks.Write(uint64(blocks[0].Header.Height), rows); err != nil {
		return err
	}
	for rest := batches; len(rest) > 0; {
		for i := range bodies {
			if err := t.writeBatch(&rest[i], &bodies[i]); err != nil {
				return err
			}
		}
		rest = rest[len(bodies):]
		if bodies, err = t.Writer.fetch(ctx, source, rest); err != nil {
			return SourceError{err}
		}
	}
	rows = rows[:0]
	for i := range batches {
		rows = appendRow(rows, &batches[i])
	}
	if err := t.batches.Write(blocks[0].Header.Tip.Seq-blocks[0].Batches+1, rows); err != nil {
		return err
	}
	return t.writeRun()
}

// rows returns the rows of an outline's stretch, through one of its blocks. They lack the places of the batches' bodies.
func (o *Outline) rows(through chain.Header) (blocks []blockRow, batches []batchRow) {
	base := o.Batches[0].Seq
	batches = make([]batchRow, through.Tip.Seq-base)
	for i, anchored := 1, o.Anchored; o.Blocks[i-1] != through; i++ {
		header, entry := o.Blocks[i], &anchored[0]
		for seq := o.Blocks[i-1].Tip.Seq + 1; seq <= header.Tip.Seq; seq++ {
			batches[seq-base-1] = batchRow{Header: o.Batches[seq-base], Fork: header.Fork, Height: header.Height}
		}
		blocks = append(blocks, blockRow{
			Header: header, Batches: header.Tip.Seq - o.Blocks[i-1].Tip.Seq, Time: o.Batches[header.Tip.Seq-base].Time,
			AnchoredAt: entry.Proof.Height, Entry: entryRow{entry.Index, entry.Prev, entry.Time, entry.Signature},
		})
		if entry.Proof.Height == header.Height {
			anchored = anchored[1:]
		}
	}
	return blocks, batches
}

func paymentsIn(batches []batchRow) (count int64) {
	for i := range batches {
		count += int64(batches[i].Header.Count)
	}
	return count
}

func patienceFor(batches []batchRow) time.Duration {
	return patience + time.Duration(paymentsIn(batches)/slowestRate+int64(len(batches)/slowestBodies))*time.Second
}

// A body is a batch's payments, which match its header, and what the archive works out from them.
type body struct {
	entries, attached []byte
	// tops are followed by the stored form of what is attached.
	tops  []byte
	slots []places.Slot
}

// fetch returns the bodies of the first few batches.
func (w *Writer) fetch(ctx context.Context, source bodySource, batches []batchRow) ([]body, error) {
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
				content, err := source.Body(ctx, header)
				if err == nil {
					bodies[i], err = w.digest(chain.BatchOf(*header, content))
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
func (w *Writer) digest(batch *chain.Batch) (body, error) {
	if err := batch.VerifyContent(); err != nil {
		return body{}, err
	}
	b := body{entries: batch.Body, attached: batch.Attached, slots: w.paymentSlots(batch, placeOf(batch.Header.Seq, 0))}
	if topsOf(batch.Header.Count) > 0 {
		for _, top := range batch.ReceiptTree(w.chainID)[groupHeight] {
			b.tops = append(b.tops, top[:]...)
		}
	}
	b.tops = appendTransactions(b.tops, batch)
	return b, nil
}

func (t *taking) writeBatch(row *batchRow, b *body) error {
	row.Payments, row.Tops = t.next.Payments, t.next.Tops
	t.next.Payments += uint64(row.Header.Count)
	t.next.Tops += uint64(len(b.tops) / topBytes)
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
	run, err := places.Write(t.folder, t.lastRun.Add(1), t.runForm(), t.slots)
	t.next.Runs, t.slots = append(t.next.Runs, run), t.slots[:0]
	return err
}
