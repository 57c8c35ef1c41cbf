package peers

import (
	"cmp"
	"math"

	"harbor.example/kestrel/chain"
)

// unmeasured stands for the speed of a node that no batch has strained.
const unmeasured = math.MaxInt32

// SetSpeed says how many entries this node executes in a second, as its status tells others. It is 0 if unknown.
func (t *Table) SetSpeed(perSecond uint64) { t.speed = perSecond }

// Speed returns what SetSpeed was last told.
func (t *Table) Speed() uint64 { return t.speed }

// QuorumSpeed returns the highest speed that this node has, and that a quorum of the voters which it hears say that they have.
// So a validator can lower it only while no quorum can do without that one, which could then stop the chain anyway.
func (t *Table) QuorumSpeed(set *chain.Set) uint64 {
	own := min(cmp.Or(t.speed, unmeasured), unmeasured)
	quorum := t.reached(set, set.IsQuorum, own, func(p *Peer) uint64 {
		if !t.Live(p) || !p.Status.Voting || p.silence.missedAt != 0 {
			return 0
		}
		return cmp.Or(p.Status.Speed, unmeasured)
	})
	return min(own, cmp.Or(quorum, own))
}
