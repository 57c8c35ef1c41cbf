package keys

import (
	"crypto/sha512"
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"harbor.example/kestrel/chain"
)

// A serial number is cut into digits, each of which picks a point from its own table.
const (
	serialDigits = 3
	digitBits    = 11
)

// A TestSigner signs for a family of test wallets at a tenth of the usual cost, so that one machine can load a cluster.
// Its signatures are valid and have distinct points, so a verifier can take no short cut. But their
// secret nonces are sums from small tables, which gives away the key: it must never sign for real money.
type TestSigner struct {
	family  string
	points  [serialDigits][1 << digitBits]edwards25519.Point
	scalars [serialDigits][1 << digitBits]edwards25519.Scalar
}

// A TestOrder says who signs a claim. The same serial, wallet and digest give the same signature.
type TestOrder struct{ Wallet, Serial uint32 }

// NewTestSigner returns a signer whose tables follow from a seed. It is safe for concurrent use.
func NewTestSigner(family string, seed uint64) *TestSigner {
	s := &TestSigner{family: family}
	for digit := range serialDigits {
		wide := sha512.Sum512(binary.BigEndian.AppendUint64([]byte{byte(digit)}, seed))
		points, scalars := &s.points[digit], &s.scalars[digit]
		_, _ = scalars[0].SetUniformBytes(wide[:]) // it fails only for another length
		points[0].ScalarBaseMult(&scalars[0])
		for i := 1; i < len(points); i++ {
			points[i].Add(&points[i-1], &points[0])
			scalars[i].Add(&scalars[i-1], &scalars[0])
		}
	}
	return s
}

// Sign fills in each claim's signature. Its key must be the address of its order's wallet.
func (s *TestSigner) Sign(claims []chain.Claim, orders []TestOrder) {
	// Encoding a point needs an inversion, and one serves for all: before is the product of the earlier points' z.
	type commitment struct {
		nonce           edwards25519.Scalar
		x, y, z, before field.Element
	}
	commitments, product := make([]commitment, len(claims)), new(field.Element).One()
	for i := range commitments {
		c := &commitments[i]
		var point edwards25519.Point
		s.commit(orders[i].Serial, &c.nonce, &point)
		x, y, z, _ := point.ExtendedCoordinates()
		c.x, c.y, c.z, c.before = *x, *y, *z, *product
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for i := len(claims) - 1; i >= 0; i-- {
		c, claim := &commitments[i], &claims[i]
		zInverse := c.before.Multiply(&c.before, inverse)
		inverse.Multiply(inverse, &c.z)
		copy(claim.Signature[:32], c.y.Multiply(&c.y, zInverse).Bytes())
		claim.Signature[31] |= byte(c.x.Multiply(&c.x, zInverse).IsNegative() << 7)
		s.respond(claim, orders[i].Wallet, &c.nonce)
	}
}

func (s *TestSigner) commit(serial uint32, nonce *edwards25519.Scalar, point *edwards25519.Point) {
	const mask = 1<<digitBits - 1
	*nonce, *point = s.scalars[0][serial&mask], s.points[0][serial&mask]
	for digit := 1; digit < serialDigits; digit++ {
		serial >>= digitBits
		nonce.Add(nonce, &s.scalars[digit][serial&mask])
		point.Add(point, &s.points[digit][serial&mask])
	}
}

// respond completes a signature whose first half is there, as RFC 8032 says.
func (s *TestSigner) respond(claim *chain.Claim, wallet uint32, nonce *edwards25519.Scalar) {
	seed := testSeed(s.family, int(wallet))
	var signed [96]byte
	copy(signed[:], claim.Signature[:32])
	copy(signed[32:], claim.Key[:])
	copy(signed[64:], claim.Digest[:])
	expanded, hashed := sha512.Sum512(seed[:]), sha512.Sum512(signed[:])
	var secret, challenge edwards25519.Scalar
	_, _ = secret.SetBytesWithClamping(expanded[:32]) // both fail only for another length
	_, _ = challenge.SetUniformBytes(hashed[:])
	copy(claim.Signature[32:], challenge.MultiplyAdd(&challenge, &secret, nonce).Bytes())
}
