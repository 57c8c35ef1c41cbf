package reset

import (
	"cmp"
	"maps"
	"slices"
	"sort"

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

// findGaps works out the numbers at which this node lacks an orphan that was deleted, and holds no other.
func (m *Machine) findGaps() {
	f, settled := &m.fallback, m.in.Settled
	if len(settled) == 0 && !f.heardGaps {
		f.gaps, f.gapsAt = nil, 0
		return
	}
	if m.in.Now < f.gapsAt.Add(repeatEvery) {
		return
	}
	held := map[uint64]bool{}
	for _, b := range f.queue {
		if b.deleted {
			held[b.header.Seq] = false
		}
	}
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

// passGaps lets batches pass the deleted ones before them. It takes a peer's word for those only once
// the carry has been over for holeWait, since by then a liar could have had them passed by mere silence.
func (m *Machine) passGaps(servers []*peer) {
	f := &m.fallback
	f.heardGaps = f.heardGaps || slices.ContainsFunc(servers, func(p *peer) bool { return len(p.gaps) > 0 })
	if !f.heardGaps || m.in.Now < f.carriedAt.Add(holeWait) {
		return
	}
	for _, b := range f.queue {
		deleted := func(p *peer) bool { return p.deleted(b.header.Seq) }
		// A holder that falls silent keeps its whole wait.
		offered := func(p *peer) bool { return p.gives(b.header.Seq) && m.in.Now.Sub(p.heard) < holeWait }
		b.deleted = !b.stored && b.body == nil && slices.ContainsFunc(servers, deleted) && !slices.ContainsFunc(m.peers.list, offered)
	}
	var behind []*parted
	for _, b := range f.queue {
		if parent, held := f.waits(b); held && parent != nil && parent.deleted && !b.deleted {
			behind = append(behind, b)
		}
	}
	if len(behind) == 0 {
		f.gapSince = 0
		return
	}
	f.gapSince, f.coming = cmp.Or(f.gapSince, m.in.Now), true
	for _, b := range behind {
		b.skips = m.in.Now.Sub(f.gapSince) >= gapWait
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
