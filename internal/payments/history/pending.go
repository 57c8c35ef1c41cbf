package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

const (
	// MaxPending bounds the payments that this node has called pending and that are not yet settled.
	MaxPending = 1 << 19
	// MaxClosed is how many that were dropped without ever entering a block are remembered, beside those of the last block that dropped any.
	MaxClosed = 1 << 15
)

// ErrFull means that MaxPending is reached.
var ErrFull = errors.New("too many payments are pending")

// held is a payment less its signature, small enough for a map to keep in line.
type held struct {
	from, to                          chain.Key
	amount, nonce, expires, reference uint64
	// closed says that anchored state has ruled it out.
	closed bool
}

func hold(p *chain.Payment, closed bool) held {
	return held{from: p.From, to: p.To, amount: p.Amount, nonce: p.Nonce, expires: p.Expires, reference: p.Reference, closed: closed}
}

func (p held) payment() chain.Payment {
	return chain.Payment{From: p.from, To: p.to, Amount: p.amount, Nonce: p.nonce, Expires: p.expires, Reference: p.reference}
}

// pending holds clients' payments that are in no indexed batch. Its lock comes after the History's.
type pending struct {
	mu   sync.Mutex
	byID map[chain.Hash]held
	// closed lists the closed ones, oldest first. forgotten counts those before them.
	closed    []chain.Hash
	forgotten uint64
	// lastClosed counts those of the last block that closed any, which streams must have time to tell.
	lastClosed int
	// sieve has the bit of every ID in byID, and of some that have left. It spares most of a batch's payments a look in the map.
	sieve sieve
}

type sieve [1 << 12]uint64

func (s *sieve) bit(id *chain.Hash) (word *uint64, mask uint64) {
	n := binary.LittleEndian.Uint32(id[:])
	return &s[n/64%uint32(len(s))], 1 << (n % 64)
}

func (s *sieve) add(id *chain.Hash) {
	word, mask := s.bit(id)
	*word |= mask
}

// A closedRange is a stretch of all the payments ever closed.
type closedRange struct{ from, to uint64 }

func (t *pending) get(id chain.Hash) (chain.Payment, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, ok := t.byID[id]
	return p.payment(), ok
}

func (t *pending) add(id chain.Hash, p *chain.Payment) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.byID)-len(t.closed) >= MaxPending {
		return ErrFull
	}
	t.byID[id] = hold(p, false)
	t.sieve.add(&id)
	return nil
}

// addClosed remembers a dropped payment, so that its receipt and proof can be asked for by ID.
func (t *pending) addClosed(id chain.Hash, p *chain.Payment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.byID[id].closed {
		t.byID[id], t.closed = hold(p, true), append(t.closed, id)
		t.sieve.add(&id)
		t.forgetOldest()
	}
}

func (t *pending) forgetOldest() {
	for len(t.closed) > MaxClosed+t.lastClosed {
		delete(t.byID, t.closed[0])
		t.closed, t.forgotten = t.closed[1:], t.forgotten+1
	}
}

