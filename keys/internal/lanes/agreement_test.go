//go:build amd64 && !purego

package lanes

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"harbor.example/kestrel/chain"
)

// wantVoisAnswers compares Forged with voi, and also each of the two ways in which it decides.
func wantVoisAnswers(t *testing.T, claims []chain.Claim) (forged []int) {
	t.Helper()
	b := prepared(claims)
	wellFormedForgery := false
	for first := 0; first < len(claims); first += laneCount {
		wellFormed, holds := b.good[first/laneCount], b.holds(&b.groups[first/laneCount])
		for lane, c := range claims[first:min(first+laneCount, len(claims))] {
			good := voiAccepts(c)
			if good != ((wellFormed&holds)>>lane&1 == 1) {
				t.Fatalf("voi says %v and a single check does not, for %x", good, c)
			}
			if !good {
				forged = append(forged, first+lane)
				wellFormedForgery = wellFormedForgery || wellFormed>>lane&1 == 1
			}
		}
	}
	if b.sumIsIdentity(cheapestLayout(len(b.groups))) == wellFormedForgery {
		t.Fatalf("the sum is wrong, with forgeries at %v", forged)
	}
	if got := Forged(claims); !slices.Equal(got, forged) {
		t.Fatalf("got %v, want %v", got, forged)
	}
	return forged
}

func encode(p *curve.EdwardsPoint) [32]byte { return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p) }

// edgeEncodings has the points of small order, every y of p or more, and the ys
// just under p and over zero, each with both signs. About half are no point.
func edgeEncodings() (encodings [][32]byte) {
	for y := range int64(19) {
		encodings = append(encodings, littleEndian(big.NewInt(y)), littleEndian(offset(prime, y)), littleEndian(offset(prime, -1-y)))
	}
	for _, p := range curve.EIGHT_TORSION {
		encodings = append(encodings, encode(p))
	}
	for _, e := range encodings {
		e[31] ^= 0x80
		encodings = append(encodings, e)
	}
	return encodings
}

func decodedByVoi(encoding [32]byte) (*curve.EdwardsPoint, error) {
	return curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
}

// A verdict would not show a wrong sign on a point whose logarithm nobody knows.
func TestPointsDecodeAsInVoi(t *testing.T) {
	encodings, dice := edgeEncodings(), rand.NewChaCha8([32]byte{})
	for len(encodings) < 1024 {
		var e [32]byte
		_, _ = dice.Read(e[:])
		encodings = append(encodings, e)
	}
	for eight := range slices.Chunk(encodings, laneCount) {
		var claims []chain.Claim
		for _, e := range eight {
			claims = append(claims, chain.Claim{Key: e, Signature: chain.Signature{1}})
		}
		b, p, again := prepared(claims), identity, words{}
		addAddend(&p, &b.groups[0].key)
		beginEncoding(&b.base[0], &p)
		b.raise(1)
		finishEncoding(&again, &b.result[0], &p)
		for lane, e := range eight {
			want, err := decodedByVoi(e)
			if decoded := b.good[0]>>lane&1 == 1; decoded != (err == nil) {
				t.Fatalf("%x: decoded is %v, and voi's error is %v", e, decoded, err)
			}
			if got := littleEndian(number(again[:], lane, 64)); err == nil && got != encode(want) {
				t.Fatalf("%x decodes to %x, want %x", e, got, encode(want))
			}
		}
	}
}

func claimOf(key, r, s [32]byte) chain.Claim {
	return chain.Claim{Key: key, Signature: chain.Signature(append(r[:], s[:]...))}
}

func TestEveryPairOfEdgePoints(t *testing.T) {
	var small, others [][32]byte
	for _, e := range edgeEncodings() {
		if p, err := decodedByVoi(e); err != nil || !p.IsSmallOrder() {
			others = append(others, e)
		} else if !slices.Contains(small, e) {
			small = append(small, e)
		}
	}
	var good, bad []chain.Claim
	for _, a := range small {
		for _, b := range small {
			good = append(good, claimOf(a, b, [32]byte{}))
			bad = append(bad, claimOf(a, b, [32]byte{1}))
		}
		for _, b := range others {
			bad = append(bad, claimOf(a, b, [32]byte{}), claimOf(b, a, [32]byte{}))
		}
	}
	if forged := wantVoisAnswers(t, good); len(good) != 14*14 || len(forged) > 0 {
		t.Errorf("of %d pairs of small order, %v are forged", len(good), forged)
	}
	if forged := wantVoisAnswers(t, slices.Concat(good, bad)); len(forged) != len(bad) {
		t.Errorf("%d are forged, want %d", len(forged), len(bad))
	}
}

