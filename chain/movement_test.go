package chain_test

import (
	"math"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestTheSupplyStaysWithin64Bits(t *testing.T) {
	open := chain.Supply{Movements: 1, Total: 10}
	for name, c := range map[string]struct {
		before        chain.Supply
		kind          chain.MovementKind
		amount, total uint64
		refusal       string
	}{
		"the opening":           {kind: chain.MovementOpening, amount: 10, total: 10},
		"a deposit before it":   {kind: chain.MovementDeposit, amount: 1, refusal: "must be the first"},
		"a second opening":      {before: open, kind: chain.MovementOpening, refusal: "only once"},
		"the largest deposit":   {before: open, kind: chain.MovementDeposit, amount: math.MaxUint64 - 10, total: math.MaxUint64},
		"one more":              {before: open, kind: chain.MovementDeposit, amount: math.MaxUint64 - 9, refusal: "has room for only"},
		"a claim of all":        {before: open, kind: chain.MovementClaim, amount: 10},
		"a claim of still more": {before: open, kind: chain.MovementClaim, amount: 11, refusal: "claims 11 of a supply of 10"},
	} {
		after, err := c.before.After(new(chain.Movement{Kind: c.kind, Amount: c.amount}.Entry(c.before.Movements)))
		if (err == nil) != (c.refusal == "") || (err == nil && after.Total != c.total) || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%s: got %+v and %v", name, after, err)
		}
	}
}

func TestAnAddressWithAnyOtherBitIsNoExitOrSource(t *testing.T) {
	exit, source := chain.ExitOf(chain.Key{1}), chain.SourceOf("1")
	if !exit.IsExit() || exit.IsSource() || !source.IsSource() || source.IsExit() {
		t.Fatalf("%v and %v are not told apart", exit, source)
	}
	for bit := range 8 * len(exit) {
		for _, other := range []chain.Key{exit, source} {
			if other[bit/8] ^= 1 << (bit % 8); other.IsExit() || other.IsSource() {
				t.Errorf("%v passes for one", other)
			}
		}
	}
}
