package history

import (
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

const (
	// entriesAtOnce is a lead and its first postings, which have its fee.
	entriesAtOnce = 4
	// readers is how many of a post's payments are read at once, since a slow disk takes little longer for several.
	readers = 8
)

// A reading is a payment as it is stored. It stays true wherever its batch comes to stand.
type reading struct {
	at      place
	payment chain.Payment
	result  chain.Result
	// fee is a transaction's, and failedBefore as in a Record.
	fee          uint64
	failedBefore bool
	// transaction is a lead's, if that was in no block when it was read.
	transaction *tx.Signed
}

// complete reads what else the receipt needs, if the payment is in a block.
func (r *reading) complete(read func(index uint32) (chain.Payment, error)) (err error) {
	if r.payment.IsLead() {
		r.fee, err = FeeOf(r.at.index, r.at.batch.count, read)
	} else if r.result == chain.Failed && r.payment.Signed() && r.at.index >= chain.ReplayEntries {
		var first chain.Payment
		first, err = read(0)
		r.failedBefore = first.SaysForced()
	}
	return err
}

// recordOf is for a reading whose batch is in a block. It needs the lock.
func (h *History) recordOf(id chain.Hash, r *reading) Record {
	found := Record{
		Receipt: h.receipt(h.standingOf(r.at.batch), id, r.at, &r.payment, r.result), Payment: r.payment,
		Parent: h.line.block(r.at.batch.height - 1).header, FailedBefore: r.failedBefore,
	}
	if r.payment.IsLead() {
		found.Receipt.Fee = r.fee
	}
	return found
}

// readAhead does a search's reading with no lock held, or the next block would wait for the disk, and every call
// for that block. It leaves whatever is unusual to the search, such as damage or a file that is being pruned.
func (w *Watch) readAhead() {
	if w.read != nil {
		return
	}
	h, s := w.h, search{table: byID, key: w.id, first: w.fromRun, last: lastRun, backward: true}
	at := h.index.locate(byID, &s.key)
	h.mu.RLock()
	var pages []candidate
	if !w.isAbsent() {
		for page := range h.index.candidates(s, at) {
			page.slots = slices.Clone(page.slots) // the open run's are used again
			pages = append(pages, page)
		}
	}
	after := *w
	after.foundNothing()
	h.mu.RUnlock()

	var buffer []byte
	visit := func(at place) bool {
		w.read = h.readIfIs(w.id, at)
		return false
	}
	for _, page := range pages {
		var err error
		if page.file != nil {
			page.slots, err = page.read(page.file, &buffer)
		}
		if err != nil || !readPage(page.run, page.slots, at.tag, true, visit) {
			return
		}
	}
	*w = after
}

// readIfIs returns nil unless the payment at a place can be read, and has the ID.
func (h *History) readIfIs(id chain.Hash, at place) *reading {
	body, err := h.store.Entries(at.batch.ID, int(at.index), int(min(entriesAtOnce, at.batch.count-at.index)))
	if err != nil {
		return nil
	}
	some := chain.Batch{Body: body}
	r := &reading{at: at, payment: some.Payment(0), result: some.Result(0)}
	if r.payment.ID(h.chainID) != id {
		return nil
	}
	err = r.complete(func(index uint32) (chain.Payment, error) {
		if i := int(index) - int(at.index); i >= 0 && i < len(body)/chain.EntrySize {
			return some.Payment(i), nil
		}
		p, _, err := h.readStored(place{batch: at.batch, index: index}, true)
		return p, err
	})
	if err == nil && r.payment.IsLead() && h.isOrphan(at.batch) {
		r.transaction, err = h.storedTransaction(at)
	}
	if err != nil {
		return nil
	}
	return r
}

func (h *History) isOrphan(b *batch) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return b.height == 0
}

// isAt reports that a reading, which may be nil, spares a search the reading of a place. It needs the lock.
func (r *reading) isAt(at place) bool { return r != nil && r.at == at && !at.batch.gone }

// readAllAhead is readAhead for the watches that may find something.
func readAllAhead(watches []Watch) {
	var unread []*Watch
	for i := range watches {
		if !watches[i].absent {
			unread = append(unread, &watches[i])
		}
	}
	if len(unread) < readers {
		return
	}
	var wg sync.WaitGroup
	for share := range slices.Chunk(unread, (len(unread)+readers-1)/readers) {
		wg.Go(func() {
			for _, w := range share {
				w.readAhead()
			}
		})
	}
	wg.Wait()
}
