package peers

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// wordLasts is how long a silent peer's word holds. Nodes may have heard different last words, or none if they
// have restarted since, and would otherwise wait out each turn on which those differ.
const wordLasts = 3 * time.Second

// A word outlasts its link, since nodes must agree on whose turn it is, and they lose links at different times.
type word struct {
	fork  chain.Fork
	turns wire.Turns
}

// TurnsOf returns a peer's last word on the turns of a fork.
func (t *Table) TurnsOf(key chain.Key, fork chain.Fork) wire.Turns {
	if p := t.byKey[key]; p != nil && p.word.fork == fork && t.clock.Now().Sub(p.Heard) < wordLasts {
		return p.word.turns
	}
	return wire.Turns{}
}
