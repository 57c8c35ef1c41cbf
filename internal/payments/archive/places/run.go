// Package places owns the archive's index: sorted files that map a key to the places where it occurs.
// A file never changes, and holds its own search tree, so nothing of it is kept in memory.
package places

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"harbor.example/kestrel/internal/base/rowfile"
)

// A Slot says that a key occurs at a place.
type Slot struct{ Key, Place uint64 }

func (s Slot) less(other Slot) bool {
	return s.Key < other.Key || (s.Key == other.Key && s.Place < other.Place)
}

func compare(a, b Slot) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Compare(a.Place, b.Place)
}

const (
	slotBytes = 16
	pageSlots = 255
	// With its checksum a page is one block of the disk.
	pageBytes = 4092
)

// A Run is one file. It has the slots in order, then the first slot of each of their pages, and so on up to one page.
type Run struct {
	Number uint64 `json:"number"`
	Slots  uint64 `json:"slots"`
	// PackedPages counts those that hold its slots, unless they are plain. The pages above always are.
	PackedPages uint64 `json:"packed_pages,omitempty"`
}

// FilePrefix begins the name of every run.
const FilePrefix = "places-"

// Name returns the name of the run's file.
func (r Run) Name() string { return fmt.Sprintf("%s%010d", FilePrefix, r.Number) }

// Bytes is a little over the size of the run's file.
func (r Run) Bytes() int64 { return int64(r.Pages()+3) * (pageBytes + 4) }

// A level is a sorted list of slots, in the pages from first on.
type level struct{ first, pages, slots uint64 }

func plainLevel(first, slots uint64) level {
	return level{first, (slots + pageSlots - 1) / pageSlots, slots}
}

// levels starts with the run's own slots.
func (r Run) levels() []level {
	levels := []level{plainLevel(0, r.Slots)}
	levels[0].pages = cmp.Or(r.PackedPages, levels[0].pages)
	for l := levels[0]; l.pages > 1; levels = append(levels, l) {
		l = plainLevel(l.first+l.pages, l.pages)
	}
	return levels
}

// Pages counts the pages of the run's file.
func (r Run) Pages() uint64 {
	levels := r.levels()
	top := levels[len(levels)-1]
	return top.first + top.pages
}

// Check reads up to count pages from one on, and returns an error if any is damaged.
func (r Run) Check(dir rowfile.Folder, first, count uint64) error {
	file, err := rowfile.Open(dir, r.Name(), pageBytes)
	if err != nil {
		return err
	}
	_, err = file.Read(nil, first, int(min(count, r.Pages()-first)))
	return errors.Join(err, file.Close())
}

// A reader holds a few neighbouring pages of one run.
type reader struct {
	file   rowfile.File
	levels []level
	// ahead is how many pages it reads at once, and pages are those from page number first on.
	ahead  uint64
	first  uint64
	pages  []byte
	packed bool
	slots  []Slot
}

func (r Run) open(dir rowfile.Folder, ahead uint64) (*reader, error) {
	file, err := rowfile.Open(dir, r.Name(), pageBytes)
	return &reader{file: file, levels: r.levels(), ahead: ahead, packed: r.PackedPages > 0}, err
}

// IsCutShort reports that the run's file lacks pages. A search makes an empty one in place of one that was deleted.
func (r Run) IsCutShort(dir rowfile.Folder) bool {
	file, err := dir.Open(r.Name())
	if err != nil {
		return true
	}
	defer file.Close()
	size, err := file.Size()
	return err != nil || uint64(size) < r.Pages()*pageBytes
}

// page returns a level's page, which is lent until the next call, and how many slots it has.
func (r *reader) page(l level, number uint64) (page []byte, slots int, err error) {
	at := l.first + number
	if at-r.first >= uint64(len(r.pages)/pageBytes) {
		r.pages, err = r.file.Read(r.pages[:0], at, int(min(r.ahead, l.pages-number)))
		if err != nil {
			return nil, 0, err
		}
		r.first = at
	}
	return r.pages[(at-r.first)*pageBytes:][:pageBytes], int(min(pageSlots, l.slots-number*pageSlots)), nil
}

// slotsIn returns those of a page at a depth, which are lent until the next call.
func (r *reader) slotsIn(depth int, number uint64) ([]Slot, error) {
	page, count, err := r.page(r.levels[depth], number)
	r.slots = r.slots[:0]
	switch {
	case err != nil:
		return nil, err
	case r.packed && depth == 0:
		r.slots = unpack(r.slots, page)
	default:
		for i := range count {
			r.slots = append(r.slots, slotAt(page, i))
		}
	}
	return r.slots, nil
}

// firstIn returns the first slot of a page at a depth.
func (r *reader) firstIn(depth int, number uint64) (Slot, error) {
	page, _, err := r.page(r.levels[depth], number)
	switch {
	case err != nil:
		return Slot{}, err
	case r.packed && depth == 0:
		key, n := binary.Uvarint(page[countBytes:])
		place, _ := binary.Uvarint(page[countBytes+n:])
		return Slot{key, place}, nil
	}
	return slotAt(page, 0), nil
}

// pageBefore returns the page of the last slot that is less than one, or else the first.
func (r *reader) pageBefore(target Slot) (number uint64, err error) {
	for depth := len(r.levels) - 1; depth > 0; depth-- {
		page, slots, err := r.page(r.levels[depth], number)
		if err != nil {
			return 0, err
		}
		less := sort.Search(slots, func(i int) bool { return !slotAt(page, i).less(target) })
		number = max(number*pageSlots+uint64(less), 1) - 1
	}
	return number, nil
}

// A Search asks for the first Limit places of a key from From until just before Until, or for the last.
type Search struct {
	Key, From, Until uint64
	Limit            int
	Backward         bool
}

// find takes over the buffers of spare, and leaves its own there.
func (r Run) find(dir rowfile.Folder, s Search, found []uint64, spare *reader) (_ []uint64, err error) {
	in, err := r.open(dir, 1)
	if err != nil {
		return nil, err
	}
	in.pages, in.slots = spare.pages[:0], spare.slots
	defer func() { *spare, err = *in, errors.Join(err, in.file.Close()) }()
	from, until := Slot{s.Key, s.From}, Slot{s.Key, max(s.From, s.Until)}
	start, step := from, uint64(1)
	if s.Backward {
		start, step = until, ^uint64(0)
	}
	number, err := in.pageBefore(start)
	if err != nil {
		return nil, err
	}
	for left, goesOn := s.Limit, true; goesOn && left > 0 && number < in.levels[0].pages; number += step {
		slots, err := in.slotsIn(0, number)
		if err != nil {
			return nil, err
		}
		first, _ := slices.BinarySearchFunc(slots, from, compare)
		end, _ := slices.BinarySearchFunc(slots, until, compare)
		goesOn = end == len(slots)
		if s.Backward {
			goesOn = first == 0
			slices.Reverse(slots[first:end])
		}
		for _, slot := range slots[first:][:min(end-first, left)] {
			found, left = append(found, slot.Place), left-1
		}
	}
	return found, nil
}
