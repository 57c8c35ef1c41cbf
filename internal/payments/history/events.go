package history

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// MaxEvents is how many block, final and reset events are kept for streams that resume. A busy chain has that many in about an hour.
const MaxEvents = 1 << 16

// An Event is one server-sent event. Data is a view.Block, view.Final, view.Reset or chain.Receipt.
type Event struct {
	ID, Name string
	Data     any
}

// An event is a change to the chain. An account's payment events are worked out from it.
type event struct {
	name string
	data any
	// batches is the stretch of the chain that it committed, anchored or discarded.
	batches []*batch
	closed  closedRange
}

// An eventLog numbers events from 1.
type eventLog struct {
	kept      []event
	forgotten uint64
}

func (l *eventLog) last() uint64 { return l.forgotten + uint64(len(l.kept)) }

func (l *eventLog) add(e event) {
	l.kept = append(l.kept, e)
	if len(l.kept) > MaxEvents {
		l.kept[0] = event{}
		l.kept, l.forgotten = l.kept[1:], l.forgotten+1
	}
}

// breakOff marks a gap in the chain, which no stream can cross.
func (l *eventLog) breakOff() { l.kept, l.forgotten = nil, l.last()+1 }

// An event ID is the session, the event's number, and how many of its batches' payments are dealt with.
const eventIDFormat = "%x-%d-%d"

// maxChunk bounds the work of one call to Next, in events.
const maxChunk = 512

// A Follower is one client's place in the events. It needs no closing, and is not safe for concurrent use.
type Follower struct {
	h *History
	// number is the last event sent.
	number uint64
	// account is nil unless payment events are wanted.
	account *accountFeed
}

// Follow starts after the event with lastID, or if that is empty, from now.
// With an account, each event is followed by the receipts that it changed.
func (h *History) Follow(lastID string, account *Party) (*Follower, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	f := &Follower{h: h, number: h.events.last()}
	if account != nil {
		f.account = &accountFeed{h: h, Party: *account, orphansStale: true}
	}
	if lastID == "" {
		return f, nil
	}
	var session, offset uint64
	if _, err := fmt.Sscanf(lastID, eventIDFormat, &session, &f.number, &offset); err != nil {
		return nil, ErrBadCursor
	}
	switch {
	case session != h.session || f.number > h.events.last():
		return nil, fmt.Errorf("%w: the event is from another node, or from before a restart", ErrGone)
	case f.number <= h.events.forgotten:
		return nil, fmt.Errorf("%w: the event is too old", ErrGone)
	case account == nil:
		return f, nil
	}
	missed := h.events.kept[f.number-h.events.forgotten-1:]
	if slices.ContainsFunc(missed, func(e event) bool { return len(e.batches) > 0 && e.batches[0].gone }) {
		return nil, fmt.Errorf("%w: the payments since that event are pruned", ErrGone)
	}
	if slices.ContainsFunc(missed, func(e event) bool { return h.pending.lacks(e.closed) }) {
		return nil, errDropsForgotten
	}
	if err := f.account.checkOrphansKept(missed); err != nil {
		return nil, err
	}
	f.account.begin(missed[0], offset)
	return f, nil
}

// Next returns the next few events. If it returns none and idle, there are none
// until Chain().Changed, read before the call, is closed. After ErrBusy it may be called again.
func (f *Follower) Next() (events []Event, idle bool, err error) {
	if f.account != nil && f.account.busy() {
		err = f.account.next(func(offset uint64, r chain.Receipt) {
			events = append(events, Event{f.id(offset), api.EventPayment, r})
		})
		return events, false, err
	}
	f.h.mu.RLock()
	defer f.h.mu.RUnlock()
	log := &f.h.events
	if f.number < log.forgotten {
		return nil, false, fmt.Errorf("%w: the stream fell too far behind", ErrGone)
	}
	for f.number < log.last() && len(events) < maxChunk {
		e := log.kept[f.number-log.forgotten]
		f.number++
		events = append(events, Event{f.id(0), e.name, e.data})
		if f.account != nil {
			f.account.begin(e, 0)
			return events, false, nil
		}
	}
	return events, len(events) == 0, nil
}

func (f *Follower) id(offset uint64) string {
	return fmt.Sprintf(eventIDFormat, f.h.session, f.number, offset)
}
