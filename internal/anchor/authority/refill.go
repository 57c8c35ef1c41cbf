package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

const refillName = "refill"

// A refill holds entries that nodes or other members gave after this log had skipped them. They fill the newest gap from
// its end, so that each is proved by the hash in the next, and nobody need wait for a slow holder.
type refill struct {
	dir  disk.Dir
	name reclog.Name

	mu sync.RWMutex
	// store is nil until there is a gap. It stays so if its files are damaged.
	store  *reclog.Log
	damage error
	// gaps are those that are left, oldest first.
	gaps []gap
	runs []storedRun
}

// A gap lacks the entries from an index on, up to the end of a prefix.
type gap struct {
	From  uint64        `json:"from"`
	Until anchor.Prefix `json:"until"`
}

// A refillRecord holds all that is left of the gaps from one on, and any entries that follow that.
type refillRecord struct {
	Gap     gap            `json:"gap"`
	Entries []anchor.Entry `json:"entries,omitempty"`
}

type storedRun struct {
	first, end, registrations uint64
	ref                       reclog.Ref
}

// load leaves damage for check to name, since signing needs none of these entries.
func (f *refill) load() error {
	numbers, err := reclog.Numbers(f.dir, refillName)
	if len(numbers) == 0 {
		return err
	}
	f.store, f.damage = reclog.Open(f.dir, f.name, segmentBytes, func(ref reclog.Ref, data []byte) error {
		var record refillRecord
		err := codec.Decode(data, &record)
		f.note(ref, &record)
		return err
	})
	if f.damage != nil {
		f.store, f.gaps, f.runs = nil, nil, nil
	}
	return nil
}

func (f *refill) note(ref reclog.Ref, record *refillRecord) {
	left := record.Gap
	if f.gaps = slices.DeleteFunc(f.gaps, func(g gap) bool { return g.From >= left.From }); left.From < left.Until.Len {
		f.gaps = append(f.gaps, left)
	}
	if len(record.Entries) == 0 {
		return
	}
	run := storedRun{first: left.Until.Len, end: left.Until.Len + uint64(len(record.Entries)), ref: ref}
	for i := range record.Entries {
		if record.Entries[i].Registration != nil {
			run.registrations++
		}
	}
	f.runs = append(f.runs, run)
}

// newest is zero if no gap is left. It is for the writer.
func (f *refill) newest() gap {
	if len(f.gaps) == 0 {
		return gap{}
	}
	return f.gaps[len(f.gaps)-1]
}

// passRuns moves a place over the runs that begin there and lack a registration.
func (f *refill) passRuns(at place, seq uint64) place {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, run := range slices.Backward(f.runs) {
		if run.first == at.Entries && at.Registrations+run.registrations <= seq {
			at.Entries, at.Registrations = run.end, at.Registrations+run.registrations
		}
	}
	return at
}

func (f *refill) save(record *refillRecord) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.damage != nil {
		return nil
	}
	if f.store == nil {
		if f.store, err = reclog.Open(f.dir, f.name, segmentBytes, nil); err != nil {
			return err
		}
	}
	ref, err := f.store.Append(codec.Encode(record))
	if err = errors.Join(err, f.store.Sync()); err == nil {
		f.note(ref, record)
	}
	return err
}

// entries returns some from an index on, or ErrLost.
func (f *refill) entries(from uint64) ([]anchor.Entry, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	i := slices.IndexFunc(f.runs, func(r storedRun) bool { return r.first <= from && from < r.end })
	if i < 0 {
		return nil, cmp.Or(f.damage, ErrLost)
	}
	var record refillRecord
	data, err := f.store.Read(f.runs[i].ref)
	if err != nil {
		return nil, err
	}
	if err := codec.Decode(data, &record); err != nil {
		return nil, err
	}
	return record.Entries[from-f.runs[i].first:], nil
}

func (f *refill) check() error {
	f.mu.RLock()
	store, runs := f.store, f.runs
	f.mu.RUnlock()
	for _, run := range runs {
		if _, err := store.Read(run.ref); err != nil {
			return err
		}
	}
	return f.damage
}

func (f *refill) close() error {
	if f.store == nil {
		return nil
	}
	return f.store.Close()
}

