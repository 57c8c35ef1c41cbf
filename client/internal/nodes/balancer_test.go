package nodes

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestAURLIsAskedUntilTheNodeThatKeepsMostAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		firsts []chain.Height
		want   chain.Height
	}{
		"two that have pruned unevenly come first": {[]chain.Height{23, 22, 22, 23, 1}, 1},
		"none is an archive":                       {[]chain.Height{23, 22, 30, 30, 30}, 22},
		"it is one node":                           {[]chain.Height{23}, 23},
	} {
		d, calls := depths{nodes: map[string]*depth{}}, 0
		for range 3 {
			var first chain.Height
			for tries, again := 1, true; again; tries, calls = tries+1, calls+1 {
				first = c.firsts[calls%len(c.firsts)]
				again = d.again("http://balancer/v1/postings", first, first > 1, tries)
			}
			if first != c.want || calls > 2*probes {
				t.Errorf("%s: after %d calls it ends at the node that starts at block %d", name, calls, first)
			}
		}
	}
}
