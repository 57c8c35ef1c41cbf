// Package live owns a running member of the anchor's group: its clock, its goroutines, and its links to the others.
package live

import (
	"context"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/wait"
)

// A Runner drives a group.Member. The member, its disk and its Machine each have a goroutine, so a disk that
// hangs stops no heartbeat. It is a group.Port, and safe for concurrent use.
type Runner struct {
	*links
	member  *group.Member
	store   *group.Store
	machine group.Machine

	events *queue[event]
	writes *queue[group.Write]
	tasks  *queue[group.Task]
	view   atomic.Pointer[view]
}

// An event runs on the member's goroutine.
type event func(m *group.Member, now time.Time)

type view struct {
	status  group.Status
	changed chan struct{}
}

// Open reads the member's disk. The keys are the anchor's, which all members hold.
func Open(cfg group.Config, keys *keyring.Ring, machine group.Machine) (*Runner, error) {
	if cfg.Rand == nil {
		var seed [32]byte
		_, _ = crand.Read(seed[:]) // documented never to fail
		cfg.Rand = rand.New(rand.NewChaCha8(seed))
	}
	member, store, err := group.Open(cfg, machine, time.Now())
	if err != nil {
		return nil, err
	}
	r := &Runner{member: member, store: store, machine: machine, events: newQueue[event](), writes: newQueue[group.Write](), tasks: newQueue[group.Task]()}
	r.links = newLinks(&passes{chainID: cfg.Chain, ring: keys}, &cfg, func(msg group.Message) {
		r.events.push(func(m *group.Member, now time.Time) { m.Receive(now, msg) })
	})
	r.view.Store(&view{member.Status(), make(chan struct{})})
	return r, nil
}

// Run returns nil when ctx ends, or the error of the disk or the Machine, or anchor.ErrTooOld. It closes the Runner.
func (r *Runner) Run(ctx context.Context) error {
	workers, running := errgroup.WithContext(ctx)
	workers.Go(func() error { return r.writes.serve(running, r.save) })
	workers.Go(func() error { return r.tasks.serve(running, r.do) })
	workers.Go(func() error { return r.awaitTooOld(running) })
	workers.Go(func() error { r.tryDials(running); return nil })
	r.decide(running)
	return errors.Join(workers.Wait(), r.Close())
}

// Close is for a Runner that will not be run.
func (r *Runner) Close() error {
	r.close()
	return r.store.Close()
}

func (r *Runner) decide(ctx context.Context) {
	ticker := time.NewTicker(group.TickEvery)
	defer ticker.Stop()
	for {
		out := r.member.Output(time.Now())
		// The Machine may look at the status as soon as it has a task.
		r.show(r.member.Status())
		for _, msg := range out.Messages {
			r.send(msg)
		}
		r.writes.push(out.Writes...)
		r.tasks.push(out.Tasks...)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			r.member.Tick(time.Now())
		case <-r.events.ready:
			for _, e := range r.events.take() {
				e(r.member, time.Now())
			}
		}
	}
}

func (r *Runner) save(writes []group.Write) error {
	if err := r.store.Save(writes); err != nil {
		return err
	}
	r.events.push(func(m *group.Member, now time.Time) { m.Saved(now, len(writes)) })
	return nil
}

func (r *Runner) do(tasks []group.Task) error {
	for _, task := range tasks {
		result, err := task.Do(r.machine)
		if err != nil {
			return err
		}
		r.events.push(func(m *group.Member, now time.Time) { m.Done(now, result) })
	}
	return nil
}

func (r *Runner) show(status group.Status) {
	old := r.view.Load()
	if status.Role == old.status.Role && status.Leader == old.status.Leader {
		r.view.Store(&view{status, old.changed})
		return
	}
	r.view.Store(&view{status, make(chan struct{})})
	close(old.changed)
}

// Status never waits.
func (r *Runner) Status() group.Status { return r.view.Load().status }

// Changed is closed when the role or the leader next changes. Call it before Status, or a change may be missed.
func (r *Runner) Changed() <-chan struct{} { return r.view.Load().changed }

// Propose implements group.Port.
func (r *Runner) Propose(turn group.Turn, command []byte) {
	r.events.push(func(m *group.Member, _ time.Time) { m.Propose(turn, command) })
}

// Read implements group.Port.
func (r *Runner) Read(turn group.Turn, read uint64) {
	r.events.push(func(m *group.Member, _ time.Time) { m.Read(turn, read) })
}

// Learn implements group.Port.
func (r *Runner) Learn(roster group.Roster) {
	r.events.push(func(m *group.Member, _ time.Time) { m.Learn(roster) })
}

// Copied implements group.Port.
func (r *Runner) Copied(version uint64) {
	r.events.push(func(m *group.Member, _ time.Time) { m.Copied(version) })
}

// Add is the member's, but takes only a member that answers, and returns once the roster has the seat.
func (r *Runner) Add(ctx context.Context, name, url string) error {
	if err := (group.Roster{Seats: []group.Seat{{Name: name, URL: url, Votes: true}}}).Check(); err != nil {
		return err
	}
	if roster := r.Status().Roster; roster.Seat(name).URL != url {
		votesAlone := !slices.ContainsFunc(roster.Seats, func(s group.Seat) bool { return s.Votes && s.Name != name })
		if err := r.find(ctx, name, url, votesAlone); err != nil {
			return err
		}
	}
	return r.change(ctx, func(m *group.Member) (bool, error) {
		return m.Status().Roster.Seat(name).URL == url, m.Add(name, url)
	})
}

// Remove is the member's, but returns once the roster lacks the seat.
func (r *Runner) Remove(ctx context.Context, name string) error {
	return r.change(ctx, func(m *group.Member) (bool, error) {
		return !m.Status().Roster.Has(name), m.Remove(name)
	})
}

// resignPatience is well over the two round trips and two writes that it takes.
const resignPatience = 2 * time.Second

// Resign returns once another member leads, so that a planned stop costs no election. It gives up if none can.
func (r *Runner) Resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, resignPatience)
	defer cancel()
	_ = r.change(ctx, func(m *group.Member) (bool, error) { // the others then elect one, as after a crash
		m.Resign()
		return m.HasResigned(), nil
	})
}

func (r *Runner) change(ctx context.Context, try func(*group.Member) (done bool, err error)) error {
	type outcome struct {
		done bool
		err  error
	}
	for tried := make(chan outcome, 1); ; _ = wait.For(ctx, group.TickEvery) {
		r.events.push(func(m *group.Member, _ time.Time) {
			var o outcome
			if o.err = ctx.Err(); o.err == nil {
				o.done, o.err = try(m)
			}
			tried <- o
		})
		select {
		case o := <-tried:
			if busy := errors.Is(o.err, group.ErrBusy); !busy && (o.done || o.err != nil) {
				return o.err
			}
		case <-ctx.Done():
			return errors.Join(group.ErrBusy, context.Cause(ctx))
		}
	}
}
