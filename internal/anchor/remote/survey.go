package remote

import (
	"context"
	"fmt"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/keys"
)

const (
	// surveyPatience is how long a silent member can hold up a caller. Its answer counts whenever it comes.
	surveyPatience = time.Second
	// mostRetired bounds what a thief can have a reader remember, by handing over among keys of its own.
	mostRetired = 16 * anchor.MaxHandovers
)

// Retirements are the keys that a reader has seen sign a hand-over. That ends a key even if a thief has named the next.
// The zero value is empty, and safe for concurrent use.
type Retirements struct {
	// Published, if set, is a key that the anchor is known to have had. It retires every line that lacks it.
	Published *chain.Key

	mu   sync.Mutex
	keys map[retirement]bool
}

type retirement struct {
	chainID chain.Hash
	key     chain.Key
}

// Hear takes anyone's list of the hand-overs since genesis, and returns the keys that it leads to.
func (r *Retirements) Hear(known anchor.Keys, shown []chain.Handover) (anchor.Keys, error) {
	line, err := known.Follow(keys.Verifier{}, shown)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.keys == nil {
		r.keys = map[retirement]bool{}
	}
	for i, key := range line.All()[len(known.Handovers):len(line.Handovers)] {
		if i == 0 || len(r.keys) < mostRetired {
			r.keys[retirement{line.ChainID, key}] = true
		}
	}
	return line, err
}

// Outdate reports that the newest of some keys is retired.
func (r *Retirements) Outdate(k anchor.Keys) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keys[retirement{k.ChainID, k.Current()}] || r.rulesOut(k)
}

func (r *Retirements) rulesOut(k anchor.Keys) bool { return r.Published != nil && !k.Has(*r.Published) }

// A showing is what a member last said of its key.
type showing struct {
	anchor.Keys
	signs bool
}

// Survey asks every member for its key, since one URL may lead to a stolen or forgotten home. Later calls pass over
// a member whose key is retired or disputed. It waits only briefly for one that is silent.
func (c *Client) Survey(ctx context.Context) {
	_, all := c.StartSurvey(ctx)
	<-all
}

// StartSurvey is Survey with no wait. Its results are closed once half, and all, have answered, failed or had their time.
func (c *Client) StartSurvey(ctx context.Context) (half, all <-chan struct{}) {
	count := len(c.members.all)
	whole, endWhole := context.WithTimeout(ctx, surveyPatience)
	part, endPart := context.WithCancel(whole)
	go func() {
		defer endWhole()
		defer endPart()
		if count == 1 {
			return
		}
		ended := make(chan struct{})
		for _, m := range c.members.all {
			go func() { c.askForKey(ctx, m); ended <- struct{}{} }()
		}
		for i := range count {
			if <-ended; 2*(i+1) >= count {
				endPart()
			}
		}
	}()
	return part.Done(), whole.Done()
}

func (c *Client) askForKey(ctx context.Context, m *member) {
	var status Status
	if c.attempt(ctx, m, &call{path: "/v1/status", timeout: probeTimeout}, &status) != nil {
		return
	}
	if line, err := c.Retired.Hear(anchor.Keys{ChainID: status.ChainID, First: status.FirstKey}, status.Handovers); err == nil {
		m.shown.Store(&showing{line, status.Waiting == ""})
	}
}

// Knows takes the keys of the caller's own log, which no member can dispute.
func (c *Client) Knows(own anchor.Keys) {
	if known := c.known.Load(); known == nil || known.Current() != own.Current() {
		c.known.Store(new(own))
	}
}

// vet asks again before it refuses a member, which may only have been behind.
func (c *Client) vet(ctx context.Context, m *member) error {
	if c.doubt(m) == nil {
		return nil
	}
	c.askForKey(ctx, m)
	if err := c.doubt(m); err != nil {
		return fmt.Errorf("its answers are %w", err)
	}
	return nil
}

// doubt spares a member that signs nothing, since a restore from before a hand-over needs its readers.
func (c *Client) doubt(m *member) error {
	if shown := m.shown.Load(); shown != nil && shown.signs {
		return c.CheckNewest(shown.Keys)
	}
	return nil
}

// CheckNewest refuses a line of keys whose last is retired or disputed.
func (c *Client) CheckNewest(line anchor.Keys) error {
	if c.Retired.Outdate(line) {
		return anchor.ErrRetired
	}
	return c.CheckUndisputed(line)
}

// CheckUndisputed refuses a key that is new to the caller, if no more members show it than show another in its place.
func (c *Client) CheckUndisputed(line anchor.Keys) error {
	var own []chain.Handover
	if known := c.known.Load(); known != nil {
		own = known.Handovers
	}
	for i, h := range line.Handovers {
		if (i < len(own) && own[i].Key != h.Key) || (i >= len(own) && c.isOutvoted(line, i)) {
			return anchor.ErrRivalKeys
		}
	}
	return nil
}

func (c *Client) isOutvoted(line anchor.Keys, i int) bool {
	same, other := 0, 0
	for _, m := range c.members.all {
		switch shown := m.shown.Load(); {
		case shown == nil || shown.ChainID != line.ChainID || shown.First != line.First || i >= len(shown.Handovers):
		case c.Retired.rulesOut(shown.Keys):
		case shown.Handovers[i].Key == line.Handovers[i].Key:
			same++
		case shown.All()[i] == line.All()[i]: // a line that has lost once has no say in later keys
			other++
		}
	}
	return other > 0 && other >= same
}
