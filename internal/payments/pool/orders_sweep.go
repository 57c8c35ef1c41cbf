package pool

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/calendar"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An orderSweep goes round the orders.
type orderSweep struct {
	// coming has them all, and some that have gone. One that stays goes to the back.
	coming fifo
	round
	booked calendar.Calendar[chain.Time, *entry]
	// block counts the sweeps.
	block uint32
}

// A flight is a payer's orders in this node's runs.
type flight struct {
	inRuns int32
	// landed counts those that entered a batch, as the last sweep saw.
	landed int32
}

// orderWaste guards an owner's credit. For one fee a payer can stop all that it has in runs, or empty its account under them.
type orderWaste struct {
	// lately counts such orders since the last block, and spare is how many the owner could last afford.
	lately, spare int
	waryUntil     chain.Time
	wary          bool
	backers       map[chain.Key]flight
}

// restrains makes what a payer can waste follow the fees that it pays, as risk does for nonce payments.
func (w *orderWaste) restrains(of flight) bool { return w.wary && of.inRuns >= leastAhead+2*of.landed }

func (w *orderWaste) endBlock(now chain.Time) {
	if w.lately > max(w.spare, 0) {
		w.waryUntil = now.Add(staysWary)
	}
	w.lately, w.wary = 0, now < w.waryUntil
}

// goRoundOrders looks at each order once at most. One that leaves earns a look at one that stays.
// One that is set aside costs nothing, and nor does one that a hurried round frees.
func (p *Pool) goRoundOrders(s *sweeping, broken bool) {
	sweep := &p.orders.sweep
	p.mu.Lock()
	count, here := sweep.coming.len, p.counts.Orders
	if sweep.booked.Len() > 2*here {
		sweep.booked.DeleteFunc(func(e *entry) bool { return e.gone })
	}
	p.mu.Unlock()
	if count > 2*here { // most have gone, and would keep their memory until the round came
		for ; count > 0; count -= stretch {
			p.takeComing(min(count, stretch), math.MaxInt, sweep.coming.push)
		}
		p.mu.Lock()
		count = sweep.coming.len
		p.mu.Unlock()
	}
	sweep.run(count, sweep.pace(s, count, broken, mostSwept), func(most, budget int) (visited, spent int) {
		var entries []*entry
		type plight struct{ aside, waits bool }
		plightOf, was := func(e *entry) plight { return plight{e.aside, sweep.hurried > 0 && e.mustWait()} }, map[*entry]plight{}
		visited = p.takeComing(most, budget, func(e *entry) {
			entries, spent = append(entries, e), spent-ledger.JudgingCost(&e.Payment)
			if its := plightOf(e); its != (plight{}) {
				was[e] = its
			}
		})
		p.sweepOrders(s, entries, p.standingsOf, func(e *entry) {
			sweep.coming.push(e)
			spent += ledger.JudgingCost(&e.Payment)
			if plightOf(e) == was[e] {
				spent += ledger.JudgingCost(&e.Payment)
			}
		})
		return visited, spent
	})
}

// takeComing takes up to most from the front of the round, and passes on those that are still here until they cost a budget.
func (p *Pool) takeComing(most, budget int, each func(*entry)) (taken int) {
	coming := &p.orders.sweep.coming
	p.mu.LockFirst(min(most, stretch))
	defer p.mu.Unlock()
	for cost := 0; taken < most && cost < budget && coming.len > 0; taken++ {
		if taken%stretch == 0 {
			next := coming.peek(stretch)
			p.unlocked(func() { warmEntries(next) })
		}
		e := coming.first()
		coming.pop()
		if !e.gone {
			cost += ledger.JudgingCost(&e.Payment)
			each(e)
		}
	}
	return taken
}

// stillHere leaves out the entries that have gone.
func (p *Pool) stillHere(entries []*entry) (here []*entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range inStretches(p, entries, warmGone) {
		if !entries[i].gone {
			here = append(here, entries[i])
		}
	}
	return here
}

