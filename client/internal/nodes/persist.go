package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/patience"
)

// CallsAtOnce hides the round trips of many proofs or orders.
const CallsAtOnce = 64

// An attempt's error says how the call goes on. Any other than these sends it to the next node.
type (
	// Halted ends the call.
	Halted struct{ error }
	// Pruned ends the call once the nodes agree that they can't tell.
	Pruned struct{ Cause error }
)

var ErrSilent = errors.New("gave no answer, and may know more")

func (p Pruned) Error() string { return p.Cause.Error() }
func (h Halted) Unwrap() error { return h.error }

func Halt(err error) error {
	if err == nil {
		return nil
	}
	return Halted{err}
}

// Absence is how long a node that may be an archive is waited for, when the others have pruned something.
func (s *Set) Absence() time.Duration { return 4 * s.Patience }

// Persist makes attempts at node after node, until one succeeds or halts, or the nodes refuse as for Sweep.
// An attempt whose node is silent goes on, while the next begins beside it. All have ended when it returns.
func Persist[T any](ctx context.Context, s *Set, attempt func(context.Context, *Turn) (T, error)) (value T, _ error) {
	type ending struct {
		*try
		value T
		err   error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	p, ended, silent := s.newPersistence(), make(chan ending, len(s.URLs)), make(chan *try)
	for {
		select {
		case <-p.due():
			t := p.begin(func(t *try) {
				select {
				case silent <- t:
				case <-running.Done():
				}
			})
			attempts.Go(func() {
				value, err := attempt(running, &t.Turn)
				ended <- ending{t, value, err}
			})
		case t := <-silent:
			switch {
			case p.leading != t || len(p.idle) == 0:
			case s.hedging.allows(t):
				p.leading = nil
			default:
				t.silence.Reset(patience.Silence / 3) // another call may soon find that only this node is silent
			}
		case e := <-ended:
			e.silence.Stop()
			if h, halts := errors.AsType[Halted](e.err); e.err == nil || halts && ctx.Err() == nil {
				// A node that was gone round can win with the next one's work, so later calls start at that.
				s.first.Store(uint64(slices.Index(s.URLs, cmp.Or(p.leading, e.try).Node)))
				return e.value, h.error
			} else if ctx.Err() == nil {
				if err := p.fail(e.try, e.err); err != nil {
					return value, err
				}
			}
		case <-ctx.Done():
			if p.leading != nil {
				s.PassOver([]string{p.leading.Node}) // or calls too short to get past one node would never reach the others
			}
			return value, fmt.Errorf("%w, after:\n%s", context.Cause(ctx), p.failures().Error())
		}
	}
}

// A persistence is the schedule of one call of Persist.
type persistence struct {
	*Set
	pace  Pace
	began time.Time
	// idle has the nodes with no attempt. None begins while the leading one lasts.
	idle    []*try
	leading *try
	// last has the error of each node's last attempt.
	last map[string]error
}

// A try is a node's turn, which may begin at a time.
type try struct {
	Turn
	at    time.Time
	pause time.Duration
	// denied says that the budget had nothing for it.
	denied bool
}

func (s *Set) newPersistence() *persistence {
	s.hedging.with(s.hedging.budget.Earn)
	p := &persistence{Set: s, pace: s.NewPace(), began: time.Now(), last: map[string]error{}}
	for _, node := range s.InTurn() {
		p.idle = append(p.idle, &try{Turn: Turn{Node: node}, at: p.began})
	}
	return p
}

func (p *persistence) due() <-chan time.Time {
	if p.leading != nil || len(p.idle) == 0 {
		return nil
	}
	return time.After(time.Until(p.idle[0].at))
}

func (p *persistence) begin(onSilence func(*try)) *try {
	t := p.idle[0]
	t.at, t.Hold, t.hedging = time.Now(), p.pace.Hold, p.hedging
	t.silence = time.AfterFunc(p.Patience, func() { onSilence(t) })
	p.idle, p.leading = p.idle[1:], t
	return t
}

// fail gives the node a pause that grows to a second, or what it has asked for. It returns an error if that ends the call.
func (p *persistence) fail(t *try, err error) error {
	if p.last[t.Node] = err; p.leading == t {
		p.leading = nil
	}
	p.pace.Waited(t.at)
	pause := min(max(2*t.pause, firstPause), time.Second)
	rest := max(pause+rand.N(pause/2), retryAfter(Overload(err)))
	stay := t.Stay
	if errors.Is(err, ErrOutstayed) {
		stay = stay.Longer()
	}
	p.idle = append(p.idle, &try{Turn: Turn{Node: t.Node, Stay: stay}, at: time.Now().Add(rest), pause: pause})
	slices.SortStableFunc(p.idle, func(a, b *try) int { return a.at.Compare(b.at) })
	return p.verdict()
}

func (p *persistence) verdict() error {
	if len(p.last) < len(p.URLs) {
		return nil
	}
	var refused refusals
	var lacking Pruned
	var pruners, others []string
	for _, node := range p.URLs {
		if refused.add(node, p.last[node]); errors.As(p.last[node], &lacking) {
			pruners = append(pruners, node)
		} else {
			others = append(others, node)
		}
	}
	switch {
	case len(others) == 0:
		return lacking.Cause
	case p.Enough(pruners) && time.Since(p.began) > p.Absence():
		return fmt.Errorf("%w; %s %w", lacking.Cause, api.RedactList(strings.Join(others, ",")), ErrSilent)
	}
	return refused.verdict(p.Set)
}

func (p *persistence) failures() (failed Failures) {
	for _, node := range p.URLs {
		if err := p.last[node]; err != nil {
			failed.Add(node, err)
		} else if !slices.ContainsFunc(p.idle, func(t *try) bool { return t.Node == node }) {
			failed.Add(node, errors.New("it has not answered yet"))
		}
	}
	return failed
}

// A Pace is how one call spares the nodes: it waits longer each time, and rests when one is busy.
type Pace struct {
	Hold    time.Duration
	Resting Rests
}

func (s *Set) NewPace() Pace { return Pace{s.Patience, Rests{}} }

// Waited notes a wait that began at some time, so that resends slow down when the cluster does.
func (p *Pace) Waited(began time.Time) {
	if time.Since(began) >= p.Hold {
		p.Hold = max(p.Hold, min(p.Hold*3/2, LongestHold))
	}
}

// NoteFailure remembers a node that has failed long after it was asked.
func (s *Set) NoteFailure(node string, asked time.Time) {
	if time.Since(asked) >= s.Patience/2 {
		s.hungAt.Store(node, time.Now())
	}
}

// Hangs reports whether a node has lately done so.
func (s *Set) Hangs(node string) bool {
	at, hung := s.hungAt.Load(node)
	return hung && time.Since(at.(time.Time)) < s.Absence()
}
