package mesh

import (
	"testing"

	"harbor.example/kestrel/chain"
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

func TestASecondProcessGetsNoLinkWhileAHiddenOneIsHeard(t *testing.T) {
	slow.NeedsFaultsTag(t)
	eitherOrder(t, func(t *testing.T, keyA, keyB *keys.Private) {
		a, hidden, second := startNode(t, keyA), startNode(t, keyB), startNode(t, keyB)
		a.Connect([]chain.Validator{{Key: hidden.self}})
		a.HeardThroughOthers(hidden.self, hidden.Boot())

		second.want(a)
		eventually(t, "the second process told, or linked", func() bool {
			a.HeardThroughOthers(hidden.self, hidden.Boot())
			return second.KeyInUse() || second.Stats().LinksOpened > 0
		})
		if second.Stats().LinksOpened > 0 {
			t.Fatal("the second process got a link")
		}
		a.expect(Up, second) // once the hidden one has been silent for long enough
	})
}
