package sim

import (
	"time"

	"harbor.example/kestrel/chain"
)

// smallCheck is the most signatures that slip in between larger checks, as a certificate's do.
const smallCheck = 150

// cores make a process's large checks of signatures take time, one after another.
type cores struct {
	// claims counts those that the present job has checked.
	claims    int
	busyUntil chain.Time
}

// finish returns how long the present job's checks keep it from ending.
func (c *cores) finish(now chain.Time, each time.Duration) time.Duration {
	if c.claims <= smallCheck || each == 0 {
		return 0
	}
	c.busyUntil = max(c.busyUntil, now).Add(time.Duration(c.claims) * each)
	return c.busyUntil.Sub(now)
}

type meteredVerifier struct {
	chain.Verifier
	cores *cores
}

func (v meteredVerifier) Forged(claims []chain.Claim) []int {
	v.cores.claims += len(claims)
	return v.Verifier.Forged(claims)
}

func (p *process) verifier() chain.Verifier { return meteredVerifier{p.w.verifier(), &p.cores} }
