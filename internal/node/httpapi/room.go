package httpapi

import (
	"container/list"
	"sync"
	"time"

	"harbor.example/kestrel/internal/payments/history"
)

// A room holds the calls that wait for the chain. When the chain changes, one goroutine looks for them all and wakes
// only those with news, since waking a call costs many times what looking does.
type room struct {
	mu    sync.Mutex
	seats list.List
}

// A seat is one call's place in the room.
type seat struct {
	place *list.Element
	woken chan struct{}
	// mu keeps the call from leaving while hasNews runs, so hasNews may write to the call's variables.
	mu sync.Mutex
	// hasNews is nil once the call is woken or has left.
	hasNews func(now *history.Chain) bool
}

// enter seats a call, which must leave. If the chain changed after the call last looked, the room may not look for it.
func (r *room) enter(hasNews func(now *history.Chain) bool) *seat {
	s := &seat{woken: make(chan struct{}), hasNews: hasNews}
	r.mu.Lock()
	defer r.mu.Unlock()
	s.place = r.seats.PushBack(s) // those who have waited longest are answered first
	return s
}

func (r *room) leave(s *seat) {
	r.mu.Lock()
	r.seats.Remove(s.place)
	r.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasNews = nil
}

// attend looks after every change, and at each heartbeat, until stopping is closed.
func (r *room) attend(summary func() history.Chain, isStuck func() bool, stopping <-chan struct{}) {
	var seats []*seat
	for beat, stuck := time.Tick(heartbeat), false; ; {
		now := summary()
		now.Ready, stuck = now.Ready && !stuck, false
		seats = r.appendSeats(seats[:0])
		for _, s := range seats {
			s.look(&now)
		}
		clear(seats)
		select {
		case <-now.Changed:
		case <-beat:
			stuck = isStuck()
		case <-stopping:
			return
		}
	}
}

func (r *room) appendSeats(seats []*seat) []*seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	for place := r.seats.Front(); place != nil; place = place.Next() {
		seats = append(seats, place.Value.(*seat))
	}
	return seats
}

func (s *seat) look(now *history.Chain) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasNews != nil && s.hasNews(now) {
		s.hasNews = nil
		close(s.woken)
	}
}
