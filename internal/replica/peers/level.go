package peers

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// Levelled cuts the largest stakes down to one level, so that a tenth of all stake is cut. A large validator has
// no wider a link than others, and a hostile share of the rest grows by a ninth at most.
func (relays Relays) Levelled() Relays {
	byStake := slices.SortedFunc(slices.Values(relays), func(a, b chain.Validator) int { return cmp.Compare(b.Stake, a.Stake) })
	var total, above, level chain.Stake
	for _, v := range relays {
		total += v.Stake
	}
	for i, v := range byStake {
		above += v.Stake
		if level = (above - min(above, total/10)) / chain.Stake(i+1); i+1 == len(byStake) || level >= byStake[i+1].Stake {
			break
		}
	}
	levelled := slices.Clone(relays)
	for i := range levelled {
		levelled[i].Stake = min(levelled[i].Stake, max(level, 1))
	}
	return levelled
}
