package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
)

// callsAtOnce hides the round trips of many proofs or orders.
const callsAtOnce = 64

// A step's error says how the call goes on. Any other than these sends it to the next node.
type (
	// halted ends the call.
	halted struct{ error }
	// pruned ends the call once the nodes agree that they can't tell.
	pruned struct{ error }
	// holding says that the node has a payment, which may so pay whatever the others refuse.
	holding struct{ error }
)

var errSilent = errors.New("gave no answer, and may know more")

func (h halted) Unwrap() error { return h.error }

func halt(err error) error {
	if err == nil {
		return nil
	}
	return halted{err}
}

// absence is how long a node that may be an archive is waited for, when the others have pruned something.
func (c *Client) absence() time.Duration { return 4 * c.patience }

// persist takes a step at node after node, until one returns nil. Its error is never a Refusal, since a payment may be out.
func (c *Client) persist(ctx context.Context, step func(node string) error) error {
	var verdict error
	began, taken := time.Now(), false
	err := retry(ctx, func() error {
		var lacking pruned
		others := slices.Clone(c.nodes)
		err := c.sweep(ctx, func(node string) error {
			err := step(node)
			if h, ends := errors.AsType[halted](err); ends && ctx.Err() == nil {
				verdict = h.error
				return nil
			}
			if errors.As(err, &lacking) {
				others = slices.DeleteFunc(others, func(other string) bool { return other == node })
			}
			taken = taken || errors.As(err, new(holding))
			return err
		})
		switch {
		case err == nil:
		case len(others) == 0:
			verdict, err = lacking.error, nil
		case len(c.nodes)-len(others) >= c.witnesses && time.Since(began) > c.absence() && !taken:
			verdict, err = fmt.Errorf("%w; %s %w", lacking.error, api.RedactList(strings.Join(others, ",")), errSilent), nil
		case taken:
			return plain(err)
		}
		return err
	})
	if errors.Is(err, errRefused) {
		return fmt.Errorf("the payment is open until it expires, since a node may have kept it, but it was %w", plain(err))
	} else if err != nil {
		return err
	}
	return verdict
}

// A pace is how one call spares the nodes: it waits longer each time, and rests when one is busy.
type pace struct {
	hold    time.Duration
	resting rests
}

func (c *Client) newPace() pace { return pace{c.patience, rests{}} }

// waited notes a wait that began at some time, so that resends slow down when the cluster does.
func (p *pace) waited(began time.Time) {
	if time.Since(began) >= p.hold {
		p.hold = max(p.hold, min(p.hold*3/2, longestHold))
	}
}
