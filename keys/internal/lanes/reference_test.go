//go:build amd64 && !purego

package lanes

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// This file holds ZIP-215 as its text gives it, on big integers, so that a mistake
// which the lanes had taken over from voi would show. It shares no formula with either.

type affine struct{ x, y *big.Int }

func modP(n *big.Int) *big.Int { return new(big.Int).Mod(n, prime) }

func over(a, b *big.Int) *big.Int { return modP(product(a, new(big.Int).ModInverse(modP(b), prime))) }

var plainD = over(big.NewInt(-121665), big.NewInt(121666))

func fromLittleEndian(bytes []byte) *big.Int {
	bytes = slices.Clone(bytes)
	slices.Reverse(bytes)
	return new(big.Int).SetBytes(bytes)
}

func plainDecode(encoding []byte) (p affine, ok bool) {
	p.y = fromLittleEndian(encoding)
	sign := p.y.Bit(255)
	yy := product(p.y.SetBit(p.y, 255, 0), p.y)
	if p.x = new(big.Int).ModSqrt(over(offset(yy, -1), offset(product(plainD, yy), 1)), prime); p.x == nil {
		return p, false
	}
	if p.x.Bit(0) != sign {
		p.x.Neg(p.x)
	}
	return p, true
}

func (p affine) plus(q affine) affine {
	xx, yy := product(p.x, q.x), product(p.y, q.y)
	skew := product(plainD, product(xx, yy))
	return affine{over(sum(product(p.x, q.y), product(p.y, q.x)), offset(skew, 1)), over(sum(yy, xx), less(big.NewInt(1), skew))}
}

func (p affine) times(n *big.Int) affine {
	total := affine{new(big.Int), big.NewInt(1)}
	for bit := n.BitLen() - 1; bit >= 0; bit-- {
		if total = total.plus(total); n.Bit(bit) == 1 {
			total = total.plus(p)
		}
	}
	return total
}

func plainAccepts(c chain.Claim) bool {
	key, keyDecodes := plainDecode(c.Key[:])
	r, rDecodes := plainDecode(c.Signature[:32])
	s := fromLittleEndian(c.Signature[32:])
	if !keyDecodes || !rDecodes || s.Cmp(order) >= 0 {
		return false
	}
	baseY := littleEndian(over(big.NewInt(4), big.NewInt(5)))
	base, _ := plainDecode(baseY[:])
	hash := sha512.Sum512(slices.Concat(c.Signature[:32], c.Key[:], c.Digest[:]))
	h, eight := fromLittleEndian(hash[:]), big.NewInt(8)
	left, right := base.times(s).times(eight), r.plus(key.times(h.Mod(h, order))).times(eight)
	return left.x.Cmp(right.x) == 0 && left.y.Cmp(right.y) == 0
}

func TestTheLanesAndVoiFollowTheTextOfZIP215(t *testing.T) {
	dice := rand.New(rand.NewPCG(8, 8))
	claims := withForgeries(16, 3, 12)
	for i := range 16 {
		// With a key of small order, any encoding of the key or of R must go into the hash as it was given.
		claims = append(claims, mixedOrder(dice.Uint64()*uint64(i%2), dice.Uint64(), i/2, dice.IntN(8)))
	}
	for _, edge := range edgeEncodings() {
		claims = append(claims, claimOf(edge, littleEndian(offset(prime, 1)), [32]byte{}))
	}
	// R is the identity in its second encoding, and the key is not of small order, so the hash decides.
	for _, hashed := range [][32]byte{littleEndian(offset(prime, 1)), {1}} {
		c := claimOf(mixedOrder(7, 0, 3, 0).Key, littleEndian(offset(prime, 1)), [32]byte{})
		hash := sha512.Sum512(slices.Concat(hashed[:], c.Key[:], c.Digest[:]))
		s := littleEndian(new(big.Int).Mod(product(fromLittleEndian(hash[:]), big.NewInt(7)), order))
		copy(c.Signature[32:], s[:])
		claims = append(claims, c)
	}
	forged := wantVoisAnswers(t, claims)
	if last := len(claims) - 1; !slices.Contains(forged, last) || slices.Contains(forged, last-1) {
		t.Errorf("R was not hashed as it was given: of %d claims, %v are forged", len(claims), forged)
	}
	for i, c := range claims {
		if want := plainAccepts(c); want == slices.Contains(forged, i) {
			t.Errorf("big integers say %v of %x", want, c)
		}
	}
}
