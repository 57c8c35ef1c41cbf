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
			err := stakeChange{chain.Key{0}, stake, 5}.checkQuorum(candidates)
			if strings.Contains(fmt.Sprint(err), "only 300 of a stake of 499") == able {
				t.Errorf("a stake of %d, with the waiting key able: %t: got %v", stake, able, err)
			}
		}
	}
}
