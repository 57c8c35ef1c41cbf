package carry

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// Demands are the targets that other voters insist on. The quorum may need any one voter, and a hostile
// old set can fill every place among the orphans, so each voter has a place of its own here.
type Demands struct {
	view   *view.View
	book   *orphan.Book
	roster *reports.Roster
	// certs are verified, and highest first. stale says that a demand or the orphans have changed.
	certs []*chain.Certificate
	stale bool
	// proposed is the last certificate that a proposer carried to, and that found no room among the orphans.
	proposed *chain.Certificate
	probes   []Probe
	// answered are the tips whose next batch has come and is not yet executed, in the order that those came.
	answered []chain.BatchRef
}

// Changed says that a demand or the orphans may have changed.
func (d *Demands) Changed() { d.stale = true }

// IsNew reports that a certificate has no room among the orphans, and does more than the demanded ones that are known.
func (d *Demands) IsNew(cert *chain.Certificate) bool {
	return d.book.IsUnknownToCarry(cert) && !slices.ContainsFunc(d.best(), func(known *chain.Certificate) bool { return orphan.Meets(known, cert) })
}

// Keep takes a verified certificate that has no room among the orphans. It stays while some voter demands it.
func (d *Demands) Keep(cert *chain.Certificate) {
	if d.IsNew(cert) {
		d.certs, d.stale = append(d.certs, cert), true
	}
}

// best returns the best certificate of each tip that is demanded.
func (d *Demands) best() []*chain.Certificate {
	if !d.stale {
		return d.certs
	}
	known, oldest := d.certs, d.view.Origin().Fork
	for _, o := range d.book.Certs() {
		known = append(known, o.Certificate)
	}
	slices.SortStableFunc(known, func(a, b *chain.Certificate) int { return orphan.Rank(b, a) })
	d.certs, d.stale = nil, false
	for _, cert := range known {
		if cert.Header.Fork >= oldest && slices.ContainsFunc(d.roster.All(), func(p *reports.Reporter) bool { return orphan.Meets(cert, p.Demand) }) &&
			!slices.ContainsFunc(d.certs, func(higher *chain.Certificate) bool { return orphan.Meets(higher, cert) }) {
			d.certs = append(d.certs, cert)
		}
	}
	return d.certs
}

// lacked returns the tips that others want carried, and that are still to be fetched.
func (d *Demands) lacked() (tips []chain.BatchRef) {
	certs := d.best()
	if d.proposed != nil {
		certs = append([]*chain.Certificate{d.proposed}, certs...)
	}
	for _, cert := range certs {
		if tip := cert.Header.Tip; tip.Seq > d.view.Head.Tip.Seq && !d.view.Batches.Holds(tip) && !slices.Contains(tips, tip) {
			tips = append(tips, tip)
		}
	}
	return tips
}

// WantsProposed reports whether to check a proposal's certificate, which matters even if there is no room to keep it.
func (d *Demands) WantsProposed(cert *chain.Certificate) bool {
	return d.book.Wants(cert) || d.book.IsUnknownToCarry(cert)
}

// Proposed takes a proposal's verified certificate, after the book has had it.
func (d *Demands) Proposed(cert *chain.Certificate) {
	if d.book.IsUnknownToCarry(cert) {
		d.proposed = cert
	}
}

// A Probe is the next thing that a demanded carry lacks here. It is pulled from those who demand it, and all are pulled
// at once, since liars can demand any number that nobody serves. One valid batch is enough for a block to move the tip.
type Probe struct {
	Tip, Lacks chain.BatchRef
	// Header says that the batch's header is lacked, and not only its body.
	Header bool
}
