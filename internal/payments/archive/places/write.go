package places

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"harbor.example/kestrel/internal/base/rowfile"
)

const (
	// streamPages is how many pages a merge reads or writes at once.
	streamPages = 64
	// syncPages keeps a long merge from building up writes that a vote's sync would wait behind.
	syncPages = 32 * streamPages
)

// A writer fills one level of a run, and passes the first slot of each page to the level above.
type writer struct {
	level
	file  rowfile.File
	above *writer
	// added counts slots, and pages holds those after the written pages.
	added, written uint64
	pages          []byte
}

func (w *writer) add(s Slot) error {
	if w.added%pageSlots == 0 && w.above != nil {
		if err := w.above.add(s); err != nil {
			return err
		}
	}
	w.pages = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.pages, s.Key), s.Place)
	w.added++
	if w.added%pageSlots != 0 && w.added != w.slots {
		return nil
	}
	w.pages = append(w.pages, make([]byte, pageBytes-len(w.pages)%pageBytes)...)
	if len(w.pages) < streamPages*pageBytes && w.added != w.slots {
		return nil
	}
	err := w.file.Write(w.first+w.written, w.pages)
	w.written, w.pages = w.written+streamPages, w.pages[:0]
	if err == nil && w.written%syncPages == 0 {
		err = w.file.Sync()
	}
	return err
}

// write makes the run's file durable. fill adds exactly its slots, in order.
func (r Run) write(dir rowfile.Folder, fill func(*writer) error) error {
	file, err := rowfile.Open(dir, r.Name(), pageBytes)
	if err != nil {
		return err
	}
	var w *writer
	for _, l := range slices.Backward(r.levels()) {
		w = &writer{level: l, file: file, above: w}
	}
	if err = fill(w); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Write sorts some slots and saves them as a run.
func Write(dir rowfile.Folder, number uint64, slots []Slot) (Run, error) {
	slices.SortFunc(slots, compare)
	run := Run{number, uint64(len(slots))}
	return run, run.write(dir, func(w *writer) error {
		for _, slot := range slots {
			if err := w.add(slot); err != nil {
				return err
			}
		}
		return nil
	})
}

// A stream gives a run's slots in order.
type stream struct {
	*reader
	number uint64
	rest   []byte
}

// exhausted follows every slot, since no place has all its bits set.
var exhausted = Slot{math.MaxUint64, math.MaxUint64}

func (s *stream) next() (Slot, error) {
	if len(s.rest) == 0 {
		if s.number == s.levels[0].pages() {
			return exhausted, nil
		}
		page, slots, err := s.page(s.levels[0], s.number)
		if err != nil {
			return Slot{}, err
		}
		s.rest, s.number = page[:slots*slotBytes], s.number+1
	}
	slot := slotAt(s.rest, 0)
	s.rest = s.rest[slotBytes:]
	return slot, nil
}

// Merge saves the slots of several runs as one, and leaves their files alone.
func Merge(ctx context.Context, dir rowfile.Folder, number uint64, runs []Run) (merged Run, err error) {
	merged.Number = number
	streams, heads := make([]stream, len(runs)), make([]Slot, len(runs))
	for i, run := range runs {
		streams[i].reader, err = run.open(dir, streamPages)
		if err != nil {
			return merged, err
		}
		defer streams[i].file.Close()
		heads[i], err = streams[i].next()
		if err != nil {
			return merged, err
		}
		merged.Slots += run.Slots
	}
	return merged, merged.write(dir, func(w *writer) (err error) {
		for err == nil && w.added < w.slots {
			least := 0
			for i := 1; i < len(heads); i++ {
				if heads[i].less(heads[least]) {
					least = i
				}
			}
			if err = w.add(heads[least]); err == nil {
				heads[least], err = streams[least].next()
			}
			if err == nil && w.added%(streamPages*pageSlots) == 0 {
				err = ctx.Err()
			}
		}
		return err
	})
}
