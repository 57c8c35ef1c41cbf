package server

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
)

var errStopping = errors.New("the anchor is stopping")

// A service gives the Authority a clock and lets many requests share it. Slow
// work never holds its lock: proofs are checked on a frozen copy of the log, and
// readers of the log see only snapshots.
type service struct {
	log    *slog.Logger
	latest atomic.Pointer[snapshot]
	// failed stops the server when the log can't be saved.
	failed func(error)

	mu        sync.Mutex
	authority *authority.Authority
	faults    *remote.Faults
	closed    bool
}

// A snapshot is what readers may see. It never changes.
type snapshot struct {
	entries []anchor.Entry
	fork    chain.Fork
	faults  *remote.Faults
	// stale is closed when there is a newer snapshot.
	stale chan struct{}
}

func newService(authority *authority.Authority, log *slog.Logger, failed func(error)) *service {
	s := &service{log: log, failed: failed, authority: authority, faults: &remote.Faults{}}
	s.latest.Store(s.snapshot())
	return s
}

// with runs job under the lock. It reads the clock only once it holds the lock
// and starts any epoch that is due, so no queue of requests delays a deadline.
func (s *service) with(job func(a *authority.Authority, now chain.Time) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errStopping
	}
	now := chain.TimeOf(time.Now())
	_, err := s.authority.Tick(now)
	if err == nil {
		s.publish()
		err = job(s.authority, now)
		s.publish()
	}
	if errors.Is(err, authority.ErrStorage) {
		s.failed(err)
	}
	return err
}

func (s *service) snapshot() *snapshot {
	log := s.authority.Log()
	return &snapshot{entries: log.Entries(0, math.MaxInt), fork: log.Fork(), faults: s.faults, stale: make(chan struct{})}
}

func (s *service) publish() {
	log, old := s.authority.Log(), s.latest.Load()
	if log.Len() == uint64(len(old.entries)) && s.faults == old.faults {
		return
	}
	s.latest.Store(s.snapshot())
	close(old.stale)
	if log.Fork() != old.fork {
		s.log.Warn("a registration missed its deadline", "required_fork", log.Fork(),
			"checkpoint", log.Checkpoint().Height, "overdue", log.Required()-log.Checkpoint().Cursor)
	}
}

// keepTime starts each epoch when it is due, until ctx ends.
func (s *service) keepTime(ctx context.Context) {
	for ctx.Err() == nil {
		var left time.Duration
		if err := s.with(func(a *authority.Authority, _ chain.Time) error {
			left = time.Until(time.UnixMilli(int64(a.Log().Epoch().Ends)))
			return nil
		}); err != nil {
			return
		}
		// Epochs follow the wall clock, which can be set while a timer runs.
		_ = wait.For(ctx, min(left, time.Second))
	}
}

func (s *service) setFaults(faults *remote.Faults) error {
	return s.with(func(*authority.Authority, chain.Time) error {
		s.faults = faults
		s.log.Info("simulated faults replaced", "hold_proofs", faults.HoldProofs, "lagged_readers", len(faults.Lag))
		return nil
	})
}

func (s *service) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return s.authority.Close()
}
