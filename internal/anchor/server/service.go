package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/wait"
)

var errStopping = errors.New("the anchor is stopping")

// A shared service is one that the group, the clock and many requests take turns at. Slow work never holds its
// lock, but for the disk's. So whoever waits for the lock can give up, and readers of the log see only views.
type shared struct {
	// lock holds the service while it is free. It is closed once the service is.
	lock chan *service.Service
	// queue lets one caller at a time wait for the lock. The group does not queue, or a crowd would make it look like a slow disk.
	queue  chan struct{}
	latest atomic.Pointer[view]
}

type view struct {
	*service.View
	// stale is closed when there is a newer view.
	stale chan struct{}
}

func share(s *service.Service) *shared {
	sh := &shared{lock: make(chan *service.Service, 1), queue: make(chan struct{}, 1)}
	sh.latest.Store(&view{s.View(), make(chan struct{})})
	sh.lock <- s
	return sh
}

// with runs a job under the lock, unless ctx ends first.
func (sh *shared) with(ctx context.Context, job func(*service.Service) error) error {
	select {
	case <-ctx.Done():
		return errStopping
	case sh.queue <- struct{}{}:
		defer func() { <-sh.queue }()
		return sh.next(ctx, job)
	}
}

// next is with, ahead of the queue.
func (sh *shared) next(ctx context.Context, job func(*service.Service) error) error {
	select {
	case <-ctx.Done():
		return errStopping
	case s, open := <-sh.lock:
		if !open {
			return errStopping
		}
		defer func() { sh.lock <- s }()
		err := job(s)
		sh.show(s)
		return err
	}
}

// show must hold the lock.
func (sh *shared) show(s *service.Service) {
	if old, now := sh.latest.Load(), s.View(); now != old.View {
		sh.latest.Store(&view{now, make(chan struct{})})
		close(old.stale)
	}
}

func (sh *shared) close() error {
	s, open := <-sh.lock
	if !open {
		return nil
	}
	defer close(sh.lock)
	return s.Close()
}

// begin starts a call of the service, and returns the wait for its outcome and for the view that shows it.
func begin[T any](ctx context.Context, sh *shared, start func(s *service.Service, done func(T, error))) (await func() (T, error), err error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	err = sh.with(ctx, func(s *service.Service) error {
		start(s, func(value T, err error) {
			sh.show(s)
			outcomes <- outcome{value, err}
		})
		return nil
	})
	return func() (value T, err error) {
		select {
		case o := <-outcomes:
			return o.value, o.err
		case <-ctx.Done():
			return value, errStopping
		}
	}, err
}

// call is begin, and then the wait.
func call[T any](ctx context.Context, sh *shared, start func(s *service.Service, done func(T, error))) (value T, err error) {
	await, err := begin(ctx, sh, start)
	if err != nil {
		return value, err
	}
	return await()
}

// run is call for one that has no result.
func (sh *shared) run(ctx context.Context, start func(s *service.Service, done func(error))) error {
	_, err := call(ctx, sh, func(s *service.Service, done func(struct{}, error)) {
		start(s, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// await returns the first view that is ready, or else the latest once the time is up.
func (sh *shared) await(ctx context.Context, patience time.Duration, isReady func(*view) bool) *view {
	v := sh.latest.Load()
	for began := time.Now(); !isReady(v) && time.Since(began) < patience && ctx.Err() == nil; v = sh.latest.Load() {
		_ = wait.ForOr(ctx, patience-time.Since(began), v.stale)
	}
	return v
}

// fresh returns a view from after the group has confirmed that this member leads.
func (sh *shared) fresh(ctx context.Context) (*view, error) {
	err := sh.run(ctx, (*service.Service).Fresh)
	return sh.latest.Load(), err
}

// lookUp reads the service at such a moment.
func lookUp[T any](ctx context.Context, sh *shared, read func(*service.Desk) (T, error)) (T, error) {
	return call(ctx, sh, func(s *service.Service, done func(T, error)) {
		s.Fresh(func(err error) {
			if err != nil {
				done(*new(T), err)
			} else {
				done(read(s.Desk()))
			}
		})
	})
}

// keepTime lets the service do what time makes due, until ctx ends.
func (s *server) keepTime(ctx context.Context) {
	recount := rate.Sometimes{Interval: time.Second / 2}
	for {
		s.uploads.sweep()
		var rest time.Duration
		seen := s.latest.Load()
		if s.with(ctx, func(service *service.Service) error {
			rest = service.Tick()
			recount.Do(func() {
				s.builds.Store(service.Desk().Builds())
				s.distances.review(service.Signers())
			})
			return nil
		}) != nil {
			return
		}
		_ = wait.ForOr(ctx, rest, seen.stale)
	}
}

// keepReach writes the member's reach where a reboot leaves it, until ctx ends. No change of the log waits for that.
func (s *server) keepReach(ctx context.Context) {
	memory, warn := s.cfg.memory(), rate.Sometimes{Interval: time.Hour}
	var kept service.Reach
	keep := func() {
		if reach := s.latest.Load().Reach(); reach != kept {
			kept = reach
			if err := memory.KeepReach(reach); err != nil {
				warn.Do(func() { s.log.Warn(service.ReachWarning, "cause", err) })
			}
		}
	}
	defer keep()
	keep() // no rest follows this one, which is only what the machine recalls
	for ctx.Err() == nil {
		s.await(ctx, time.Hour, func(v *view) bool { return v.Reach() != kept })
		keep()
		_ = wait.For(ctx, service.KeepReachEvery)
	}
}

// machine is the shared service as the group calls it.
type machine struct{ *shared }

func (m machine) do(job func(*service.Service) error) error { return m.next(context.Background(), job) }

func get[T any](m machine, read func(*service.Service) T) (value T) {
	_ = m.do(func(s *service.Service) error { value = read(s); return nil }) // the group stops before the service does
	return value
}

func (m machine) State() []byte  { return get(m, (*service.Service).State) }
func (m machine) Length() uint64 { return get(m, (*service.Service).Length) }
func (m machine) Follow() error  { return m.do((*service.Service).Follow) }

func (m machine) Restore(state []byte) error {
	return m.do(func(s *service.Service) error { return s.Restore(state) })
}

func (m machine) Apply(command []byte) error {
	return m.do(func(s *service.Service) error { return s.Apply(command) })
}

func (m machine) Begin(id group.ID, unsure [][]byte) error {
	return m.do(func(s *service.Service) error { return s.Begin(id, unsure) })
}

func (m machine) Seat(roster group.Roster) error {
	return m.do(func(s *service.Service) error { return s.Seat(roster) })
}

func (m machine) Lead(turn group.Turn) error {
	return m.do(func(s *service.Service) error { return s.Lead(turn) })
}

func (m machine) Confirm(read uint64) error {
	return m.do(func(s *service.Service) error { return s.Confirm(read) })
}

func (m machine) Take(state, piece []byte) error {
	return m.do(func(s *service.Service) error { return s.Take(state, piece) })
}

func (m machine) Want(state []byte) []byte {
	return get(m, func(s *service.Service) []byte { return s.Want(state) })
}

func (m machine) Supply(request []byte, whole bool) []byte {
	return get(m, func(s *service.Service) []byte { return s.Supply(request, whole) })
}

func (m machine) WantGap() []byte { return get(m, (*service.Service).WantGap) }

func (m machine) FillGap(piece []byte) error {
	return m.do(func(s *service.Service) error { return s.FillGap(piece) })
}