// mixedOrder signs with a part of small order added to the key and to R.
func mixedOrder(secret, nonce uint64, keyTorsion, rTorsion int) chain.Claim {
	tainted := func(n uint64, torsion int) [32]byte {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(n))
		return encode(p.Add(p, curve.EIGHT_TORSION[torsion]))
	}
	c := claimOf(tainted(secret, keyTorsion), tainted(nonce, rTorsion), [32]byte{})
	hash := sha512.Sum512(slices.Concat(c.Signature[:32], c.Key[:], c.Digest[:]))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	_ = s.Add(s.Mul(s, scalar.NewFromUint64(secret)), scalar.NewFromUint64(nonce)).ToBytes(c.Signature[32:])
	return c
}

func TestPointsOfMixedOrder(t *testing.T) {
	var claims []chain.Claim
	for _, logs := range [][2]uint64{{5, 7}, {0, 7}, {5, 0}, {1, 1}} {
		for torsions := range 64 {
			claims = append(claims, mixedOrder(logs[0], logs[1], torsions/8, torsions%8))
		}
	}
	if forged := wantVoisAnswers(t, claims); len(forged) > 0 {
		t.Errorf("%v are forged", forged)
	}
	for i := range claims {
		claims[i].Signature[32] ^= byte(i % 2)
	}
	if forged := wantVoisAnswers(t, claims); len(forged) != len(claims)/2 {
		t.Errorf("%v are forged, want every other", forged)
	}
}

// With a key of small order and R = s·B, the equation holds for any s, so only its size decides.
func TestSMustBeUnderTheOrder(t *testing.T) {
	var claims []chain.Claim
	var want []int
	edges := []*big.Int{big.NewInt(2), offset(powerOfTwo(256), -3)}
	for multiple := range int64(15) {
		edges = append(edges, product(order, big.NewInt(multiple+1)))
	}
	for bit := range 256 {
		edges = append(edges, less(order, powerOfTwo(min(bit, 251))), sum(order, powerOfTwo(bit)), offset(powerOfTwo(bit), 1))
	}
	for _, edge := range edges {
		for _, s := range []*big.Int{offset(edge, -2), offset(edge, -1), edge} {
			bytes := littleEndian(s)
			reduced, _ := scalar.NewFromBytesModOrder(bytes[:])
			if s.Cmp(order) >= 0 {
				want = append(want, len(claims))
			}
			claims = append(claims, claimOf([32]byte{1}, encode(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, reduced)), bytes))
		}
	}
	if got := wantVoisAnswers(t, claims); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestEveryBitOfAClaimCounts(t *testing.T) {
	claims := withForgeries(1024)
	for i := range claims {
		flip(&claims[i], i)
	}
	if forged := wantVoisAnswers(t, claims); len(forged) != len(claims) {
		t.Errorf("only %v are forged", forged)
	}
}

func flip(c *chain.Claim, bit int) {
	[][]byte{c.Key[:], c.Digest[:], c.Signature[:32], c.Signature[32:]}[bit/256%4][bit/8%32] ^= 1 << (bit % 8)
}

// Each four bytes of the input change one claim of the batch, and the rest of the input is a claim too.
func FuzzLanesAgreeWithVoi(f *testing.F) {
	f.Add(uint8(0), []byte{}, []byte{})
	f.Add(uint8(40), []byte{0, 3, 9, 9, 1, 17, 1, 0, 2, 17, 1, 0, 3, 17, 0, 0}, []byte{1})
	f.Add(uint8(99), []byte{4, 50, 9, 200, 5, 3, 50, 0, 6, 7, 0, 0}, slices.Concat(signed()[0].Key[:], signed()[0].Digest[:], signed()[0].Signature[:]))
	edges := edgeEncodings()
	f.Fuzz(func(t *testing.T, size uint8, changes, raw []byte) {
		claims := withForgeries(1 + int(size)%100)
		for ; len(changes) >= 4; changes = changes[4:] {
			c, n := &claims[int(changes[1])%len(claims)], int(changes[2])+256*int(changes[3])
			switch changes[0] % 7 {
			case 0:
				flip(c, n)
			case 1:
				c.Key = edges[n%len(edges)]
			case 2:
				copy(c.Signature[:32], edges[n%len(edges)][:])
			case 3:
				clear(c.Signature[32:])
			case 4:
				*c = mixedOrder(uint64(n>>6&31), uint64(n>>11), n&7, n>>3&7)
			case 5:
				*c = claims[n%len(claims)]
			case 6:
				raw = slices.Concat(raw, make([]byte, 128))
				*c = chain.Claim{Key: chain.Key(raw), Digest: chain.Hash(raw[32:]), Signature: chain.Signature(raw[64:])}
			}
		}
		wantVoisAnswers(t, claims)
	})
}
