package store

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"harbor.example/kestrel/internal/base/hugepages"
)

const (
	// leastSpareBytes is the size from which the heap seldom has a gap whose pages are still in memory.
	leastSpareBytes = 2 << 20
	mostSpares      = 2
)

// spares hand a draft the memory of an earlier batch's body, which needs neither clearing nor fresh pages
// (journal/cpu-per-payment.md). Many may hold a batch, so only the collector can say when its body is free.
type spares struct {
	free *freeBodies
	// peak is about the largest size taken lately. Bodies are made for that, since batches
	// swing in size just when the machine is full, and each must then fit another's memory.
	peak int
}

// freeBodies is no channel, since a finalizer that sends on one from a synctest bubble crashes the process.
type freeBodies struct {
	sync.Mutex
	list [][]byte
}

func newSpares() spares { return spares{free: new(freeBodies)} }

// take returns an empty slice with room for at least size bytes. Only the Ledger lane calls it.
func (s *spares) take(size int) []byte {
	s.peak = max(size, s.peak-s.peak/8)
	if size < leastSpareBytes {
		s.fitting(0)
		return make([]byte, 0, size)
	}
	body := s.fitting(size)
	if body == nil {
		body = hugepages.Make[byte](0, max(size+size/4, s.peak))
	}
	// A cleanup can't bring memory back, and a finalizer can.
	room, free := cap(body), s.free
	runtime.SetFinalizer(unsafe.SliceData(body), func(start *byte) {
		free.Lock()
		defer free.Unlock()
		if len(free.list) < mostSpares {
			free.list = append(free.list, unsafe.Slice(start, room)[:0])
		}
	})
	return body
}

// fitting drops the spares that it passes over, so none outlasts the load that needed it. None fits a size of 0.
func (s *spares) fitting(size int) []byte {
	s.free.Lock()
	defer s.free.Unlock()
	for len(s.free.list) > 0 {
		body := s.free.list[0]
		s.free.list = slices.Delete(s.free.list, 0, 1)
		if 0 < size && size <= cap(body) && cap(body) <= 2*s.peak {
			return body
		}
	}
	return nil
}
