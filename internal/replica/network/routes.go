package network

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/overlay"
)

// showsLife is the age up to which an envelope shows that its process runs. It allows for clocks that differ,
// and bounds how long a relay that has saved some up can keep the next process from its links.
const showsLife = 5 * time.Second

// Send goes through others to a peer that has no link.
func (n *Network) Send(to chain.Key, m *wire.Message) {
	if n.overlay.Indirect(to) {
		n.sendOnceSigned(n.overlay.Send(n.now(), to, m))
	} else {
		n.cfg.Links.Send(to, m)
	}
}

// Broadcast reaches every peer, linked or not. Followers get only reports, since the tree brings them the rest.
func (n *Network) Broadcast(m *wire.Message) {
	if m.Report != nil || !slices.ContainsFunc(n.connected, (*Peer).follows) {
		n.cfg.Links.Broadcast(m)
	} else {
		n.sendWhere(m, func(p *Peer) bool { return !p.follows() })
	}
	n.sendOnceSigned(n.overlay.Broadcast(n.now(), m))
}

// SendToLinks reaches followers too, and no peer that is heard through others.
func (n *Network) SendToLinks(m *wire.Message) { n.sendWhere(m, func(*Peer) bool { return true }) }

func (n *Network) sendWhere(m *wire.Message, wants func(*Peer) bool) {
	var links []chain.Key
	for _, p := range n.connected {
		if !p.Indirect && wants(p) {
			links = append(links, p.Key)
		}
	}
	n.cfg.Links.SendAll(links, m)
}

// SendAsks sends the requests that the table has made.
func (n *Network) SendAsks() {
	for _, ask := range n.cfg.Table.TakeAsks() {
		n.Send(ask.To, wire.About(&ask.Want))
	}
}

// sendHops has each envelope encoded once, however many links take it.
func (n *Network) sendOnceSigned(hops []overlay.Hop) {
	if len(hops) > 0 {
		unsigned := func(hop overlay.Hop) bool { return hop.Envelope.Signature == chain.Signature{} }
		n.cfg.Key.AfterSigning(func() { n.sendHops(slices.DeleteFunc(hops, unsigned)) })
	}
}

func (n *Network) sendHops(hops []overlay.Hop) {
	var links []chain.Key
	for i, hop := range hops {
		if links = append(links, hop.Link); i+1 == len(hops) || hops[i+1].Envelope != hop.Envelope {
			n.cfg.Links.SendAll(n.sparingTheSwamped(links, hop.Envelope), wire.About(hop.Envelope))
			links = nil
		}
	}
}

// sparingTheSwamped lets no large offer enter or leave a swamped node. The next turn is offered the same again.
func (n *Network) sparingTheSwamped(links []chain.Key, e *wire.Envelope) []chain.Key {
	swamped := func(link chain.Key) bool { return n.cfg.Table.Swamped(link) || n.cfg.Table.Swamped(n.cfg.Key.Public()) }
	if e.To == (chain.Key{}) || !slices.ContainsFunc(links, swamped) {
		return links
	}
	if m := new(wire.Message); codec.Decode(e.Content, m) == nil && !m.OffersMany() {
		return links
	}
	return slices.DeleteFunc(links, swamped)
}

// OnEnvelope passes an envelope on, or delivers what it holds for this node.
func (n *Network) OnEnvelope(p *Peer, e *wire.Envelope) {
	opened, err := n.overlay.Receive(n.now(), p.Key, e)
	n.Complain(p, err)
	n.sendHops(opened.Hops)
	if opened.Arrived {
		n.up(e.From, true)
	}
	if opened.Message != nil {
		if e.Stamp.Age(n.now()) <= showsLife {
			n.cfg.Links.HeardThroughOthers(e.From, e.Boot)
		}
		n.cfg.Deliver(e.From, opened.Message)
	}
}
