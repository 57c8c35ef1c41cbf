package replay

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// allowanceSlack covers how far honest nodes differ on the time that a carry has used.
const allowanceSlack = 2 * time.Second

// A Voter checks what the ledger can't of an instalment, and finds its orphans.
type Voter struct {
	*plan
	roster  *reports.Roster
	credits *view.Credits
}

// Orphans returns those that an instalment reads, if it may follow a batch at some time.
func (v *Voter) Orphans(parent chain.BatchRef, at chain.Time, in *chain.Instalment) ([]*ledger.Orphan, view.Verdict) {
	if parent != v.ledger.Tip {
		return nil, view.Wait
	}
	if in.IsCensus() && in.Fork+1 == v.view.Fork && !v.in.Plain {
		return nil, view.Accept
	}
	a, err := v.ledger.Owed.Opened(in)
	own := v.allowance(in.Fork)
	if err != nil || v.in.Plain || in.Fork >= v.view.Fork || in.Allowance < min(a.Allowance, own-allowanceSlack) || in.Allowance > max(a.Allowance, own+allowanceSlack) {
		return nil, view.Refuse
	}
	seqs := a.Owed(in.First, in.Last)
	if len(seqs) == 0 && !in.SetsTip() {
		return nil, view.Accept // so a pause can end with no certificate, header or orphan
	}
	l := v.lineThrough(in.Fork, a.Tip)
	if l == nil || v.unsure || v.passesWhatIsHere(l, &a, in, at) {
		return nil, view.Wait
	}
	if in.SetsTip() {
		if verdict := v.judgeTip(l, in); verdict != view.Accept {
			return nil, verdict
		}
	}
	if slices.ContainsFunc(seqs, func(seq uint64) bool { return !l.isRead(seq) }) {
		return nil, view.Wait
	}
	return v.orphansOf(l, seqs), view.Accept
}

// Guarded returns the orphans whose payments no fresh batch after the ledger's may take anything from. Others don't count,
// since a hostile old set could show them to the voters alone, and so fail honest turns.
func (v *Voter) Guarded() (orphans []*ledger.Orphan) {
	for _, l := range v.lines {
		for _, b := range l.batches {
			if b.owed && b.guarded && b.open != nil {
				orphans = append(orphans, b.open)
			}
		}
	}
	return orphans
}

// passesWhatIsHere reports that an instalment takes an orphan for a hole which this node has, and can serve.
// While the ledger waits for holes, that changes no entry's result.
func (v *Voter) passesWhatIsHere(l *line, a *chain.Arrears, in *chain.Instalment, at chain.Time) bool {
	if in.SetsTip() || ledger.WaitsForHoles(a, in, at, v.in.Resumes) {
		return false
	}
	before := a.Owed(a.From, max(in.First, 1)-1)
	if len(before) == 0 {
		return false
	}
	last := before[len(before)-1] // a hole or the window may part it from the others
	return (last >= a.Window || in.First < a.Window) && l.waits(last)
}

// allowance is what this node would give a fork's pauses: the least, and what the carry has left. Arrears that a hostile
// old set has written for a fork with no orphans get none.
func (v *Voter) allowance(fork chain.Fork) time.Duration {
	if fork >= v.view.Fork || (v.book.Best(fork, nil) == nil && !slices.ContainsFunc(v.proposed, func(c *chain.Certificate) bool { return c.Header.Fork == fork })) {
		return 0
	}
	credit := v.credits.For(v.view, fork)
	if !v.in.Resumes {
		return ledger.LeastAllowance + credit.Left()
	}
	return ledger.LeastAllowance + credit.Left() + credit.Spare()
}

func (v *Voter) judgeTip(l *line, in *chain.Instalment) view.Verdict {
	switch {
	case !v.certifies(in.Fork, in.Tip):
		return view.Wait
	case l.at(in.Tip.Seq) == nil && l.whole:
		return view.Refuse // it is on the chain
	case in.Extends && l.has(v.ledger.Owed.Of(in.Fork).Tip):
		return view.Accept
	case in.Extends && l.whole, !in.Extends && in.From <= l.anchored:
		return view.Refuse
	case in.Extends || in.From > v.firstUnsettled(l):
		return view.Wait
	}
	return view.Accept
}

// firstUnsettled returns the number from which arrears must begin. A batch from before the node's history may have been carried,
// so it counts only if somebody has it.
func (v *Voter) firstUnsettled(l *line) uint64 {
	if !l.whole {
		return l.earliest()
	}
	servers := servers(v.roster)
	for _, b := range l.batches {
		if !b.settled && (b.header.Seq > v.in.Oldest || b.isInHand() || len(serving(servers, b)) > 0) {
			return b.header.Seq
		}
	}
	return l.tip.Seq + 1
}

// orphansOf takes rising numbers that are read.
func (p *plan) orphansOf(l *line, seqs []uint64) []*ledger.Orphan {
	orphans, fees := make([]*ledger.Orphan, len(seqs)), l.fees(p.ledger.Book, p.in.Enacted)
	for i, seq := range seqs {
		orphans[i] = &ledger.Orphan{Seq: seq}
		if b := l.at(seq); b != nil && b.open != nil {
			*orphans[i] = *b.open
			orphans[i].Fees = fees(b)
		}
	}
	return orphans
}
