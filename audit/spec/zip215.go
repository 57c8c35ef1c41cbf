package spec

import (
	"crypto/sha512"
	"math/big"
	"slices"
)

// The chain checks signatures under ZIP-215, which allows any encoding of a point and multiplies by the cofactor.
// The standard library does neither, and this module imports nothing else. So here is the rule in plain arithmetic.
var (
	one      = big.NewInt(1)
	prime    = new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	curveD   = divide(big.NewInt(-121665), big.NewInt(121666))
	base, _  = pointAt(divide(big.NewInt(4), big.NewInt(5)), 0)
)

func reduce(a *big.Int) *big.Int    { return a.Mod(a, prime) }
func plus(a, b *big.Int) *big.Int   { return reduce(new(big.Int).Add(a, b)) }
func minus(a, b *big.Int) *big.Int  { return reduce(new(big.Int).Sub(a, b)) }
func times(a, b *big.Int) *big.Int  { return reduce(new(big.Int).Mul(a, b)) }
func divide(a, b *big.Int) *big.Int { return times(a, new(big.Int).ModInverse(b, prime)) }

func littleEndian(bytes []byte) *big.Int {
	bytes = slices.Clone(bytes)
	slices.Reverse(bytes)
	return new(big.Int).SetBytes(bytes)
}

type point struct{ x, y *big.Int }

func pointAt(y *big.Int, sign uint) (point, bool) {
	square := times(y, y)
	x := new(big.Int).ModSqrt(divide(minus(square, one), plus(times(curveD, square), one)), prime)
	if x != nil && x.Bit(0) != sign {
		x = minus(prime, x)
	}
	return point{x, y}, x != nil
}

func decodePoint(bytes []byte) (point, bool) {
	y := littleEndian(bytes)
	sign := y.Bit(255)
	return pointAt(reduce(y.SetBit(y, 255, 0)), sign)
}

func (p point) add(q point) point {
	xx, yy := times(p.x, q.x), times(p.y, q.y)
	d := times(curveD, times(xx, yy))
	return point{divide(plus(times(p.x, q.y), times(p.y, q.x)), plus(one, d)), divide(plus(yy, xx), minus(one, d))}
}

func (p point) multiply(n *big.Int) point {
	sum := point{new(big.Int), one}
	for i := n.BitLen() - 1; i >= 0; i-- {
		sum = sum.add(sum)
		if n.Bit(i) == 1 {
			sum = sum.add(p)
		}
	}
	return sum
}

// Forgeable reports a key of small order, which anyone can sign for under ZIP-215.
func Forgeable(key Hash) bool {
	p, ok := decodePoint(key[:])
	return ok && p.multiply(big.NewInt(8)).y.Cmp(one) == 0
}

// verifyZIP215 checks that 8sB = 8R + 8kA.
func verifyZIP215(key, digest Hash, signature Signature) bool {
	a, keyOK := decodePoint(key[:])
	r, nonceOK := decodePoint(signature[:32])
	s := littleEndian(signature[32:])
	if !keyOK || !nonceOK || s.Cmp(order) >= 0 {
		return false
	}
	hash, eight := sha512.Sum512(slices.Concat(signature[:32], key[:], digest[:])), big.NewInt(8)
	k := new(big.Int).Mod(littleEndian(hash[:]), order)
	left, right := base.multiply(s).multiply(eight), r.add(a.multiply(k)).multiply(eight)
	return left.x.Cmp(right.x) == 0 && left.y.Cmp(right.y) == 0
}
