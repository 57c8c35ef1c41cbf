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

// gapWait lets a peer be heard that still has what another has deleted. Other payments are held back meanwhile.
const gapWait = holdBack / 2

// OnlyBlocked reports that the orphans are kept only for payments that wait behind a missing nonce.
// Until then a peer that restarts must be able to read them all, in order and with no wait.
func (m *Machine) OnlyBlocked() bool {
	f := &m.fallback
	return m.in.Blocked > 0 && m.in.Owed == 0 && f.feeding == nil && !f.replan && !f.queuesStored() && m.outcomesAnchored()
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
	lacked := map[chain.Hash]chain.BatchHeader{}
	maps.Copy(lacked, m.in.Settled)
	for id, b := range f.known {
		if b.deleted && !b.fed {
			lacked[id] = b.header
		}
	}
	f.gaps, f.gapsAt = nil, m.in.Now
	newestFirst := func(a, b chain.Hash) int {
		return cmp.Or(cmp.Compare(lacked[b].Seq, lacked[a].Seq), slices.Compare(a[:], b[:]))
	}
	for _, top := range slices.SortedFunc(maps.Keys(lacked), newestFirst) {
		gap := wire.Gap{Top: top}
		for id := top; lacked[id].Seq > 0; {
			header := lacked[id]
			delete(lacked, id)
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

// passGaps lets batches pass the deleted ones before them. It takes a peer's word for those only once
// their carry has been over for holeWait, since by then a liar could have had them passed by mere silence.
func (m *Machine) passGaps(servers []*peer) {
	f, now := &m.fallback, m.in.Now
	for _, p := range servers {
		p.gaps.mark(f.known)
		f.heardGaps = f.heardGaps || len(p.gaps.marked) > 0
	}
	if !f.heardGaps {
		return
	}
	for _, b := range f.queue {
		b.deleted = !b.stored && b.body == nil && slices.ContainsFunc(servers, func(p *peer) bool { return p.gaps.has(b) })
	}
	// A holder that falls silent keeps its whole wait.
	offered := func(b *parted) bool {
		return slices.ContainsFunc(m.peers.list, func(p *peer) bool { return p.gives(b) && now.Sub(p.heard) < holeWait })
	}
	for _, b := range f.queue {
		parent := f.known[b.header.Parent]
		if b.deleted || parent == nil || parent.fed || !parent.deleted || offered(parent) || now < m.partedAt(parent).Add(holeWait) {
			b.behindGap, b.passesGap = 0, false
			continue
		}
		b.behindGap = cmp.Or(b.behindGap, now)
		b.passesGap = now.Sub(b.behindGap) >= gapWait
		f.coming = f.coming || b.here || len(serving(servers, b)) > 0
	}
}

// partedAt is about when a batch lost its chance to be carried. A later reset gives it no other.
func (m *Machine) partedAt(b *parted) chain.Time {
	if b.fork < m.Origin().Fork {
		return m.openedAt(b.fork + 1)
	}
	return m.fallback.carriedAt
}

// askedInVain gives 1 to each batch that has not come, and to each deleted one that only those who failed to send them offer.
// A liar could otherwise offer a whole gap, and cost a holeWait for every few batches in it.
func (m *Machine) askedInVain(servers []*peer) map[*parted]int {
	vain, stalled := map[*parted]int{}, map[*peer]bool{}
	for _, b := range m.fallback.queue {
		stalled[b.waitingOn] = stalled[b.waitingOn] || b.tries > 1
	}
	for _, b := range m.fallback.queue {
		offers := func(p *peer) bool { return p.gives(b) && !stalled[p] }
		if b.tries > 0 || (!b.here && b.deleted && !slices.ContainsFunc(servers, offers)) {
			vain[b] = 1
		}
	}
	return vain
}
