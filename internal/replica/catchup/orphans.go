package catchup

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

// readTogether is the bytes at which a job stops reading orphans.
const readTogether = 1 << 20

// An orphanLine has one peer's requests for orphans. A job reads many at a time, and counts as one read of the budget.
type orphanLine struct {
	asks    []orphanAsk
	reading bool
}

type orphanAsk struct {
	want  wire.Want
	whole *chain.Batch
	err   error
}

// Orphan answers a WantOrphan from disk, unless the replay has the batch in memory.
func (s *Server) Orphan(p *peers.Peer, want wire.Want, inMemory *chain.Batch) {
	line := s.orphans[p.Key]
	if line == nil {
		line = &orphanLine{}
		s.orphans[p.Key] = line
	}
	switch {
	case slices.ContainsFunc(line.asks, func(a orphanAsk) bool { return a.want == want }):
	case len(line.asks) < peers.MostOrphansOwed:
		line.asks = append(line.asks, orphanAsk{want: want, whole: inMemory})
	default:
		s.Refuse(p, want)
	}
	s.readOrphans(p)
}

func (s *Server) readOrphans(p *peers.Peer) {
	line := s.orphans[p.Key]
	if line == nil || line.reading {
		return
	}
	var end func()
	if len(line.asks) > 0 && s.Allows(p) {
		if end = s.budget.BeginRead(p); end == nil && s.budget.Queue(p, func() { s.readOrphans(p) }) {
			return
		}
	}
	if end == nil {
		for _, ask := range line.asks {
			s.Refuse(p, ask.want)
		}
		delete(s.orphans, p.Key)
		return
	}
	line.reading = true
	asks := slices.Clone(line.asks)
	s.cfg.Jobs.Beside(func() func() {
		read := s.readFirst(asks)
		return func() {
			line.asks, line.reading = slices.Delete(line.asks, 0, len(read)), false
			for _, ask := range read {
				s.reply(p, ask.want, wire.Batch{Whole: ask.whole}, ask.err)
			}
			end()
			s.readOrphans(p)
		}
	})
}

// readFirst returns those that it has read.
func (s *Server) readFirst(asks []orphanAsk) []orphanAsk {
	bytes := 0
	for i := range asks {
		ask := &asks[i]
		if ask.whole == nil {
			ask.whole, ask.err = s.cfg.Store.Batch(ask.want.ID)
		}
		if ask.err == nil {
			bytes += ask.whole.Size()
		}
		if bytes >= readTogether {
			return asks[:i+1]
		}
	}
	return asks
}
