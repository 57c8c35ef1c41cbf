//go:build !purego

package ledger

import "unsafe"

// fetch starts loading the cache lines that hold bytes from start on. Unlike a read it
// does not wait for them, so they arrive while the processor hashes something else.
//
//go:noescape
func fetch(start unsafe.Pointer, bytes int)
