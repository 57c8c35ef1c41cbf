package peers

import (
	"math/bits"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// WholeWeight is the Weight of a peer that has all of a set's stake.
const WholeWeight = 1 << 32

// Weight is the peer's greatest share of a followed set.
func (p *Peer) Weight() uint64 { return p.weight }

// Guest reports that the peer is in no followed set. Anyone can be any number of guests.
func (p *Peer) Guest() bool { return p.weight == 0 }

func (t *Table) weigh(key chain.Key) (weight uint64) {
	for _, set := range t.sets {
		if i, ok := set.Index(key); ok {
			weight = max(weight, portion(WholeWeight, uint64(set.At(i).Stake), uint64(set.Total())), 1)
		}
	}
	return weight
}

// portion returns whole*part/of, for a part no greater than of.
func portion(whole, part, of uint64) uint64 {
	hi, lo := bits.Mul64(whole, part)
	quotient, _ := bits.Div64(hi, lo, of)
	return quotient
}

// seatsKept is more sets than a node goes by at once.
const seatsKept = 8

// Seats returns the peer in each of a set's seats, or nil as Get does. The caller must not keep or change the slice.
func (t *Table) Seats(set *chain.Set) []*Peer {
	seats, known := t.seats[set]
	if !known {
		if len(t.seats)%seatsKept == 0 {
			t.seats = map[*chain.Set][]*Peer{}
		}
		seats = make([]*Peer, set.Len())
		for i := range seats {
			seats[i] = t.byKey[set.At(i).Key]
		}
		t.seats[set] = seats
	}
	return seats
}

func (t *Table) seat(key chain.Key, p *Peer) {
	for set, seats := range t.seats {
		if i, member := set.Index(key); member {
			seats[i] = p
		}
	}
}

// StakeOf sums the stake of a set's peers that match. Those that have never had a link don't, and nor does this node.
func (t *Table) StakeOf(set *chain.Set, match func(*Peer) bool) (sum chain.Stake) {
	for i, p := range t.Seats(set) {
		if p != nil && p.Key != t.self && match(p) {
			sum += set.At(i).Stake
		}
	}
	return sum
}

// reached is chain.Set.Reached for a value of each peer's, and this node's own.
func (t *Table) reached(set *chain.Set, enough func(chain.Stake) bool, own uint64, value func(*Peer) uint64) uint64 {
	seats := t.Seats(set)
	ownSeat, member := set.Index(t.self)
	return set.Reached(enough, func(i int) uint64 {
		switch {
		case member && i == ownSeat:
			return own
		case seats[i] == nil:
			return 0
		}
		return value(seats[i])
	})
}

// IncludeHonest reports that the serving peers which match hold over a third of a followed set's stake.
func (t *Table) IncludeHonest(match func(*Peer) bool) bool {
	return t.held((*chain.Set).MeetsEveryQuorum, match)
}

// IncludeQuorum reports that the serving peers which match are a quorum of a followed set.
func (t *Table) IncludeQuorum(match func(*Peer) bool) bool {
	return t.held((*chain.Set).IsQuorum, match)
}

// held reports that the serving peers which match hold enough of a followed set's stake.
func (t *Table) held(enough func(*chain.Set, chain.Stake) bool, match func(*Peer) bool) bool {
	return slices.ContainsFunc(t.sets, func(set *chain.Set) bool {
		return enough(set, t.StakeOf(set, func(p *Peer) bool { return t.Serves(p) && match(p) }))
	})
}

// Remote reports that over a third of a set's stake is reached only through others, so that its shards never come.
func (t *Table) Remote(set *chain.Set) bool {
	isIndirect := func(p *Peer) bool { return p.Indirect }
	return set.MeetsEveryQuorum(t.indirect.Stake(t, set, struct{}{}, isIndirect)) &&
		set.MeetsEveryQuorum(t.StakeOf(set, func(p *Peer) bool { return t.Live(p) && p.Indirect }))
}

type breadth struct {
	of    *chain.Set
	seats int
}

// Breadth is how many nodes of a set are worth planning for: half as many again as its smallest
// quorum. That is all of them when stakes are equal, and tiny seats and guests add nothing.
func (t *Table) Breadth(set *chain.Set) int {
	if t.breadth.of != set {
		seats := 0
		for sum := chain.Stake(0); seats < set.Len() && !set.IsQuorum(sum); seats++ {
			sum += set.At(seats).Stake
		}
		t.breadth = breadth{set, min(set.Len(), seats*3/2)}
	}
	return min(t.breadth.seats, len(t.connected)+1)
}

// Paced lengthens a wait in a large set, where every validator adds work. Small seats add
// work too, so they count until they are as many as the rest.
func (t *Table) Paced(set *chain.Set, least, perPeer time.Duration) time.Duration {
	return max(least, time.Duration(min(len(t.connected), set.Len()-1, 2*t.Breadth(set)))*perPeer)
}

// Relays are validators that can pass bulk on, in a drawn order.
type Relays []chain.Validator

// Relays lists the validators that are in step and directly linked.
func (t *Table) Relays(own Progress) Relays {
	var relays Relays
	for _, v := range own.Set.Members() {
		if t.Serves(t.byKey[v.Key]) && t.Presence(v.Key, own) == InStep {
			relays = append(relays, v)
		}
	}
	t.dice.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// Deal hands out count things in proportion to stake, so that many tiny seats get few of them.
func (relays Relays) Deal(count int) []chain.Key {
	var total, passed uint64
	for _, v := range relays {
		total += uint64(v.Stake)
	}
	dealt := make([]chain.Key, count)
	for k := range dealt {
		for mark := portion(total, uint64(2*k+1), uint64(2*count)); passed+uint64(relays[0].Stake) <= mark; {
			passed, relays = passed+uint64(relays[0].Stake), relays[1:]
		}
		dealt[k] = relays[0].Key
	}
	return dealt
}
