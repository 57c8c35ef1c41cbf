package spread

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	buckets = 4096
	// ownersEach is how many owners a bucket has. A payment that is handed to them all is spread as many times.
	ownersEach = 4
	// mostOwners bounds the validators that send runs to all, however large the set.
	mostOwners = 200
)

// A draw keeps the owners of the present set.
type draw struct {
	turns  Turns
	latest *owners
}

func (d *draw) present() *owners {
	if set := d.turns.Set(); d.latest == nil || d.latest.set != set {
		d.latest = newOwners(set)
	}
	return d.latest
}

// owners gives each sender its owners, in order. It is safe for concurrent use.
type owners struct {
	set *chain.Set
	// members have levelled stakes, since a large validator's link is no wider than others'.
	members peers.Relays
	shares  map[chain.Key]float64
	indexes map[chain.Key]int
	// seed changes with every member.
	seed uint64
	// ranked has each bucket's indexes into members, a byte each, once they have been worked out.
	ranked [buckets]struct {
		once    sync.Once
		indexes [ownersEach]uint8
	}
}

func newOwners(set *chain.Set) *owners {
	largest := slices.SortedStableFunc(slices.Values(set.Voters()), func(a, b chain.Validator) int { return cmp.Compare(b.Stake, a.Stake) })
	o := &owners{set: set, members: peers.Relays(largest[:min(len(largest), mostOwners)]).Levelled(), shares: map[chain.Key]float64{}, indexes: map[chain.Key]int{}}
	var total float64
	for _, v := range o.members {
		total += float64(v.Stake)
		o.seed = mix(o.seed ^ binary.LittleEndian.Uint64(v.Key[:]))
	}
	for i, v := range o.members {
		o.shares[v.Key], o.indexes[v.Key] = float64(v.Stake)/total, i
	}
	return o
}

// of returns the indexes of a sender's owners.
func (o *owners) of(sender *chain.Key) []uint8 {
	bucket := mix(binary.LittleEndian.Uint64(sender[:])) % buckets
	ranked := &o.ranked[bucket]
	ranked.once.Do(func() { copy(ranked.indexes[:], o.rank(bucket)) })
	return ranked.indexes[:min(ownersEach, len(o.members))]
}

// rank draws the first owner by the keys alone, so a registration moves only the buckets that its validator wins or
// loses. A key can be chosen to win a bucket, so the others are drawn anew for each set, and no key wins those for good.
func (o *owners) rank(bucket uint64) []uint8 {
	first := o.draw(mix(bucket + 1))[0]
	others := slices.DeleteFunc(o.draw(mix(bucket^o.seed)), func(i uint8) bool { return i == first })
	return append([]uint8{first}, others[:min(len(others), ownersEach-1)]...)
}

// draw orders the members by weighted rendezvous hashing.
func (o *owners) draw(lot uint64) []uint8 {
	scores, order := make([]float64, len(o.members)), make([]uint8, len(o.members))
	for i, v := range o.members {
		drawn := float64(mix(binary.LittleEndian.Uint64(v.Key[:])^lot)>>11+1) / (1 << 53)
		scores[i], order[i] = -math.Log(drawn)/float64(v.Stake), uint8(i)
	}
	slices.SortFunc(order, func(a, b uint8) int { return cmp.Or(cmp.Compare(scores[a], scores[b]), cmp.Compare(a, b)) })
	return order
}

func (o *owners) includes(sender *chain.Key, validator chain.Key) bool {
	return slices.ContainsFunc(o.of(sender), func(i uint8) bool { return o.members[i].Key == validator })
}

// mayOwn allows an order both of its routes, since the node that chose one may have seen another balance.
func (o *owners) mayOwn(payment *chain.Payment, validator chain.Key) bool {
	return o.includes(&payment.From, validator) || (payment.Kind() == chain.KindOrder && o.includes(new(pool.Scattered(payment)), validator))
}

// OwnersOf returns a sender's owners in a set, in order.
func OwnersOf(set *chain.Set, sender chain.Key) (keys []chain.Key) {
	o := newOwners(set)
	for _, i := range o.of(&sender) {
		keys = append(keys, o.members[i].Key)
	}
	return keys
}

// mix is the last step of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
