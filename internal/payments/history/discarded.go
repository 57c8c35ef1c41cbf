package history

import (
	"bytes"
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// The file of this name lists the kept batches that resets have discarded: their IDs, and then a checksum. Nothing else
// can tell a start which they are, once a snapshot parts them from the chain or the replica has stopped listing them.
const discardedName = "discarded"

// readDiscarded returns the listed batches that the store still has. A list that is damaged in both its copies counts as empty, as a damaged index does.
func readDiscarded(dir disk.Dir, chainID chain.Hash, store Store) (kept []chain.BatchHeader, err error) {
	idsIn := func(file []byte) []byte { return file[:len(file)-len(file)%len(chain.Hash{})] }
	file, _, err := disk.ReadEither(dir, discardedName, func(file []byte) error {
		if !bytes.Equal(file, appendChecked(nil, disk.Label(chainID, discardedName), idsIn(file))) {
			return ErrDamaged
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for id := range slices.Chunk(idsIn(file), len(chain.Hash{})) {
		if header, ok := store.BatchHeader(chain.Hash(id)); ok {
			kept = append(kept, header)
		}
	}
	return kept, nil
}

// MayBeOwed returns the discarded batches whose payments may not all have expired.
// It needs no room, so it can tell a node that starts on a full disk what not to delete.
func MayBeOwed(dir disk.Dir, chainID chain.Hash, store Store, now chain.Time) (map[chain.Hash]bool, error) {
	kept, err := readDiscarded(dir, chainID, store)
	owed := map[chain.Hash]bool{}
	for _, header := range kept {
		if now.Sub(header.Time) <= chain.MaxExpiry {
			owed[header.ID()] = true
		}
	}
	return owed, err
}

// loadDiscarded follows the opening of the index.
func (w *Writer) loadDiscarded() error {
	kept, err := readDiscarded(w.dir, w.chainID, w.store)
	for _, header := range kept {
		if b := w.line.orphans[header.ID()]; b != nil {
			b.discarded = true
		} else {
			w.unindexed = append(w.unindexed, header)
		}
	}
	return err
}

// indexDiscarded indexes the listed batches that the index had lost. It waits for the node to be ready, since the chain must come first.
func (w *Writer) indexDiscarded() error {
	slices.SortFunc(w.unindexed, func(a, b chain.BatchHeader) int { return cmp.Compare(a.Seq, b.Seq) })
	for ; len(w.unindexed) > 0; w.unindexed = w.unindexed[1:] {
		header := &w.unindexed[0]
		if w.line.holds(header.Ref()) {
			continue // it was carried meanwhile
		}
		b, err := w.record(header)
		if err != nil {
			return err
		}
		w.update(func() { w.line.discard(b) })
	}
	return nil
}

func (w *Writer) saveDiscarded() error {
	if !w.line.discardsUnsaved {
		return nil
	}
	var ids []chain.Hash
	for i := range w.unindexed {
		ids = append(ids, w.unindexed[i].ID())
	}
	for id, b := range w.line.orphans {
		if b.discarded {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	var list []byte
	for _, id := range slices.Compact(ids) {
		list = append(list, id[:]...)
	}
	err := disk.ReplaceTwice(w.dir, discardedName, appendChecked(nil, disk.Label(w.chainID, discardedName), list))
	w.line.discardsUnsaved = err != nil
	return disk.UnlessFull(err)
}

// A stocktaking changes whenever another orphan may have been deleted.
type stocktaking struct {
	forgotten uint64
	orphans   int
}

// noteDeletedOrphans needs the lock. The store deletes an orphan only once its payments are settled, so no later block drops any.
func (w *Writer) noteDeletedOrphans() {
	now := stocktaking{w.store.Forgotten(), len(w.line.orphans)}
	if now == w.deletionsAsOf {
		return
	}
	w.deletionsAsOf = now
	for id, b := range w.line.orphans {
		if _, kept := w.store.BatchHeader(id); !kept && b.deletedBy == 0 {
			_, _, final := w.store.Final(chain.Key{})
			b.deletedBy = final.Seq
		}
	}
}

// deletedSince reports that an orphan can't be read, though a batch from seq on may have dropped its payments. It needs the lock.
func (h *History) deletedSince(orphan *batch, seq uint64) bool {
	_, kept := h.store.BatchHeader(orphan.ID)
	return !kept && (orphan.deletedBy == 0 || orphan.deletedBy >= seq)
}
