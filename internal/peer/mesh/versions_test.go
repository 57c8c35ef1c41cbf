package mesh

import (
	"testing"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

func TestBuildsAgreeOnAVersionAndOneLeftBehindGetsOnlyTheLog(t *testing.T) {
	t.Parallel()
	first := release.Newest()
	build := func(latest release.Protocol) *testNode {
		return startNode(t, keys.Generate(), func(c *Config) { c.protocol = latest })
	}
	old, middle, latest := build(first), build(first+1), build(first+2)
	middle.want()
	old.want(middle)
	latest.want(middle, old)
	eventually(t, "links", func() bool { return middle.Stats().Links == 2 && latest.OtherRelease() })
	if below, above := middle.linkTo(old.key()).protocol, middle.linkTo(latest.key()).protocol; below != first || above != first+1 {
		t.Errorf("the links speak %d and %d", below, above)
	}

	middle.Broadcast(&wire.Message{Unheard: true})
	middle.Require(first + 1)
	middle.Broadcast(&wire.Message{Unheard: true})
	middle.Broadcast(&wire.Message{Unheard: true, Entries: []anchor.Entry{{Index: 7}}})
	for n, want := range map[*testNode]int{old: 1, latest: 3} {
		got, entries := 0, 0
		for got < want || entries == 0 {
			if m := n.next().Message; m != nil {
				if entries += len(m.Entries); m.Unheard {
					got++
				}
			}
		}
		if got != want {
			t.Errorf("the build of version %d got %d whole messages, want %d", n.config.protocol, got, want)
		}
	}
}
