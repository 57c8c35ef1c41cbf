// Package peerstest builds a table of linked validators, for tests of the machines that use one.
package peerstest

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
)

// A Net is the table of the node Key(0), with every other validator linked and voting.
type Net struct {
	*peers.Table
	Clock *alarm.Alarm
	Set   *chain.Set
}

// Key names the node with a number.
func Key(i int) chain.Key { return chain.Key{byte(i >> 8), byte(i), 1} }

// New gives validator i the i-th stake.
func New(stakes ...chain.Stake) *Net {
	var validators []chain.Validator
	for i, stake := range stakes {
		validators = append(validators, chain.Validator{Key: Key(i), Stake: stake})
	}
	n := &Net{Clock: &alarm.Alarm{}, Set: chain.NewSet(validators, len(stakes))}
	n.Clock.Set(1_000_000)
	n.Table = peers.New(Key(0), n.Clock, 1)
	n.Follow(n.Set)
	for i := 1; i < len(stakes); i++ {
		n.Say(i, wire.Status{Voting: true})
	}
	return n
}

// Say links a node, if it is not linked, and has it send a status.
func (n *Net) Say(i int, status wire.Status) *peers.Peer {
	if p := n.Get(Key(i)); p == nil || !p.Up {
		n.Up(Key(i), false)
	}
	return n.Hear(Key(i), &status)
}

// Wait lets time pass, with every linked node still heard.
func (n *Net) Wait(d time.Duration) {
	n.Clock.Set(n.Clock.Now().Add(d))
	for _, p := range n.Connected() {
		n.Hear(p.Key, nil)
	}
}
