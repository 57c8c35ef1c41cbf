package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/base/warm"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// PendingRoom is the usual bound on the payments that this node has called pending and that are not yet settled.
	PendingRoom = 1 << 19
	// MaxClosed is how many that were dropped without ever entering a block are remembered, beside those of the last block that dropped any.
	MaxClosed = 1 << 15
	// pendingAtOnce are looked up together, so that their cache misses overlap and a lock is held only briefly.
	pendingAtOnce = 256
)

// ErrFull means that there is no room for another pending payment.
var ErrFull = errors.New("too many payments are pending")

// held is a payment less its signature. Only closed and ended ever change.
type held struct {
	attached                          *chain.Attachment
	id                                chain.Hash
	from, to                          chain.Key
	amount, nonce, expires, reference uint64
	// closed says that anchored state has ruled it out.
	closed bool
	// taken is when, as in a taking.
	taken uint32
	// ended says that it is closed or has left the table, to a sweep that has no lock.
	ended atomic.Bool
}

func hold(id chain.Hash, p *chain.Payment, closed bool) *held {
	return &held{attached: p.Attached, id: id, from: p.From, to: p.To, amount: p.Amount, nonce: p.Nonce, expires: p.Expires, reference: p.Reference, closed: closed}
}

func (p *held) payment() chain.Payment {
	return chain.Payment{Attached: p.attached, From: p.from, To: p.to, Amount: p.amount, Nonce: p.nonce, Expires: p.expires, Reference: p.reference}
}

func (p *held) hasEnded() bool { return p.ended.Load() }

func (p *held) judgingCost() int {
	return ledger.JudgingCost(&chain.Payment{Attached: p.attached, Nonce: p.nonce})
}

// extra is the room that it takes beyond one place.
func (p *held) extra() int { return new(chain.Payment{Attached: p.attached}).Room() - 1 }

// pending holds clients' payments that are in no indexed batch. Its lock comes after the History's.
type pending struct {
	mu   warm.Mutex
	byID *hashtable.Table[chain.Hash, held]
	// arrived are the open ones that the sweep has yet to take, and some that have ended.
	arrived []*held
	// closed lists the closed ones, oldest first. forgotten counts those before them.
	closed    []chain.Hash
	forgotten uint64
	// openExtra and closedExtra add up the extra room of transactions.
	openExtra, closedExtra int
	// lastClosed is the room of those of the last block that closed any, which streams must have time to tell.
	lastClosed int
}

func newPending() pending {
	return pending{byID: hashtable.New(func(p *held) chain.Hash { return p.id })}
}

// A closedRange is a stretch of all the payments ever closed.
type closedRange struct{ from, to uint64 }

func (t *pending) get(id chain.Hash) (chain.Payment, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.byID.Get(id); p != nil {
		return p.payment(), true
	}
	return chain.Payment{}, false
}

// visit calls each for some IDs in turn, under the lock.
func (t *pending) visit(ids []chain.Hash, each func(i int)) {
	for from := 0; from < len(ids); from += pendingAtOnce {
		some := ids[from:min(from+pendingAtOnce, len(ids))]
		t.byID.Warm(len(some), func(i int) hashtable.Hash { return t.byID.Hash(some[i]) })
		t.mu.LockFirst(len(some))
		for i := range some {
			each(from + i)
		}
		t.mu.Unlock()
	}
}

// open is the room of those that are not closed. It needs the lock, as do count, put and delete.
func (t *pending) open() int { return max(0, t.byID.Len()-len(t.closed)) + t.openExtra }

func (t *pending) count(p *held, sign int) {
	if p.closed {
		t.closedExtra += sign * p.extra()
	} else {
		t.openExtra += sign * p.extra()
	}
}

// put takes one that is not there.
func (t *pending) put(p *held) {
	t.byID.Put(p)
	t.count(p, 1)
	if p.closed {
		return
	}
	if len(t.arrived) > 2*t.byID.Len()+pendingAtOnce { // no block has become final for a while
		t.arrived = slices.DeleteFunc(t.arrived, (*held).hasEnded)
	}
	t.arrived = append(t.arrived, p)
}

