package history

import (
	"fmt"

	"harbor.example/kestrel/internal/base/disk"
)

// relabel works the runs of version 1 out again, since any page of the right length passes their checks.
// Each keeps its list of batches, because nothing else remembers the orphans that its release settled.
func (x *index) relabel(store Store) error {
	var before uint32
	for i, old := range x.files {
		if !old.labelled && !old.emptied() {
			file, err := x.rewrite(i, before, store)
			if err != nil {
				return disk.UnlessFull(fmt.Errorf("convert %s of the receipt index: %w", old.name, err))
			}
			x.files[i] = file
			if err := old.Close(); err != nil {
				return err
			}
		}
		before = x.files[i].label
	}
	x.lastLabel = before
	return nil
}

func (x *index) rewrite(i int, before uint32, store Store) (*runFile, error) {
	fresh := &index{
		Layout: x.Layout, dir: x.dir, chainID: x.chainID, firstRun: x.firstRun + uint32(i), lastLabel: before, spoil: x.spoil,
		runs: [][]*batch{nil}, pages: make([][]byte, len(x.pages)),
	}
	for _, b := range x.runs[i] {
		var slots sortedSlots
		if !b.gone {
			stored, err := store.Batch(b.ID)
			if err != nil {
				return nil, err
			}
			slots, b.payments, b.counted = fresh.sort(stored, stored.IDs(x.chainID)), countPayments(stored), true
		}
		fresh.add(b, slots)
	}
	return fresh.write()
}
