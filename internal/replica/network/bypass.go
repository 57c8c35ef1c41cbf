package network

import "harbor.example/kestrel/chain"

// A link takes seconds to time out. So one whose validator has missed its pulse is bypassed meanwhile: the overlay takes it
// for lost, and looks for a way through others. If it finds one, the peer is indirect until the link brings something again.

// bypassSilentLinks has nothing to do among collectors, which bring a live validator's pulse through a third site.
func (n *Network) bypassSilentLinks() {
	if n.Gatherer.InUse() || !n.cfg.Table.AnyMissedPulse() {
		return
	}
	for _, p := range n.connected {
		if !p.bypassed && !p.Indirect && n.cfg.Table.MissedPulse(p.Key) {
			p.bypassed = true
			n.overlay.Bypass(n.now(), p.Key)
		}
	}
}

// HearLink comes before each message that a peer's own link brings.
func (n *Network) HearLink(key chain.Key) {
	p := n.peers[key]
	if p == nil || !p.bypassed {
		return
	}
	p.bypassed = false
	if p.Up && !p.Indirect {
		n.overlay.LinkUp(n.now(), key)
	} else {
		n.Up(key)
	}
}

// outlivesLink takes the end of a link, and reports that its peer is reached through others already.
func (n *Network) outlivesLink(key chain.Key) bool {
	p := n.peers[key]
	if p == nil || !p.bypassed {
		return false
	}
	p.bypassed = false
	return n.overlay.Indirect(key)
}
