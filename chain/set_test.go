package chain_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func validatorKey(i int) *keys.Private { return keys.TestWallet("validator", i) }

func setOf(stakes ...chain.Stake) *chain.Set {
	validators := make([]chain.Validator, len(stakes))
	for i, stake := range stakes {
		validators[i] = chain.Validator{Key: validatorKey(i).Public(), Stake: stake}
	}
	return chain.NewSet(validators, len(stakes))
}

func TestSetIsTheLargestStakesWithTiesToTheLowerKey(t *testing.T) {
	a, b, c := chain.Validator{Key: chain.Key{9}, Stake: 7}, chain.Validator{Key: chain.Key{2}, Stake: 5}, chain.Validator{Key: chain.Key{3}, Stake: 5}
	candidates := []chain.Validator{c, {Key: chain.Key{1}}, b, a}
	set := chain.NewSet(candidates, 2)
	if !slices.Equal(set.Members(), []chain.Validator{a, b}) || set.Total() != 12 || set.Has(c.Key) || candidates[0] != c {
		t.Errorf("got %v from %v", set.Members(), candidates)
	}
	if roomy := chain.NewSet(candidates, 10); roomy.Len() != 3 {
		t.Errorf("got %v, want no member without stake", roomy.Members())
	}
	b.Address = "moved.example:1"
	if chain.NewSet([]chain.Validator{b, a}, 2).Hash() != set.Hash() {
		t.Error("the hash depends on order or addresses")
	}
	if b.Stake++; chain.NewSet([]chain.Validator{b, a}, 2).Hash() == set.Hash() {
		t.Error("the hash ignores stake")
	}
}

func TestThresholdsAreStrict(t *testing.T) {
	for _, set := range []*chain.Set{setOf(1, 1, 1), setOf(slices.Repeat([]chain.Stake{chain.MaxStake}, chain.MaxSetSize/3*3)...)} {
		third := set.Total() / 3
		if set.IsQuorum(2*third) || !set.IsQuorum(2*third+1) || !set.IsQuorum(set.Total()) {
			t.Errorf("quorum of %d is wrong", set.Total())
		}
		if set.MeetsEveryQuorum(third) || !set.MeetsEveryQuorum(third+1) {
			t.Errorf("third of %d is wrong", set.Total())
		}
	}
}

func TestReached(t *testing.T) {
	set := setOf(40, 30, 20, 10)
	progress := func(i int) uint64 { return []uint64{5, 9, 2, 100}[i] }
	if quorum, third := set.Reached(set.IsQuorum, progress), set.Reached(set.MeetsEveryQuorum, progress); quorum != 5 || third != 9 {
		t.Errorf("a quorum reached %d and a third %d, want 5 and 9", quorum, third)
	}
}

const rotaHeights = 20_000

func TestEachValidatorLeadsInProportionToItsStake(t *testing.T) {
	for _, set := range []*chain.Set{
		setOf(270, 200, 150, 100, 100, 80, 50, 30, 15, 5),
		setOf(chain.MaxStake, chain.MaxStake/2, chain.MaxStake/4, 1),
	} {
		led := map[chain.Key]float64{}
		for height := range chain.Height(rotaHeights) {
			led[set.Draw(chain.Hash{}, height).Proposer(0)]++
		}
		for _, v := range set.Members() {
			share := float64(v.Stake) / float64(set.Total())
			if want := share * rotaHeights; math.Abs(led[v.Key]-want) > 4*math.Sqrt(want*(1-share)) {
				t.Errorf("stake %d of %d led %.0f times, over 4 deviations from %.0f", v.Stake, set.Total(), led[v.Key], want)
			}
		}
	}
}

func TestTheFourTurnsOfALapGoToDifferentValidators(t *testing.T) {
	set := setOf(1_000_000, 5, 5, 1)
	for height := range chain.Height(100) {
		rota, seen := set.Draw(chain.Hash{3}, height), map[chain.Key]bool{}
		for round := range chain.Round(4) {
			seen[rota.Proposer(math.MaxUint32-round)] = true
		}
		if len(seen) != 4 {
			t.Fatalf("four rounds at height %d had %d proposers", height, len(seen))
		}
	}
}

func TestSplittingAStakeIntoManySeatsBuysNoLongRun(t *testing.T) {
	// Four validators hold 70%, and 300 seats the rest.
	set := setOf(append(slices.Repeat([]chain.Stake{175}, 4), slices.Repeat([]chain.Stake{1}, 300)...)...)
	for height := range chain.Height(2000) {
		rota, run := set.Draw(chain.Hash{}, height), 0
		for round := range chain.Round(set.Len()) {
			if i, _ := set.Index(rota.Proposer(round)); set.At(i).Stake > 1 {
				run = 0
			} else if run++; run > 16 {
				t.Fatalf("at height %d the small seats have %d rounds in a row", height, run)
			}
		}
	}
}

func TestAnotherSeedGivesAnotherDraw(t *testing.T) {
	set, same := setOf(slices.Repeat([]chain.Stake{100}, 10)...), 0
	for height := range chain.Height(rotaHeights) {
		if set.Draw(chain.Hash{1}, height)[0] == set.Draw(chain.Hash{2}, height)[0] {
			same++
		}
	}
	if same > rotaHeights/8 {
		t.Errorf("%d of %d heights keep their proposer", same, rotaHeights)
	}
}

func BenchmarkRotaOf500(b *testing.B) {
	set := setOf(slices.Repeat([]chain.Stake{100}, 500)...)
	for height := chain.Height(0); b.Loop(); height++ {
		set.Draw(chain.Hash{}, height)
	}
}

func TestReachedIsTheHighestValueWithEnoughStakeAtOrAboveIt(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		members, values := make([]chain.Validator, 1+dice.IntN(12)), []uint64{}
		for i := range members {
			members[i], values = chain.Validator{Key: chain.Key{byte(i)}, Stake: 1 + chain.Stake(dice.IntN(9))}, append(values, dice.Uint64N(6))
		}
		set := chain.NewSet(members, len(members))
		least := chain.Stake(dice.Uint64N(uint64(set.Total()) + 2))
		var want uint64
		for _, value := range values {
			if set.StakeOf(func(key chain.Key) bool { i, _ := set.Index(key); return values[i] >= value }) >= least {
				want = max(want, value)
			}
		}
		if got := set.Reached(func(s chain.Stake) bool { return s >= least }, func(i int) uint64 { return values[i] }); got != want {
			t.Fatalf("%v with %v: %d has reached %d, want %d", set.Members(), values, least, got, want)
		}
	}
}
