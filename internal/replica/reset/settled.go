package reset

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// gapsReported is about one for each two files of orphans. A peer asks in vain for the batches in any further gap.
const gapsReported = 1024

// OnlyBlocked reports that the orphans are kept only for payments that wait behind a missing nonce.
// Until then a peer that restarts must be able to read them all, in order and with no wait.
func (m *Machine) OnlyBlocked() bool {
	f := &m.fallback
	return m.anyBlocked() && m.in.Owed == 0 && f.reading == idle && !f.replan && !f.queuesStored() && m.outcomesAnchored()
}

// findGaps lists the orphans that this node lacks because they were deleted.
func (m *Machine) findGaps() {
	f := &m.fallback
	if len(m.in.Settled) == 0 && !f.heardGaps {
		f.gaps, f.gapsAt = nil, 0
		return
	}
	if m.in.Now < f.gapsAt.Add(repeatEvery) {
		return
	}
	gone := map[chain.Hash]chain.BatchHeader{}
	maps.Copy(gone, m.in.Settled)
	for id, b := range f.known {
		if b.deleted && b.stage != fed {
			gone[id] = b.header
		}
	}
	f.gaps, f.gapsAt = nil, m.in.Now
	newestFirst := func(a, b chain.Hash) int {
		return cmp.Or(cmp.Compare(gone[b].Seq, gone[a].Seq), slices.Compare(a[:], b[:]))
	}
	for _, top := range slices.SortedFunc(maps.Keys(gone), newestFirst) {
		gap := wire.Gap{Top: top}
		for id := top; gone[id].Seq > 0; {
			header := gone[id]
			delete(gone, id)
			gap.From, id = header.Seq, header.Parent
		}
		if gap.From > 0 && len(f.gaps) < gapsReported {
			f.gaps = append(f.gaps, gap)
		}
	}
}

// gaps are a peer's.
type gaps struct {
	// marks is by the index of each known batch, as of when the report was marked.
	reported, marked []wire.Gap
	marks            []bool
}

func (g *gaps) has(b *parted) bool { return b.index < len(g.marks) && g.marks[b.index] }

func (g *gaps) mark(known map[chain.Hash]*parted) {
	if slices.Equal(g.reported, g.marked) && (len(g.marked) == 0 || len(g.marks) == len(known)) {
		return
	}
	g.marked, g.marks = g.reported, make([]bool, len(known))
	for _, gap := range g.marked {
		for b := known[gap.Top]; b != nil && b.header.Seq >= gap.From && b.index < len(g.marks) && !g.marks[b.index]; b = known[b.header.Parent] {
			g.marks[b.index] = true
		}
	}
}

// markGaps notes which of the lacked batches peers have deleted.
func (m *Machine) markGaps(servers []*peer) {
	f := &m.fallback
	for _, p := range servers {
		p.gaps.mark(f.known)
		f.heardGaps = f.heardGaps || len(p.gaps.marked) > 0
	}
	if !f.heardGaps {
		return
	}
	for _, b := range f.queue {
		b.deleted = !b.stored && b.body == nil && b.stage != reserved && slices.ContainsFunc(servers, func(p *peer) bool { return p.gaps.has(b) })
	}
}

// askedInVain gives 1 to each batch that has not come, and to each deleted one that only those who failed to send them offer.
// A liar could otherwise offer a whole gap, and cost a holeWait for every few batches in it.
func (m *Machine) askedInVain(servers []*peer) map[*parted]int {
	vain, stalled := map[*parted]int{}, map[*peer]bool{}
	for _, b := range m.fallback.queue {
		stalled[b.waitingOn] = stalled[b.waitingOn] || b.Tries() > 1
	}
	for _, b := range m.fallback.queue {
		offers := func(p *peer) bool { return p.gives(b) && !stalled[p] }
		if b.Tries() > 0 || (b.stage == lacked && b.deleted && !slices.ContainsFunc(servers, offers)) {
			vain[b] = 1
		}
	}
	return vain
}