// LostBefore returns the index of the entry after the newest gap, or 0 if none of that is left.
func (a *Authority) LostBefore() uint64 { return a.shelf.refill.newest().Until.Len }

// WantGap asks another member for the end of the newest gap, and returns nil if there is none.
func (a *Authority) WantGap() *Want {
	if a.LostBefore() == 0 {
		return nil
	}
	return &Want{Gap: new(a.shelf.refill.newest())}
}

// supplyGap gives as much of a gap's end as this log can read, which may have gaps and damage of its own.
func (a *Authority) supplyGap(g gap) *Supply {
	end := g.Until.Len
	if end > a.log.Len() || slices.ContainsFunc(a.shelf.refill.gaps, func(own gap) bool { return own.From < end && end <= own.Until.Len }) {
		return nil
	}
	if hash, err := a.shelf.HashAt(a.log, end); err != nil || hash != g.Until.Hash {
		return nil
	}
	for count := min(pieceEntries, end-g.From); count > 0; count /= 2 {
		if entries, _ := a.shelf.Entries(end-count, int(count), a.log.Len()); uint64(len(entries)) == count {
			return &Supply{Piece: Piece{Entries: entries}}
		}
	}
	return nil
}

// FetchedGap saves the answer to WantGap.
func (a *Authority) FetchedGap(s *Supply) error {
	if err := a.fillGap(s.Entries); err != nil {
		return a.fail(err)
	}
	return nil
}

// DraftRefill takes the part of a run that ends the newest gap, and returns nil if there is none.
func (a *Authority) DraftRefill(now chain.Time, entries []anchor.Entry) (*Change, error) {
	record, err := a.fitGap(entries)
	if record == nil {
		return nil, err
	}
	c := a.Draft(now)
	c.Refill = record.Entries
	return c, nil
}

func (a *Authority) fitGap(entries []anchor.Entry) (*refillRecord, error) {
	left := a.shelf.refill.newest()
	entries = slices.DeleteFunc(slices.Clone(entries), func(e anchor.Entry) bool { return e.Index < left.From || e.Index >= left.Until.Len })
	if len(entries) == 0 {
		return nil, nil
	}
	for _, e := range slices.Backward(entries) {
		if e.Hash(a.log.ChainID()) != left.Until.Hash {
			return nil, fmt.Errorf("entry %d does not lead to entry %d of this log", e.Index, left.Until.Len)
		}
		left.Until = anchor.Prefix{Len: e.Index, Hash: e.Prev}
	}
	return &refillRecord{left, entries}, nil
}

// fillGap passes over entries that do not fit, since this member's gap need not be the leader's.
func (a *Authority) fillGap(entries []anchor.Entry) error {
	record, _ := a.fitGap(entries)
	if record == nil {
		return nil
	}
	if err := errors.Join(a.shelf.refill.save(record), a.Escrow.deposits.noteRefill(record.Entries, a.log.Len())); err != nil {
		return err
	}
	a.log.DatePutOff(a.shelvedEntry)
	// A gap fills from its end, so the later movements have waited for these.
	if filled, err := a.Escrow.movements.noteRefill(record.Entries); err != nil || !filled {
		return err
	}
	return a.noteRefills()
}

// noteRefills reads all that has been refilled, in the log's order. A start keeps only the rows up to its summary.
func (a *Authority) noteRefills() error {
	for _, run := range slices.SortedFunc(slices.Values(a.shelf.refill.runs), func(a, b storedRun) int { return cmp.Compare(a.first, b.first) }) {
		// The shelf leaves out what the log has dropped since, and its check names any damage.
		entries, _ := a.shelf.Entries(run.first, int(run.end-run.first), a.log.Len())
		_, err := a.Escrow.movements.noteRefill(entries)
		if err := errors.Join(err, a.Escrow.deposits.noteRefill(entries, a.log.Len())); err != nil {
			return err
		}
	}
	return nil
}

func (a *Authority) shelvedEntry(index uint64) (anchor.Entry, bool) {
	entries, err := a.shelf.Entries(index, 1, a.log.Len())
	if err != nil || len(entries) == 0 {
		return anchor.Entry{}, false
	}
	return entries[0], true
}

func newRefill(dir disk.Dir, chainID chain.Hash) *refill {
	return &refill{dir: dir, name: reclog.Name{Chain: chainID, Log: refillName}}
}
