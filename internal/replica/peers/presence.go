package peers

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// InStepFor is how far a node may trail the chain, and still be in step.
const InStepFor = 2 * time.Second

// SetTempo takes the chain's.
func (t *Table) SetTempo(tempo chainstate.Tempo) { t.tempo = tempo }

// Slack is how many batches a status may trail by and still be in step.
func (t *Table) Slack() uint64 { return t.tempo.In(InStepFor) }

// Progress is how far this node has got, for peers to be measured against.
type Progress struct {
	// Set signs the next block.
	Set    *chain.Set
	Fork   chain.Fork
	Height chain.Height
	// Held is the highest batch held on the way to what the node expects to commit.
	Held uint64
}

// Presence is what a validator's link and status say of it.
type Presence uint8

// The presences.
const (
	InStep Presence = iota
	Lagging
	Gone
)

// Presence says whether a validator could take its turn now.
func (t *Table) Presence(key chain.Key, own Progress) Presence {
	if key == t.self {
		return InStep
	}
	p := t.byKey[key]
	if !t.Live(p) {
		return Gone
	}
	s := &p.Status
	cold := s.Held+t.Slack() < own.Held && s.Held+t.Slack() < t.QuorumHeld(own)
	if !s.Voting || s.Fork != own.Fork || s.Height+t.tempo.BlocksIn(InStepFor) < own.Height || cold {
		return Lagging
	}
	return InStep
}

// Reached returns the highest value that enough of a set's stake has reported on a fork. own is this node's.
func (t *Table) Reached(set *chain.Set, fork chain.Fork, enough func(chain.Stake) bool, own uint64, value func(*wire.Status) uint64) uint64 {
	return t.reached(set, enough, own, func(p *Peer) uint64 {
		if p.Status.Fork == fork {
			return value(&p.Status)
		}
		return 0
	})
}

// QuorumHeld returns the highest batch that a quorum could vote on at once.
func (t *Table) QuorumHeld(own Progress) uint64 {
	return t.Reached(own.Set, own.Fork, own.Set.IsQuorum, own.Held, heldBy)
}

func heldBy(s *wire.Status) uint64 { return s.Held }

// AnyLacks reports that some validator which can vote says that it is far short of a batch.
func (t *Table) AnyLacks(own Progress, seq uint64) bool {
	return slices.ContainsFunc(t.connected, func(p *Peer) bool {
		s := &p.Status
		return t.Live(p) && s.Voting && s.Fork == own.Fork && s.Held+t.Slack() < seq && own.Set.Has(p.Key)
	})
}
