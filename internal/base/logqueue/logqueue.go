// Package logqueue keeps a server from waiting for whatever reads its log.
package logqueue

import (
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	maxBytes = 1 << 20
	// flushPatience is how long a reader that has stalled may put off an exit.
	flushPatience = time.Second
)

// A Queue is a writer of whole lines that never waits. It drops those that find it full.
type Queue struct {
	out       io.Writer
	newLogger func(io.Writer) *slog.Logger

	mu             sync.Mutex
	lines          [][]byte
	bytes, dropped int
	// drained is nil while nothing is being written, and is closed when that is so again.
	drained chan struct{}
}

// New returns a queue before out. newLogger gives the form in which it says how many lines it has dropped.
func New(out io.Writer, newLogger func(io.Writer) *slog.Logger) *Queue {
	return &Queue{out: out, newLogger: newLogger}
}

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxBytes {
		q.dropped++
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, slices.Clone(line)), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines, dropped := q.take(); len(lines) > 0; lines, dropped = q.take() {
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere left to report a failure
		}
		if dropped > 0 {
			q.newLogger(q.out).Error("lines were dropped, since nothing was reading this log", "lines", dropped)
		}
	}
}

func (q *Queue) take() (lines [][]byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, dropped, q.lines, q.bytes, q.dropped = q.lines, q.dropped, nil, 0, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, dropped
}

// Flush waits a moment for the lines to be read.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushPatience):
		}
	}
}

// Open returns a logger that never waits for out, and the Flush to call before an exit.
func Open(out io.Writer, newLogger func(io.Writer) *slog.Logger) (log *slog.Logger, flush func()) {
	q := New(out, newLogger)
	return newLogger(q), q.Flush
}
