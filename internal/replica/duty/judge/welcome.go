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
	if verdict := j.judgeMandates(&b.Header, prop.Signed.Instalment); !block.Carrying && verdict != consensus.Accept {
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
	verdict := j.Orphans.JudgeReplay(&b.Header, prop.Signed.Instalment)
	if verdict == consensus.Accept && j.Orphans.Replay.Pauses() && j.Height.IsDeputed(round) {
		return consensus.Refuse // a pause ends after a count of turns, which must all be drawn
	}
	return verdict
}

// judgeMandates puts a census ahead of the batches that the anchor's log calls for.
func (j *Judge) judgeMandates(batch *chain.BatchHeader, in *chain.Instalment) consensus.Verdict {
	switch {
	case in != nil && in.IsCensus():
		return consensus.Accept // the ledger takes one for each fork
	case !j.Orphans.WantsCensus() || !j.Mandates.MayCallFor(batch) || !j.Chain.Holds(batch.Ref()): // the question is put again once it is checked
	case !j.Ledger.RestsAtHead():
		return consensus.Arriving
	case j.Orphans.LacksCensus() && j.Mandates.CallsFor(batch):
		return consensus.Refuse
	}
	return j.Mandates.JudgeMovements(batch)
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
