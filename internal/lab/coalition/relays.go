package coalition

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// A relayLie is what members do with envelopes between honest validators that have no link.
type relayLie uint8

const (
	relayNothing relayLie = iota
	// relayChatter passes on only what holds no vote or proposal, so that members seem a good way and are none.
	relayChatter
	// relayAsServed hands an envelope to every validator that it is not for, marked as delivered to all that it is for.
	relayAsServed
	// relayToFew delivers to the few alone.
	relayToFew
	// relayLate delivers each envelope when it is stale.
	relayLate
)

// relay takes the place of a member's own node, which would pass the envelope on faithfully.
func (c *Coalition) relay(member chain.Key, e *wire.Envelope) {
	h, lie := c.newest, c.strategy.relay
	if h == nil || lie == relayNothing || c.isMember(e.From) || c.division() != nil {
		return
	}
	m := &wire.Message{Envelope: e}
	addressed := map[wire.Tag]bool{}
	for _, tag := range e.For {
		addressed[tag] = true
	}
	var delay time.Duration
	switch lie {
	case relayChatter:
		if trafficOf(m) != others {
			return
		}
	case relayAsServed:
		served := *e
		served.Served, m.Envelope = e.For, &served
	case relayLate:
		delay = 2 * time.Second
	}
	c.world.Played(falseRelay)
	for _, v := range h.Set.Members() {
		wanted := addressed[wire.TagOf(v.Key)] != (lie == relayAsServed)
		if wanted && !c.isMember(v.Key) && v.Key != e.From && (lie != relayToFew || h.rounds[h.reached].split[v.Key] == theFew) {
			c.world.After(delay, func() { c.world.Send(member, v.Key, m) })
		}
	}
}

// Content returns what is in a message's envelope, or the message itself if it has none.
func Content(m *wire.Message) *wire.Message {
	var content wire.Message
	if m.Envelope == nil || codec.Decode(m.Envelope.Content, &content) != nil {
		return m
	}
	return &content
}
