package catchup

import (
	"sort"

	"harbor.example/kestrel/chain"
)

// Hastens reports that a validator may execute a batch before it checks the signatures: the batch is final, and a later one has committed.
// No check could change that batch, and a snapshot would skip it altogether. A batch that is only committed gets no such trust,
// since a hostile set may have made it, and this node would then vouch for it in a carry. See journal/after-a-rush.md.
func (m *Machine) Hastens(ref chain.BatchRef) bool {
	f := &m.batches
	if _, onPath := f.place(ref); !onPath || !m.votes || ref.Seq >= m.Chain.Head().Tip.Seq {
		return false
	}
	anchored := m.Anchor.Anchored()
	within := sort.Search(len(anchored), func(i int) bool { return anchored[i].Tip.Seq > f.tip.Seq })
	if within == 0 {
		return false
	}
	final := anchored[within-1].Tip
	_, onPath := f.place(final)
	return onPath && ref.Seq <= final.Seq && (m.MayOwe == nil || m.MayOwe(ref.Seq))
}

// InHaste reports that the next batch to execute is such a one. Checks for later batches then wait, since most will be final by their turn.
func (m *Machine) InHaste() bool {
	next, known := m.Next()
	return known && m.Hastens(next)
}
