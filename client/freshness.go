package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A position orders blocks. Every block of a fork is later than all of the forks before it.
type position struct {
	fork   chain.Fork
	height chain.Height
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.fork, other.fork), cmp.Compare(p.height, other.height))
}

func headOf(covers api.Coverage) position { return position{covers.Fork, covers.Height} }

// A floor is how far the chain is known to have come. An answer from below it is stale.
type floor struct {
	head  position
	final chain.Height
}

func (f *floor) raise(head position, final chain.Height) {
	if head.compare(f.head) > 0 {
		f.head = head
	}
	f.final = max(f.final, final)
}

// check returns why an answer can't be taken for the present state, if it can't.
func (f floor) check(covers api.Coverage) error {
	switch {
	case covers.CutOff:
		return errCutOff
	case headOf(covers).compare(f.head) < 0:
		return fmt.Errorf("it is behind: it has not reached block %d of fork %d", f.head.height, f.head.fork)
	case covers.FinalHeight < f.final:
		return fmt.Errorf("it is behind: block %d is anchored, and not yet final there", f.final)
	}
	return nil
}

var errCutOff = errors.New("it is cut off from the validators, so what it knows may be stale")

// proven is the floor that follows from the proofs which a client has checked.
type proven struct {
	mu    sync.Mutex
	floor floor
}

func (p *proven) note(block *chain.Header, anchored bool) {
	var final chain.Height
	if anchored {
		final = block.Height
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.floor.raise(position{block.Fork, block.Height}, final)
}

func (p *proven) now() floor {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.floor
}

// grace is how long a second opinion is waited for. It is far over a round trip, and keeps one that hangs cheap.
func (c *Client) grace() time.Duration { return c.patience / 6 }

// floorNow adds the anchor's checkpoint to what proofs have shown. The anchor's word needs no signature
// here, since it can only make the client ask for more. Reads must go on while the anchor is down.
func (c *Client) floorNow(ctx context.Context) floor {
	known := c.proven.now()
	ctx, cancel := context.WithTimeout(ctx, c.grace())
	defer cancel()
	if status, err := c.anchor.Status(ctx); err == nil && status.ChainID == c.ChainID() {
		known.raise(position{status.Fork, status.Checkpoint.Height}, status.Checkpoint.Height)
	}
	return known
}
