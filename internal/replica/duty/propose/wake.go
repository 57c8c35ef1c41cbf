package propose

import "harbor.example/kestrel/chain"

// due is when this node's batch is.
func (p *Proposer) due() chain.Time {
	if p.wokeAt != 0 {
		return max(p.wokeAt, p.Height.Opens)
	}
	return p.Height.Due
}

// awaitsPayments reports that the chain rests, and that nothing has come to end that.
func (p *Proposer) awaitsPayments() bool {
	return p.wokeAt == 0 && p.Height.Opens < p.Height.Due && p.Now() < p.Height.Due
}

// wakeForPayments brings the batch forward as soon as it would not be empty.
func (p *Proposer) wakeForPayments() {
	if !p.awaitsPayments() || !p.Ledger.RestsAtHead() {
		return
	}
	found, look := p.Spread.Streamer.FindsPayments(p.comingBatch(max(p.Now(), p.Height.Opens)))
	p.Courier.RunBeside(look)
	if found {
		p.wokeAt = p.Now()
	}
}
