package httpapi

import (
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	// maxBusy is how long a call waits for the ledger to reach an announced state, looking every busyPoll at first.
	maxBusy  = 2 * time.Second
	busyPoll = 2 * time.Millisecond
)

// whenSteady repeats try, for a short while, as long as the ledger is between two announced states.
// It also repeats a try that a reset came into, whose reads may be of two forks.
func (b *backend) whenSteady(c *call, try func() error) error {
	defer func(was bool) { c.repeats = was }(c.repeats)
	c.repeats = true
	var waited time.Duration
	for pause := busyPoll; ; pause = min(2*pause, maxBusy/16) {
		c.seen = b.summary()
		err := try()
		if err == nil {
			return nil
		} else if unsteady := c.checkSteady(); unsteady != nil {
			err = unsteady
		}
		if !isBusy(err) || waited >= maxBusy {
			return err
		}
		paused := time.Now()
		select {
		case <-c.seen.Changed:
		case <-time.After(pause):
		case <-b.stopping:
			return errStopping
		case <-c.r.Context().Done():
			return c.r.Context().Err()
		}
		waited += max(time.Since(paused), pause/2) // a chain that never rests must not keep a call going for good
	}
}

// checkSteady fails if what the call has read since c.seen can't be given as an answer.
func (c *call) checkSteady() error {
	switch now := c.backend.summary(); {
	case !now.Ready:
		return errNotReady
	case now.Fork != c.seen.Fork:
		return history.ErrBusy
	}
	return nil
}

// isStuck is for calls that last, since the summary stands still with the loop. New calls are refused before they get here.
func (b *backend) isStuck(ctx context.Context) bool { return b.Leased != nil && !b.Leased(ctx) }

var errNotCovered = fmt.Errorf("%w: a block came during the search", history.ErrBusy)

// checkCovered keeps an answer from naming a block that it does not claim to cover.
func checkCovered(r *chain.Receipt, covered *history.Chain) error {
	if r.Fork > covered.Fork || r.Height > covered.Height || (r.Status.Settled() && r.Height > covered.FinalHeight) {
		return errNotCovered
	}
	return nil
}
