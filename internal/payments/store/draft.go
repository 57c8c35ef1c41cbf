package store

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hugepages"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
)

// ErrStale means that a draft has ended, or that the head is not at its parent.
var ErrStale = errors.New("the head is not where the draft can go on")

// A Draft is a batch that is executed and hashed while its payments come. What it becomes depends only on its
// parent, its two times and the order of the payments. It belongs to the Ledger lane, where several may be open.
type Draft struct {
	// Only, unless it is zero, is the one batch that Finish may save. It returns ErrStale for any other.
	Only chain.BatchRef

	store  *Store
	parent chain.BatchHeader
	ref    chain.BatchRef
	limit  int
	number uint64

	execution *ledger.Execution
	sealer    chain.Sealer
	record    *reclog.Ahead
	filling   ledger.Filling
	// room is what has entered takes of the limit.
	room int
	// caughtUp counts the payments that the sealer and the record have been shown.
	caughtUp int
	// These expire first and last, and since is the latest of any order. All payments are timely whenever these are.
	soonest, latest chain.Payment
	since           uint64
}

// Begin opens a draft that will probably be dated planned. It returns ErrStale unless the head is at the parent.
func (b *Store) Begin(parent chain.BatchRef, planned chain.Time) (*Draft, error) {
	head := b.head.Load()
	header, known := b.headerOf(parent.ID)
	if !known || head.At() != parent {
		return nil, ErrStale
	}
	b.newestDraft++
	if header.Count == 0 {
		b.spares.fitting(0)
	}
	b.running.park()
	d := &Draft{
		store: b, parent: header, ref: parent, limit: head.Book().Rules().MaxBatch, number: b.newestDraft,
		execution: head.Begin(max(planned, header.Time)), record: b.batches.newRecord(),
	}
	b.running.become(d)
	return d, nil
}

// A runningDraft is the one that was worked on last. Nobody says when a draft is dropped, as with a round that
// fails, so it is parked whenever another batch is executed. Otherwise that would have to find fresh memory.
type runningDraft struct {
	number uint64
	parker func()
}

func (r *runningDraft) park() {
	if r.parker != nil {
		r.parker()
	}
	*r = runningDraft{}
}

func (r *runningDraft) become(d *Draft) {
	if r.number != d.number {
		r.park()
		*r = runningDraft{d.number, d.execution.Parker()}
	}
}

// Len returns the number of entries.
func (d *Draft) Len() int { return len(d.filling.IDs) }

// A Serving is a lot for a draft, and what came of it.
type Serving struct {
	ledger.Lot
	// Ration may be nil, or shared with other servings.
	Ration *ledger.Ration
	// Read counts the payments that were looked at before the batch was full, and Failed those that entered
	// and did not pay. Entered is the room that all which entered take.
	Read, Entered, Failed int
	// Skipped has the indexes of those that were read and did not enter.
	Skipped []int
}

// Append executes payments whose signatures were checked, and skips those that may not enter or find no room.
// It does not move the head, and its only error is ErrStale.
func (d *Draft) Append(servings ...*Serving) error {
	head := d.store.head.Load()
	if d.execution == nil || head.At() != d.ref {
		return ErrStale
	}
	total, portions := 0, make([]ledger.Portion, len(servings))
	for i, s := range servings {
		if !d.store.TakesTransactions() && s.Room() > s.Len() {
			s.Lot = s.Only(func(i int) bool { return s.Payments[i].Attached == nil })
		}
		total, portions[i] = total+s.Room(), ledger.Portion{Payments: s.Payments, Places: s.Places, Ration: s.Ration}
	}
	if total == 0 || d.room >= d.limit {
		return nil
	}
	d.store.running.become(d)
	d.reserve(total)
	d.execution.Strict, d.execution.ConvertsFirst = d.store.IsStrict(), d.store.rules.finalConversions.Load()
	d.catchUpBeside(func() {
		d.execution.RunAll(head, portions, func(serving, i int, result chain.Result, refusal string) bool {
			s := servings[serving]
			s.Read++
			if refusal == "" {
				s.Entered += s.Payments[i].Room()
				d.enter(&s.Payments[i], &s.IDs[i], result)
			} else {
				s.Skipped = append(s.Skipped, i)
			}
			if refusal == "" && result == chain.Failed {
				s.Failed++
			}
			return d.room < d.limit
		})
		d.filling.Hash(d.store.chainID)
	})
	return nil
}

// catchUpBeside has other cores hash and write the payments that have entered so far, while it does some work.
func (d *Draft) catchUpBeside(work func()) {
	body, ids, newest := d.filling.Body, d.filling.IDs, d.number == d.store.newestDraft
	large := len(ids)-d.caughtUp >= leastBeside
	d.caughtUp = len(ids)
	cores.Beside(large, work, func() {
		cores.Beside(large, func() {
			if newest {
				d.store.batches.isolateIfLarge(body)
				d.record.Grow(body)
			}
		}, func() { d.sealer.Absorb(body, ids) })
	})
}

