package intake

import (
	"container/list"
	"context"
	"sync"
)

// Turns lets a few calls work at once. Sources with calls waiting take turns, so
// a call waits for no more of another source's than that one's weight, however many it has sent.
type Turns struct {
	mu sync.Mutex
	// free is below zero while more are working than a Resize allows.
	atOnce, free int
	// round has the queues in the order that they are served.
	round  list.List
	queues map[Source]*queue
}

type queue struct {
	source Source
	place  *list.Element
	// weight is how many turns it gets in a row, and run how many it has had.
	weight, run float64
	// waiting has a channel for each call, which is closed when its turn comes.
	waiting list.List
}

// NewTurns returns turns for atOnce calls.
func NewTurns(atOnce int) *Turns {
	return &Turns{atOnce: atOnce, free: atOnce, queues: map[Source]*queue{}}
}

// TryEnter takes a turn if one is free. Leave must follow.
func (t *Turns) TryEnter() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free <= 0 {
		return false
	}
	t.free--
	return true
}

// Busy reports that no turn is free.
func (t *Turns) Busy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.free <= 0
}

// Enter waits for a turn until ctx ends. Unless it fails, Leave must follow.
func (t *Turns) Enter(ctx context.Context, client Client) error {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return nil
	}
	source := client.Source
	q := t.queues[source]
	if q == nil {
		q = &queue{source: source, weight: client.Weight}
		q.place, t.queues[source] = t.round.PushBack(q), q
	}
	turn := make(chan struct{})
	place := q.waiting.PushBack(turn)
	t.mu.Unlock()

	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-turn:
		return nil
	default:
		t.dequeue(q, place)
		return ctx.Err()
	}
}

// Leave passes the turn to the next source.
func (t *Turns) Leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	t.serve()
}

// Resize changes how many calls work at once. Those that have a turn keep it.
func (t *Turns) Resize(atOnce int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.atOnce, t.free = atOnce, t.free+atOnce-t.atOnce
	t.serve()
}

func (t *Turns) serve() {
	for ; t.free > 0 && t.round.Len() > 0; t.free-- {
		next := t.round.Front()
		q := next.Value.(*queue)
		if q.run++; q.run >= q.weight {
			q.run = 0
			t.round.MoveToBack(next)
		}
		close(t.dequeue(q, q.waiting.Front()))
	}
}

func (t *Turns) dequeue(q *queue, place *list.Element) chan struct{} {
	turn := q.waiting.Remove(place).(chan struct{})
	if q.waiting.Len() == 0 {
		t.round.Remove(q.place)
		delete(t.queues, q.source)
	}
	return turn
}
