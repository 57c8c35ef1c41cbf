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

// A writer fills one level of a run.
type writer struct {
	file rowfile.File
	form Form
	// pages are the full ones from page number next on.
	next  uint64
	pages []byte
	// page has count slots, the last of which is last.
	page  []byte
	count uint16
	last  Slot
}

func (w *writer) add(s Slot) (err error) {
	page := w.form.appendSlot(w.page, w.last, s)
	if countBytes+len(page) > pageBytes {
		err = w.endPage()
		page = w.form.appendSlot(w.page, Slot{}, s)
	}
	w.page, w.count, w.last = page, w.count+1, s
	return err
}

func (w *writer) endPage() error {
	end := len(w.pages) + pageBytes
	if w.form == Packed {
		w.pages = binary.BigEndian.AppendUint16(w.pages, w.count)
	}
	w.pages = append(w.pages, w.page...)
	w.pages, w.page, w.count = append(w.pages, make([]byte, end-len(w.pages))...), w.page[:0], 0
	if len(w.pages) < streamPages*pageBytes {
		return nil
	}
	return w.flush()
}

func (w *writer) flush() error {
	if len(w.pages) == 0 {
		return nil
	}
	first, err := w.next, w.file.Write(w.next, w.pages)
	w.next, w.pages = w.next+uint64(len(w.pages)/pageBytes), w.pages[:0]
	if err == nil && w.next/syncPages > first/syncPages {
		err = w.file.Sync()
	}
	return err
}

func (w *writer) endLevel() error {
	if w.count == 0 {
		return nil
	}
	if err := w.endPage(); err != nil {
		return err
	}
	return w.flush()
}

// write makes the run's file durable. fill adds exactly its slots, in order.
func (r *Run) write(dir rowfile.Folder, form Form, fill func(*writer) error) (err error) {
	in, err := r.open(dir, streamPages)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, in.file.Close()) }()
	w := &writer{file: in.file, form: form}
	if err := fill(w); err != nil {
		return err
	}
	if err := w.endLevel(); err != nil {
		return err
	}
	if form == Packed {
		r.PackedPages, in.packed = w.next, true
	}
	// Only now is it known where the levels above begin.
	w.form, in.levels = Plain, r.levels()
	for depth := range len(in.levels) - 1 {
		if err := w.writeAbove(in, depth); err != nil {
			return err
		}
	}
	return in.file.Sync()
}

func (w *writer) writeAbove(in *reader, depth int) error {
	for number := range in.levels[depth].pages {
		first, err := in.firstIn(depth, number)
		if err == nil {
			err = w.add(first)
		}
		if err != nil {
			return err
		}
	}
	return w.endLevel()
}

// Write sorts some slots and saves them as a run.
func Write(dir rowfile.Folder, number uint64, form Form, slots []Slot) (Run, error) {
	slices.SortFunc(slots, compare)
	run := Run{Number: number, Slots: uint64(len(slots))}
	err := run.write(dir, form, func(w *writer) error {
		for _, slot := range slots {
			if err := w.add(slot); err != nil {
				return err
			}
		}
		return nil
	})
	return run, err
}

// A stream gives a run's slots in order.
type stream struct {
	*reader
	number uint64
	rest   []Slot
}

// exhausted follows every slot, since no place has all its bits set.
var exhausted = Slot{math.MaxUint64, math.MaxUint64}

func (s *stream) next() (Slot, error) {
	if len(s.rest) == 0 {
		if s.number == s.levels[0].pages {
			return exhausted, nil
		}
		slots, err := s.slotsIn(0, s.number)
		if err != nil {
			return Slot{}, err
		}
		s.rest, s.number = slots, s.number+1
	}
	slot := s.rest[0]
	s.rest = s.rest[1:]
	return slot, nil
}

// Merge saves the slots of several runs as one, and leaves their files alone.
func Merge(ctx context.Context, dir rowfile.Folder, number uint64, form Form, runs []Run) (merged Run, err error) {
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
	err = merged.write(dir, form, func(w *writer) (err error) {
		for added := uint64(1); err == nil && added <= merged.Slots; added++ {
			least := 0
			for i := 1; i < len(heads); i++ {
				if heads[i].less(heads[least]) {
					least = i
				}
			}
			if err = w.add(heads[least]); err == nil {
				heads[least], err = streams[least].next()
			}
			if err == nil && added%(streamPages*pageSlots) == 0 {
				err = ctx.Err()
			}
		}
		return err
	})
	return merged, err
}
