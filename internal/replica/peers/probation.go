package peers

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/patience"
)

const (
	// A node's first probation lasts firstTerm, and each relapse doubles it. relapsesKept of good health undo most of that.
	firstTerm, longestTerm = 8 * time.Second, 64 * time.Second
	relapsesKept           = 2 * time.Minute
	// testimonyKept is the time within which its links come back, and so its peers tell it of one absence.
	testimonyKept = 3 * time.Second
)

// A probation keeps a node that was away from its turns until it has stayed well, so that one which comes and goes
// costs one wait. The node announces that itself, so all agree on it, and no observer's bad link can bring it about.
type probation struct {
	next patience.Wait
	// The present one lasts for term, and ends at until.
	term            time.Duration
	until, agedAt   chain.Time
	missedByPeersAt map[chain.Key]chain.Time
}

func newProbation() probation {
	return probation{
		next:            patience.Wait{Least: firstTerm, Most: longestTerm, Memory: int(relapsesKept / time.Second)},
		missedByPeersAt: map[chain.Key]chain.Time{},
	}
}

// OnMissed takes a peer's word that this node was silent. It takes most of the stake, so that liars need many honest witnesses.
func (t *Table) OnMissed(set *chain.Set, from chain.Key) {
	b, now := &t.probation, t.clock.Now()
	if !set.Has(from) {
		return
	}
	b.missedByPeersAt[from] = now
	if isMostOf(set)(set.StakeOf(func(key chain.Key) bool { return b.missedByPeersAt[key].Add(testimonyKept) > now })) {
		clear(b.missedByPeersAt)
		b.term = b.next.Limit()
		b.until = now.Add(b.term)
		b.next.BackOff()
	}
}

// OnProbation reports that this node has yet to keep in step for a whole term since it was missed.
func (t *Table) OnProbation(own func() Progress) bool {
	b, now := &t.probation, t.clock.Now()
	if now.Sub(b.agedAt) >= time.Second {
		b.agedAt = now
		if now >= b.until {
			b.next.Observe(0)
		} else if t.trails(own()) {
			b.until = now.Add(b.term)
		}
	}
	return !t.clock.Reached(b.until)
}

// trails reports that some honest validator holds far more batches than this node.
func (t *Table) trails(own Progress) bool {
	return t.Reached(own.Set, own.Fork, own.Set.MeetsEveryQuorum, own.Held, heldBy) > own.Held+t.Slack()
}
