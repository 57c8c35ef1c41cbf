package httpapi

import (
	"errors"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/payments/history"
)

// vitals are the facts of a node's health that only watching it shows. Times are Unix milliseconds.
type vitals struct {
	// head is when the newest block was announced, and failed when a call last got 500.
	head, failed atomic.Int64
	// damaged lasts until a restart, as the damage does.
	damaged atomic.Bool
}

// watchHead runs until the node stops.
func (s *server) watchHead() {
	for before := s.summary(); ; {
		select {
		case <-s.stopping:
			return
		case <-before.Changed:
		}
		now := s.summary()
		if now.Height > before.Height {
			s.vitals.head.Store(time.Now().UnixMilli())
		}
		before = now
	}
}

func (v *vitals) noteFailure(err error) {
	v.failed.Store(time.Now().UnixMilli())
	if errors.Is(err, history.ErrDamaged) {
		v.damaged.Store(true)
	}
}