// delete returns the one that it found, if any.
func (t *pending) delete(id chain.Hash) *held {
	hash := t.byID.Hash(id)
	p := t.byID.GetHashed(hash, id)
	if p != nil {
		t.count(p, -1)
		t.byID.Remove(hash, p)
		p.ended.Store(true)
	}
	return p
}

// addClosed remembers a dropped payment, so that its receipt and proof can be asked for by ID.
func (t *pending) addClosed(id chain.Hash, p *chain.Payment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if was := t.byID.Get(id); was == nil || !was.closed {
		t.delete(id)
		t.put(hold(id, p, true))
		t.closed = append(t.closed, id)
		t.forgetOldest()
	}
}

func (t *pending) forgetOldest() {
	for len(t.closed)+t.closedExtra > MaxClosed+t.lastClosed {
		t.delete(t.closed[0])
		t.closed, t.forgotten = t.closed[1:], t.forgotten+1
	}
}

// remove takes a batch's IDs, and says when those that it had were taken.
func (t *pending) remove(ids []chain.Hash) (taken []taking) {
	t.visit(ids, func(i int) {
		if p := t.delete(ids[i]); p != nil && !p.closed {
			taken = append(taken, taking{uint32(i), p.taken})
		}
	})
	return taken
}

// takeArrived returns those that have come since the last call, and how many are open in all.
func (t *pending) takeArrived() (arrived []*held, open int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	arrived, t.arrived = t.arrived, nil
	return arrived, max(0, t.byID.Len()-len(t.closed))
}

var errDropsForgotten = fmt.Errorf("%w: it has forgotten some payments that were dropped since that event", ErrGone)

// lacks reports whether a part of a range is forgotten.
func (t *pending) lacks(r closedRange) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return r.from < min(r.to, t.forgotten)
}

// closedFor returns those in a range that a party sent, or was to receive and asks about.
func (t *pending) closedFor(who Party, r closedRange) (ids []chain.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for n := max(r.from, t.forgotten); n < r.to; n++ {
		id := t.closed[n-t.forgotten]
		if p := t.byID.Get(id); p != nil && (p.from == who.Account || (p.to == who.Account && who.Failed)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// closePending marks the payments that a newly anchored block rules out, and
// forgets the oldest such. Why each was ruled out is worked out when it is asked for.
func (w *Writer) closePending(final chain.Height) closedRange {
	t, ruledOut := &w.pending, w.ruledOutBy(final)
	t.mu.Lock()
	defer t.mu.Unlock()
	before, extraBefore := len(t.closed), t.closedExtra
	for _, id := range ruledOut {
		if p := t.byID.Get(id); p != nil && !p.closed {
			t.count(p, -1)
			p.closed, t.closed = true, append(t.closed, id)
			p.ended.Store(true)
			t.count(p, 1)
		}
	}
	slices.SortFunc(t.closed[before:], func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	closed := closedRange{t.forgotten + uint64(before), t.forgotten + uint64(len(t.closed))}
	t.lastClosed = cmp.Or(len(t.closed)-before+t.closedExtra-extraBefore, t.lastClosed)
	t.forgetOldest()
	return closed
}

// RememberDropped keeps a payment that an archive rules out among those that were dropped without entering a block.
func (h *History) RememberDropped(id chain.Hash, p *chain.Payment) { h.pending.addClosed(id, p) }

// Remembered returns a payment that this node was sent, and has seen in no block.
func (h *History) Remembered(id chain.Hash) (chain.Payment, bool) { return h.pending.get(id) }

// SomePending returns the IDs of up to limit pending payments, drawn afresh at each call.
func (h *History) SomePending(limit int) (ids []chain.Hash) {
	h.pending.mu.Lock()
	defer h.pending.mu.Unlock()
	for p := range h.pending.byID.All() {
		if len(ids) == limit {
			break
		}
		if !p.closed {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// Pending counts the payments that this node has taken and that are not yet in a block or ruled out.
func (h *History) Pending() int {
	h.pending.mu.Lock()
	defer h.pending.mu.Unlock()
	return h.pending.open()
}
