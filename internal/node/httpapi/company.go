package httpapi

import (
	"context"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
)

const (
	// A post of fewer than smallPost payments looks for company, since checking eight signatures costs about as much as one.
	smallPost = 8
	// A party waits up to partyWait to reach fullParty payments. See journal/the-door.md.
	partyWait = 4 * time.Millisecond
	fullParty = 32
)

// parties take their turns at the workers as one source.
var parties = intake.Client{Source: "small posts", Weight: 1}

// A company submits small posts together, so that they share one check of signatures and one step of the replica. A post waits
// for others only while posts overlap, so a quiet node answers at once, and so does one whose only client posts one after another.
type company struct {
	submit func([]chain.Payment, []api.Outcome)
	lane   *lane

	mu sync.Mutex
	// open is the party that may still be joined, and working counts those that no longer may.
	open    *party
	working int
	// crowded says that the last post to come joined another.
	crowded bool
}

type party struct {
	payments []chain.Payment
	// outcomes and err may be read once done is closed.
	outcomes   []api.Outcome
	err        error
	full, done chan struct{}
}

// submitWithOthers needs at least one payment. The first post of a party does its work, whatever becomes of that post's client.
func (c *company) submitWithOthers(payments []chain.Payment, outcomes []api.Outcome) error {
	p, first, waits := c.join(payments, outcomes)
	if first == 0 {
		c.lead(p, waits)
	}
	<-p.done
	copy(outcomes, p.outcomes[first:])
	return p.err
}

// join returns where the first of the payments is in the party.
func (c *company) join(payments []chain.Payment, outcomes []api.Outcome) (p *party, first int, waits bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open = &party{full: make(chan struct{}), done: make(chan struct{})}
	}
	p, first = c.open, len(c.open.payments)
	p.payments, p.outcomes = append(p.payments, payments...), append(p.outcomes, outcomes...)
	waits = c.crowded || c.working > 0
	c.crowded = first > 0
	if len(p.payments) >= fullParty {
		close(p.full)
		c.open = nil
	}
	return p, first, waits
}

func (c *company) lead(p *party, waits bool) {
	if waits {
		select {
		case <-p.full:
		case <-time.After(partyWait):
		}
	}
	c.mu.Lock()
	if c.open == p {
		c.open = nil
	}
	c.working++
	c.mu.Unlock()

	p.err = c.lane.work(context.Background(), parties, func() error {
		c.submit(p.payments, p.outcomes)
		return nil
	})

	c.mu.Lock()
	c.working--
	c.mu.Unlock()
	close(p.done)
}
