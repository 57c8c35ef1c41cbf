// Package nodes asks a client's nodes: one at a time or all at once, with limits on silence and on what one can cost.
// It knows which errors end a call, and checks no proof.
package nodes

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
)

// A Set is the nodes that a client may ask. It is safe for concurrent use.
type Set struct {
	*link
	URLs []string
	// Witnesses is how many of them must agree on what has no proof.
	Witnesses int
	// Insists says that the user has asked for that many.
	Insists bool
	// first counts up past nodes that fail, so that later calls start at one that works.
	first atomic.Uint64
	// failedAt has when each node last failed to bear another out.
	failedAt sync.Map
	// hungAt has when each node last failed after a long wait.
	hungAt sync.Map
}

// A link is what a Set has in common with those that Only returns.
type link struct {
	Genesis *chain.Genesis
	// Patience is how long a node may be silent.
	Patience time.Duration
	HTTP     *http.Client

	chainID chain.Hash
	names   sync.Map
	clocks  clocks
	depths  depths
	hedging *hedging
}

// New calls nobody yet.
func New(g *chain.Genesis, urls []string, witnesses int, patience time.Duration, web *http.Client) *Set {
	l := &link{Genesis: g, Patience: patience, HTTP: web, chainID: g.ChainID(), depths: depths{nodes: map[string]*depth{}}, hedging: newHedging()}
	return &Set{link: l, URLs: urls, Witnesses: witnesses}
}

// Only returns a set of one of the nodes, which shares this one's connections and all that it has learned.
func (s *Set) Only(node string) *Set { return &Set{link: s.link, URLs: []string{node}, Witnesses: 1} }

// ChainID is that of the only chain whose nodes the set believes.
func (s *Set) ChainID() chain.Hash { return s.chainID }

// Now is this machine's time, moved as far as most of the nodes that have answered lately, and Config.Witnesses at least,
// say that it is wrong. Nodes judge an expiry by their own clocks, so a payment dated by a slow one would be born expired.
func (s *Set) Now() time.Time {
	s.clocks.mu.Lock()
	defer s.clocks.mu.Unlock()
	now := time.Now()
	var ahead []time.Duration
	heard, counted := []string{}, map[string]bool{}
	for _, r := range s.clocks.readings {
		if len(ahead) >= s.Witnesses && s.clocks.readings[0].at.Sub(r.at) >= readingLasts {
			break
		}
		heard = append(heard, r.node)
		if name := s.NameOf(r.node); !counted[name] {
			counted[name], ahead = true, append(ahead, r.date.Add(now.Sub(r.at)).Sub(now))
		}
	}
	if !s.Enough(heard) {
		return now
	}
	needed := max(min(s.Witnesses, len(ahead)), len(ahead)/2+1)
	slices.Sort(ahead)
	switch least, most := ahead[len(ahead)-needed], ahead[needed-1]; {
	case least > ClockSlack:
		return now.Add(least)
	case most < -ClockSlack:
		return now.Add(most)
	}
	return now
}
