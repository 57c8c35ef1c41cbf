package peers

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A word outlasts its link, since nodes must agree on whose turn it is, and they lose links at different times.
type word struct {
	fork  chain.Fork
	turns wire.Turns
}

// TurnsOf returns a peer's last word on the turns of a fork.
func (t *Table) TurnsOf(key chain.Key, fork chain.Fork) wire.Turns {
	if p := t.byKey[key]; p != nil && p.word.fork == fork {
		return p.word.turns
	}
	return wire.Turns{}
}
