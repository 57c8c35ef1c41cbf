package pool

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// mostHashed payments of one fork take about 500 MB, or twice that if each has its own sender. A hostile old set
// can certify any number of blocked payments, and each fork has its own room so that it takes none from an honest one.
const mostHashed = 1 << 24

// shelved stands in for the blocked payments that the pool had no room for. A short hash tells each from
// its rivals, up to mostHashed. The rest are guarded by their senders' notes, which keep out copies too.
type shelved struct {
	// until is their latest expiry, or 0 if there are none. It spares such a chain the lock.
	until atomic.Uint64
	mu    sync.RWMutex
	// The seed is secret, so nobody can aim a payment at another's hash.
	seed   maphash.Seed
	bySlot map[uint64]shelvedPayment
	hashed map[chain.Fork]int
	// The fading notes are of orphans that are being read again, and go with the last of those.
	fresh, fading shelfNotes
}

// The low bits of a hash say how a withheld payment must end.
type shelvedPayment struct{ hash, expiry uint32 }

const (
	mustPay = 1 << iota
	mustFail
)

// Shelve lets the newest orphans go until at most so many payments are left. It returns those orphans, and that count.
func (p *Pool) Shelve(now chain.Time, most int) (orphans []chain.Hash, kept int) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	rest := p.owed.orphans
	for kept = p.owed.count; kept > most; rest = rest[:len(rest)-1] {
		newest := &rest[len(rest)-1]
		orphans, kept = append(orphans, newest.ID), kept-newest.Len()
		p.owed.shelved.add(&newest.Orphan, p.owed.line, p.BatchTime(now))
	}
	p.oweAfresh(now, rest)
	p.listOwed(now)
	return orphans, kept
}

// add cuts short an expiry that is too far off for any batch, or the hashes would never be freed.
func (s *shelved) add(orphan *Orphan, line *owedLine, now chain.Time) {
	head := line.pool.head
	senders := head.HeadSenders(orphan.Len(), orphan.Sender)
	payees := head.HeadSenders(orphan.Len(), func(i int) (*chain.Key, ledger.Places) { return &orphan.Payments[i].To, ledger.Places{} })
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySlot == nil {
		s.seed, s.bySlot, s.hashed = maphash.MakeSeed(), map[uint64]shelvedPayment{}, map[chain.Fork]int{}
		s.fresh, s.fading = newShelfNotes(), newShelfNotes()
	}
	s.fresh.orphans[orphan.ID] = true
	latest := now.Add(chain.MaxExpiry).Seconds()
	for i := range orphan.Payments {
		payment := &orphan.Payments[i]
		expiry := uint32(min(payment.Expiry(), latest))
		s.until.Store(max(s.until.Load(), uint64(expiry)))
		if !s.addHash(payment, line, orphan.Fork, expiry) {
			s.fresh.senders.add(s.hashOfKey(payment.From), sentNote(payment, expiry), senders[i], orphan.Fork)
		}
		if !line.awaits(payment) {
			continue
		}
		place := note{first: orphan.Seq, last: orphan.Seq, until: expiry}
		s.fresh.stuck.add(s.hashOfKey(payment.From), place, senders[i], orphan.Fork)
		if line.funds(payment) {
			s.fresh.payees.add(s.hashOfKey(payment.To), place, payees[i], orphan.Fork)
		}
	}
}

// addHash reports whether there was room.
func (s *shelved) addHash(payment *chain.Payment, line *owedLine, fork chain.Fork, expiry uint32) bool {
	at, hash := maphash.Comparable(s.seed, slotOf(payment)), s.hashOf(*payment)
	kept, found := s.bySlot[at]
	if !found {
		if s.hashed[fork] == mostHashed {
			return false
		}
		s.hashed[fork]++
	}
	if line.withheld[payment] {
		hash |= endingOf(!line.failed[payment])
	}
	if kept.expiry <= expiry {
		s.bySlot[at] = shelvedPayment{hash, expiry}
	}
	for _, group := range line.barredBy(payment) {
		s.fresh.barred.put(maphash.Comparable(s.seed, group), sentNote(payment, expiry), fork)
	}
	return true
}

