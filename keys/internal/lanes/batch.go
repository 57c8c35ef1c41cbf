//go:build amd64 && !purego

package lanes

import (
	cryptorand "crypto/rand"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"harbor.example/kestrel/chain"
)

// maxBatch bounds the claims in one sum. A larger one would be little cheaper,
// and would take more memory and more work to search.
const maxBatch = 8192

// A group is eight claims, one to a lane, ready to be summed.
type group struct {
	r, key addend
	s, h   words
	// z is the weight. It is zero in a lane that is empty or malformed, which so drops out of every sum.
	z, zh, zs words
}

// room is a batch's working memory. It holds no pointer, so Go aligns it to a cache line and does not scan it.
type room struct {
	powers
	blocks [runLength / 2][4]words
	digest [2]words
	singles
}

// A batch checks claims, and is used again for the next ones.
type batch struct {
	*room
	groups []group
	// good starts as each group's lanes whose points decode and whose s is under ℓ, and loses those that fail their check.
	good    []mask
	buckets buckets
	random  rand.ChaCha8
}

var batches = sync.Pool{New: func() any { return &batch{room: new(room)} }}

// Forged returns the indexes of the claims that ZIP-215 refuses, in order.
func Forged(claims []chain.Claim) []int {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	return b.forged(claims)
}

func (b *batch) forged(claims []chain.Claim) (forged []int) {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It is documented never to fail.
	b.random.Seed(seed)

	parts := (len(claims) + maxBatch - 1) / maxBatch
	for part := range parts {
		from, to := part*len(claims)/parts, (part+1)*len(claims)/parts
		b.prepare(claims[from:to])
		b.check()
		for i := range to - from {
			if b.good[i/laneCount]>>(i%laneCount)&1 == 0 {
				forged = append(forged, from+i)
			}
		}
	}
	return forged
}

func resized[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// prepare fills the groups, as many at a time as have a run of points to decode.
func (b *batch) prepare(claims []chain.Claim) {
	count := groupsFor(len(claims))
	b.groups, b.good = resized(b.groups, count), resized(b.good, count)
	for first := 0; first < count; first += len(b.blocks) {
		groups := b.groups[first:min(first+len(b.blocks), count)]
		for i := range groups {
			b.good[first+i] = groups[i].load(&b.blocks[i], claims[(first+i)*laneCount:])
			beginDecoding(&b.base[2*i], &b.blocks[i][0])
			beginDecoding(&b.base[2*i+1], &b.blocks[i][1])
		}
		b.raise(2 * len(groups))
		for i := range groups {
			g, block, good := &groups[i], &b.blocks[i], &b.good[first+i]
			*good &= finishDecoding(&g.r, &b.result[2*i], &block[0]) & finishDecoding(&g.key, &b.result[2*i+1], &block[1])
			hashBlock(&b.digest, block)
			reduceDigest(&g.h, &b.digest)
			g.weigh(&b.random, *good)
		}
	}
}

// load reads up to eight claims, and lays R, the key and the digest out as the block to hash.
// It returns the lanes that hold a claim whose s is under ℓ.
func (g *group) load(block *[4]words, claims []chain.Claim) (loaded mask) {
	var r, key, digest, s [laneCount]*[32]byte
	for lane := range laneCount {
		c := &claims[min(lane, len(claims)-1)]
		r[lane], s[lane] = (*[32]byte)(c.Signature[:32]), (*[32]byte)(c.Signature[32:])
		key[lane], digest[lane] = (*[32]byte)(&c.Key), (*[32]byte)(&c.Digest)
		if lane < len(claims) && scalar.ScMinimalVartime(s[lane][:]) {
			loaded |= 1 << lane
		}
	}
	gatherWords(&block[0], &r)
	gatherWords(&block[1], &key)
	gatherWords(&block[2], &digest)
	pad(block, 3)
	gatherWords(&g.s, &s)
	return loaded
}

// pad ends a message that fills the first parts of the block, as SHA-512 asks.
func pad(block *[4]words, parts int) {
	clear(block[parts:])
	block[parts][0] = everyLane(0x80)
	block[3][3] = everyLane(bits.ReverseBytes64(uint64(256 * parts)))
}

// weigh draws the weights of the given lanes. They stay under 2¹²⁷, so that their signed digits fit in half a scalar.
func (g *group) weigh(random *rand.ChaCha8, lanes mask) {
	g.z = words{}
	for lane := range laneCount {
		if lanes>>lane&1 == 1 {
			g.z[0][lane], g.z[1][lane] = random.Uint64(), random.Uint64()>>1
		}
	}
	multiplyScalars(&g.zh, &g.z, &g.h)
	multiplyScalars(&g.zs, &g.z, &g.s)
}

// baseWeight returns the sum of the groups' z·s modulo ℓ, in lane 0.
func baseWeight(groups []group) (weight words) {
	var sum [5]uint64
	for i := range groups {
		zs := &groups[i].zs
		for lane := range laneCount {
			var carry uint64
			sum[0], carry = bits.Add64(sum[0], zs[0][lane], 0)
			sum[1], carry = bits.Add64(sum[1], zs[1][lane], carry)
			sum[2], carry = bits.Add64(sum[2], zs[2][lane], carry)
			sum[3], carry = bits.Add64(sum[3], zs[3][lane], carry)
			sum[4] += carry
		}
	}
	weight.setReduced(0, sum[:])
	return weight
}
