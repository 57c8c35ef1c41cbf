package signer

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// A contest is a holder and a standby that both keep calling.
type contest struct {
	*pair
	holder, standby *Lease
}

func newContest(t *testing.T) *contest {
	c := &contest{pair: newPair(1, 2)}
	c.standbys = true
	c.settle(t, c.nodes[0])
	second := c.nodes[1]
	c.holder, c.standby = c.nodes[0].lease, must.Get(OpenLease(second.dir, second.memory, genesis.ChainID(), key.Public(), c.pair))
	return c
}

// run returns how long it took for the lease to move, or 0 if it did not within the limit.
func (c *contest) run(limit time.Duration, holderWorks, standbyWould bool) time.Duration {
	c.holder.SetWell(holderWorks)
	for began := c.now; c.now.Sub(began) < limit; {
		c.now = c.now.Add(RenewEvery)
		c.holder.Renew()
		_, _ = c.standby.Apply(c.unique(), &Standby{Current: standbyWould})
		if errors.Is(c.standby.Failure(), ErrDue) && must.Get(c.standby.Apply(c.unique(), &Standby{Current: standbyWould, AnchorSigns: true})) {
			c.holder, c.standby = c.standby, c.holder
			return c.now.Sub(began)
		}
	}
	return 0
}

// After a stall that both have shared, the standby may be the first to recover.
func TestAStandbyMustHaveBeenTheBetterForTheWholeWait(t *testing.T) {
	c := newContest(t)
	if took := c.run(time.Minute, false, false); took != 0 {
		t.Fatalf("a standby that is no better took over after %s", took)
	}
	if took := c.run(time.Minute, false, true); took != mendsWithin {
		t.Errorf("it took over after %s", took)
	}
}

func TestEachOustingDoublesTheWaitUntilAHolderWorks(t *testing.T) {
	c := newContest(t)
	c.run(time.Second, true, true)
	for _, want := range []time.Duration{mendsWithin, 2 * mendsWithin, 4 * mendsWithin} {
		if took := c.run(time.Hour, false, true); took != want {
			t.Fatalf("the lease moved after %s, want %s", took, want)
		}
	}
	c.run(provenAfter, true, true)
	if took := c.run(time.Hour, false, true); took != mendsWithin {
		t.Errorf("after a holder that worked, the lease moved after %s", took)
	}
}

func TestASignerRefusesANodeOfAnotherChain(t *testing.T) {
	p := newPair(1, 1)
	n := p.nodes[0]
	lease := must.Get(OpenLease(n.dir, n.memory, chain.Hash{2}, key.Public(), p))
	if must.Get(lease.Apply(p.unique(), nil)) || !errors.Is(lease.Failure(), ErrRefused) {
		t.Errorf("the application gave %v", lease.Failure())
	}
}
