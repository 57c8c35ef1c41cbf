// Package places owns the archive's index: sorted files that map a key to the places where it occurs.
// A file never changes, and holds its own search tree, so nothing of it is kept in memory.
package places

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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
}

// FilePrefix begins the name of every run.
const FilePrefix = "places-"

// Name returns the name of the run's file.
func (r Run) Name() string { return fmt.Sprintf("%s%010d", FilePrefix, r.Number) }

// Bytes is about the size of the run's file.
func (r Run) Bytes() int64 { return int64(r.Slots/(pageSlots-1)+4) * (pageBytes + 4) }

// A level is a sorted list of slots, in the pages from first on.
type level struct{ first, slots uint64 }

func (l level) pages() uint64 { return (l.slots + pageSlots - 1) / pageSlots }

// levels starts with the run's own slots.
func (r Run) levels() []level {
	levels := []level{{0, r.Slots}}
	for l := levels[0]; l.pages() > 1; levels = append(levels, l) {
		l = level{l.first + l.pages(), l.pages()}
	}
	return levels
}

// Pages counts the pages of the run's file.
func (r Run) Pages() uint64 {
	levels := r.levels()
	top := levels[len(levels)-1]
	return top.first + top.pages()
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

func slotAt(page []byte, i int) Slot {
	at := page[i*slotBytes:][:slotBytes]
	return Slot{binary.BigEndian.Uint64(at), binary.BigEndian.Uint64(at[8:])}
}

// A reader holds a few neighbouring pages of one run.
type reader struct {
	file   rowfile.File
	levels []level
	// ahead is how many pages it reads at once, and pages are those from page number first on.
	ahead uint64
	first uint64
	pages []byte
}

func (r Run) open(dir rowfile.Folder, ahead uint64) (*reader, error) {
	file, err := rowfile.Open(dir, r.Name(), pageBytes)
	return &reader{file: file, levels: r.levels(), ahead: ahead}, err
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
		r.pages, err = r.file.Read(r.pages[:0], at, int(min(r.ahead, l.pages()-number)))
		if err != nil {
			return nil, 0, err
		}
		r.first = at
	}
	return r.pages[(at-r.first)*pageBytes:][:pageBytes], int(min(pageSlots, l.slots-number*pageSlots)), nil
}

// rank counts the slots that are less than one.
func (r *reader) rank(target Slot) (uint64, error) {
	var rank uint64
	for depth := len(r.levels) - 1; depth >= 0; depth-- {
		number := max(rank, 1) - 1
		page, slots, err := r.page(r.levels[depth], number)
		if err != nil {
			return 0, err
		}
		rank = number*pageSlots + uint64(sort.Search(slots, func(i int) bool { return !slotAt(page, i).less(target) }))
	}
	return rank, nil
}

// A Search asks for the first Limit places of a key from From until just before Until, or for the last.
type Search struct {
	Key, From, Until uint64
	Limit            int
	Backward         bool
}

func (r Run) find(dir rowfile.Folder, s Search, found []uint64, buffer *[]byte) (_ []uint64, err error) {
	in, err := r.open(dir, 1)
	if err != nil {
		return nil, err
	}
	in.pages = (*buffer)[:0]
	defer func() { *buffer, err = in.pages, errors.Join(err, in.file.Close()) }()
	start, step := s.From, uint64(1)
	if s.Backward {
		start, step = s.Until, ^uint64(0)
	}
	at, err := in.rank(Slot{s.Key, start})
	if err != nil {
		return nil, err
	}
	if s.Backward {
		at--
	}
	for left := s.Limit; left > 0 && at < r.Slots; left, at = left-1, at+step {
		page, _, err := in.page(in.levels[0], at/pageSlots)
		if err != nil {
			return nil, err
		}
		slot := slotAt(page, int(at%pageSlots))
		if slot.Key != s.Key || slot.Place < s.From || slot.Place >= s.Until {
			break
		}
		found = append(found, slot.Place)
	}
	return found, nil
}
