package pool

import (
	"math/bits"
	"sync"

	"harbor.example/kestrel/chain"
)

// MaxRun is the most payments in a run.
const MaxRun = 1 << 14

// seen finds the payment that a held run has for a sender's nonce. It is a cache: a full bucket forgets its
// oldest entry, which costs at most a second check, even if someone aims at it. So it never deletes or grows, and a lookup reads one cache line.
type seen struct {
	// Only Hold writes buckets. Each entry is a run's serial (32 bits), a payment's index (16) and a part of its hash (16).
	buckets [][8]uint64
	size    int
	serial  uint32

	mu   sync.Mutex
	runs map[uint32]*Run
}

func newSeen(batch int) seen {
	const least, most = 1 << 11, 1 << 20
	return seen{size: 1 << bits.Len(uint(min(max(batch/2, least), most)-1)), runs: map[uint32]*Run{}}
}

func (s *seen) enrol(r *Run) {
	if s.buckets == nil {
		s.buckets = make([][8]uint64, s.size)
	}
	s.serial++
	r.serial = s.serial
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs[r.serial] = r
}

func (s *seen) forget(r *Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.runs, r.serial)
}

func (s *seen) bucket(at spot) (bucket *[8]uint64, tag uint16) {
	const golden = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(at.from)^golden, at.nonce*golden+golden)
	hash := (high ^ low) * golden
	return &s.buckets[hash>>32&uint64(s.size-1)], uint16(hash >> 16)
}

const prefetchAtOnce = 64

// prefetch reads some payments' buckets together, so that their cache misses overlap.
//
//go:noinline
func (s *seen) prefetch(payments []chain.Payment) (unused uint64) {
	for i := range payments {
		bucket, _ := s.bucket(spotOf(&payments[i]))
		unused += bucket[0]
	}
	return unused
}

func (s *seen) find(at spot) (runEntry, bool) {
	if s.buckets == nil {
		return runEntry{}, false
	}
	bucket, tag := s.bucket(at)
	return s.search(bucket, tag, at)
}

func (s *seen) search(bucket *[8]uint64, tag uint16, at spot) (runEntry, bool) {
	for _, entry := range bucket {
		if uint16(entry) != tag {
			continue
		}
		s.mu.Lock()
		found := runEntry{s.runs[uint32(entry>>32)], int(uint16(entry >> 16))}
		s.mu.Unlock()
		if found.run != nil && found.index < found.run.Len() && spotOf(found.payment()) == at {
			return found, true
		}
	}
	return runEntry{}, false
}

// note returns the payment that came first for the same nonce, or else notes this one.
func (s *seen) note(e runEntry) (earlier runEntry, taken bool) {
	at := spotOf(e.payment())
	bucket, tag := s.bucket(at)
	if earlier, taken = s.search(bucket, tag, at); !taken {
		copy(bucket[1:], bucket[:])
		bucket[0] = uint64(e.run.serial)<<32 | uint64(e.index)<<16 | uint64(tag)
	}
	return earlier, taken
}
