// Package warm brings memory into the processor's cache ahead of its use. In a loop over many values the
// misses overlap, and each costs a twentieth of one that is waited for (journal/400000-posts.md).
package warm

import "unsafe"

const cacheLine = 64

// Value fetches a value's cache lines, unless it is nil. It needs no lock, since it uses nothing in them.
func Value[T any](value *T) {
	if value != nil {
		fetch(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// New is new, but also takes the page faults of memory that is fresh from the kernel, which new leaves to the first write.
func New[T any]() *T {
	value := new(T)
	zero(bytesOf(value))
	return value
}

// zero must not be inlined, or the compiler would see that it changes nothing.
//
//go:noinline
func zero(bytes []byte) { clear(bytes) }

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
