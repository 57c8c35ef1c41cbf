package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// mostSwept bounds the senders and payments that one block visits in vain, however many wait, unless the room has grown.
const mostSwept = 1 << 16

// Prune drops what the ledger's head or the time has settled, and makes room in a crowded queue. Call it whenever
// the head moves, with the time of its batch.
func (p *Pool) Prune(now, dated chain.Time) {
	p.pruneOwed(now)
	p.mu.Lock()
	p.followRules()
	p.scarce.Store(p.openings.observe(dated, p.head.HeadSize(), p.openingsPerSecond()))
	// A line that left all at once would end the plenty with one batch, and the rest of it would be spread for nothing.
	// So it stays a line, which moves as fast as the plenty allows.
	p.rationsOpenings.Store(p.Scarce() || p.opening.len() > 0)
	p.replaced = 0
	left, crowd, most := len(p.all), p.crowding(), max(mostSwept, p.limit-p.leastLimit)
	p.mu.Unlock()
	for work := 0; left > 0 && work < most; left -= stretch {
		work += p.sweep(now, min(left, stretch), crowd)
	}
	p.pruneOrders(now, crowd, most)
	p.mu.Lock()
	defer p.unlock()
	p.giveUpFarthest(now)
	p.orders.waste.endBlock(now)
	p.fitRoom(int(p.handovers.count))
	p.handovers.endBlock(p.hadRoom.Load() || p.counts.Posted == 0)
}

// sweep visits the next senders. It goes backward, since the last sender takes the place of one that leaves.
func (p *Pool) sweep(now chain.Time, count int, crowd crowding) (work int) {
	p.mu.Lock()
	defer p.unlock()
	for count > 0 && len(p.all) > 0 {
		if p.swept == 0 || p.swept > len(p.all) {
			p.swept = len(p.all)
		}
		senders := slices.Clone(p.all[max(0, p.swept-count):p.swept])
		p.swept -= len(senders)
		count -= len(senders)
		p.refresh(now, senders)
		p.senders.Warm(len(senders), func(i int) chain.Key { return senders[i].key })
		for _, s := range slices.Backward(senders) {
			work += min(len(s.waiting), 1) + p.shed(now, s, crowd)
			p.settle(s)
		}
	}
	return work
}
