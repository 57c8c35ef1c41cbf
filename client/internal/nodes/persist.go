package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
)

// CallsAtOnce hides the round trips of many proofs or orders.
const CallsAtOnce = 64

// A step's error says how the call goes on. Any other than these sends it to the next node.
type (
	// Halted ends the call.
	Halted struct{ error }
	// Pruned ends the call once the nodes agree that they can't tell.
	Pruned struct{ Cause error }
	// Holding says that the node has a payment, which may so pay whatever the others refuse.
	Holding struct{ Cause error }
)

var ErrSilent = errors.New("gave no answer, and may know more")

func (p Pruned) Error() string  { return p.Cause.Error() }
func (h Holding) Error() string { return h.Cause.Error() }
func (h Halted) Unwrap() error  { return h.error }

func Halt(err error) error {
	if err == nil {
		return nil
	}
	return Halted{err}
}

// Absence is how long a node that may be an archive is waited for, when the others have pruned something.
func (s *Set) Absence() time.Duration { return 4 * s.Patience }

// Persist takes a step at node after node, until one returns nil. Its error is never a Refusal, since a payment may be out.
func (s *Set) Persist(ctx context.Context, step func(node string) error) error {
	p := persistence{Set: s, step: step, began: time.Now()}
	err := Retry(ctx, func() error { return p.round(ctx) })
	if errors.Is(err, ErrRefused) {
		return fmt.Errorf("the payment is open until it expires, since a node may have kept it, but it was %w", Plain(err))
	}
	return cmp.Or(err, p.verdict)
}

// A persistence is one call of Persist.
type persistence struct {
	*Set
	step  func(node string) error
	began time.Time
	// taken says that some node has held the payment. verdict is the error that has ended the call.
	taken   bool
	verdict error
	// lacking is the error of the nodes that have pruned the answer, and others are the rest, in this round.
	lacking         Pruned
	pruners, others []string
}

// round returns nil once the call is over.
func (p *persistence) round(ctx context.Context) error {
	p.pruners, p.others = nil, slices.Clone(p.URLs)
	err := p.Sweep(ctx, func(node string) error { return p.visit(ctx, node) })
	switch {
	case err == nil:
	case len(p.others) == 0:
		p.verdict = p.lacking.Cause
	case p.taken:
		return Plain(err)
	case p.Enough(p.pruners) && time.Since(p.began) > p.Absence():
		p.verdict = fmt.Errorf("%w; %s %w", p.lacking.Cause, api.RedactList(strings.Join(p.others, ",")), ErrSilent)
	default:
		return err
	}
	return nil
}

func (p *persistence) visit(ctx context.Context, node string) error {
	err := p.step(node)
	if h, ends := errors.AsType[Halted](err); ends && ctx.Err() == nil {
		p.verdict = h.error
		return nil
	}
	if errors.As(err, &p.lacking) {
		p.pruners = append(p.pruners, node)
		p.others = slices.DeleteFunc(p.others, func(other string) bool { return other == node })
	}
	p.taken = p.taken || errors.As(err, new(Holding))
	return err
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
