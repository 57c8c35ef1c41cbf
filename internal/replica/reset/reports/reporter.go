// Package reports owns what peers have said of the abandoned forks. It pulls the certificates that they
// claim, counts whether a quorum of the old set has spoken, and draws the peers to ask.
package reports

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/orphan"
)

// A Reporter is a node that has sent a report. Its exported fields are as in the newest for this fork.
type Reporter struct {
	Key    chain.Key
	Serves wire.Span
	Read   []wire.Read
	Latest chain.Time
	// Demand is the target that it claims to insist on, or nil.
	Demand *chain.Certificate
	// Failures counts the requests that it has left unanswered. A good batch clears none, or a liar would answer every other time.
	Failures int

	inbox
	// offers are the lowest commit that it reports of each fork, which it may be alone in holding.
	offers map[chain.Fork]*chain.Certificate
	// told is the most that its reports for this fork have been worth.
	told Weight
	// lied says that it sent a bad certificate.
	lied bool
}

// An inbox outlives a reset, since a peer may report for a fork before this node is on it.
type inbox struct {
	heard chain.Time
	// report is the newest, until all that it claims is known here.
	report *wire.Report
	// whole are the certificates that were sent, until they are checked.
	whole     []chain.Certificate
	wholeFork chain.Fork
}

// A Weight is how far a report whose claims are all known here shows what its sender has known.
type Weight uint8

// The weights.
const (
	Untold Weight = iota
	// InPart is all that a rebooted node's is worth, since its disk may be an old copy that shows no sign of it.
	InPart
	InFull
)

func weightOf(partial bool) Weight {
	if partial {
		return InPart
	}
	return InFull
}

// News says what a report has changed.
type News struct{ Demand, Holdings bool }

func (p *Reporter) note(report *wire.Report) News {
	var demand *chain.Certificate
	if report.Insists && len(report.Orphans) > 0 {
		demand = new(Claim(report.Orphans[0]))
	}
	same := demand == p.Demand || (demand != nil && p.Demand != nil && orphan.Rank(demand, p.Demand) == 0)
	news := News{Demand: !same, Holdings: p.Serves != report.Serves || len(report.Read) > 0}
	p.Demand, p.Serves, p.Read, p.Latest = demand, report.Serves, report.Read, report.Latest
	p.noteOffers(report)
	return news
}

// Claim returns a certificate without its signatures.
func Claim(cert chain.Certificate) chain.Certificate {
	cert.Signers, cert.Signatures = nil, nil
	return cert
}

// noteOffers gives a peer a place of its own for each fork. Liars can fill the orphans' places with later blocks whose
// holders are all down, and an honest peer's earlier receipts would then be revoked though it could supply them.
func (p *Reporter) noteOffers(report *wire.Report) {
	p.offers = map[chain.Fork]*chain.Certificate{}
	for _, claim := range report.Orphans {
		if lowest := p.offers[claim.Header.Fork]; claim.Step == chain.Precommit && (lowest == nil || orphan.Rank(&claim, lowest) < 0) {
			p.offers[claim.Header.Fork] = new(Claim(claim))
		}
	}
}

// Offered reports that a certificate does as much as the lowest commit that it reports of that fork.
func (p *Reporter) Offered(cert *chain.Certificate) bool {
	return orphan.Meets(cert, p.offers[cert.Header.Fork])
}
