package check

import (
	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkCustody wants a carry anchored with a quorum's word that they hold it, and only then.
func (a *audit) checkCustody() {
	for i, offer := range a.Carries {
		holders := map[spec.Hash]bool{}
		for _, c := range offer.Custodians {
			holders[c.Key] = c.Height >= offer.Block.Height && spec.Verify(c.Key, c.Digest(a.chain, offer.Block.Fork), c.Signature)
		}
		switch held, taken := offer.Set.Quorum(holders), offer.Code == ""; {
		case taken && !held:
			a.violate(Custody, "the anchor took offer %d of a carry, which no quorum had signed that it holds", i)
		case held && !taken:
			a.violate(Custody, "the anchor refused offer %d of a carry, which a quorum holds, with %q", i, offer.Code)
		case held:
			a.count("carries offered with custody")
		default:
			a.count("carries offered without custody")
		}
	}
}

// checkWords wants an honest node's word of custody signed, and only for a block that the chain had reached on that fork.
func (a *audit) checkWords() {
	reached := map[place]bool{}
	for _, vote := range a.Votes {
		if vote.Step == spec.Precommit && vote.Value != (spec.Hash{}) {
			reached[place{vote.Fork, vote.Height}] = true
		}
	}
	for _, word := range a.Words {
		if a.lied(word.Key, word.Seen) {
			continue
		}
		a.count("words of custody")
		at := place{word.Fork, word.Height}
		_, committed := a.commits[at]
		switch {
		case !spec.Verify(word.Key, word.Digest(a.chain, word.Fork), word.Signature):
			a.violate(Custody, "node %d's word of custody at %s is not validly signed", a.node(word.Key), a.at(word.Seen))
		case word.Fork == 0 || !a.openedBy(word.Fork, word.Seen):
			a.violate(Custody, "node %d signed custody at %s on fork %d, which no reset had opened", a.node(word.Key), a.at(word.Seen), word.Fork)
		case !committed && !reached[at]:
			a.violate(Custody, "node %d signed custody of block %d of fork %d, which nobody committed", a.node(word.Key), word.Height, word.Fork)
		}
	}
}

// wordsAsVotes lets the rule on the order of forks see custody, which is a signature for a fork too.
func (a *audit) wordsAsVotes() (votes []record.Vote) {
	for _, word := range a.Words {
		at := spec.Position{Fork: word.Fork, Height: word.Height}
		votes = append(votes, record.Vote{Vote: spec.Vote{Position: at}, Signer: word.Key, Message: word.Message, Seen: word.Seen})
	}
	return votes
}
