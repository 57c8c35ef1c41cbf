package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"slices"

	"harbor.example/kestrel/internal/base/disk"
)

// A finished run has a filter for each table, which spares a search the pages that lack its key. They are a file
// of their own, since they can be worked out again: both filters, and a checksum that starts from the run's label.
const (
	filterName = "filter-%010d"
	blockBytes = 64
)

// slotBytes is a filter's size for each slot. One by ID passes about one absent key in 10,000, and one by account 3%.
// The first is finer because a new payment that passes it waits with the resends.
var slotBytes = [tables]int{byID: 3, byAccount: 1}

// A filter is a Bloom filter in blocks. A key has one bit in each word of its block.
type filter []byte

// A spot is where a key is in the index.
type spot struct {
	table     table
	page, tag uint32
}

// block returns a key's block, and a byte for each word whose low six bits say which is the key's.
func (l Layout) block(f filter, at spot) (block *[blockBytes]byte, picks uint64) {
	key := (uint64(at.page)<<32 | uint64(at.tag)) << (32 - l.BucketBits)
	number, _ := bits.Mul64(key, uint64(len(f)/blockBytes)) // a page's blocks are together, so building stays in the cache
	high, low := bits.Mul64(uint64(at.tag)^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	return (*[blockBytes]byte)(f[number*blockBytes:]), high ^ low
}

func (l Layout) addTo(f filter, at spot) {
	block, picks := l.block(f, at)
	for word := 0; word < blockBytes; word, picks = word+8, picks>>8 {
		binary.LittleEndian.PutUint64(block[word:], binary.LittleEndian.Uint64(block[word:])|1<<(picks&63))
	}
}

// mayHave reports false only if the run has no slot for a key.
func (l Layout) mayHave(f *runFile, at spot) bool {
	if filter := f.filters[at.table]; filter != nil {
		block, picks := l.block(filter, at)
		for word := 0; word < blockBytes; word, picks = word+8, picks>>8 {
			if binary.LittleEndian.Uint64(block[word:])>>(picks&63)&1 == 0 {
				return false
			}
		}
	}
	return f.bounds[at.page] != f.bounds[at.page+1]
}

func (l Layout) filterSize(f *runFile, t table) int {
	slots := int(f.bounds[(t+1)<<l.BucketBits]-f.bounds[t<<l.BucketBits]) / slotSize
	return (slots*slotBytes[t]/blockBytes + 1) * blockBytes
}

func (l Layout) filtersSize(f *runFile) int {
	return l.filterSize(f, byID) + l.filterSize(f, byAccount)
}

func (l Layout) cutFilters(f *runFile, both []byte) [tables]filter {
	cut := l.filterSize(f, byID)
	return [tables]filter{both[:cut], both[cut:]}
}

// makeFilters gives a run its filters, and saves them. That needs no sync, since a start makes again any that is torn.
func (x *index) makeFilters(f *runFile, slotsOf func(page uint32) (slots []byte, sound bool)) error {
	size := x.filtersSize(f)
	both := make([]byte, size, size+crc32.Size)
	filters := x.cutFilters(f, both)
	for page := range uint32(len(x.pages)) {
		slots, sound := slotsOf(page)
		if !sound {
			return nil // a search or the scrub will meet the damage
		}
		t := table(page >> x.BucketBits)
		for ; len(slots) >= slotSize; slots = slots[slotSize:] {
			x.addTo(filters[t], spot{t, page, binary.LittleEndian.Uint32(slots)})
		}
	}
	f.filters = filters
	file, err := x.dir.Open(f.filterName)
	if err == nil {
		if err = file.Truncate(0); err == nil {
			_, err = file.WriteAt(appendChecked(both[:0], f.label, both), 0)
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return disk.UnlessFull(fmt.Errorf("write %s: %w", f.filterName, err))
	}
	return nil
}

// filtered returns the newest runs, whose filters fit in the room for them.
func (x *index) filtered() (files []*runFile) {
	room := x.FilterBytes
	for _, f := range slices.Backward(x.files) {
		if !f.labelled || f.emptied() {
			continue
		}
		if room -= x.filtersSize(f); room < 0 {
			break
		}
		files = append(files, f)
	}
	return files
}

// loadFilters follows the opening of the runs. It makes those that are damaged, or that an earlier release did not save.
func (x *index) loadFilters() error {
	names, err := x.dir.List()
	if err != nil {
		return err
	}
	for _, f := range x.filtered() {
		if i := slices.Index(names, f.filterName); i >= 0 {
			names = slices.Delete(names, i, i+1)
			if x.readFilters(f) {
				continue
			}
		}
		whole := make([]byte, f.bounds[len(x.pages)])
		if _, err := f.ReadAt(whole, 0); err != nil {
			continue
		}
		var buffer []byte
		err := x.makeFilters(f, func(page uint32) ([]byte, bool) {
			slots, err := f.extentOf(page).read(bytes.NewReader(whole), &buffer)
			return slots, err == nil
		})
		if err != nil {
			return err
		}
	}
	return x.removeFilters(slices.DeleteFunc(names, func(name string) bool { return !isNamed(name, filterName) }))
}

func (x *index) readFilters(f *runFile) bool {
	file, err := x.dir.Open(f.filterName)
	if err != nil {
		return false
	}
	defer file.Close()
	both, err := readChecked(file, f.label, make([]byte, x.filtersSize(f)+crc32.Size), 0)
	if err == nil {
		f.filters = x.cutFilters(f, both)
	}
	return err == nil
}

// shedFilters lets go of those that no longer fit or have no use, and returns their names. It needs the lock.
func (x *index) shedFilters() (names []string) {
	kept := x.filtered()
	for _, f := range slices.Backward(x.files) {
		if len(kept) > 0 && f == kept[0] {
			kept = kept[1:]
		} else if f.filters[byID] != nil {
			f.filters, names = [tables]filter{}, append(names, f.filterName)
		}
	}
	return names
}

func (x *index) removeFilters(names []string) error {
	for _, name := range names {
		if err := x.dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
