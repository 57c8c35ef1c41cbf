package peers

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestLevellingCutsATenthFromTheLargestStakes(t *testing.T) {
	var stakes []chain.Stake
	for _, v := range (Relays{{Stake: 100}, {Stake: 400}, {Stake: 150}, {Stake: 350}}).Levelled() {
		stakes = append(stakes, v.Stake)
	}
	if want := []chain.Stake{100, 325, 150, 325}; !slices.Equal(stakes, want) {
		t.Errorf("got %v, want %v", stakes, want)
	}
}
