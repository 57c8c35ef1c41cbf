package store

import (
	"runtime"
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
	free chan []byte
	// peak is about the largest size taken lately. Bodies are made for that, since batches
	// swing in size just when the machine is full, and each must then fit another's memory.
	peak int
}

func newSpares() spares { return spares{free: make(chan []byte, mostSpares)} }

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
		select {
		case free <- unsafe.Slice(start, room)[:0]:
		default:
		}
	})
	return body
}

// fitting drops the spares that it passes over, so none outlasts the load that needed it. None fits a size of 0.
func (s *spares) fitting(size int) []byte {
	for {
		select {
		case body := <-s.free:
			if 0 < size && size <= cap(body) && cap(body) <= 2*s.peak {
				return body
			}
		default:
			return nil
		}
	}
}
