package replay

import (
	"slices"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

// servers returns the peers that have lately offered parted batches.
func servers(roster *reports.Roster) (servers []*reports.Reporter) {
	for _, p := range roster.All() {
		if p.Serves != (wire.Span{}) && roster.Lately(p) {
			servers = append(servers, p)
		}
	}
	return servers
}

func serving(servers []*reports.Reporter, b *parted) []*reports.Reporter {
	return slices.DeleteFunc(slices.Clone(servers), func(p *reports.Reporter) bool { return !span(p.Serves).has(b.header.Seq) })
}

// chooseServers draws one at first. Servers that are no quorum may nearly all be liars,
// so each further try asks sixteen times as many, and a true one is found before a pause ends.
func chooseServers(roster *reports.Roster, from []*reports.Reporter, tries int) []*reports.Reporter {
	var share float64
	for _, p := range from {
		share += roster.Share(p)
	}
	if share > 2.0/3 {
		tries = 0
	}
	return roster.Choose(from, 1+2*tries)
}
