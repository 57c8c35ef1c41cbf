// Package hugepages asks Linux to back large arrays with pages of 2 MiB. Random reads then
// spend less on finding their page, and filling an array takes fewer faults (journal/cpu-per-payment.md).
package hugepages

import "unsafe"

// Make is make for a slice that is large, or one of many that together are. The advice covers every huge page that it touches.
func Make[T any](length, capacity int) []T {
	const leastBytes = 256 << 10
	slice := make([]T, length, capacity)
	if bytes := uintptr(capacity) * unsafe.Sizeof(*new(T)); bytes >= leastBytes {
		advise(unsafe.Pointer(unsafe.SliceData(slice)), bytes)
	}
	return slice
}
