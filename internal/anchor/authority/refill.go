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

// A refill holds entries that were handed back after a restore had skipped them. They fill the newest gap from
// its end, so that each is proved by the hash in the next, and nobody need wait for a slow holder.
type refill struct {
	dir  disk.Dir
	name reclog.Name

	mu sync.RWMutex
	// store is nil until there is a gap. It stays so if its files are damaged.
	store  *reclog.Log
	damage error
	gap    gap
	runs   []storedRun
}

// A gap lacks the entries from an index on, up to the end of a prefix.
type gap struct {
	From  uint64        `json:"from"`
	Until anchor.Prefix `json:"until"`
}

// A refillRecord holds the gap that is left, and any entries that follow it.
type refillRecord struct {
	Gap     gap            `json:"gap"`
	Entries []anchor.Entry `json:"entries,omitempty"`
}

type storedRun struct {
	first, end uint64
	ref        reclog.Ref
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
		f.store, f.gap, f.runs = nil, gap{}, nil
	}
	return nil
}

func (f *refill) note(ref reclog.Ref, record *refillRecord) {
	f.gap = record.Gap
	if first := record.Gap.Until.Len; len(record.Entries) > 0 {
		f.runs = append(f.runs, storedRun{first, first + uint64(len(record.Entries)), ref})
	}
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
func (a *Authority) LostBefore() uint64 {
	if gap := a.shelf.refill.gap; gap.From < gap.Until.Len {
		return gap.Until.Len
	}
	return 0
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
	left := a.shelf.refill.gap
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
	if record, _ := a.fitGap(entries); record != nil {
		return a.shelf.refill.save(record)
	}
	return nil
}

func newRefill(dir disk.Dir, chainID chain.Hash) *refill {
	return &refill{dir: dir, name: reclog.Name{Chain: chainID, Log: refillName}}
}
