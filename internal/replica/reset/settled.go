package reset

import (
	"maps"
	"slices"
	"sort"

	"harbor.example/kestrel/internal/peer/wire"
)

// gapsReported is about one for each two files of orphans. A peer asks in vain for the batches in any further gap.
const gapsReported = 1024

// OnlyBlocked reports that the orphans are kept only for payments that wait behind a missing nonce.
// Until then a peer that restarts must be able to read them all, in order and with no wait.
func (m *Machine) OnlyBlocked() bool {
	f := &m.fallback
	return m.in.Blocked > 0 && m.in.Owed == 0 && f.feeding == nil && !f.replan && !f.queuesStored() && m.outcomesAnchored()
}

// findGaps works out the numbers at which this node has deleted an orphan, and holds no other.
func (m *Machine) findGaps() {
	f, settled := &m.fallback, m.in.Settled
	if len(settled) == 0 {
		f.gaps, f.gapsAt = nil, 0
		return
	}
	if m.in.Now < f.gapsAt.Add(repeatEvery) {
		return
	}
	held := map[uint64]bool{}
	for id := range m.Spared() {
		_, deleted := settled[id]
		if b, _ := m.find(id); deleted || b.Stored {
			held[b.Header.Seq] = held[b.Header.Seq] || !deleted
		}
	}
	f.gaps, f.gapsAt = nil, m.in.Now
	for _, seq := range slices.Sorted(maps.Keys(held)) {
		switch last := len(f.gaps) - 1; {
		case held[seq]:
		case last >= 0 && f.gaps[last].To == seq-1:
			f.gaps[last].To = seq
		case len(f.gaps) < gapsReported:
			f.gaps = append(f.gaps, wire.Span{From: seq, To: seq})
		}
	}
}

// deleted reports that a peer calls a batch settled.
func (p *peer) deleted(seq uint64) bool {
	i := sort.Search(len(p.gaps), func(i int) bool { return p.gaps[i].To >= seq })
	return i < len(p.gaps) && span(p.gaps[i]).has(seq)
}

// askedInVain gives 1 to each batch that has not come, and to each deleted one that only those who failed to send them offer.
// A liar could otherwise offer a whole gap, and cost a holeWait for every few batches in it.
func (m *Machine) askedInVain(servers []*peer) map[*parted]int {
	vain, stalled := map[*parted]int{}, map[*peer]bool{}
	for _, b := range m.fallback.queue {
		stalled[b.waitingOn] = stalled[b.waitingOn] || b.tries > 1
	}
	for _, b := range m.fallback.queue {
		deleted := func(p *peer) bool { return p.deleted(b.header.Seq) }
		offers := func(p *peer) bool { return p.gives(b.header.Seq) && !stalled[p] }
		if b.tries > 0 || (!b.here && slices.ContainsFunc(servers, deleted) && !slices.ContainsFunc(servers, offers)) {
			vain[b] = 1
		}
	}
	return vain
}
