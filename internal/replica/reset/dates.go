package reset

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// MaxClockLead is how far ahead of a voter's clock a batch may be dated.
	MaxClockLead = 10 * time.Second
	// orphanLead is the same for an orphan, which voters with faster clocks may have taken.
	orphanLead = 2 * MaxClockLead
)

// DatedAhead reports that no voter would carry a batch yet, since a hostile old set may have dated it.
// A date that an honest node's clock has allowed stands, though all clocks fall back.
func (m *Machine) DatedAhead(ref chain.BatchRef) bool {
	b, _ := m.cfg.Batches.Find(ref.ID)
	if m.honestClockReached(b.Header.Time.Add(-orphanLead)) {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(m.orphans, m.carry.offers), func(o *orphan) bool {
		tip, _ := m.cfg.Batches.Find(o.Header.Tip.ID)
		return tip.Header.Time >= b.Header.Time && m.hadHonestVoters(o.Header.SetCursor)
	})
}

// honestClockReached goes by this node's clock, the anchor's, and those of too much of the new set for all to lie.
func (m *Machine) honestClockReached(t chain.Time) bool {
	if t <= max(m.in.Now, m.cfg.Latest(), m.openedAt(m.fork)) {
		return true
	}
	set := m.cfg.Anchor.SetAt(m.firstNewCursor())
	return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool {
		p := m.peers.byKey[key]
		return p != nil && p.latest >= t
	}))
}

// hadHonestVoters reports that a set shares two-thirds of its stake with the new one, of which under a third is faulty.
// A third of it was then honest, and it can have certified no date that their clocks refused.
func (m *Machine) hadHonestVoters(cursor uint64) bool {
	return ShareTwoThirds(m.cfg.Anchor.SetAt(cursor), m.cfg.Anchor.SetAt(m.firstNewCursor()))
}

// ShareTwoThirds reports that so much of the stake is in the same hands in both sets.
func ShareTwoThirds(old, next *chain.Set) bool {
	var shared float64
	for _, v := range old.Members() {
		if i, stays := next.Index(v.Key); stays {
			shared += min(float64(v.Stake)/float64(old.Total()), float64(next.At(i).Stake)/float64(next.Total()))
		}
	}
	return shared >= 2.0/3
}