// reserve expects a batch a little larger than its parent, so that the body is seldom copied.
func (d *Draft) reserve(more int) {
	need := min(d.Len()+more, d.limit)
	if need <= cap(d.filling.IDs) {
		return
	}
	room := min(max(need, 2*cap(d.filling.IDs), int(d.parent.Count)*9/8), d.limit)
	if need*chain.EntrySize > cap(d.filling.Body) {
		d.filling.Body = append(d.store.spares.take(room*chain.EntrySize), d.filling.Body...)
	}
	d.filling.IDs = append(hugepages.Make[chain.Hash](0, cap(d.filling.Body)/chain.EntrySize), d.filling.IDs...)
}

func (d *Draft) enter(p *chain.Payment, id *chain.Hash, result chain.Result) {
	if d.Len() == 0 || p.Expiry() < d.soonest.Expires {
		d.soonest.Expires = p.Expiry()
	}
	d.latest.Expires = max(d.latest.Expires, p.Expiry())
	if p.Kind().NamesOrder() {
		d.since = max(d.since, p.Since())
	}
	d.room += p.Room()
	d.filling.Add(d.execution, p, id, result)
}

// Abandon ends the draft, and lets the next one reuse its memory.
func (d *Draft) Abandon() {
	if d.execution != nil {
		d.execution.Abandon()
		d.execution = nil
	}
}

// Finish ends the draft and saves it as a batch dated at, or at its parent's time if that is later. If some payments
// are not timely then, the rest are executed again without them. It leaves the head at the parent.
func (d *Draft) Finish(at chain.Time) (*chain.Batch, error) {
	if d.execution == nil {
		return nil, ErrStale
	}
	defer d.Abandon()
	if err := d.store.MoveTo(d.ref); err != nil {
		return nil, err
	}
	at = max(at, d.parent.Time)
	if d.Len() > 0 && (!ledger.Timely(&d.soonest, at) || !ledger.Timely(&d.latest, at) || d.since > at.Seconds()) {
		return d.redo(at)
	}
	d.store.running.become(d)
	var change *ledger.Change
	var preview *ledger.Preview
	var attached []byte
	d.catchUpBeside(func() {
		cores.Beside(len(d.filling.Transactions) >= leastBeside, func() {
			change, d.execution = d.execution.End(at), nil
			preview = d.store.head.Load().Preview(change)
		}, func() { attached = d.filling.Attached() })
	})
	if cap(d.filling.IDs) > 3*len(d.filling.IDs) { // callers count a batch's memory by its length
		d.filling.Body, d.filling.IDs = slices.Clone(d.filling.Body), slices.Clone(d.filling.IDs)
	}
	batch := d.sealer.Seal(d.ref, at, d.filling.Body, d.filling.IDs, preview.Root)
	batch.Attached = attached
	if !d.Only.ID.IsZero() && batch.Header.Ref() != d.Only {
		return nil, ErrStale
	}
	if !d.store.has(batch.Header.ID()) {
		written, err := d.store.batches.write(batch, d.record)
		if err == nil {
			err = d.store.batches.publish(written)
		}
		if err != nil {
			return nil, err
		}
	}
	d.store.adopt(child{batch.Header.Ref(), change, preview})
	return batch, nil
}

// redoneAtOnce bounds the payments that redo holds decoded. Far fewer would be looked up and hashed on only one core.
const redoneAtOnce = 1 << 14

// redo finishes a fresh draft of the same payments, planned for the right time.
func (d *Draft) redo(at chain.Time) (*chain.Batch, error) {
	d.Abandon()
	again, err := d.store.Begin(d.ref, at)
	if err != nil {
		return nil, settled(d.ref)
	}
	again.Only = d.Only
	again.reserve(d.Len())
	entered, transactions := chain.Batch{Body: d.filling.Body}, d.filling.Transactions
	var lot ledger.Lot
	for i, id := range d.filling.IDs {
		if p := entered.Payment(i); p.IsLead() {
			lot.Payments, lot.IDs, transactions = append(lot.Payments, transactions[0].Handle()), append(lot.IDs, id), transactions[1:]
		} else if p.Signed() {
			lot.Payments, lot.IDs = append(lot.Payments, p), append(lot.IDs, id)
		}
		if lot.Len() < redoneAtOnce && i < len(d.filling.IDs)-1 {
			continue
		}
		if err := again.Append(&Serving{Lot: lot}); err != nil {
			return nil, err
		}
		lot.Payments, lot.IDs = lot.Payments[:0], lot.IDs[:0]
	}
	return again.Finish(at)
}
