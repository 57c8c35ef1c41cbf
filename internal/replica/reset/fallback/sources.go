package fallback

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

// gaps are the batches that a peer leaves out of its offer.
type gaps struct {
	// marks is by the index of each known batch, as of when the report was marked.
	marked []wire.Gap
	marks  []bool
}

func (g *gaps) has(b *parted) bool { return g != nil && b.index < len(g.marks) && g.marks[b.index] }

func (g *gaps) mark(reported []wire.Gap, known map[chain.Hash]*parted) {
	if slices.Equal(reported, g.marked) && (len(g.marked) == 0 || len(g.marks) == len(known)) {
		return
	}
	g.marked, g.marks = reported, make([]bool, len(known))
	for _, gap := range g.marked {
		for b := known[gap.Top]; b != nil && b.header.Seq >= gap.From && b.index < len(g.marks) && !g.marks[b.index]; b = known[b.header.Parent] {
			g.marks[b.index] = true
		}
	}
}

// sources says which peers give which parted batches.
type sources struct {
	*reports.Roster
	gaps map[*reports.Reporter]*gaps
	// heardGaps says that a peer has reported any.
	heardGaps bool
}

func (s *sources) gives(p *reports.Reporter, b *parted) bool {
	return span(p.Serves).has(b.header.Seq) && !s.gaps[p].has(b)
}

// servers returns the peers that have lately offered parted batches.
func (s *sources) servers() (servers []*reports.Reporter) {
	for _, p := range s.All() {
		if p.Serves != (wire.Span{}) && s.Lately(p) {
			servers = append(servers, p)
		}
	}
	return servers
}

func (s *sources) serving(servers []*reports.Reporter, b *parted) []*reports.Reporter {
	return slices.DeleteFunc(slices.Clone(servers), func(p *reports.Reporter) bool { return !s.gives(p, b) })
}

// chooseServers draws one at first. Servers that are no quorum may nearly all be liars,
// so each further try asks sixteen times as many, and a true one is found before other payments are let past.
func (s *sources) chooseServers(from []*reports.Reporter, tries int) []*reports.Reporter {
	var share float64
	for _, p := range from {
		share += s.Share(p)
	}
	if share > 2.0/3 {
		tries = 0
	}
	return s.Choose(from, 1+2*tries)
}

// markGaps notes which of the lacked batches peers have deleted.
func (s *sources) markGaps(q *backlog, servers []*reports.Reporter) {
	maps.DeleteFunc(s.gaps, func(p *reports.Reporter, _ *gaps) bool { return s.Get(p.Key) != p })
	for _, p := range servers {
		s.gaps[p] = cmp.Or(s.gaps[p], &gaps{})
		s.gaps[p].mark(p.Gaps, q.known)
		s.heardGaps = s.heardGaps || len(p.Gaps) > 0
	}
	if !s.heardGaps {
		return
	}
	for _, b := range q.queue {
		b.deleted = !b.stored && b.body == nil && b.stage != reserved && slices.ContainsFunc(servers, func(p *reports.Reporter) bool { return s.gaps[p].has(b) })
	}
}

// askedInVain gives 1 to each batch that has not come, and to each deleted one that only those who failed to send them offer.
// A liar could otherwise offer a whole gap, and cost a holeWait for every few batches in it.
func (s *sources) askedInVain(q *backlog, servers []*reports.Reporter) map[*parted]int {
	vain, stalled := map[*parted]int{}, map[*reports.Reporter]bool{}
	for _, b := range q.queue {
		stalled[b.waitingOn] = stalled[b.waitingOn] || b.Tries() > 1
	}
	for _, b := range q.queue {
		offers := func(p *reports.Reporter) bool { return s.gives(p, b) && !stalled[p] }
		if b.Tries() > 0 || (b.stage == lacked && b.deleted && !slices.ContainsFunc(servers, offers)) {
			vain[b] = 1
		}
	}
	return vain
}
