package pool

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
)

// mostGuarded hashes of one fork take about 500 MB, or twice that if each has its own sender.
// A hostile old set can certify any number of blocked payments,
// and each fork has its own room so that it takes none from an honest one.
const mostGuarded = 1 << 24

// shelved has a short hash of each blocked payment that the pool had no room for, up to mostGuarded.
type shelved struct {
	// until is their latest expiry, or 0 if there are none. It spares such a chain the lock.
	until atomic.Uint64
	mu    sync.RWMutex
	// The seed is secret, so nobody can aim a payment at another's hash.
	seed    maphash.Seed
	bySlot  map[uint64]shelvedPayment
	guarded map[chain.Fork]int
	// byNonceUntil has the latest expiry of each sender's nonce payments, which a conversion would end.
	byNonceUntil map[uint64]uint32
	// orphans have yet to be read again. They need owedMu.
	orphans map[chain.Hash]bool
}

type shelvedPayment struct{ hash, expiry uint32 }

// Shelve lets the newest orphans go until at most so many payments are left. It returns those orphans, and that count.
func (p *Pool) Shelve(now chain.Time, most int) (orphans []chain.Hash, kept int) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	rest := p.owed.orphans
	for kept = p.owed.count; kept > most; rest = rest[:len(rest)-1] {
		newest := &rest[len(rest)-1]
		orphans, kept = append(orphans, newest.ID), kept-newest.Len()
		p.owed.shelved.add(newest.Orphan, p.BatchTime(now))
	}
	p.oweAfresh(now, rest)
	p.listOwed(now)
	return orphans, kept
}

// add cuts short an expiry that is too far off for any batch, or the hashes would never be freed.
func (s *shelved) add(orphan Orphan, now chain.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySlot == nil {
		s.seed, s.bySlot, s.orphans = maphash.MakeSeed(), map[uint64]shelvedPayment{}, map[chain.Hash]bool{}
		s.guarded, s.byNonceUntil = map[chain.Fork]int{}, map[uint64]uint32{}
	}
	s.orphans[orphan.ID] = true
	latest := now.Add(chain.MaxExpiry).Seconds()
	others := len(s.bySlot) - s.guarded[orphan.Fork]
	for i := 0; i < orphan.Len() && len(s.bySlot)-others < mostGuarded; i++ {
		payment := &orphan.Payments[i]
		if at, expiry := maphash.Comparable(s.seed, slotOf(payment)), min(payment.Expiry(), latest); uint64(s.bySlot[at].expiry) < expiry {
			s.bySlot[at] = shelvedPayment{s.hashOf(*payment), uint32(expiry)}
			s.until.Store(max(s.until.Load(), expiry))
			if sender := maphash.Comparable(s.seed, payment.From); !isOrder(payment) {
				s.byNonceUntil[sender] = max(s.byNonceUntil[sender], uint32(expiry))
			}
		}
	}
	s.guarded[orphan.Fork] = len(s.bySlot) - others
}

func (s *shelved) hashOf(payment chain.Payment) uint32 {
	payment.Signature = chain.Signature{} // a payment's ID leaves its signature out
	return uint32(maphash.Comparable(s.seed, payment))
}

func (s *shelved) any() bool { return s.until.Load() > 0 }

// rival reports that a payment would keep out another, which a batch of some time could still hold.
func (s *shelved) rival(payment *chain.Payment, at chain.Time) bool {
	if !s.any() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if isOrder(payment) {
		if until, found := s.byNonceUntil[maphash.Comparable(s.seed, payment.From)]; found && uint64(until) >= at.Seconds() {
			return true
		}
	}
	kept, found := s.bySlot[maphash.Comparable(s.seed, slotOf(payment))]
	return found && kept.hash != s.hashOf(*payment) && uint64(kept.expiry) >= at.Seconds()
}

// forget frees the hashes once all have expired, or all have been read again and settled.
func (s *shelved) forget(now chain.Time, anyOwed bool) {
	if s.any() && (s.until.Load() < now.Seconds() || (len(s.orphans) == 0 && !anyOwed)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.until.Store(0)
		s.bySlot, s.byNonceUntil, s.guarded, s.orphans = nil, nil, nil, nil
	}
}
