package carry

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// MaxClockLead is how far ahead of a voter's clock a batch may be dated.
	MaxClockLead = 10 * time.Second
	// orphanLead is the same for an orphan, which voters with faster clocks may have taken.
	orphanLead = 2 * MaxClockLead
)

// Dates judges the times of orphans.
type Dates struct {
	view   *view.View
	book   *orphan.Book
	roster *reports.Roster
	latest func() chain.Time
}

// Ahead reports that no voter would carry a batch yet, since a hostile old set may have dated it.
// A date that an honest node's clock has allowed stands, though all clocks fall back.
func (d Dates) Ahead(ref chain.BatchRef) bool {
	b, _ := d.view.Batches.Find(ref.ID)
	if d.honestClockReached(b.Header.Time.Add(-orphanLead)) {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(d.book.Certs(), d.book.Offers()), func(o *orphan.Cert) bool {
		tip, _ := d.view.Batches.Find(o.Header.Tip.ID)
		return tip.Header.Time >= b.Header.Time && d.hadHonestVoters(o.Header.SetCursor)
	})
}

// honestClockReached goes by this node's clock, the anchor's, and those of too much of the new set for all to lie.
func (d Dates) honestClockReached(t chain.Time) bool {
	if t <= max(d.view.Now, d.latest(), d.view.OpenedAt(d.view.Fork)) {
		return true
	}
	set := d.view.Anchor.SetAt(d.view.NewCursor())
	return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool {
		p := d.roster.Get(key)
		return p != nil && p.Latest >= t
	}))
}

// hadHonestVoters reports that a set shares two-thirds of its stake with the new one, of which under a third is faulty.
// A third of it was then honest, and it can have certified no date that their clocks refused.
func (d Dates) hadHonestVoters(cursor uint64) bool {
	return ShareTwoThirds(d.view.Anchor.SetAt(cursor), d.view.Anchor.SetAt(d.view.NewCursor()))
}

// ShareTwoThirds reports that so much of the old set's stake is in the same hands in the next. Shares are of the stake before
// suspension, since a third of that may be faulty.
func ShareTwoThirds(old, next *chain.Set) bool {
	var shared float64
	for _, v := range old.Voters() {
		if i, stays := next.Index(v.Key); stays {
			shared += min(float64(v.Stake)/float64(old.Whole()), float64(next.At(i).Stake)/float64(next.Whole()))
		}
	}
	return shared >= 2.0/3*(float64(old.Total())/float64(old.Whole()))
}
