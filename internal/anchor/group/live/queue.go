package live

import (
	"context"
	"sync"
)

// A queue never makes a sender wait. Raft's windows bound what can pile up behind a disk.
type queue[T any] struct {
	ready chan struct{}
	mu    sync.Mutex
	items []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, items...)
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *queue[T]) take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items
}

// serve hands over all that waits, until ctx ends or that fails.
func (q *queue[T]) serve(ctx context.Context, handle func([]T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.ready:
			if err := handle(q.take()); err != nil {
				return err
			}
		}
	}
}
