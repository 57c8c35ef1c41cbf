//go:build amd64 && !purego

package lanes

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// baseTables holds the base point B.
type baseTables struct {
	negated addend
	// multiples[i][n] is n·256ⁱ·B.
	multiples [32][256]row
}

var basePoint = sync.OnceValue(func() *baseTables {
	t := new(baseTables)
	minusB := [32]byte(*curve.ED25519_BASEPOINT_COMPRESSED)
	minusB[31] ^= 0x80
	var encoded words
	gatherWords(&encoded, &[laneCount]*[32]byte{&minusB, &minusB, &minusB, &minusB, &minusB, &minusB, &minusB, &minusB})
	w := new(powers)
	beginDecoding(&w.base[0], &encoded)
	w.raise(1)
	finishDecoding(&t.negated, &w.result[0], &encoded)

	unit := identity
	addAddend(&unit, &t.negated)
	negate(&unit)
	for i := range t.multiples {
		multiple := identity
		for n := range t.multiples[i] {
			r := &t.multiples[i][n]
			scatterPoints(&[laneCount]*row{r, r, r, r, r, r, r, r}, &multiple)
			add(&multiple, &unit)
		}
		unit = multiple
	}
	return t
})

// multiply sets out to n·B with an addition for each byte of n. The entries that it reads give n away.
func (t *baseTables) multiply(out, entry *point, n *words) {
	*out = identity
	for i := range t.multiples {
		var rows [laneCount]*row
		for lane := range rows {
			rows[lane] = &t.multiples[i][byte(n[i/8][lane]>>(i%8*8))]
		}
		gatherPoints(entry, &rows)
		add(out, entry)
	}
}
