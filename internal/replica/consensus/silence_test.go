package consensus

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func newPromptRig(t *testing.T) *rig {
	r := newRig(t)
	r.prompt = true
	return r
}

func TestUpToThreeTurnsArePassedOverInOneHop(t *testing.T) {
	r := newPromptRig(t)
	r.presence = Gone
	r.expect(ballot(0, chain.Prevote, noBlock), ballot(1, chain.Prevote, noBlock), ballot(2, chain.Prevote, noBlock), ballot(2, chain.Precommit, noBlock))
	r.expect()
	r.wish(3, 1, 2, 3)
	r.expect(ballot(3, chain.Prevote, noBlock), ballot(3, chain.Precommit, noBlock))
}

func TestAProposalIsGivenUpOnlyIfItsProposerIsSilentAndItsBatchIsNotComing(t *testing.T) {
	r := newPromptRig(t)
	r.proposals[0], r.valid, r.presence = blockA, Undecided, Gone
	r.expect()
	r.valid, r.presence = Arriving, Silent
	r.expect()
	r.valid = Undecided
	r.expect(ballot(0, chain.Prevote, noBlock))
}

func TestASplitRoundWaitsForNoSilentVoter(t *testing.T) {
	r := newPromptRig(t)
	r.proposals[0] = blockA
	r.expect(ballot(0, chain.Prevote, blockA))
	r.hear(ballot(0, chain.Prevote, blockA), 0, 1)
	r.hear(ballot(0, chain.Prevote, noBlock), 2)
	r.expect()
	r.gone = []chain.Key{r.tally.set.At(3).Key}
	r.expect(ballot(0, chain.Precommit, noBlock))
}

func TestALongRoundPassesNobodyOver(t *testing.T) {
	r := newPromptRig(t)
	r.presence = Silent
	r.wish(7, 1, 2, 3)
	r.expect()
}
