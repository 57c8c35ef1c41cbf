package keys

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"harbor.example/kestrel/chain"
)

func TestBadPayeesAreFoundAmongMany(t *testing.T) {
	sound := make([]chain.Key, 2*heaps*shuffles)
	for i := range sound {
		sound[i] = Generate().Public()
	}
	twisted := func(torsion int) chain.Key {
		var text curve.CompressedEdwardsY
		return chain.Key(*text.SetEdwardsPoint(curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[torsion])))
	}
	for name, bad := range map[string][]chain.Key{
		"none": nil, "off the curve": {{2}}, "the identity": {{1}}, "twisted": {twisted(4)}, "twists that cancel": {twisted(1), twisted(7)},
	} {
		for i, err := range CheckPayees(slices.Concat(bad, sound)) {
			if (err != nil) != (i < len(bad)) {
				t.Fatalf("%s: address %d gives %v", name, i, err)
			}
		}
	}
}
