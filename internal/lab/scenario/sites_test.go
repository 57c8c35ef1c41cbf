package scenario

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
)

func TestSitesGiveDistancesAndWidenSteps(t *testing.T) {
	s := must.Get(parse(`{do = "pause", nodes = "3", whole_site = true}, {do = "pause", members = "1", whole_site = true}`, `[cluster]
		anchors = 3
		sites = [
		  { nodes = "0", members = "1" },
		  { nodes = "1, 3", members = "3", round_trips = ["30ms"] },
		  { nodes = "2", members = "2", round_trips = ["60ms", "70ms"] },
		]`))
	sites := s.Cluster.Sites
	for machine, want := range map[int]time.Duration{0: 15, 1: 0, 2: 35, devnet.Member(0): 15, devnet.Member(1): 35, devnet.Member(2): 0} {
		if got := sites.oneWay(sites.of(3), sites.of(machine)); got != want*time.Millisecond {
			t.Errorf("node3 is %s from %s", got, devnet.Name(machine))
		}
	}
	for i, want := range [][]int{{1, 3, devnet.Member(2)}, {0, devnet.Member(0)}} {
		r := &run{Scenario: s, chosen: []int{0}}
		if got := r.targets(r.widen(s.Steps[i])); !slices.Equal(got, want) {
			t.Errorf("step %d strikes %v; want %v", i+1, got, want)
		}
	}
}
