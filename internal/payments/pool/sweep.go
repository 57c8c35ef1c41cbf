package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hashtable"
)

// mostSwept bounds the senders and payments that one block visits in vain, however many wait, unless the room has grown.
const mostSwept = 1 << 16

// A shortQueue is swept in a few milliseconds.
const shortQueue = 1 << 12

// sweptAtOnce are read from the ledger together, on all cores.
const sweptAtOnce = 1 << 14

// FollowHead drops what the ledger's head or the time has settled. Call it whenever the head moves, with the time of its batch.
// The next block waits for that, so if the queue is long it only reports that a Sweep is due.
func (p *Pool) FollowHead(now, dated chain.Time) (sweepDue bool) {
	p.mu.Lock()
	p.followRules()
	p.followOpenings(dated)
	p.replaced, sweepDue = 0, p.counts.Waiting > shortQueue
	p.mu.Unlock()
	p.sweptFor.Store(int64(now))
	if p.sweepsOwed.Add(1) > 1 {
		return false // the one under way goes round again
	}
	if !sweepDue {
		p.Sweep()
	}
	return sweepDue
}

// Sweeping reports that a Sweep is due or under way.
func (p *Pool) Sweeping() bool { return p.sweepsOwed.Load() > 0 }

// Sweep drops the queue's settled payments, and makes room if it is crowded. Call it once whenever FollowHead says so.
func (p *Pool) Sweep() {
	for owed := p.sweepsOwed.Load(); owed > 0; owed = p.sweepsOwed.Add(-owed) {
		p.sweepOnce(chain.Time(p.sweptFor.Load()))
	}
}

func (p *Pool) sweepOnce(now chain.Time) {
	p.mu.Lock()
	left, crowd, most := len(p.all), p.crowding(), max(mostSwept, p.limit-p.leastLimit)
	p.mu.Unlock()
	for work := 0; left > 0 && work < most; {
		senders := p.nextSwept(min(left, sweptAtOnce))
		left, work = left-max(len(senders), 1), work+p.sweepSenders(now, senders, crowd)
	}
	p.pruneOrders(now, crowd)
	p.mu.Lock()
	defer p.unlock()
	p.giveUpFarthest(now)
	p.orders.waste.endBlock(now)
	p.counts.LatelyPaid = max(int(p.handovers.count), p.counts.LatelyPaid/2)
	p.fitRoom(int(p.handovers.count))
	p.handovers.endBlock(p.hadRoom.Load() || p.counts.Posted == 0)
}

func (p *Pool) sweepSenders(now chain.Time, senders []*sender, crowd crowding) (work int) {
	accounts, readAt := make([]chain.Account, len(senders)), p.headAt()
	cores.Split(len(senders), func(from, to int) { copy(accounts[from:], p.accountsOf(senders[from:to])) })
	for some := range slices.Chunk(senders, stretch) {
		warmSenders(some)
		p.senders.Warm(len(some), func(i int) hashtable.Hash { return some[i].hash })
		p.mu.LockFirst(len(some))
		if p.headAt() != readAt {
			copy(accounts, p.accountsOf(some))
		}
		warmLaterPayments(some)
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
