package pool

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hashtable"
)

// No block costs all that is waiting. A sweep goes by what its batches have touched (touched.go), and by which waiting
// orders have come due (orders_waiting.go). A round of all the rest, for expiry and crowding, gets a share of the time.

// The share is sweptEachMillisecond of ledger.JudgingCost, and from leastSwept to mostSwept in one sweep.
const (
	sweptEachMillisecond = 80
	leastSwept           = 1 << 13
	mostSwept            = 1 << 16
)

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
	p.trail.moveTo(p.headAt(), bars{p.Rules(), p.reserved.Load(), p.unheard.Load(), p.unread.Load()})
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

// A sweeping is one sweep.
type sweeping struct {
	now   chain.Time
	crowd crowding
	share int
}

// A round goes through the senders, or the orders.
type round struct {
	// hurried are to be visited at the highest pace, since the trail does not show all that has changed.
	hurried int
	// debt is what was spent beyond earlier shares, as on one long chain.
	debt int
}

// pace starts a sweep's part of a round of so many, and returns what it may spend in vain.
func (r *round) pace(s *sweeping, count int, broken bool, hurry int) int {
	r.hurried = min(r.hurried, count)
	if broken {
		r.hurried = count
	}
	budget := s.share
	if r.hurried > 0 {
		budget = max(budget, hurry)
	}
	budget, r.debt = budget-r.debt, 0
	return budget
}

// run calls step until it has visited so many or spent a budget.
func (r *round) run(count, budget int, step func(most, budget int) (visited, spent int)) {
	for count > 0 && budget > 0 {
		visited, spent := step(min(count, sweptAtOnce), budget)
		count, budget, r.hurried = count-max(visited, 1), budget-spent, r.hurried-visited
	}
	r.debt = max(0, -budget)
}

func (p *Pool) sweepOnce(now chain.Time) {
	batches, broken := p.trail.take()
	p.mu.Lock()
	s := &sweeping{now, p.crowding(), min(max(sweptEachMillisecond*int(now.Sub(p.sweptAt).Milliseconds()), leastSwept), mostSwept)}
	senders, hurry, entries := len(p.all), max(mostSwept, p.limit-p.leastLimit), entriesOf(batches)
	whole := p.judgingCost <= leastSwept+entries // which is less work than to look the entries up
	p.sweptAt, p.trimDebt = now, max(0, p.trimDebt-s.share)
	p.orders.sweep.block++
	p.orders.waste.forgetLandings()
	p.mu.Unlock()
	if whole {
		s.share, p.senderRound, p.orders.sweep.round = math.MaxInt32, round{}, round{}
	} else {
		p.sweepTouched(s, batches, broken)
		p.lookAtBooked(s, s.share/2)
	}
	p.senderRound.run(senders, p.senderRound.pace(s, senders, broken, hurry), func(most, budget int) (visited, spent int) {
		some := p.nextSwept(min(most, budget), budget)
		return len(some), p.sweepSenders(now, some, s.crowd)
	})
	p.goRoundOrders(s, broken)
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
func (p *Pool) nextSwept(most, budget int) []*sender {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.swept == 0 || p.swept > len(p.all) {
		p.swept = len(p.all)
	}
	if p.crowding() != (crowding{}) { // then each of their payments is visited
		most = min(most, 1+budget/max(1, (p.counts.Waiting-p.counts.Orders)/max(1, len(p.all))))
	}
	senders := slices.Clone(p.all[max(0, p.swept-most):p.swept])
	p.swept -= len(senders)
	slices.Reverse(senders)
	return senders
}
