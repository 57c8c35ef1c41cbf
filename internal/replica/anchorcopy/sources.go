package anchorcopy

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// MaxSources is how many peers a node asks for the anchor's news, and so how many copies of it the node gets.
	MaxSources = 4
	// lagStep rounds off what peers say of their lag, so that those who are about as prompt share the work.
	lagStep = 20 * time.Millisecond
	// A choice looks at every peer, so it stands for choiceGap for each of them.
	choiceGap = 200 * time.Microsecond
)

// Sources chooses the peers that push the anchor's news to this node. One is the last to bring an entry first, which no
// claim can fake. One is drawn by stake, so that liars can't hide a better one for long. The rest claim the least lag.
// Only time depends on the choice, since the node polls the anchor too.
type Sources struct {
	clock *alarm.Alarm
	table *peers.Table
	dice  *rand.Rand

	chosen []*peers.Peer
	tags   []wire.Tag
	// among is how many peers there were to choose from, or 0 if it is time to choose again.
	among       int
	standsUntil chain.Time
	first       chain.Key
	askers      peers.Census[chain.Key]
	// lag is how long the anchor's last entries came after a peer's. behindSince is when a peer next brought one, or 0.
	lag         time.Duration
	behindSince chain.Time
}

// NewSources returns one that has chosen nobody.
func NewSources(clock *alarm.Alarm, table *peers.Table, seed uint64) *Sources {
	return &Sources{clock: clock, table: table, dice: rand.New(rand.NewPCG(seed, 1))}
}

// PeerBrought notes that a peer was the first to bring some entries.
func (s *Sources) PeerBrought(peer chain.Key) {
	s.first, s.among, s.behindSince = peer, 0, cmp.Or(s.behindSince, s.clock.Now())
}

// AnchorBrought notes that the anchor has answered a poll with entries, new or not.
func (s *Sources) AnchorBrought() { s.lag, s.among, s.behindSince = s.behind(), 0, 0 }

// LineBrought notes that a member of the anchor was the first to bring some entries.
func (s *Sources) LineBrought() { s.lag, s.behindSince = 0, 0 }

func (s *Sources) behind() time.Duration {
	return s.clock.Now().Sub(cmp.Or(s.behindSince, s.clock.Now()))
}

// Lag is as in wire.Status. It compares no two machines' clocks.
func (s *Sources) Lag() uint64 {
	return uint64(max(s.lag, s.behind()).Truncate(lagStep).Milliseconds())
}

// Tags names the sources. The slice never changes.
func (s *Sources) Tags() []wire.Tag { return s.tags }

// Step chooses again after each entry, and when peers come or go.
func (s *Sources) Step() {
	isLost := func(p *peers.Peer) bool { return !s.table.Serves(p) }
	linked, now := len(s.table.Connected()), s.clock.Now()
	if (s.among == linked || now < s.standsUntil) && !slices.ContainsFunc(s.chosen, isLost) {
		return
	}
	s.among, s.standsUntil = linked, now.Add(time.Duration(linked)*choiceGap)
	line := s.drawByStake(slices.DeleteFunc(slices.Clone(s.table.Connected()), isLost))
	s.chosen, s.tags = nil, nil
	for len(s.chosen) < MaxSources && len(line) > 0 {
		next := line[0]
		if len(s.chosen) > 0 {
			next = slices.MinFunc(line, s.compare)
		}
		s.chosen, line = append(s.chosen, next), slices.DeleteFunc(line, func(p *peers.Peer) bool { return p == next })
	}
	for _, p := range s.chosen {
		s.tags = append(s.tags, wire.TagOf(p.Key))
	}
}

func (s *Sources) compare(a, b *peers.Peer) int {
	return cmp.Or(cmp.Compare(s.rank(a), s.rank(b)), cmp.Compare(a.Status.Lag, b.Status.Lag))
}

// rank puts guests after validators, since anyone can be many of them. A peer that names no source does not relay.
func (s *Sources) rank(p *peers.Peer) int {
	switch {
	case p.Key == s.first:
		return 0
	case len(p.Status.Sources) == 0:
		return 3
	case p.Guest():
		return 2
	}
	return 1
}

// drawByStake shuffles peers, and gives each a chance at the first place in proportion to its stake.
func (s *Sources) drawByStake(line []*peers.Peer) []*peers.Peer {
	s.dice.Shuffle(len(line), func(i, j int) { line[i], line[j] = line[j], line[i] })
	var total uint64
	for i, p := range line {
		if total += p.Weight(); total > 0 && s.dice.Uint64N(total) < p.Weight() {
			line[0], line[i] = line[i], line[0]
		}
	}
	return line
}

// Askers returns the peers that name this node among their sources, by their keys.
func (s *Sources) Askers(self chain.Key) []*peers.Peer {
	askers := s.askers.Peers(s.table, self, func(p *peers.Peer) bool { return Asks(p, self) })
	return slices.SortedFunc(askers, func(a, b *peers.Peer) int { return a.Key.Compare(b.Key) })
}

// Asks reports that a peer names a key among its sources.
func Asks(p *peers.Peer, source chain.Key) bool {
	named := p.Status.Sources
	return !p.Indirect && slices.Contains(named[:min(len(named), MaxSources)], wire.TagOf(source))
}
