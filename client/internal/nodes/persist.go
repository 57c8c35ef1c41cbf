package nodes

import (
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

// absence is how long a node that may be an archive is waited for, when the others have pruned something.
func (s *Set) absence() time.Duration { return 4 * s.Patience }

// Persist takes a step at node after node, until one returns nil. Its error is never a Refusal, since a payment may be out.
func (s *Set) Persist(ctx context.Context, step func(node string) error) error {
	var verdict error
	began, taken := time.Now(), false
	err := Retry(ctx, func() error {
		var lacking Pruned
		others := slices.Clone(s.URLs)
		err := s.Sweep(ctx, func(node string) error {
			err := step(node)
			if h, ends := errors.AsType[Halted](err); ends && ctx.Err() == nil {
				verdict = h.error
				return nil
			}
			if errors.As(err, &lacking) {
				others = slices.DeleteFunc(others, func(other string) bool { return other == node })
			}
			taken = taken || errors.As(err, new(Holding))
			return err
		})
		switch {
		case err == nil:
		case len(others) == 0:
			verdict, err = lacking.Cause, nil
		case len(s.URLs)-len(others) >= s.Witnesses && time.Since(began) > s.absence() && !taken:
			verdict, err = fmt.Errorf("%w; %s %w", lacking.Cause, api.RedactList(strings.Join(others, ",")), ErrSilent), nil
		case taken:
			return Plain(err)
		}
		return err
	})
	if errors.Is(err, ErrRefused) {
		return fmt.Errorf("the payment is open until it expires, since a node may have kept it, but it was %w", Plain(err))
	} else if err != nil {
		return err
	}
	return verdict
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
