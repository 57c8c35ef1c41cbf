//go:build !purego

package warm

import "unsafe"

// fetch asks for the lines in order to write them, or each first write would wait for other cores to give up their copies.
//
//go:noescape
func fetch(first unsafe.Pointer, size uintptr)
