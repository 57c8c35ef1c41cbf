package orphans

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

// wholeReports is how many peers get this node's report with its signatures, unasked. A certificate
// that many hold then reaches nearly every node in one hop, and a pull would take two more.
const wholeReports = 8

// Report returns this node's, with its signatures.
func (o *Orphans) Report() *wire.Report { return o.Own.Report(o.Start.LostData(), true) }

// SendWholeReports follows the first report of a fork.
func (o *Orphans) SendWholeReports() {
	whole, sent := wire.About(o.Report()), []*peers.Peer{}
	for range wholeReports {
		if p := o.Peers.Pick(func(p *peers.Peer) bool { return !slices.Contains(sent, p) }); p != nil {
			sent = append(sent, p)
			o.Net.Send(p.Key, whole)
		}
	}
}

// OnReport takes a peer's, less what that peer is in no position to claim.
func (o *Orphans) OnReport(p *network.Peer, report wire.Report) {
	if p.Indirect {
		report.Serves = wire.Span{} // batches can't come that way
	}
	if !o.Height.Set.Has(p.Key) {
		report.Done, report.Insists = false, false // it has no vote to withhold
	}
	if o.Carry.Disputes(&report) {
		o.disputed = true
	}
	o.Net.Complain(p, o.Machine.OnReport(p.Key, &report, o.Now()))
}

func (o *Orphans) check(check reports.Check) {
	p, fork := o.Net.Find(check.From), o.Fork()
	o.Checks.Certificates(p, check.Certificates, func(good []chain.Certificate) {
		for i := range good {
			o.learn(&good[i])
		}
		if o.Fork() == fork {
			o.Reports.Checked(check.From, len(good) == len(check.Certificates))
		}
	})
}

func (o *Orphans) learn(cert *chain.Certificate) {
	if o.Keep(cert) {
		o.BlockLog.SaveAside(cert)
	}
}

// WantsProposed reports that a proposal's certificate is news.
func (o *Orphans) WantsProposed(cert *chain.Certificate) bool {
	return o.Carry.Demands.WantsProposed(cert) || o.Replay.WantsProposed(cert)
}

// LearnProposed takes the verified target of a proposed carry, or the tip of an instalment.
func (o *Orphans) LearnProposed(cert *chain.Certificate) {
	o.learn(cert)
	o.Carry.Demands.Proposed(cert)
	o.Replay.Proposed(cert)
}
