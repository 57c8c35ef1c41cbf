package load

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestNewcomersGetTheirShareAndJoinBeforeAnyoneLeaves(t *testing.T) {
	members := []Member{{Stake: 400}, {Stake: 200}, {}, {}}
	for percent, want := range map[int][]chain.Stake{40: {201, 201}, 100: {301, 301, 0, 0}} {
		var got []chain.Stake
		for _, m := range Newcomers(members, percent) {
			got = append(got, m.Stake)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%d%% gives the stakes %v, want %v", percent, got, want)
		}
	}
}
