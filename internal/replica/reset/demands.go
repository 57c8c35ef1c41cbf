package reset

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// demands are the targets that other voters insist on. The quorum may need any one voter, and a hostile
// old set can fill every place among the orphans, so each voter has a place of its own here.
type demands struct {
	// certs are verified, and highest first. stale says that a demand or the orphans have changed.
	certs []*chain.Certificate
	stale bool
	// proposed is the last certificate that a proposer carried to, and that found no room among the orphans.
	proposed *chain.Certificate
	probes   []Probe
	// answered are the tips whose next batch has come and is not yet executed, in the order that those came.
	answered []chain.BatchRef
}

// meets reports that a certificate does at least as much for a tip as the one demanded.
func meets(cert, demand *chain.Certificate) bool {
	return demand != nil && cert.Header.Tip == demand.Header.Tip && rank(cert, demand) >= 0
}

func (m *Machine) noteDemand(p *peer, report *wire.Report) {
	var demand *chain.Certificate
	if report.Insists && len(report.Orphans) > 0 {
		claim := report.Orphans[0]
		claim.Signers, claim.Signatures = nil, nil
		demand = &claim
	}
	same := demand == p.demand || (demand != nil && p.demand != nil && rank(demand, p.demand) == 0)
	p.demand, m.carry.others.stale = demand, m.carry.others.stale || !same
}

// wantsFrom is Wants for a certificate in a peer's report.
func (m *Machine) wantsFrom(p *peer, cert *chain.Certificate) bool {
	return m.Wants(cert) || (meets(cert, p.demand) && m.isNewDemand(cert)) || (p.offered(cert) && m.isNewOffer(cert))
}

func (m *Machine) isNewDemand(cert *chain.Certificate) bool {
	return m.isCrowdedOut(cert) && !slices.ContainsFunc(m.demands(), func(known *chain.Certificate) bool { return meets(known, cert) })
}

func (m *Machine) isCrowdedOut(cert *chain.Certificate) bool {
	_, unknown := m.placeOf(cert)
	return unknown && m.carrying() && cert.Header.Fork >= m.Origin().Fork
}

// keepDemand takes a verified certificate that has no room among the orphans. It stays while some voter demands it.
func (m *Machine) keepDemand(cert *chain.Certificate) {
	if d := &m.carry.others; m.isNewDemand(cert) {
		d.certs, d.stale = append(d.certs, cert), true
	}
}

// demands returns the best certificate of each tip that is demanded.
func (m *Machine) demands() []*chain.Certificate {
	d := &m.carry.others
	if !d.stale {
		return d.certs
	}
	known, oldest := d.certs, m.Origin().Fork
	for _, o := range m.orphans {
		known = append(known, o.Certificate)
	}
	slices.SortStableFunc(known, func(a, b *chain.Certificate) int { return rank(b, a) })
	d.certs, d.stale = nil, false
	for _, cert := range known {
		if cert.Header.Fork >= oldest && slices.ContainsFunc(m.peers.list, func(p *peer) bool { return meets(cert, p.demand) }) &&
			!slices.ContainsFunc(d.certs, func(higher *chain.Certificate) bool { return meets(higher, cert) }) {
			d.certs = append(d.certs, cert)
		}
	}
	return d.certs
}

// lackedDemands returns the tips that others want carried, and that are still to be fetched.
func (m *Machine) lackedDemands() (tips []chain.BatchRef) {
	certs := m.demands()
	if proposed := m.carry.others.proposed; proposed != nil {
		certs = append([]*chain.Certificate{proposed}, certs...)
	}
	for _, cert := range certs {
		if tip := cert.Header.Tip; tip.Seq > m.in.Head.Tip.Seq && !m.cfg.Batches.Holds(tip) && !slices.Contains(tips, tip) {
			tips = append(tips, tip)
		}
	}
	return tips
}

// Demanded returns a carry to propose for another voter's sake, with its certificate, or nil. That voter may have too
// little stake to get a turn. Only every other height is for this, since liars can demand one carry after another.
func (m *Machine) Demanded() (chain.BatchRef, *chain.Certificate) {
	p := m.Carry()
	if !p.Reported || !p.Lacks.ID.IsZero() || m.in.Head.Height%2 == 0 {
		return chain.BatchRef{}, nil
	}
	for _, cert := range m.demands() {
		if !p.outrankedBy(cert) {
			break
		}
		path, _ := m.cfg.Batches.Between(m.in.Head.Tip, cert.Header.Tip)
		if held := m.heldOf(path); held > 0 && !m.DatedAhead(cert.Header.Tip) {
			return path[held-1], cert
		}
	}
	return chain.BatchRef{}, nil
}

// WantsProposed is Wants for a proposal's certificate, which matters even if there is no room to keep it.
func (m *Machine) WantsProposed(cert *chain.Certificate) bool {
	return m.Wants(cert) || m.isCrowdedOut(cert)
}

// Proposed takes a proposal's verified certificate, after Keep.
func (m *Machine) Proposed(cert *chain.Certificate) {
	if m.isCrowdedOut(cert) {
		m.carry.others.proposed = cert
	}
}
