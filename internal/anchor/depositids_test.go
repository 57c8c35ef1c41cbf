package anchor

import (
	"strconv"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestEveryDepositIsRememberedOrBelowTheFloor(t *testing.T) {
	const count = (idPages + 2) * idsPerPage
	for name, deposit := range map[string]func(i uint64) chain.Movement{
		"rising IDs": func(i uint64) chain.Movement { return chain.Movement{ID: strconv.FormatUint(i, 10)} },
		"dated hashes": func(i uint64) chain.Movement {
			return chain.Movement{ID: strconv.FormatUint(i*0x9e3779b97f4a7c15, 16), Placed: i / 100}
		},
	} {
		var ids DepositIDs
		var sample []chain.Movement
		for i := range uint64(count) {
			m := deposit(i ^ 0x1555) // only roughly in order
			if ids.add(m); i < 4*idsPerPage || i%1000 == 0 {
				sample = append(sample, m)
			}
		}
		remembered, found := map[DepositMark]bool{}, map[string]DepositMark{}
		for mark := range ids.Marks {
			remembered[mark] = true
		}
		for _, m := range sample {
			if remembered[MarkOf(m)] {
				found[m.ID] = MarkOf(m)
			}
		}
		for _, m := range sample {
			if found[m.ID] != MarkOf(m) && !ids.MayHaveForgotten(m) {
				t.Fatalf("%s: %q could be used again", name, m.ID)
			}
		}
		if len(found) != len(sample)-2*idsPerPage || ids.MayHaveForgotten(deposit(count)) {
			t.Errorf("%s: it remembers %d of %d, with the floor %+v", name, len(found), len(sample), ids.Floor)
		}
	}
}
