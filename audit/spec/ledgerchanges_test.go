package spec

import (
	"fmt"
	"slices"
	"testing"
)

func TestAChangeOvertakesOnlyIfItsProtocolWasOnAtItsEnactment(t *testing.T) {
	rules := func(fee, opening uint64) Rules { return Rules{Fee: fee, OpeningFee: opening, OrderTable: 1 << 24} }
	for first, want := range map[int][]LedgerChange{
		6: {{1, 9000, rules(5, 7)}, {2, 9000, rules(2, 7)}},
		7: {{1, 9000, rules(5, 7)}, {2, 1000, rules(2, 0)}, {3, 9000, rules(2, 7)}},
	} {
		log := NewLog(&Genesis{Fee: 1})
		log.Add(Entry{Fact: &Fact{Kind: "first-protocol", Body: fmt.Append(nil, first)}})
		for i, change := range []RuleProposal{
			{Set: map[string]string{"fee": "5", "opening_fee": "7"}, Notice: 8000}, {Set: map[string]string{"fee": "2"}}, {Set: map[string]string{"protocol": "7"}},
		} {
			change.Number = uint64(i + 1)
			for _, stage := range []Stage{Proposed, Enacted, Begun} {
				log.addRuleStep(RuleStep{Stage: stage, ID: Hash{byte(i)}, Change: change}, 1000)
			}
		}
		if got := log.LedgerChanges(); !slices.Equal(got, want) {
			t.Errorf("from protocol %d: got %v, want %v", first, got, want)
		}
	}
}
