package reset

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// noteOffers gives a peer a place of its own for each fork. Liars can fill the orphans' places with later blocks whose
// holders are all down, and an honest peer's earlier receipts would then be revoked though it could supply them.
func (p *peer) noteOffers(report *wire.Report) {
	p.offers = map[chain.Fork]*chain.Certificate{}
	for _, claim := range report.Orphans {
		if lowest := p.offers[claim.Header.Fork]; claim.Step == chain.Precommit && (lowest == nil || rank(&claim, lowest) < 0) {
			claim.Signers, claim.Signatures = nil, nil
			p.offers[claim.Header.Fork] = &claim
		}
	}
}

func (p *peer) offered(cert *chain.Certificate) bool { return meets(cert, p.offers[cert.Header.Fork]) }

// isNewOffer holds only while the route or the fallback waits for a header, since what is placed has the earlier blocks in it.
func (m *Machine) isNewOffer(cert *chain.Certificate) bool {
	waits := m.isCrowdedOut(cert) && !m.Carry().Lacks.ID.IsZero()
	if !m.carrying() {
		_, unknown := m.placeOf(cert)
		waits = unknown && len(m.fallback.lacks) > 0 && !m.expired(cert.Header.Fork)
	}
	return waits && !slices.ContainsFunc(m.carry.offers, func(known *orphan) bool { return meets(known.Certificate, cert) })
}

// keepOffer takes a verified certificate that has no room among the orphans, and drops those that nobody offers now.
func (m *Machine) keepOffer(cert *chain.Certificate) {
	if !m.isNewOffer(cert) {
		return
	}
	c := &m.carry
	c.stale, m.fallback.replan = true, true
	c.offers = slices.DeleteFunc(append(c.offers, &orphan{Certificate: cert}), func(known *orphan) bool {
		return !slices.ContainsFunc(m.peers.list, func(p *peer) bool { return p.offered(known.Certificate) })
	})
}

// withOffers adds the offers to some legs, highest first.
func (m *Machine) withOffers(legs []leg) []leg {
	for _, o := range m.carry.offers {
		if !m.DatedAhead(o.Header.Tip) {
			legs = append(legs, leg{o.Certificate, o.Header.Tip})
		}
	}
	slices.SortStableFunc(legs, func(a, b leg) int { return rank(b.cert, a.cert) })
	return legs
}
