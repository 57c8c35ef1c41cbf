package network

import (
	"cmp"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/gather"
)

const (
	// gatherFrom is the number of peers from which the packets saved are worth an extra hop at each vote.
	gatherFrom = 256
	// gatherFor is how long into a round collectors are trusted. It leaves time to save the round without them.
	gatherFor = 1500 * time.Millisecond
)

// OnBulletins takes a collector's bundle, or a bulletin to collect.
func (n *Network) OnBulletins(p *Peer, m wire.Collection) { n.gatherer.Receive(n.now(), p.Key, m) }

// InLargeSet reports that there are enough peers for collectors to pay.
func (n *Network) InLargeSet() bool {
	return min(n.cfg.Round().Set.Len(), len(n.connected)) >= cmp.Or(n.cfg.GatherFrom, gatherFrom)
}

// gathering reports that votes and statuses go by way of collectors.
func (n *Network) gathering() bool {
	return n.member && n.InLargeSet() && !n.cfg.Clock.Reached(n.cfg.Round().Began.Add(gatherFor))
}

// postBulletin reports whether it has sent a message to all peers by way of collectors. Guests still get it straight.
func (n *Network) postBulletin(m *wire.Message) bool {
	if !n.gathering() || !gather.Carries(m) {
		return false
	}
	round := n.cfg.Round()
	if !n.gatherer.Post(n.now(), m, round.Set, n.cfg.Seed(), round.Height, n.sendGathered) {
		return false
	}
	n.gathered = true
	guests := gather.Send{Message: m}
	for _, p := range n.connected {
		if p.Guest() && !p.follows() {
			guests.To = append(guests.To, p.Key)
		}
	}
	n.sendGathered([]gather.Send{guests})
	return true
}

func (n *Network) sendGathered(sends []gather.Send) {
	for _, send := range sends {
		n.cfg.Links.SendAll(send.To, send.Message)
	}
}

func (n *Network) stepGatherer() {
	g := n.gatherer
	if n.gathered && !n.gathering() {
		n.gathered = false
		n.cfg.Resend()
	}
	if at, waiting := g.BundleAt(); waiting && n.cfg.Clock.Reached(at) {
		n.sendGathered(g.Bundles())
	}
	if check := g.NextCheck(); check != nil {
		n.cfg.Jobs.Beside(func() func() {
			check.Run()
			return func() { n.openBulletins(g.Checked(n.now(), check)) }
		})
	}
}

func (n *Network) openBulletins(opened []gather.Opened, forgers []chain.Key) {
	for _, link := range forgers {
		n.Complain(n.peers[link], errors.New("a bulletin is not signed by its sender"))
	}
	for _, o := range opened {
		// A collector could hold a status back until a newer one had come straight.
		if p, s := n.peers[o.From], o.Message.Status; p != nil && s != nil && cmp.Or(cmp.Compare(s.Fork, p.Status.Fork), cmp.Compare(s.Height, p.Status.Height)) < 0 {
			o.Message.Status = nil
		}
		n.cfg.Deliver(o.From, o.Message)
	}
}
