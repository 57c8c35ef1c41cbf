//go:build amd64 && !purego

package lanes

import (
	"math/big"
	"math/bits"
)

// Without IFMA, scalars are a small part of the work, so they go one lane at a time.

// reduceDigest gives a scalar under 2²⁵³ that equals the digest modulo ℓ.
func reduceDigest(out *words, digest *[2]words) {
	if chosen == ifma {
		reduceDigestByIFMA(out, digest)
		return
	}
	for lane := range laneCount {
		var wide [8]uint64
		for i := range wide {
			wide[i] = digest[i/4][i%4][lane]
		}
		out.setReduced(lane, wide[:])
	}
}

// multiplyScalars gives a scalar under 2²⁵³ that equals a·b modulo ℓ. It is zero if a or b is.
func multiplyScalars(out, a, b *words) {
	if chosen == ifma {
		multiplyScalarsByIFMA(out, a, b)
		return
	}
	for lane := range laneCount {
		var wide [8]uint64
		factor := [4]uint64{b[0][lane], b[1][lane], b[2][lane], b[3][lane]}
		for i := range a {
			if a[i][lane] != 0 { // a weight has no upper half
				wide[i+4] = addProduct((*[4]uint64)(wide[i:]), &factor, a[i][lane])
			}
		}
		out.setReduced(lane, wide[:])
	}
}

// addProduct adds a·b to the sum, and returns the word that passes its end.
func addProduct(sum, a *[4]uint64, b uint64) (carry uint64) {
	for i := range sum {
		high, low := bits.Mul64(a[i], b)
		low, first := bits.Add64(low, sum[i], 0)
		low, second := bits.Add64(low, carry, 0)
		sum[i], carry = low, high+first+second
	}
	return carry
}

// orderWords are those of ℓ, which is 2²⁵² and an excess of 125 bits.
var orderWords = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// upperWeights are what the fifth to the eighth word of a number weigh, modulo ℓ.
var upperWeights = func() (weights [4][4]uint64) {
	order := new(big.Int).SetBits([]big.Word{big.Word(orderWords[0]), big.Word(orderWords[1]), 0, big.Word(orderWords[3])})
	for i := range weights {
		for j, word := range new(big.Int).Exp(big.NewInt(2), big.NewInt(int64(64*(i+4))), order).Bits() {
			weights[i][j] = uint64(word)
		}
	}
	return weights
}()

// setReduced takes four to eight words modulo ℓ. voi's call for that would be a tenth of a signature's time.
func (w *words) setReduced(lane int, wide []uint64) {
	// Each weight is under 2²⁵³, so top stays under 2⁶³.
	low, top := [4]uint64(wide), uint64(0)
	for i, word := range wide[4:] {
		top += addProduct(&low, &upperWeights[i], word)
	}
	// Each 2²⁵² counts as minus the excess. Those take under 2¹⁹², so one ℓ makes up for them.
	var taken [5]uint64
	excess := [4]uint64{orderWords[0], orderWords[1]}
	addProduct((*[4]uint64)(taken[:]), &excess, low[3]>>60|top<<4)
	addProduct((*[4]uint64)(taken[1:]), &excess, top>>60)
	low[3] %= 1 << 60
	var borrow, carry uint64
	for i := range low {
		low[i], borrow = bits.Sub64(low[i], taken[i], borrow)
	}
	for i := range low {
		w[i][lane], carry = bits.Add64(low[i], orderWords[i]*borrow, carry)
	}
}
