package store

import (
	"io"
	"sync/atomic"
)

// effort tells a long job from one that hangs. Only the disk can hang, so work on memory counts for as long as it lasts.
type effort struct {
	running atomic.Int32
	begun   atomic.Bool
}

func (e *effort) begin() {
	e.running.Add(1)
	e.begun.Store(true)
}

func (e *effort) end() { e.running.Add(-1) }

// Laboured reports that the store has worked on loading a state, or on executing stored batches again, since the last call.
func (b *Store) Laboured() bool { return b.effort.begun.Swap(false) || b.effort.running.Load() > 0 }

// A pausingReader is for use between begin and end.
type pausingReader struct {
	io.Reader
	effort *effort
}

func (r pausingReader) Read(p []byte) (int, error) {
	r.effort.end()
	defer r.effort.begin()
	return r.Reader.Read(p)
}
