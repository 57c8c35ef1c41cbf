package fallback

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// A voter may know of orphans that the proposers can't get, so its refusals must end. With over a third of the stake beside
// it, the honest proposers will soon agree, and it outlasts any run of hostile turns: a third draws 20 once in 3 billion.
const refusalsAlone, refusalsInCompany = 6, 20

// refusalCost is about how long a refused batch holds payments up.
const refusalCost = time.Second

// refusalsPerBatch is how many a committed batch makes up for, while no owed payment could enter it. Liars may then
// try a rival at every turn for an hour. They have at most one for two honest ones, so 20 stay as far out of reach.
const refusalsPerBatch = 2

// Demands are what the fallback asks of the next fresh batch.
type Demands struct {
	// Active says that payments are owed, which go first.
	Active bool
	// Only says that more are coming, whose nonces are not yet known, so no other payment may enter.
	Only bool
	// Hurry says that the batch should not wait for the block interval.
	Hurry bool
	// Guards says that no rival may enter. That also holds while all that is owed waits for a nonce or for a hole.
	Guards bool
}

// refusals are the fresh batches that this voter has refused, and that owed payments have not made up for.
// Rounds that fail for any other cause don't count, since liars and slow links can bring any number.
type refusals struct {
	count int
	last  chain.Position
	// byFew counts the batches that failed for want of any voters, if those at work on the fallback had a third
	// of the stake or less. Every voter counts them, so an old set can't use up one voter's refusals after another's.
	byFew int
	// owed and tip are as at the last call of forget.
	owed int
	tip  uint64
}

func (r *refusals) add(at chain.Position) {
	if at != r.last {
		r.count, r.last = r.count+1, at
	}
}

func (r *refusals) withdraw() { r.count, r.last = max(r.count-1, 0), chain.Position{} }

func (r *refusals) givesWay(inCompany func() bool) bool {
	return r.count > refusalsInCompany || (r.count > refusalsAlone && !inCompany())
}

// forget leaves a voter that has given way so until nothing is owed, or each of its payments would cost as many rounds.
// Unless the fallback keeps up, forgetting takes credit, or a hostile old set could show one orphan a round for ever.
func (r *refusals) forget(c *view.Credit, demands Demands, owed int, tip uint64, keepsUp, gaveWay bool) {
	switch {
	case demands.Guards && !demands.Active && !gaveWay:
		if tip != r.tip {
			r.count = max(r.count-refusalsPerBatch, 0)
		}
	case !demands.Active || ((owed < r.owed || keepsUp) && !gaveWay):
		if keepsUp {
			r.count, r.byFew = 0, 0
		}
		cost := time.Duration(r.count) * refusalCost
		r.count -= int((cost - c.BuyBack(cost, 0, cost)) / refusalCost)
	}
	r.owed, r.tip = owed, tip
}
