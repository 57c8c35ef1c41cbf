package mesh

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestASecondProcessWithAKeyGetsNoLinkUntilTheFirstStops(t *testing.T) {
	slow.Test(t)
	eitherOrder(t, func(t *testing.T, keyA, keyB *keys.Private) {
		a, first, second := startNode(t, keyA), startNode(t, keyB), startNode(t, keyB)
		a.want()
		first.want(a)
		a.expect(Up, first)
		first.expect(Up, a)

		second.want(a)
		eventually(t, "the second process told, or linked", func() bool { return second.KeyInUse() || second.Stats().LinksOpened > 0 })
		if second.Stats().LinksOpened > 0 || first.KeyInUse() {
			t.Fatal("the second process took the first one's place")
		}
		exchange(a, first)

		first.Close()
		a.expect(Down, first)
		a.expect(Up, second)
		second.expect(Up, a)
		exchange(a, second)
	})
}

func TestAStandbyThatTakesOverDisplacesTheFirstProcessAtOnce(t *testing.T) {
	slow.Test(t)
	eitherOrder(t, func(t *testing.T, keyA, keyB *keys.Private) {
		a, first, standby := startNode(t, keyA), startNode(t, keyB), startNode(t, keys.Generate())
		a.want()
		first.want(a)
		a.expect(Up, first)
		standby.want(a)
		a.expect(Up, standby)
		standby.expect(Up, a)

		must.Pass(t, standby.TakeOver(Identity(keyB)))
		standby.expect(Down, a)
		standby.want(a)
		standby.expect(Up, a)
		eventually(t, "the first process told", first.KeyInUse)
		if stats := a.Stats(); stats.Links != 1 || standby.Stats().LinksOpened != 2 {
			t.Errorf("the peer has %+v, and the standby %+v", stats, standby.Stats())
		}
	})
}

func TestASecondProcessGetsNoLinkWhileAHiddenOneIsHeard(t *testing.T) {
	slow.NeedsFaultsTag(t)
	eitherOrder(t, func(t *testing.T, keyA, keyB *keys.Private) {
		a, hidden, second := startNode(t, keyA), startNode(t, keyB), startNode(t, keyB)
		a.Connect([]chain.Validator{{Key: hidden.key()}})
		a.HeardThroughOthers(hidden.key(), hidden.Boot())

		second.want(a)
		eventually(t, "the second process told, or linked", func() bool {
			a.HeardThroughOthers(hidden.key(), hidden.Boot())
			return second.KeyInUse() || second.Stats().LinksOpened > 0
		})
		if second.Stats().LinksOpened > 0 {
			t.Fatal("the second process got a link")
		}
		a.expect(Up, second) // once the hidden one has been silent for long enough
	})
}