func endingOf(paid bool) uint32 {
	if paid {
		return mustPay
	}
	return mustFail
}

func (s *shelved) hashOf(payment chain.Payment) uint32 {
	payment.Signature = chain.Signature{} // a payment's ID leaves its signature out
	return uint32(maphash.Comparable(s.seed, payment)) &^ (mustPay | mustFail)
}

func (s *shelved) hashOfKey(key chain.Key) uint64 { return maphash.Comparable(s.seed, key) }

func (s *shelved) any() bool { return s.until.Load() > 0 }

// anyUnread is false once all have been read again, though their hashes stay. It needs owedMu.
func (s *shelved) anyUnread() bool { return len(s.fresh.orphans)+len(s.fading.orphans) > 0 }

// rival reports that a payment would keep out another, which a batch of some time could still hold.
// A copy of a withheld one does so too, unless it is known to have the ending that it must.
func (s *shelved) rival(payment *chain.Payment, ending uint32, at chain.Time) bool {
	if !s.any() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if kept, found := s.bySlot[maphash.Comparable(s.seed, slotOf(payment))]; found && uint64(kept.expiry) >= at.Seconds() {
		if kept.hash&^ending != s.hashOf(*payment) {
			return true
		} else if ending != 0 && payment.Kind() != chain.KindStop {
			return false // its proposer may have read it again first, and only a stop ends others
		}
	}
	// A conversion past the last nonce ends nothing, and its wallet would take a wait for a gap.
	next, converts := payment.Converts()
	ends := func(sent note) bool { return !converts || next <= sent.last }
	in, _ := clashesOf(payment)
	return slices.ContainsFunc(in, func(group clash) bool { return s.isNoted(barredOf, maphash.Comparable(s.seed, group), at, ends) }) ||
		s.isNoted(sendersOf, s.hashOfKey(payment.From), at, func(sent note) bool { return (isOrder(payment) && ends(sent)) || sent.spans(payment.Nonce) })
}

// hasBefore reports that an address has a note from an orphan before some number.
func (s *shelved) hasBefore(kind func(*shelfNotes) notes, address chain.Key, seq uint64, at chain.Time) bool {
	if !s.any() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.isNoted(kind, s.hashOfKey(address), at, func(its note) bool { return its.first < seq })
}

func (s *shelved) isNoted(kind func(*shelfNotes) notes, key uint64, at chain.Time, match func(note) bool) bool {
	return slices.ContainsFunc([]*shelfNotes{&s.fresh, &s.fading}, func(all *shelfNotes) bool {
		its, found := kind(all).byKey[key]
		return found && uint64(its.until) >= at.Seconds() && match(its)
	})
}

// readAgain takes an orphan whose payments are back in the pool. It reports that the notes of some orphans have gone with it.
func (s *shelved) readAgain(orphan chain.Hash) (dropsNotes bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fresh.orphans[orphan] {
		s.fresh.absorb(&s.fading)
		s.fresh, s.fading = newShelfNotes(), s.fresh
	}
	if s.fading.orphans[orphan] {
		delete(s.fading.orphans, orphan)
		if len(s.fading.orphans) == 0 {
			s.fading, dropsNotes = newShelfNotes(), true
		}
	}
	return dropsNotes
}

// forget frees the hashes once all have expired, or all have been read again and settled.
func (s *shelved) forget(now chain.Time, anyOwed bool) {
	if s.any() && (s.until.Load() < now.Seconds() || (!s.anyUnread() && !anyOwed)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.until.Store(0)
		s.bySlot, s.hashed, s.fresh, s.fading = nil, nil, shelfNotes{}, shelfNotes{}
	}
}
