package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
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
	s, signatures, payments := r.streamAt(d.at), 0, 0
	for i, p := range s.parts[:len(d.proposal.Parts)] {
		switch {
		case i < s.next:
		case i == s.next && s.gathered != nil:
			signatures, payments = signatures+len(s.claims), payments+len(s.gathered.Payments)
		default:
			unchecked, count := r.sizeOf(p)
			signatures, payments = signatures+unchecked, payments+count
		}
	}
	return Effort(signatures, payments), true
}

// sizeOf counts a part's payments, and those still to be checked. What has not been opened is judged by its bytes.
func (r *Receiver) sizeOf(p *part) (unchecked, count int) {
	if p.step == nil {
		count = int(p.layout.Size) / usualBytes
		return count, count
	}
	count = len(p.picks.Spelled)
	for _, i := range p.unfound {
		if held := r.runs.byName[p.step.Picks[i].Run]; held != nil {
			count += len(held.body) / usualBytes
		}
	}
	return count + p.unchecked, count + p.found
}

// countFound adds to a part's size what it picks from a run. Counting stops at more than any batch holds.
func (r *Receiver) countFound(p *part, some pool.RunPicks) {
	if p.found <= r.Genesis.MaxBatch {
		p.found += pool.Picks{Runs: []pool.RunPicks{some}}.Len()
		p.unchecked += some.Unchecked()
	}
}
