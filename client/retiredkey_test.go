package client

import (
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// retiresKey has the honest nodes show a hand-over. The toy's proofs and terms keep the old key, as a thief's would.
func (s story) retiresKey() {
	s.with(func() { s.handovers = []chain.Handover{chain.HandOver(s.id, nil, s.anchorKey, keys.Generate())} })
	time.Sleep(time.Minute)
}

func (s story) believes(c *Client, id chain.Hash, want bool) {
	s.Helper()
	if _, err := c.Receipt(s.within(5*time.Second), id); (err == nil) != want {
		s.Errorf("the lookup gave %v; want it believed: %t", err, want)
	}
}

func TestOnlyAnAnswerRenewsTrustInTheAnchorsKey(t *testing.T) {
	rested := func(name string, f func(story, *Client, chain.Hash)) {
		tell(t, name, func(s story) {
			c, id := s.client(), s.pays(s.bookless(), invoice(1)).Receipt.ID
			s.believes(c, id, true)
			s.retiresKey()
			f(s, c, id)
		})
	}
	rested("of calls at once", func(s story, c *Client, id chain.Hash) {
		s.with(func() { s.anchorDown = true })
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() { s.believes(c, id, false) })
		}
		calls.Wait()
	})
	rested("after a question that failed", func(s story, c *Client, id chain.Hash) {
		s.with(func() {
			s.anchorDown, s.thief, s.slow = true, "a", map[string]time.Duration{"b": time.Hour, "c": time.Hour}
		})
		s.believes(c, id, false)
		s.believes(c, id, false)
	})
	rested("though a stolen member still answers", func(s story, c *Client, id chain.Hash) {
		s.believes(c, id, false)
	})
	rested("in a client of the thief's node alone", func(s story, c *Client, id chain.Hash) {
		s.with(func() { s.anchorDown, s.thief = true, "a" })
		s.believes(c.Each()["http://a"], id, false)
	})
}
