package judge

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/reset/carry"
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
	if j.Carrying() {
		if verdict := verdictOf(j.Orphans.Carry.Judge(block)); verdict != consensus.Accept {
			return verdict
		}
	}
	b := j.Chain.Batch(block.Tip.ID)
	if !b.Known() {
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
	if block.Carrying {
		return consensus.Accept
	}
	return j.Orphans.JudgeReplay(&b.Header, prop.Signed.Instalment)
}

func verdictOf(v view.Verdict) consensus.Verdict {
	switch v {
	case view.Accept:
		return consensus.Accept
	case view.Refuse:
		return consensus.Refuse
	}
	return consensus.Undecided
}
