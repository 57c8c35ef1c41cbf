package sim

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/replica/signer"
)

// giveStandbys pairs the first honest validators with the last spares. Each node of a pair has a key of its own
// beside the validator's, and the world knows it by the one that its links show.
func (w *world) giveStandbys() {
	for i := range w.plan.standbys {
		active, standby := w.nodes[i], w.nodes[w.plan.validators+w.plan.spares-1-i]
		if active.signer == nil || standby.signer == nil || standby.unborn {
			continue
		}
		active.signer.standbys, standby.signer = true, active.signer
		active.partner, standby.partner = standby, active
		active.ownKey, standby.ownKey = w.newKey(), standby.key
		w.byKey[active.ownKey.Public()] = []*node{active}
	}
}

func (n *node) standsBy() bool { return n.ownKey != nil && n.id == n.ownKey.Public() }

// standBy first ends even the links whose loss nobody has noticed, or they would end under another key than they began.
func (n *node) standBy() {
	if !n.standsBy() {
		for _, peer := range n.w.nodes {
			peer.process.closeLink(n, false)
		}
	}
	n.key, n.id = n.ownKey, n.ownKey.Public()
}

// takeSeat gives the node the validator's key, and the account of what that has signed. The node that had it ends here,
// since the world can't show two under one key. Package signer's own tests have one sleep through a takeover.
func (n *node) takeSeat() {
	s := n.signer
	if last := s.n; last != n {
		if !last.standsBy() && last.running() {
			last.halt()
			n.w.after(n.w.dice.span(0, 2*signer.RenewEvery), last.start)
		}
		last.standBy()
		n.signatures, last.signatures = last.signatures, newSignatures()
		n.savedFork = max(n.savedFork, last.savedFork)
	}
	s.n, n.key, n.id = n, s.key, s.key.Public()
	n.w.byKey[n.id] = []*node{n}
}

// keepApplying stands in for a standby's goroutine.
func (p *process) keepApplying(lease *signer.Lease) {
	p.later(signer.RenewEvery, func() {
		granted, err := p.applyAsStandby(lease)
		switch {
		case !p.survives(err):
		case granted:
			p.takeOver(lease)
		default:
			p.keepApplying(lease)
		}
	})
}

func (p *process) applyAsStandby(lease *signer.Lease) (granted bool, err error) {
	standing, nonce := p.replica.Standing(), p.w.dice.hash()
	if standing == nil {
		return false, nil
	}
	granted, err = lease.Apply(nonce, standing)
	if errors.Is(lease.Failure(), signer.ErrDue) && !p.cutFromAnchor && p.w.anchorSigns() {
		standing.AnchorSigns = true
		granted, err = lease.Apply(nonce, standing)
	}
	return granted, err
}

func (w *world) anchorSigns() bool {
	return w.anchor.authority != nil && (w.group == nil || w.group.signs())
}

func (p *process) takeOver(lease *signer.Lease) {
	p.w.note("a standby took over", p)
	p.signer.handOver = false
	for _, peer := range p.w.nodes {
		peer.process.closeLink(p.node, false)
		p.closeLink(peer, false)
	}
	p.takeSeat()
	p.wanted, p.lease, p.challenge, p.hasHead = nil, lease, p.w.dice.hash(), false
	p.input(func() {
		p.replica.TakeOver(lease, p.challenge)
		if p.sparesAnchor = false; p.reader != nil {
			p.reader.askHead()
		}
		p.w.readAnchor(p)
	})
	p.keepLease()
}

// keyConfig returns what the replica is told of its key. A standby's own has nothing to remember.
func (p *process) keyConfig() (key chain.Signer, standsByFor chain.Key, signerDisk, memory disk.Dir) {
	if p.standsBy() {
		return p.ownKey, p.signer.key.Public(), disk.NewMemory(), disk.NewMemory()
	}
	return watchedKey{p.node}, chain.Key{}, p.signerDisk, p.memory
}
