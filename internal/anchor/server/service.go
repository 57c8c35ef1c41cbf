package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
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
	// failed stops the server when the log can't be saved, or is not the chain's.
	failed func(error)

	clock    *steadyClock
	operator authority.Token
	readers  readers
	uploads  *uploads
	// signing is closed once the roll call has ended and the chain has begun.
	signing chan struct{}

	mu        sync.Mutex
	start     start
	noted     noted
	due       chain.Time
	authority *authority.Authority
	faults    *remote.Faults
	closed    bool
}

// A snapshot is what readers may see. It never changes.
type snapshot struct {
	// log is frozen. Its sets are not to be asked for, since that writes to a cache.
	log     *anchor.Log
	summary *anchor.Summary
	// signers is the set that signs the block after the checkpoint.
	signers    *chain.Set
	pending    *authority.Pending
	lostBefore uint64
	faults     *remote.Faults
	// signs says that the log holds this start's first entry.
	signs bool
	// stale is closed when there is a newer snapshot.
	stale chan struct{}
}

func newService(cfg Config, failed func(error)) (*service, error) {
	a, err := authority.Load(cfg.Genesis, cfg.Key, cfg.verifier, cfg.Dir)
	if errors.Is(err, authority.ErrSecondHistory) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w; if the genesis file was edited, put the original back; if the log can't be mended, move the data folder away, put back the newest backup if there is one, and start again: the validators will hand back the rest", err)
	}
	a.SetPeriod(cmp.Or(cfg.Period, anchor.DefaultPeriod))
	operator, err := a.Token(hashToken(cfg.Token), strings.HasPrefix(strings.TrimSpace(cfg.Token), youngToken))
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	s := &service{
		operator: operator,
		log:      cfg.Log, failed: failed, clock: newSteadyClock(cfg.wall), signing: make(chan struct{}), authority: a, faults: &remote.Faults{},
		start: newStart(cfg, a), readers: readers{last: map[chain.Key]poll{}, voted: map[chain.Key]time.Time{}, voteLife: max(remote.PollLife, 3*cfg.Genesis.BlockInterval)}, uploads: newUploads(),
	}
	s.latest.Store(s.snapshot())
	return s, nil
}

// A job runs under the service's lock.
type job func(a *authority.Authority, now chain.Time) error

// with runs a job that may sign, or that must not answer from an old log.
func (s *service) with(job job) error {
	return s.evenWaiting(func(a *authority.Authority, now chain.Time) error {
		if why := s.start.waiting(now); why != "" {
			return api.Refuse(api.CodeNotReady, "the anchor is waiting for %s", why)
		}
		return job(a, now)
	})
}

// evenWaiting reads the clock only once it holds the lock and starts any epoch
// that is due, so no queue of requests delays a deadline.
func (s *service) evenWaiting(job job) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errStopping
	}
	if step := s.clock.settle(); step != 0 {
		s.authority.ClockSet(step)
		s.log.Warn("the clock was set; the epoch keeps its length", "by", step)
	}
	now := chain.TimeOf(s.clock.now())
	err := s.tick(now)
	if err == nil {
		s.publish()
		err = job(s.authority, now)
		err = cmp.Or(s.authority.Err(), err)
		s.publish()
	}
	if errors.Is(err, authority.ErrStorage) || errors.Is(err, authority.ErrSecondHistory) {
		s.failed(err)
	}
	return err
}

func (s *service) tick(now chain.Time) (err error) {
	if !s.start.over {
		if err := s.goOnStarting(now); err != nil || !s.start.over {
			return err
		}
		if err := s.resume(now); err != nil {
			return err
		}
	}
	if err := s.confirm(now); err != nil {
		return err
	}
	if s.due, err = s.authority.Tick(now); err != nil {
		return err
	}
	return s.passLostReset(now)
}

func (s *service) snapshot() *snapshot {
	log := s.authority.Log()
	return &snapshot{
		log: log.Frozen(), signers: log.SetAt(log.Required()), pending: s.authority.Pending(), signs: s.start.over,
		summary: s.authority.Summary(), lostBefore: s.authority.LostBefore(), faults: s.faults, stale: make(chan struct{}),
	}
}

func (s *service) publish() {
	log, old := s.authority.Log(), s.latest.Load()
	if log.Len() == old.log.Len() && s.faults == old.faults && s.authority.Pending() == old.pending && s.authority.LostBefore() == old.lostBefore {
		return
	}
	s.latest.Store(s.snapshot())
	close(old.stale)
	if checkpoint := log.Checkpoint(); checkpoint.Fork != old.log.Checkpoint().Fork && s.start.over {
		s.log.Info("fork block anchored", "fork", checkpoint.Fork, "checkpoint", checkpoint.Height)
	}
	if log.Fork() != old.log.Fork() && s.start.over {
		s.log.Warn("a new fork is required", "required_fork", log.Fork(),
			"checkpoint", log.Checkpoint().Height, "overdue", log.Required()-log.Checkpoint().Cursor)
	}
}

// keepTime starts each epoch when it is due, until ctx ends.
func (s *service) keepTime(ctx context.Context) {
	for ctx.Err() == nil {
		s.uploads.sweep()
		s.readers.sweep(s.latest.Load().signers)
		left := startPoll
		if err := s.evenWaiting(func(_ *authority.Authority, now chain.Time) error {
			if s.start.over {
				left = s.due.Sub(now)
				s.endAlone()
				s.sayWhyStalled()
			} else {
				s.sayWhyWaiting(now)
			}
			return nil
		}); err != nil {
			return
		}
		// Waking each second shows how long the wall clock has stayed where it is.
		_ = wait.For(ctx, min(left, time.Second))
	}
}

func (s *service) setFaults(faults *remote.Faults) error {
	return s.evenWaiting(s.unlessRevoked(func(*authority.Authority, chain.Time) error {
		s.faults = faults
		s.log.Info("simulated faults replaced", "hold_proofs", faults.HoldProofs, "lagged_readers", len(faults.Lag))
		return nil
	}))
}

func (s *service) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return s.authority.Close()
}
