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

// openParty is the source under which a party that did not fill takes its turn. Only one is open, so it has no queue.
var openParty = intake.Client{Source: "small posts", Weight: 1}

// A company submits small posts together, so that they share one check of signatures and one step of the replica. A post waits
// for others only while posts overlap, so a quiet node answers at once, and so does one whose only client posts one after another.
//
// A post joins in its own source's turn at the workers, and the one that fills a party submits it in that turn. So posts
// queue only under their own names.
type company struct {
	submit func([]chain.Payment, []api.Outcome)
	lane   *lane

	mu sync.Mutex
	// open is the party that may still be joined.
	open *party
	// crowded says that the last post to come joined another.
	crowded bool
}

type party struct {
	payments []chain.Payment
	// outcomes and err may be read once done is closed.
	outcomes []api.Outcome
	err      error
	done     chan struct{}
	// whileOpen ends when it is closed.
	whileOpen context.Context
	close     context.CancelFunc
}

// join needs a worker, and at least one payment. The caller must then call wait with none, whatever becomes of its client.
func (c *company) join(payments []chain.Payment, outcomes []api.Outcome) (wait func() error) {
	c.mu.Lock()
	if c.open == nil {
		c.open = &party{done: make(chan struct{})}
		c.open.whileOpen, c.open.close = context.WithCancel(context.Background())
	}
	p, first := c.open, len(c.open.payments)
	p.payments, p.outcomes = append(p.payments, payments...), append(p.outcomes, outcomes...)
	full, waits := len(p.payments) >= fullParty, c.crowded
	c.crowded = first > 0
	if full {
		c.open = nil
	}
	c.mu.Unlock()
	if full {
		c.end(p, nil)
	}
	return func() error {
		if first == 0 {
			c.lead(p, waits)
		}
		<-p.done
		copy(outcomes, p.outcomes[first:])
		return p.err
	}
}

// lead submits a party that nobody fills in time.
func (c *company) lead(p *party, waits bool) {
	if waits {
		select {
		case <-p.whileOpen.Done():
			return
		case <-time.After(partyWait):
		}
	}
	endIfOpen := func(err error) error {
		c.mu.Lock()
		open := c.open == p
		if open {
			c.open = nil
		}
		c.mu.Unlock()
		if open {
			c.end(p, err)
		}
		return nil
	}
	if err := c.lane.work(p.whileOpen, openParty, func() error { return endIfOpen(nil) }); err != nil {
		_ = endIfOpen(err)
	}
}

func (c *company) end(p *party, err error) {
	p.close()
	if p.err = err; err == nil {
		c.submit(p.payments, p.outcomes)
	}
	close(p.done)
}
