package propose

import "harbor.example/kestrel/chain"

// nextTip chooses between a fresh batch, orphans, and leaving the tip where it is.
func (p *Proposer) nextTip() (tip chain.BatchRef, evidence *chain.Certificate, fresh bool) {
	tip = p.Chain.Head().Tip
	quorumHeld := p.Progress.QuorumHeld()
	if quorumHeld+p.Peers.Slack() < tip.Seq || p.idleAfterFailure() {
		return tip, nil, false
	}
	if demanded, cert := p.Orphans.Carry.Demanded(); cert != nil {
		return demanded, cert, false
	}
	carry := p.Orphans.Carry.Progress()
	if !p.Carrying() || carry.Done {
		return tip, nil, p.Chain.Holds(tip) && !p.Progress.AwaitsHistory() && !p.Upkeep.Disk().Full
	}
	// A carry is only a header, so a proposer need not hold what a quorum does.
	reach := p.Orphans.CarryHeld()
	// Whoever proposed a fresh batch is fetching nothing, and may learn of these orphans only from a proposal.
	if quorumHeld > reach || (quorumHeld+p.Peers.Slack() < reach && !p.Orphans.Disputed()) {
		reach = quorumHeld
	}
	reach = min(reach, tip.Seq+uint64(carry.Open))
	if reach > tip.Seq {
		tip = carry.Path[reach-tip.Seq-1]
	}
	return tip, carry.Target, false
}

// idleAfterFailure reports that a block which all can vote for is due. In a carry that keeps the chain and the carry's
// timeout going. After one, the quorum may need a validator that lacks the ledger, whatever the others claim to hold.
func (p *Proposer) idleAfterFailure() bool {
	return p.tipRefused && (p.Carrying() || p.Peers.AnyLacks(p.Progress.Own(), p.Chain.Head().Tip.Seq))
}

// holdsOthersUp reports that payments are overdue, and that the next height could bring them where this proposer can't.
// An idle block then passes the turn on in three hops, without waiting to be due.
func (p *Proposer) holdsOthersUp() bool {
	tip := p.Chain.Head().Tip
	if p.idleAfterFailure() {
		return true
	}
	return p.PaymentsOverdue() && p.Orphans.CarryEnd() == tip && !p.Chain.Holds(tip) && !p.nearlyHolds(tip) && p.Progress.QuorumHeld() >= tip.Seq
}

// opensIdle reports that the block after the fork block, which promise 5 times, would gain no batch by waiting to be due.
func (p *Proposer) opensIdle() bool {
	return p.Chain.Head() == p.ForkBlock() && p.Orphans.Carry.AwaitsOnlyTheSilent()
}

// nearlyHolds reports that the tip is worth waiting for. A proposer further behind passes
// its turn on at once, unless the others could not use it either.
func (p *Proposer) nearlyHolds(tip chain.BatchRef) bool {
	b := p.Chain.Batch(tip.ID)
	return !p.Chain.Holds(tip) && (!b.Known() || p.Chain.Holds(b.Header.ParentRef()) || p.Progress.QuorumHeld()+1 < tip.Seq)
}
