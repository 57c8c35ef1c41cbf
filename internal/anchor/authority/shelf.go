package authority

import (
	"cmp"
	"errors"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

const (
	logName   = "anchor"
	indexName = "index"
	// segmentBytes is small since a start reads the file that holds its summary from the top.
	segmentBytes = 4 << 20
	// indexEvery is the number of entries to a row of the index.
	indexEvery = 256
)

// ErrLost means that the anchor was restored from a summary, and that the entry lies in the gap before that.
var ErrLost = errors.New("the anchor lost that part of its log")

// A Shelf is the whole log on disk. Its exported methods may run beside the writer, and
// take the log's length as the caller has seen it, since later records may be unfinished.
type Shelf struct {
	dir    disk.Dir
	name   reclog.Name
	store  *reclog.Log
	index  table[place]
	refill *refill
	// rows counts the index's, and next is the place of the entry to come, but for its Ref.
	rows uint64
	next place
}

// A place is where a record is, and how many entries and registrations come before its entry.
type place struct {
	Ref                    reclog.Ref
	Entries, Registrations uint64
}

func newShelf(dir disk.Dir, chainID chain.Hash) *Shelf {
	return &Shelf{dir: dir, name: reclog.Name{Chain: chainID, Log: logName}, refill: newRefill(dir, chainID)}
}

func (s *Shelf) close() error {
	if s.store == nil {
		return s.index.file.Close()
	}
	return errors.Join(s.store.Close(), s.index.file.Close(), s.refill.close())
}

// note indexes an entry. All the rows of a gap point past it.
func (s *Shelf) note(ref reclog.Ref, e *anchor.Entry) error {
	s.next.Ref, s.next.Entries = ref, e.Index
	for ; s.rows <= e.Index/indexEvery; s.rows++ {
		if err := s.index.write(s.rows, s.next); err != nil {
			return err
		}
	}
	if e.Registration != nil {
		s.next.Registrations++
	}
	return nil
}

func (s *Shelf) append(record []byte, e *anchor.Entry) error {
	ref, err := s.store.Append(record)
	if err != nil {
		return err
	}
	return s.note(ref, e)
}

func (s *Shelf) save(entries []anchor.Entry) error {
	for i := range entries {
		if err := s.append(codec.Encode(&entries[i]), &entries[i]); err != nil {
			return err
		}
	}
	return s.store.Sync()
}

func (s *Shelf) saveGap(from uint64, summary *anchor.Summary) error {
	if err := s.append(summary.GapRecord(from), &summary.Last); err != nil {
		return err
	}
	if err := s.store.Sync(); err != nil {
		return err
	}
	return s.refill.save(&refillRecord{Gap: gap{from, anchor.Prefix{Len: summary.Last.Index, Hash: summary.Last.Prev}}})
}

// Entries returns from 1 to limit entries, from an index below length on.
func (s *Shelf) Entries(from uint64, limit int, length uint64) (entries []anchor.Entry, err error) {
	for next := from; len(entries) < limit && next < length; next = from + uint64(len(entries)) {
		run, err := s.run(next, limit-len(entries), length)
		if errors.Is(err, ErrLost) && len(entries) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, run[:min(len(run), limit-len(entries))]...)
	}
	return entries, nil
}

// run is Entries within the log's own files, up to any gap, or else the rest of one run of the refill.
func (s *Shelf) run(from uint64, limit int, length uint64) (entries []anchor.Entry, err error) {
	at, err := s.index.read(from / indexEvery)
	if err != nil {
		return nil, err
	}
	err = reclog.Scan(s.dir, s.name, at.Ref, func(record []byte) (bool, error) {
		e, _, err := anchor.DecodeRecord(record)
		switch next := from + uint64(len(entries)); {
		case err != nil || e.Index > next:
			return false, err
		case e.Index == next:
			entries = append(entries, e)
		}
		return len(entries) < limit && e.Index+1 < length, nil
	})
	if err == nil && len(entries) == 0 {
		return s.refill.entries(from)
	}
	return entries, err
}

// HashAt returns the hash of a log's first entries, which it reads from the shelf if the log no longer holds them.
func (s *Shelf) HashAt(log *anchor.Log, count uint64) (chain.Hash, error) {
	switch {
	case count == 0:
		return log.ChainID(), nil
	case count >= log.First():
		return log.HashAt(count), nil
	}
	last, err := s.Entries(count-1, 1, log.Len())
	if err != nil {
		return chain.Hash{}, err
	}
	return last[0].Hash(log.ChainID()), nil
}

// summaryAfter returns the summary that ends the gap in which an entry lies.
func (s *Shelf) summaryAfter(index uint64) (summary *anchor.Summary, err error) {
	at, err := s.index.read(index / indexEvery)
	if err != nil {
		return nil, err
	}
	err = reclog.Scan(s.dir, s.name, at.Ref, func(record []byte) (more bool, err error) {
		var e anchor.Entry
		e, summary, err = anchor.DecodeRecord(record)
		return e.Index < index, err
	})
	if err == nil && summary == nil {
		err = ErrLost
	}
	return summary, err
}

// Registration returns the entry of a registration, and the epoch by whose end it was due.
// That epoch has not been found if its number is 0.
func (s *Shelf) Registration(seq, length uint64) (entry anchor.Entry, due anchor.Epoch, err error) {
	rows := int((length + indexEvery - 1) / indexEvery)
	var at place
	var failure error
	// The answer is the last row with no more than seq registrations before it.
	after := sort.Search(rows, func(i int) bool {
		row, err := s.index.read(uint64(i))
		failure = cmp.Or(failure, err)
		return row.Registrations > seq
	})
	if after > 0 { // otherwise the log begins with a gap
		at, err = s.index.read(uint64(after - 1))
	}
	for err = cmp.Or(failure, err); err == nil && at.Entries < length; {
		var run []anchor.Entry
		at = s.refill.passRuns(at, seq)
		run, err = s.run(at.Entries, indexEvery, length)
		for _, e := range run {
			switch at.Entries++; {
			case e.Registration != nil:
				if at.Registrations++; at.Registrations == seq+1 {
					entry = e
				}
			case e.Epoch != nil && entry.Registration != nil:
				return entry, *e.Epoch, nil
			}
		}
	}
	return entry, due, err
}
