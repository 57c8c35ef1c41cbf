package load

import (
	"cmp"
	"fmt"
	"time"
)

// Habits are how the clients post and retry. The zero value is a careful client: it sends the
// oldest payment again first, does as a 429 says, and never gives up.
type Habits struct {
	// AnyOrder retries in random order, ignores what a 429 says, and sends again whatever is late, even if all payments are.
	AnyOrder bool
	// RetryRate bounds the resends a second, over all parts. 0 means half of the phase's rate.
	RetryRate int
	// GiveUp is how long after a payment was due its client stops sending it. 0 means never.
	GiveUp time.Duration
	// Alone is how many payments a second, over all parts, come from wallets that post one in JSON and wait for its receipt.
	Alone int
	// KeepAlive makes those wallets share connections that stay open, as behind a proxy. Otherwise each makes its own.
	KeepAlive bool
	// OneCall makes them wait in the post itself. Otherwise they ask in a second call.
	OneCall bool
	// Abandon is how many payments each node is given before the load begins, behind nonces that never come.
	Abandon int
}

// CheckHabits says what is wrong with the habits, if anything.
func (h Habits) CheckHabits() error {
	if min(h.RetryRate, h.Alone, h.Abandon) < 0 || max(h.RetryRate, h.Alone, h.Abandon) > MaxRate {
		return fmt.Errorf("the retry rate, and the payments sent alone or abandoned, must be from 0 to %d", MaxRate)
	}
	if h.GiveUp < 0 {
		return fmt.Errorf("clients can't give up after %s", h.GiveUp)
	}
	return nil
}

// retryRate is bounded, or an overloaded cluster would be offered several times what the figures say. The waits run on meanwhile.
func (h Habits) retryRate(phase Phase, parts int) float64 {
	const least = 2000
	return cmp.Or(float64(h.RetryRate)/float64(parts), max(float64(phase.Rate)/2/float64(parts), least))
}
