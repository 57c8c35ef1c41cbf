package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// Lot is how many of a proposer's signatures are checked in one job, so that the rest can be dropped with its round.
	Lot = 8192
	// executedPerSignature is about how many payments are executed in the time that one signature takes.
	executedPerSignature = 16
)

// Effort returns the work, in signatures, of checking some signatures and executing some payments.
func Effort(signatures, payments int) int { return signatures + payments/executedPerSignature }

// EffortLeft returns the work left on a batch that is assembled from parts, or false if it comes another way.
// It goes by what the parts hold, since the proposal's header may lie.
func (r *Receiver) EffortLeft(ref chain.BatchRef) (int, bool) {
	d := r.find(func(d *delivery) bool { return d.tip() == ref && d.join == nil && r.isAssembled(d) })
	if d == nil || d.source == r.Self {
		return 0, d != nil
	}
	s, effort := r.streamAt(d.at), 0
	for _, p := range s.parts[min(s.next, len(d.proposal.Parts)):len(d.proposal.Parts)] {
		effort += r.effortOf(p)
	}
	return effort, true
}

// effortOf judges a part that has not been opened by its bytes.
func (r *Receiver) effortOf(p *part) int {
	if p.step == nil {
		count := int(p.layout.Size) / ledger.UsualCompactBytes
		return Effort(count, count)
	}
	unfound := 0
	for _, i := range p.unfound {
		if held := r.runs.byName[p.step.Picks[i].Run]; held != nil {
			unfound += held.count()
		}
	}
	return Effort(p.unchecked.Len()+unfound, p.spelled.Len()+p.found+unfound)
}
