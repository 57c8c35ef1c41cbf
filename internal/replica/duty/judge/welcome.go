package judge

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/reset/carry"
	"harbor.example/kestrel/internal/replica/reset/fallback"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// Welcome applies the rules that hold only for a first proposal, since voters may differ on them.
func (j *Judge) Welcome(round chain.Round) consensus.Verdict {
	prop := j.Height.ProposalAt(round)
	if prop.Review != consensus.Accept {
		return prop.Review
	}
	block := prop.Signed.Header
	if !j.Admit.Allows(block, round) {
		return consensus.Refuse
	}
	if block.Tip == j.Chain.Head().Tip {
		return consensus.Accept
	}
	if verdict := j.judgeOrphans(block, round); verdict != consensus.Accept {
		return verdict
	}
	b := j.Chain.Batch(block.Tip.ID)
	if !b.Known() || (!block.Carrying && j.Orphans.YieldsNeedlessly(block.Tip)) {
		return consensus.Refuse
	}
	if !block.Carrying && j.Mandates.TooEarly(&b.Header) {
		return consensus.Undecided
	}
	if verdict := j.Mandates.JudgeMovements(&b.Header); !block.Carrying && verdict != consensus.Accept {
		return verdict
	}
	ahead := b.Header.Time > j.Now().Add(carry.MaxClockLead)
	if block.Carrying {
		ahead = j.Orphans.Carry.Dates.Ahead(block.Tip)
	}
	// Times never decrease, so the tip speaks for every batch that the block adds.
	if tip := j.Chain.Batch(j.Chain.Head().Tip.ID); ahead && (!tip.Known() || b.Header.Time > tip.Header.Time) {
		return consensus.Refuse
	}
	return consensus.Accept
}

// judgeOrphans applies the carry's and the fallback's rules to a first proposal that moves the tip. The batch that ends a carry must meet both.
func (j *Judge) judgeOrphans(block chain.Header, round chain.Round) consensus.Verdict {
	if j.Carrying() {
		if verdict := j.Orphans.Carry.Judge(block); verdict != view.Accept || block.Carrying {
			return verdictOf(verdict, consensus.Undecided)
		}
	}
	if !j.Chain.Holds(block.Tip) {
		return consensus.Accept // the batch is still to be checked, and the question is then put again
	}
	compare := func() (fallback.Comparison, bool) { return j.Orphans.Compare(block.Tip) }
	at := chain.Position{Fork: j.Fork(), Height: block.Height, Round: round}
	return verdictOf(j.Orphans.Fallback.Guard.Judge(at, j.Height.PrevotersOf(round), compare), consensus.Arriving)
}

func verdictOf(v view.Verdict, waiting consensus.Verdict) consensus.Verdict {
	switch v {
	case view.Accept:
		return consensus.Accept
	case view.Refuse:
		return consensus.Refuse
	}
	return waiting
}
