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
type spares chan []byte

// take returns an empty slice with room for at least size bytes, and for at most twice that.
func (s spares) take(size int) []byte {
	body := s.fitting(size)
	if size < leastSpareBytes {
		return make([]byte, 0, size)
	}
	if body == nil {
		body = hugepages.Make[byte](0, size+size/4)
	}
	// A cleanup can't bring memory back, and a finalizer can.
	room := cap(body)
	runtime.SetFinalizer(unsafe.SliceData(body), func(start *byte) {
		select {
		case s <- unsafe.Slice(start, room)[:0]:
		default:
		}
	})
	return body
}

// fitting drops the spares that it passes over, so none outlasts the load that needed it.
func (s spares) fitting(size int) []byte {
	for {
		select {
		case body := <-s:
			if size <= cap(body) && cap(body) <= 2*size {
				return body
			}
		default:
			return nil
		}
	}
}
