// Package disk owns files: the few operations that storage needs, on a real
// folder or on a simulated one that can lose power.
package disk

import "io"

// A Dir is a flat folder. It is safe for concurrent use, and a call that
// changes its names is durable when it returns.
type Dir interface {
	// Open opens a file to read and write, and creates it if it is missing.
	Open(name string) (File, error)
	// List returns the names in order.
	List() ([]string, error)
	Rename(from, to string) error
	// Remove unlinks a file. Handles that are open go on working.
	Remove(name string) error
}

// A File's writes may be lost or torn until Sync returns, except that an
// overwrite within its first 512 bytes happens whole or not at all.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// Expect says that some bytes will soon be read. It does not wait, so the disk can fetch many at once.
	Expect(offset, size int64)
}
