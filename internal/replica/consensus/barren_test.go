package consensus

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestNobodyIsLockedOnlyIfAQuorumPrevotedNilInEveryRound(t *testing.T) {
	var validators []chain.Validator
	for i := range 4 {
		validators = append(validators, chain.Validator{Key: chain.Key{byte(i + 1)}, Stake: 1})
	}
	tally := NewTally(chain.NewSet(validators, 4))
	vote := func(round chain.Round, step chain.Step, voters ...int) {
		for _, i := range voters {
			tally.Add(i, chain.Vote{Ballot: chain.Ballot{Position: chain.Position{Round: round, Step: step}}})
		}
	}
	vote(0, chain.Prevote, 0, 1)
	vote(0, chain.Precommit, 0, 1, 2)
	vote(1, chain.Prevote, 0, 1, 2)
	if !tally.Barren(chain.Position{}) || tally.Barren(chain.Position{Round: 1}) || tally.Barren(chain.Position{Round: 2}) {
		t.Error("a liar could have completed a prevote quorum in round 0")
	}
	if vote(0, chain.Prevote, 2); !tally.Barren(chain.Position{Round: 2}) || tally.Barren(chain.Position{Round: 3}) {
		t.Error("rounds 0 and 1 are barren, and round 2 is not")
	}
}
