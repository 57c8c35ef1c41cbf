package chain_test

import (
	"iter"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// smallSets yields every set of two to five keys with some stakes. A group of its members is a bit mask of their indexes.
func smallSets() iter.Seq[*chain.Set] {
	return func(yield func(*chain.Set) bool) {
		var grow func(stakes, choices []chain.Stake) bool
		grow = func(stakes, choices []chain.Stake) bool {
			if len(stakes) > 1 && !yield(setOf(stakes...)) {
				return false
			}
			for i := 0; i < len(choices) && len(stakes) < 5; i++ {
				if !grow(append(slices.Clip(stakes), choices[i]), choices[i:]) {
					return false
				}
			}
			return true
		}
		grow(nil, []chain.Stake{1, 2, 3, 5, 8})
	}
}

func inGroup(whole *chain.Set, group int) func(chain.Key) bool {
	return func(key chain.Key) bool {
		i, member := whole.Index(key)
		return member && group>>i&1 == 1
	}
}

// A suspender makes the set that is left when some keys are suspended.
type suspender func(whole *chain.Set, listed func(chain.Key) bool) *chain.Set

func keylessShare(share func(chain.Stake) chain.Stake) suspender {
	return func(whole *chain.Set, listed func(chain.Key) bool) *chain.Set {
		rest := slices.DeleteFunc(slices.Clone(whole.Members()), func(v chain.Validator) bool { return listed(v.Key) })
		return chain.NewSet(append(rest, chain.Validator{Key: chain.Keyless, Stake: share(whole.StakeOf(listed))}), whole.Len()+1)
	}
}

// flawOf lets the attacker pick the list, as it could by cutting validators off from the anchor.
func flawOf(suspend suspender) string {
	for whole := range smallSets() {
		groups := 1 << whole.Len()
		stakes := make([]chain.Stake, groups)
		for group := range groups {
			stakes[group] = whole.StakeOf(inGroup(whole, group))
		}
		for listed := range groups {
			set := suspend(whole, inGroup(whole, listed))
			var quorums []int
			for group := range groups {
				switch stake := set.StakeOf(inGroup(whole, group)); {
				case 3*stakes[group] < whole.Total() && set.MeetsEveryQuorum(stake):
					return "liars pass for over a third"
				case set.IsQuorum(stake):
					quorums = append(quorums, group)
				case group&listed == 0 && whole.IsQuorum(stakes[group]):
					return "a quorum that is not suspended is none any more"
				}
			}
			for _, p := range quorums {
				if slices.ContainsFunc(quorums, func(q int) bool { return 3*stakes[p&q] <= whole.Total() }) {
					return "two quorums share no more than a third"
				}
			}
		}
	}
	return ""
}

func TestAnyTwoQuorumsShareAThirdWhoeverIsSuspended(t *testing.T) {
	if flaw := flawOf((*chain.Set).Suspending); flaw != "" {
		t.Error(flaw)
	}
	for name, weaker := range map[string]suspender{
		"no keyless member":       keylessShare(func(chain.Stake) chain.Stake { return 0 }),
		"a fifth":                 keylessShare(func(s chain.Stake) chain.Stake { return (s + 4) / 5 }),
		"a quarter, rounded down": keylessShare(func(s chain.Stake) chain.Stake { return s / 4 }),
	} {
		if flawOf(weaker) == "" {
			t.Errorf("the search finds no flaw in %s", name)
		}
	}
}

func TestSuspensionLeavesASetThatCanGoOn(t *testing.T) {
	whole := setOf(slices.Repeat([]chain.Stake{100}, 150)...)
	first := func(count int) func(chain.Key) bool {
		return func(key chain.Key) bool { i, _ := whole.Index(key); return i < count }
	}
	if whole.Suspending(first(100)) != whole {
		t.Error("a list that leaves no possible quorum has an effect")
	}
	set := whole.Suspending(first(99))
	if set.Len() != 52 || len(set.Voters()) != 51 || len(set.Seated()) != 150 || set.Whole() != whole.Total() || !set.IsQuorum(set.Voting()) {
		t.Errorf("99 suspended leave %d members, with a stake of %d in %d", set.Len(), set.Voting(), set.Total())
	}
	if listed := chain.NewSet(set.Members(), chain.MaxSetSize); listed.Hash() != set.Hash() || listed.Whole() != set.Whole() {
		t.Error("a reader of the members gets another set")
	}
	for height := range chain.Height(50) {
		if slices.ContainsFunc(set.Draw(chain.Hash{}, height), func(key chain.Key) bool { return key == chain.Keyless || !set.Has(key) }) {
			t.Fatal("a turn goes to a key that can't take it")
		}
	}
}

func TestNobodySignsForTheKeylessMember(t *testing.T) {
	// These pass for any key of small order.
	for _, signature := range []chain.Signature{{}, {1}} {
		claims := slices.Repeat([]chain.Claim{{Key: chain.Keyless, Signature: signature}}, 64)
		if (keys.Verifier{}).Verify(claims[0]) || len(keys.Verifier{}.Forged(claims)) == 0 {
			t.Errorf("signature %x passes", signature)
		}
	}
	if (&chain.Registration{Key: chain.Keyless, Stake: 1}).Check() == nil {
		t.Error("it may have stake")
	}
}
