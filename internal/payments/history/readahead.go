package history

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

const (
	// entriesAtOnce is a lead and its first postings, which have its fee.
	entriesAtOnce = 4
	// readTogether is how many of a post's payments the disk is asked for at once.
	readTogether = 256
)

// A reading is a payment as it is stored. It stays true wherever its batch comes to stand.
type reading struct {
	at      place
	payment chain.Payment
	result  chain.Result
	// fee is a transaction's, and failedBefore as in a Record.
	fee          uint64
	failedBefore bool
	// transaction is a lead's, if it was posted or was in no block when it was read.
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
	if at, found := w.followTrail(w.startTrail()); found {
		w.read = w.h.readIfIs(w.id, at, nil)
	}
}

// readAllAhead is readAhead for the payments of a lot that may be found. The disk is told of each step's reads before any is waited for.
func (h *History) readAllAhead(lot Sighted) {
	var unread []int
	for i := range lot.watches {
		if !lot.watches[i].absent {
			unread = append(unread, i)
		}
	}
	for some := range slices.Chunk(unread, readTogether) {
		trails, places := make([]trail, len(some)), make([]place, len(some))
		for n, i := range some {
			trails[n] = lot.watches[i].startTrail()
			if pages := trails[n].pages; len(pages) > 0 && pages[0].file != nil {
				pages[0].file.Expect(int64(pages[0].from), int64(pages[0].to-pages[0].from))
			}
		}
		for n, i := range some {
			if at, found := lot.watches[i].followTrail(trails[n]); found {
				places[n] = at
				h.store.ExpectEntries(at.batch.ID, int(at.index), at.entriesToRead())
			}
		}
		for n, i := range some {
			if places[n].batch != nil {
				lot.watches[i].read = h.readIfIs(lot.IDs[i], places[n], lot.Payments[i].Attached)
			}
		}
	}
}

// A trail is the pages that may have a payment, newest first.
type trail struct {
	pages []candidate
	tag   uint32
	// cold is the watch as it will be if none has.
	cold Watch
}

func (w *Watch) startTrail() trail {
	h, s := w.h, search{table: byID, key: w.id, first: w.fromRun, last: lastRun, backward: true}
	at := h.index.locate(byID, &s.key)
	t := trail{tag: at.tag, cold: *w}
	h.mu.RLock()
	defer h.mu.RUnlock()
	if !w.isAbsent() {
		for page := range h.index.candidates(s, at) {
			page.slots = slices.Clone(page.slots) // the open run's are used again
			t.pages = append(t.pages, page)
		}
	}
	t.cold.foundNothing()
	return t
}

// followTrail returns the newest place that has the payment's tag.
func (w *Watch) followTrail(t trail) (newest place, found bool) {
	var buffer []byte
	for _, page := range t.pages {
		var err error
		if page.file != nil {
			page.slots, err = page.read(page.file, &buffer)
		}
		if err != nil || !readPage(page.run, page.slots, t.tag, true, func(at place) bool { newest = at; return false }) {
			return newest, err == nil
		}
	}
	*w = t.cold
	return newest, false
}

func (at place) entriesToRead() int { return int(min(entriesAtOnce, at.batch.count-at.index)) }

// readIfIs returns nil unless the payment at a place can be read, and has the ID. A transaction that was posted spares reading its bytes.
func (h *History) readIfIs(id chain.Hash, at place, posted *chain.Attachment) *reading {
	body, err := h.store.Entries(at.batch.ID, int(at.index), at.entriesToRead())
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
	if posted != nil {
		r.transaction = tx.Of(&chain.Payment{Attached: posted})
	} else if err == nil && r.payment.IsLead() && h.isOrphan(at.batch) {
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
