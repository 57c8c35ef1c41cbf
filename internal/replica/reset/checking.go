package reset

import (
	"time"

	"harbor.example/kestrel/chain"
)

// briefCheck counts against the carry like any wait, or a hostile old set could stop its clock with a stream of tiny batches.
const briefCheck = 100 * time.Millisecond

// checking is the orphan that the carry waits for, while only this node's own cores keep it waiting.
type checking struct {
	ref  chain.BatchRef
	took time.Duration
}

// lessOwnChecks returns how much of some time was spent waiting for others. A check that has come to nothing counts after all.
func (m *Machine) lessOwnChecks(passed time.Duration) time.Duration {
	c, missing := &m.carry.checking, m.missing()
	if !c.ref.ID.IsZero() {
		passed, c.took = min(passed, max(briefCheck-c.took, 0)), c.took+passed
	}
	next, _ := m.cfg.Batches.Find(missing.ID)
	if c.ref == missing && next.InHand {
		return passed
	}
	if !m.cfg.Batches.Holds(c.ref) {
		passed += max(c.took-briefCheck, 0)
	}
	*c = checking{}
	if next.InHand {
		c.ref = missing
	}
	return passed
}
