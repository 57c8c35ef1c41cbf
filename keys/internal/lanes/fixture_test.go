//go:build amd64 && !purego

package lanes

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbor.example/kestrel/chain"
)

// TestMain runs everything on each target that this processor has. Fuzzing takes only the first, so choose it with GODEBUG.
func TestMain(m *testing.M) {
	if !Available {
		println("SKIPPED: this processor lacks AVX2")
	}
	for ; chosen != noLanes; chosen++ {
		println("with", []string{"AVX-512 IFMA", "AVX-512", "AVX2"}[chosen])
		if code := m.Run(); code != 0 || flag.Lookup("test.fuzz").Value.String() != "" {
			os.Exit(code)
		}
	}
}

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// voiAccepts is the reference.
func voiAccepts(c chain.Claim) bool {
	return ed25519.VerifyWithOptions(c.Key[:], c.Digest[:], c.Signature[:], zip215)
}

var signed = sync.OnceValue(func() []chain.Claim {
	claims := make([]chain.Claim, maxBatch+laneCount+1)
	for i := range claims {
		seed, digest := chain.Digest("seed", nil, uint64(i)), chain.Digest("digest", nil, uint64(i))
		key := ed25519.NewKeyFromSeed(seed[:])
		claims[i] = chain.Claim{Key: chain.Key(key[32:]), Digest: digest, Signature: chain.Signature(ed25519.Sign(key, digest[:]))}
	}
	return claims
})

// withForgeries returns claims with wrong digests at the given places, which only the curve's equation can find.
func withForgeries(count int, at ...int) []chain.Claim {
	claims := slices.Clone(signed()[:count])
	for _, i := range at {
		claims[i].Digest[0] ^= 1
	}
	return claims
}

func scattered(dice *rand.Rand, count, among int) []int {
	return slices.Sorted(slices.Values(dice.Perm(among)[:count]))
}

func prepared(claims []chain.Claim) *batch {
	b := &batch{room: new(room)}
	b.random.Seed([32]byte{1})
	b.prepare(claims)
	return b
}

// sumIsIdentity shows the verdict of the sum alone. Forged would hide a sum that wrongly fails behind its single checks.
func (b *batch) sumIsIdentity(l *layout) bool {
	var total point
	b.buckets.sum(&total, b.groups, l)
	return isIdentity(&total) == 0xff
}

var (
	prime    = offset(powerOfTwo(255), -19)
	order, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
)

func powerOfTwo(exponent int) *big.Int     { return new(big.Int).Lsh(big.NewInt(1), uint(exponent)) }
func offset(n *big.Int, by int64) *big.Int { return new(big.Int).Add(n, big.NewInt(by)) }

func littleEndian(n *big.Int) (bytes [32]byte) {
	slices.Reverse(n.FillBytes(bytes[:]))
	return bytes
}

// number reads one lane of limbs that weigh 2^width apart.
func number(limbs []vector, lane, width int) *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(limbs) {
		n.Lsh(n, uint(width)).Add(n, new(big.Int).SetUint64(limb[lane]))
	}
	return n
}

// setNumber is the reverse of number.
func setNumber(limbs []vector, lane, width int, n *big.Int) {
	rest, limb := new(big.Int).Set(n), new(big.Int)
	for i := range limbs {
		rest.DivMod(rest, powerOfTwo(width), limb)
		limbs[i][lane] = limb.Uint64()
	}
}
