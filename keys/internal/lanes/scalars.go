//go:build amd64 && !purego

package lanes

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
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
		for i := range a {
			var carry uint64
			for j := range b {
				high, low := bits.Mul64(a[i][lane], b[j][lane])
				low, first := bits.Add64(low, wide[i+j], 0)
				low, second := bits.Add64(low, carry, 0)
				wide[i+j], carry = low, high+first+second
			}
			wide[i+len(b)] = carry
		}
		out.setReduced(lane, wide[:])
	}
}

// setReduced takes up to eight words. voi's calls fail only for a wrong length.
func (w *words) setReduced(lane int, wide []uint64) {
	var bytes [64]byte
	for i, word := range wide {
		binary.LittleEndian.PutUint64(bytes[8*i:], word)
	}
	var reduced scalar.Scalar
	_, _ = reduced.SetBytesModOrderWide(bytes[:])
	_ = reduced.ToBytes(bytes[:32])
	for i := range w {
		w[i][lane] = binary.LittleEndian.Uint64(bytes[8*i:])
	}
}
