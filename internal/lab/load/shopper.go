package load

import (
	"math"
	"math/rand/v2"
)

const (
	// A fifth of the senders, and of the payees, are drawn from the busy wallets. The busiest takes about 2% of all payments.
	busyShare   = 0.2
	busyWallets = 1000
	whaleShare  = 0.1
)

// An order is what can't be worked out from a payment's number alone.
type order struct {
	sender uint32
	// nonce counts from the sender's next nonce when the load began.
	nonce uint32
}

// A shopper draws the orders, one after another.
type shopper struct {
	plan  *Plan
	total int
	rng   *rand.Rand
	sent  []uint32 // by the sender's rank in this part
	last  order
}

func newShopper(plan *Plan) *shopper {
	senders := (plan.senders() - plan.Part + plan.parts() - 1) / plan.parts()
	return &shopper{plan: plan, total: plan.Len(), sent: make([]uint32, senders),
		rng: rand.New(rand.NewPCG(plan.Seed, uint64(plan.Part)))}
}

// next must be called with each number in turn.
func (s *shopper) next(i int) order {
	if i%cycle == swappedAt+1 {
		return order{s.last.sender, s.last.nonce - 1}
	}
	rank := uneven(s.rng, len(s.sent))
	if s.plan.Whale && s.plan.Part == 0 && s.rng.Float64() < whaleShare*float64(s.plan.parts()) {
		rank = len(s.sent) / 2
	}
	rich := min(len(s.sent), richPayers/s.plan.parts())
	if s.plan.OneOpener {
		rich = 1
	}
	switch s.plan.Opener(i) {
	case RichOpener:
		rank = len(s.sent) - 1 - s.rng.IntN(rich)
	case OrdinaryOpener:
		rank = s.rng.IntN(max(len(s.sent)-rich, 1))
	case NoOpener:
	}
	if i%cycle == swappedAt && i+1 < s.total {
		s.sent[rank]++
	}
	s.last = order{uint32(rank*s.plan.parts() + s.plan.Part), s.sent[rank]}
	s.sent[rank]++
	return s.last
}

// uneven draws below n. Among the busy, rank k is drawn in proportion to 1/k.
func uneven(rng *rand.Rand, n int) int {
	if rng.Float64() < busyShare {
		return int(math.Pow(float64(min(n, busyWallets)+1), rng.Float64())) - 1
	}
	return rng.IntN(n)
}