func (t *pending) remove(ids []chain.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range ids {
		if word, mask := t.sieve.bit(&ids[i]); *word&mask != 0 {
			delete(t.byID, ids[i])
		}
	}
	// Making the sieve afresh repays its cost only when batches are larger than the map.
	if len(ids) > len(t.byID) {
		t.sieve = sieve{}
		for id := range t.byID {
			t.sieve.add(&id)
		}
	}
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
		if p, ok := t.byID[id]; ok && (p.from == who.Account || (p.to == who.Account && who.Failed)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// closePending marks the payments that a newly anchored block rules out, and
// forgets the oldest such. Why each was ruled out is worked out when it is asked for.
func (h *History) closePending(final block) closedRange {
	t := &h.pending
	t.mu.Lock()
	defer t.mu.Unlock()
	before := len(t.closed)
	for id, p := range t.byID {
		if p.closed {
			continue
		}
		account, _, at := h.store.Final(p.from)
		if at != final.tip {
			break // the ledger is already at a later block, whose turn will come
		}
		if payment := p.payment(); h.closes(account, &payment) || payment.ExpiredAt(final.time) {
			p.closed = true
			t.byID[id], t.closed = p, append(t.closed, id)
		}
	}
	slices.SortFunc(t.closed[before:], func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	closed := closedRange{t.forgotten + uint64(before), t.forgotten + uint64(len(t.closed))}
	t.lastClosed = cmp.Or(len(t.closed)-before, t.lastClosed)
	t.forgetOldest()
	return closed
}

// closes reports that the final state lets a payment enter no more, given its sender's account there.
func (h *History) closes(sender chain.Account, p *chain.Payment) bool {
	if p.Kind().NamesOrder() {
		return h.finalStanding(p).Closed()
	}
	return sender.Nonce > p.Nonce
}

// Admit takes a client's payment, whose signature is good, and returns its
// receipt. It calls submit unless the payment is known to be in a block or dropped. An error
// from submit refuses the payment only if it is new, and anchored data doesn't rule it out.
func (h *History) Admit(p *chain.Payment, id chain.Hash, submit func() error) (chain.Receipt, error) {
	w := h.watchNew(p, id)
	known, err := w.Receipt()
	switch {
	case err == nil && known.Status.Decided():
		return known, nil
	case err == nil:
		_ = submit() // it is held already, so this only hurries it along
		return known, nil
	case !lacksHistory(err):
		return known, err
	}
	if refusal := submit(); refusal != nil {
		return h.dropOrRefuse(p, id, refusal)
	}
	// A batch may have brought it meanwhile. None can while the lock is held.
	h.mu.RLock()
	defer h.mu.RUnlock()
	if record, err := w.lookUp(); !lacksHistory(err) {
		return record.Receipt, err
	}
	// The ledger's time can be ahead of this node's clock, and then the payment may be dropped already.
	if err := h.pending.add(id, p); err != nil || !p.ExpiredAt(h.line.block(h.line.final).time) {
		return chain.Receipt{ID: id, Status: chain.StatusPending}, err
	}
	record, err := w.lookUp()
	return record.Receipt, err
}

// dropOrRefuse settles a payment that this node has forgotten or never saw. The payment itself
// is all that a drop needs besides the chain, so whoever kept it can always get the receipt again.
func (h *History) dropOrRefuse(p *chain.Payment, id chain.Hash, refusal error) (chain.Receipt, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if _, exists, _ := h.store.Final(p.From); !exists {
		return chain.Receipt{}, refusal // there could be no proof, and anyone can make up a sender
	}
	record, err := h.fate(Record{Receipt: chain.Receipt{ID: id}, Payment: *p})
	switch {
	case err != nil && !lacksHistory(err):
		return chain.Receipt{}, err
	case record.nonceTaken:
		// It is held like a rival that came a moment sooner, and is dropped with the announcement.
		return chain.Receipt{ID: id, Status: chain.StatusPending}, h.pending.add(id, p)
	case record.Receipt.Status != chain.StatusDropped:
		return chain.Receipt{}, refusal
	}
	h.pending.addClosed(id, p)
	return record.Receipt, nil
}

// RememberDropped keeps a payment that an archive rules out among those that were dropped without entering a block.
func (h *History) RememberDropped(id chain.Hash, p *chain.Payment) { h.pending.addClosed(id, p) }

// Remembered returns a payment that this node was sent, and has seen in no block.
func (h *History) Remembered(id chain.Hash) (chain.Payment, bool) { return h.pending.get(id) }

// SomePending returns the IDs of up to limit pending payments, drawn afresh at each call.
func (h *History) SomePending(limit int) (ids []chain.Hash) {
	h.pending.mu.Lock()
	defer h.pending.mu.Unlock()
	for id, p := range h.pending.byID {
		if len(ids) == limit {
			break
		}
		if !p.closed {
			ids = append(ids, id)
		}
	}
	return ids
}

// Pending counts the payments that this node has taken and that are not yet in a block or ruled out.
func (h *History) Pending() int {
	h.pending.mu.Lock()
	defer h.pending.mu.Unlock()
	return max(0, len(h.pending.byID)-len(h.pending.closed))
}
