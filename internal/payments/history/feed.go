package history

import (
	"errors"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// An accountFeed turns one event at a time into the receipts of an account that it changed.
type accountFeed struct {
	h *History
	Party
	event event
	// sent counts the payments of the event's batches, anyone's, that are dealt with.
	sent uint64

	// The event's work, in order: batches to search, places to read, and then, for
	// a final event, the payments in no block that it may have dropped.
	unsearched []*batch
	passed     uint64
	found      []sighting
	offsets    []uint64
	closed     []chain.Hash
	unchecked  []place
	// lost says that some of those that it dropped are forgotten.
	lost bool

	// reverted are the account's places in orphans that are not yet settled.
	reverted     []place
	orphansStale bool
	wantsOrphans bool
	// discards is the timeline's count as of the last listing, since orphans can come long after their reset.
	discards int
}

func (a *accountFeed) begin(e event, sent uint64) {
	a.event, a.sent, a.unsearched, a.passed = e, sent, e.batches, 0
	switch e.name {
	case api.EventReset:
		a.orphansStale = true
	case api.EventFinal:
		a.closed = a.h.pending.closedFor(a.Party, e.closed)
		a.lost = a.h.pending.lacks(e.closed)
		a.wantsOrphans = len(e.batches) > 0
	}
}

func (a *accountFeed) busy() bool {
	return len(a.unsearched)+len(a.found)+len(a.closed)+len(a.unchecked) > 0 || a.wantsOrphans || a.lost
}

// next does a bounded step of the event's work.
func (a *accountFeed) next(emit func(offset uint64, r chain.Receipt)) error {
	switch {
	case a.lost:
		return errDropsForgotten
	case len(a.found) > 0:
		return a.readFound(emit)
	case len(a.unsearched) > 0:
		return a.searchRun()
	case len(a.closed) > 0:
		return a.tellClosed(emit)
	case a.wantsOrphans:
		return a.listOrphans()
	default:
		return a.tellReverted(emit)
	}
}

// searchRun finds the account in as many of the event's batches as share a run.
func (a *accountFeed) searchRun() error {
	a.h.mu.RLock()
	defer a.h.mu.RUnlock()
	starts := map[*batch]uint64{}
	var run uint32
	for ; len(a.unsearched) > 0; a.unsearched = a.unsearched[1:] {
		b := a.unsearched[0]
		if b.count == 0 {
			continue
		}
		if b.gone {
			return ErrGone
		}
		if len(starts) > 0 && b.run != run {
			break
		}
		run, starts[b] = b.run, a.passed
		a.passed += uint64(b.count)
	}
	if len(starts) == 0 {
		return nil
	}
	return a.h.index.find(search{table: byAccount, key: a.Account, first: run, last: run}, func(at place) bool {
		if start, ok := starts[at.batch]; ok && start+uint64(at.index) >= a.sent {
			a.found = append(a.found, sighting{at, a.standingThen(at.batch)})
			a.offsets = append(a.offsets, start+uint64(at.index)+1)
		}
		return true
	})
}

// standingThen is where a batch stood just after the event, which a stream may reach late.
func (a *accountFeed) standingThen(b *batch) standing {
	switch data := a.event.data.(type) {
	case api.Block:
		return standing{chain.StatusCommitted, data.Fork, data.Height}
	case api.Reset:
		return standing{status: chain.StatusReverted}
	default:
		return a.h.standingOf(b)
	}
}

func (a *accountFeed) readFound(emit func(uint64, chain.Receipt)) error {
	for n := 0; n < maxChunk && len(a.found) > 0; n++ {
		payment, ours, err := a.h.readSighting(a.Account, a.found[0])
		if err == nil && ours {
			ours, err = a.h.concerns(a.Party, &payment.Payment, &payment.Receipt)
		}
		if err != nil {
			return err
		}
		if ours {
			emit(a.offsets[0], payment.Receipt)
		}
		a.found, a.offsets = a.found[1:], a.offsets[1:]
	}
	return nil
}

func (a *accountFeed) tellClosed(emit func(uint64, chain.Receipt)) error {
	for n := 0; n < maxChunk && len(a.closed) > 0; n++ {
		receipt, err := a.h.Receipt(a.closed[0])
		if err == nil {
			emit(a.passed, receipt)
		} else if !lacksHistory(err) {
			return err
		} else if a.h.pending.lacks(a.event.closed) {
			return errDropsForgotten
		}
		a.closed = a.closed[1:]
	}
	return nil
}

func lacksHistory(err error) bool { return errors.Is(err, ErrGone) || errors.Is(err, ErrUnknown) }

// listOrphans queues the account's reverted payments for a check against the newly anchored batches.
func (a *accountFeed) listOrphans() (err error) {
	a.h.mu.RLock()
	defer a.h.mu.RUnlock()
	if a.event.batches[0].Seq <= a.h.line.dropsLostThrough {
		return errDropsForgotten
	}
	if a.orphansStale || a.discards != a.h.line.discards {
		a.discards = a.h.line.discards
		a.reverted, err = a.inOrphans()
	}
	a.unchecked, a.reverted, a.orphansStale, a.wantsOrphans = a.reverted, nil, false, false
	return err
}

// inOrphans needs the lock.
func (a *accountFeed) inOrphans() (places []place, err error) {
	s := search{table: byAccount, key: a.Account, first: lastRun}
	for _, b := range a.h.line.orphans {
		s.first, s.last = min(s.first, b.run), max(s.last, b.run)
	}
	err = a.h.index.find(s, func(at place) bool {
		if at.batch.height == 0 && !at.batch.gone {
			places = append(places, at)
		}
		return true
	})
	return places, err
}

// checkOrphansKept fails if some missed events may have dropped a payment of an orphan that is gone. It needs the lock.
func (a *accountFeed) checkOrphansKept(missed []event) error {
	i := slices.IndexFunc(missed, func(e event) bool { return e.name == api.EventFinal && len(e.batches) > 0 })
	if i < 0 {
		return nil
	}
	first := missed[i].batches[0].Seq
	places, err := a.inOrphans()
	if first <= a.h.line.dropsLostThrough || slices.ContainsFunc(places, func(at place) bool { return a.h.deletedSince(at.batch, first) }) {
		return errDropsForgotten
	}
	return err
}

func (a *accountFeed) tellReverted(emit func(uint64, chain.Receipt)) error {
	first, last := a.event.batches[0].Seq, a.event.batches[len(a.event.batches)-1].Seq
	for n := 0; n < maxChunk && len(a.unchecked) > 0; n++ {
		at := a.unchecked[0]
		record, err := a.recordAt(at)
		switch {
		case lacksHistory(err) && a.deletedSince(at.batch, first):
			return errDropsForgotten
		case lacksHistory(err):
		case err != nil:
			return err
		case record.Receipt.Height != 0: // in a block again, whose events tell of it
		case record.Receipt.Status != chain.StatusDropped || record.settledBy > last || (record.settledBy == 0 && a.precedesAReset()):
			a.reverted = append(a.reverted, at)
		case record.settledBy >= first || record.settledBy == 0:
			emit(a.passed, record.Receipt)
		}
		a.unchecked = a.unchecked[1:]
	}
	return nil
}

// precedesAReset reports that the event is a replay, after which a reverted payment may have been in a block again.
func (a *accountFeed) precedesAReset() bool {
	final, _ := a.event.data.(api.Final)
	return final.Fork < a.h.Chain().Fork
}

func (a *accountFeed) deletedSince(orphan *batch, seq uint64) bool {
	a.h.mu.RLock()
	defer a.h.mu.RUnlock()
	return a.h.deletedSince(orphan, seq)
}

func (a *accountFeed) recordAt(at place) (Record, error) {
	payment, ours, err := a.h.readSighting(a.Account, sighting{place: at})
	if err == nil && ours {
		ours, err = a.h.concerns(a.Party, &payment.Payment, &payment.Receipt)
	}
	if err != nil {
		return Record{}, err
	}
	if !ours {
		return Record{}, ErrUnknown
	}
	return a.h.Record(payment.Receipt.ID)
}
