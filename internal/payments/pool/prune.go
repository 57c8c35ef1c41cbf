package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// mostSwept bounds the senders and payments that one block visits in vain, however many wait, unless the room has grown.
const mostSwept = 1 << 16

// sweptAtOnce are read from the ledger together, on all cores.
const sweptAtOnce = 1 << 14

// Prune drops what the ledger's head or the time has settled, and makes room in a crowded queue. Call it whenever
// the head moves, with the time of its batch. The head must stay there meanwhile.
func (p *Pool) Prune(now, dated chain.Time) {
	p.pruneOwed(now)
	p.mu.Lock()
	p.followRules()
	p.followOpenings(dated)
	p.replaced = 0
	left, crowd, most := len(p.all), p.crowding(), max(mostSwept, p.limit-p.leastLimit)
	p.mu.Unlock()
	for work := 0; left > 0 && work < most; {
		senders := p.nextSwept(min(left, sweptAtOnce))
		left, work = left-max(len(senders), 1), work+p.sweep(now, senders, crowd)
	}
	p.pruneOrders(now, crowd, most)
	p.mu.Lock()
	defer p.unlock()
	p.giveUpFarthest(now)
	p.orders.waste.endBlock(now)
	p.fitRoom(int(p.handovers.count))
	p.handovers.endBlock(p.hadRoom.Load() || p.counts.Posted == 0)
}

func (p *Pool) sweep(now chain.Time, senders []*sender, crowd crowding) (work int) {
	accounts := make([]chain.Account, len(senders))
	cores.Split(len(senders), func(from, to int) { copy(accounts[from:], p.accountsOf(senders[from:to])) })
	for some := range slices.Chunk(senders, stretch) {
		warmSenders(some)
		p.senders.Warm(len(some), func(i int) chain.Key { return some[i].key })
		p.lockFor(len(some))
		warmFirstPayments(some)
		for i, s := range some {
			p.follow(now, s, accounts[i])
			work += min(len(s.waiting), 1) + p.shed(now, s, crowd)
			p.settle(s)
		}
		p.unlock()
		accounts = accounts[len(some):]
	}
	return work
}

// nextSwept goes round the senders backward, since the last takes the place of one that leaves. It stops at the end of a round.
func (p *Pool) nextSwept(most int) []*sender {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.swept == 0 || p.swept > len(p.all) {
		p.swept = len(p.all)
	}
	senders := slices.Clone(p.all[max(0, p.swept-most):p.swept])
	p.swept -= len(senders)
	slices.Reverse(senders)
	return senders
}
