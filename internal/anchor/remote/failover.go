package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	// electionPatience is how long a call outlasts members that know no leader.
	electionPatience = 4 * time.Second
	askAgainAfter    = 200 * time.Millisecond
	// askAnywayAfter takes its place while lines will tell of the next leader. Calls that were repeated meanwhile would slow its election.
	askAnywayAfter = time.Second
)

// An attempt sends one call to one member. An error that is a ruling ends the call as an answer does.
type attempt func(ctx context.Context, m *member) (answer any, err error)

// A ruling is a refusal that every member would give.
type ruling struct{ error }

func (r ruling) Unwrap() error { return r.error }

// lockedOut is a refusal of an API key, which each member checks against a file of its own.
type lockedOut struct{ error }

func isLockedOut(err error) bool {
	_, locked := errors.AsType[lockedOut](err)
	return locked
}

func settles(err error) bool {
	_, ruled := errors.AsType[ruling](err)
	return err == nil || ruled
}

// A report is news of one member's part in a call: it has begun an attempt, ended one, or been overtaken at a probe.
type report struct {
	member           *member
	ended, overtaken bool
	answer           any
	err              error
}

// A sweep takes one call to more members as those before fail or fall silent, and the first answer wins.
// It never gives up an open attempt for another, so a wrong guess of silence costs only a second copy.
type sweep struct {
	*members
	try     attempt
	began   time.Time
	reports chan report
	// failures has every member that has been asked. The error is nil while its attempt is open.
	failures map[*member]error
}

func (g *members) sweep(ctx context.Context, try attempt) (any, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &sweep{members: g, try: try, began: time.Now(), reports: make(chan report), failures: map[*member]error{}}
	first, last := g.current.Load(), map[*member]error{}
	s.widen(ctx, first)
	for {
		var r report
		select {
		case r = <-s.reports:
		case <-ctx.Done():
			return nil, s.giveUp(ctx, first, last)
		}
		switch {
		case r.overtaken:
			s.askAll(ctx, r.member)
		case !r.ended:
			s.failures[r.member] = nil
		case settles(r.err):
			if r.member != first || last[first] != nil {
				g.current.Store(r.member)
			}
			return r.answer, r.member.explain(r.err)
		case ctx.Err() == nil:
			if last[r.member] == nil {
				g.passOver(r.member)
			}
			s.failures[r.member], last[r.member] = r.err, r.err
			s.widen(ctx, r.member)
			if s.isHopeless() {
				return nil, g.explain(s.failures)
			}
		}
	}
}

// giveUp passes over a member that has used up the caller's time, or calls that are short would never reach the others.
func (s *sweep) giveUp(ctx context.Context, first *member, last map[*member]error) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && s.failures[first] == nil {
		s.passOver(first)
	}
	for m := range s.failures {
		if s.failures[m] = context.Cause(ctx); last[m] != nil {
			s.failures[m] = fmt.Errorf("%w, after %w", context.Cause(ctx), last[m])
		}
	}
	return s.explain(s.failures)
}

// widen asks the first member from m on that has not been asked.
func (s *sweep) widen(ctx context.Context, m *member) {
	for range s.all {
		if _, asked := s.failures[m]; !asked {
			s.failures[m] = nil
			go s.ask(ctx, m)
			return
		}
		m = s.after(m)
	}
}

// askAll follows a member's silence. Any of the others may be the next leader, even one that has failed this call, unless a line has named that.
func (s *sweep) askAll(ctx context.Context, silent *member) {
	hopeful := s.all
	if leader := s.leader.Load(); leader != nil && leader != silent {
		hopeful = []*member{leader}
	}
	for _, m := range hopeful {
		if err, asked := s.failures[m]; !asked || (err != nil && !s.awaitsLeader(err)) {
			s.failures[m] = nil
			go s.ask(ctx, m)
		}
	}
}

func (s *sweep) isHopeless() bool {
	failures := slices.Collect(maps.Values(s.failures))
	return !slices.Contains(failures, nil) && (time.Since(s.began) >= electionPatience || !slices.ContainsFunc(failures, s.awaitsLeader))
}

// awaitsLeader is false for a lone anchor that is starting, whose caller should hear that at once.
func (s *sweep) awaitsLeader(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeNotReady && (len(s.all) > 1 || refusal.RetryAfterMS > 0)
}

// ask runs beside the sweep, and asks one member for as long as that awaits a leader.
func (s *sweep) ask(ctx context.Context, m *member) {
	for {
		elected := m.elected.next()
		answer, err := s.watch(ctx, m)
		s.tell(ctx, report{member: m, ended: true, answer: answer, err: err})
		rest := max(askAgainAfter, time.Since(s.began)/8)
		if s.electing.Load() {
			rest = askAnywayAfter
		}
		if !s.awaitsLeader(err) || wait.ForOr(ctx, wait.Jitter(rest), elected) != nil {
			return
		}
		s.tell(ctx, report{member: m})
	}
}

// watch makes one attempt, and reports if the member falls silent meanwhile.
func (s *sweep) watch(ctx context.Context, m *member) (any, error) {
	open, end := context.WithCancel(ctx)
	defer end()
	if len(s.all) > 1 {
		go func() {
			if s.awaitSilence(open, m) {
				s.tell(ctx, report{member: m, overtaken: true})
			}
		}()
	}
	return s.try(open, m)
}

func (s *sweep) tell(ctx context.Context, r report) {
	select {
	case s.reports <- r:
	case <-ctx.Done():
	}
}

func (g *members) explain(failures map[*member]error) (all error) {
	if err := g.refusedByHalf(failures); err != nil {
		return err
	}
	if first, locked := errors.AsType[lockedOut](failures[g.all[0]]); locked && !slices.ContainsFunc(g.all, func(m *member) bool { return !isLockedOut(failures[m]) }) {
		return g.all[0].explain(ruling(first))
	}
	for _, m := range g.all {
		if err := m.explain(failures[m]); all == nil {
			all = err
		} else if err != nil {
			all = fmt.Errorf("%w; %w", all, err)
		}
	}
	return all
}

// explain names only the host, since the rest of a URL may be secret.
func (m *member) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("anchor %s: %w", api.Redact(m.url), err)
}