// sweepOrders brings some orders up to the head. It passes those that stay to stayed, which may be nil, under the lock.
func (p *Pool) sweepOrders(s *sweeping, all []*entry, judge func([]*entry) []ledger.Standing, stayed func(*entry)) {
	for entries := range slices.Chunk(all, sweptAtOnce) {
		standings, accounts := make([]ledger.Standing, len(entries)), make([]chain.Account, len(entries))
		read := func(some []*entry, at int) {
			copy(standings[at:], judge(some))
			copy(accounts[at:], p.head.HeadSenders(len(some), func(i int) (*chain.Key, ledger.Places) { return &some[i].From, ledger.Places{} }))
		}
		readAt := p.headAt()
		cores.Split(len(entries), func(from, to int) {
			for ; from < to; from += stretch {
				read(entries[from:min(from+stretch, to)], from)
			}
		})
		for some := range slices.Chunk(entries, stretch) {
			p.warmToDrop(some)
			p.warmPayees(len(some), func(i int) *chain.Payment { return &some[i].Payment })
			p.mu.LockFirst(len(some))
			if p.noteHead() != readAt {
				read(some, 0)
			}
			for i, e := range some {
				if !e.gone && p.sweepOrder(s.now, e, standings[i], accounts[i], s.crowd) && stayed != nil {
					stayed(e)
				}
			}
			p.unlock()
			standings, accounts = standings[len(some):], accounts[len(some):]
		}
	}
}

func (p *Pool) sweepOrder(now chain.Time, e *entry, standing ledger.Standing, account chain.Account, crowd crowding) (stays bool) {
	p.followPayer(now, e.sender, account)
	if standing.Closed() || p.expired(&e.Payment, now) {
		p.closeOrder(now, e, standing)
		return false
	}
	p.noteStanding(e, standing)
	p.reviewOrder(now, e, standing, crowd)
	return true
}

func (p *Pool) followPayer(now chain.Time, s *sender, account chain.Account) {
	account = orEmpty(account)
	if account.Nonce != s.account.Nonce {
		s.moved, s.movedAt = account.Sent()-min(account.Sent(), s.account.Sent()), now
	}
	s.account, s.leastBalance = account, min(s.leastBalance, account.Balance)
	if s.payer.landedIn != p.orders.sweep.block {
		s.payer.landed, s.payer.landedIn = 0, p.orders.sweep.block
	}
}

// closeOrder drops an order that can enter no more.
func (p *Pool) closeOrder(now chain.Time, e *entry, standing ledger.Standing) {
	if standing == ledger.Taken {
		p.handovers.noteWait(now, e)
	}
	p.counts.GivenUp += uint64(e.outlivedBy) // which ends their clients' waits, in case they can still enter
	if e.stage == inRun && standing == ledger.Taken {
		e.sender.payer.landed += int32(e.Room())
		p.orders.waste.fly(e, 0, true)
		p.cuts.notePaid(e)
	} else if e.stage == inRun {
		p.orders.waste.lately += e.Room()
	}
	p.dropOrder(e)
}

// reviewOrder moves on an order whose wait may be over, and sheds one that is stuck in a crowd.
func (p *Pool) reviewOrder(now chain.Time, e *entry, standing ledger.Standing, crowd crowding) {
	s, fit := e.sender, p.mayEnter(now, e, standing)
	if fit && e.mustWait() {
		if next := stageFor(e, p.rationFor(&e.Payment, s.unspent())); next != e.stage {
			e.moveTo(next)
		}
	}
	if e.parked && !p.isBehindRation(e) {
		e.parked, p.handovers.unparked = false, append(p.handovers.unparked, e)
	}
	if crowd != (crowding{}) && (!fit || p.needsRation(e)) {
		p.shedUnpayable(e, crowd, horizon(p.counts.Posted, p.limit))
	}
	p.settle(s)
}

func (p *Pool) needsRation(e *entry) bool {
	return p.rationFor(&e.Payment, e.sender.account.Balance) != ""
}

// giveUpOrder lets go of one that was set aside, unless it could pay by now.
func (p *Pool) giveUpOrder(now chain.Time, e *entry) {
	if p.isStuck(e) && (p.needsRation(e) || !p.mayEnter(now, e, p.standingOf(&e.Payment))) {
		if e.accepted {
			p.counts.GivenUp += 1 + uint64(e.outlivedBy)
		}
		p.dropOrder(e)
	}
}
