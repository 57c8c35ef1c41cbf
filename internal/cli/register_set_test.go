package cli

import (
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
)

func TestALeaveCountsTheKeyThatWouldTakeTheSeat(t *testing.T) {
	var seen []replica.Candidate
	var seated []chain.Validator
	for i := range byte(5) {
		seen = append(seen, replica.Candidate{Key: chain.Key{i}, Stake: 100, Seated: true, Able: i < 4})
		seated = append(seated, chain.Validator{Key: chain.Key{i}, Stake: 100})
	}
	for _, able := range []bool{true, false} {
		waiting := replica.Candidate{Key: chain.Key{9}, Stake: 99, Able: able}
		candidates := asTheAnchorHasThem(append(seen[:5:5], waiting), chain.NewSet(seated, 5), 5)
		for _, stake := range []chain.Stake{0, 98} {
			err := stakeChange{chain.Key{0}, stake, 5}.checkQuorum(candidates, candidates)
			if strings.Contains(fmt.Sprint(err), "only 300 of a stake of 499") == able {
				t.Errorf("a stake of %d, with the waiting key able: %t: got %v", stake, able, err)
			}
		}
	}
}

func TestAFragileSetMayGrowButNotGainAMaster(t *testing.T) {
	for _, test := range []struct {
		stakes  []chain.Stake
		joiner  chain.Stake
		refused bool
	}{
		{[]chain.Stake{100}, 100, false},
		{[]chain.Stake{100, 100}, 100, false},
		{[]chain.Stake{150, 100, 100, 100}, 100, false},
		{[]chain.Stake{150, 100, 100, 100}, 100_000, true},
		{[]chain.Stake{100, 100, 100, 100}, 200, true},
	} {
		var candidates []replica.Candidate
		for i, stake := range test.stakes {
			candidates = append(candidates, replica.Candidate{Key: chain.Key{byte(i)}, Stake: stake})
		}
		if err := (stakeChange{chain.Key{9}, test.joiner, 10}).checkPower(candidates); (err != nil) != test.refused {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
