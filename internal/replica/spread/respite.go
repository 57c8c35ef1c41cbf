package spread

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

// respites has when each swamped peer's began. Payments for such an owner wait at their own nodes, since
// a backlog that all of them handed over at once would leave it no time for the blocks that drain it.
type respites map[chain.Key]chain.Time

// nextRespites returns those of a beat. An owner may lie, so it gets none while the chain keeps up, and each soon ends for one beat.
func (o *Owner) nextRespites() (next respites) {
	now := o.Clock.Now()
	if o.Pool.Lag(now) == 0 && o.Turns.Present().Round == 0 {
		return nil
	}
	for _, p := range o.Peers.Connected() {
		if began := cmp.Or(o.respites[p.Key], now); p.Status.Swamped && now.Sub(began) < pool.Patience {
			next = including(next, p.Key, began)
		}
	}
	return next
}
