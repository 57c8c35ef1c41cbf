package pool

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// In a long queue the round comes too seldom for an order that must wait. So one is also looked at when its date comes,
// when a batch touches its payer, and mostLooks times at intervals that double, for all that neither shows.
const (
	firstLook = 100 * time.Millisecond
	mostLooks = 10
	// firstWoken of each of a touched payer's queues are looked at, and twice as many again while that frees any.
	firstWoken = 2
	// Each entry of a batch earns wokenPerEntry of ledger.JudgingCost for that, so a queue that pays comes back ever faster.
	wokenPerEntry = 16
)

// book sets the next look at an order that has been held back or passed over.
func (p *Pool) book(now chain.Time, e *entry) {
	if e.looks%2 == 1 || e.looks == 2*mostLooks {
		return
	}
	due := now.Add(firstLook<<(e.looks/2) - firstLook)
	due -= due % chain.Time(firstLook.Milliseconds())
	if ledger.Early(&e.Payment, p.BatchTime(now)) {
		due = sinceOf(&e.Payment)
	}
	e.looks++
	p.orders.sweep.booked.Add(due, e)
}

func (e *entry) mustWait() bool {
	return e.stage == heldBack || e.stage == needsMoney || e.stage == needsOpening
}

func (p *Pool) lookAtBooked(s *sweeping, most int) {
	p.mu.Lock()
	due := p.orders.sweep.booked.Take(s.now, most)
	p.mu.Unlock()
	p.sweepOrders(s, p.stillHere(due), p.standingsOf, func(e *entry) {
		e.looks++
		if e.mustWait() || e.stage == notOwned {
			p.book(s.now, e)
		}
	})
}

// followPayers brings touched payers up to their accounts, and frees their orders that need wait no more.
func (p *Pool) followPayers(s *sweeping, payers []*sender, budget int) {
	var waiting []*orderQueue
	for some := range slices.Chunk(payers, stretch) {
		p.mu.LockFirst(len(some))
		for i, account := range p.accountsOf(some) {
			p.followPayer(s.now, some[i], account)
			p.settle(some[i])
			for _, q := range some[i].payer.queues[needsMoney : heldBack+1] {
				if q != nil && q.first != nil {
					waiting = append(waiting, q)
				}
			}
		}
		p.unlock()
	}
	for count := firstWoken; len(waiting) > 0 && budget > 0; count = min(2*count, stretch) {
		woken, was, freed := p.nextWoken(waiting, count, &budget), map[*entry]stage{}, map[*orderQueue]bool{}
		entries := make([]*entry, len(woken))
		for i, w := range woken {
			entries[i], was[w.entry] = w.entry, w.stage
		}
		p.sweepOrders(s, entries, p.standingsOf, func(e *entry) {
			if !e.mustWait() {
				freed[e.sender.payer.queues[was[e]]] = true
			} else if e.stage == heldBack {
				e.moveTo(heldBack) // to the back, so that the next touch wakes others
			}
		})
		waiting = slices.DeleteFunc(waiting, func(q *orderQueue) bool { return !freed[q] })
	}
}

type wokenOrder struct {
	entry *entry
	stage stage
}

// nextWoken returns so many from the front of each queue, as far as a budget goes.
func (p *Pool) nextWoken(queues []*orderQueue, count int, budget *int) (woken []wokenOrder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, q := range queues {
		for e, left := q.first, count; e != nil && left > 0 && *budget > 0; e, left = e.after, left-1 {
			woken, *budget = append(woken, wokenOrder{e, e.stage}), *budget-ledger.JudgingCost(&e.Payment)
		}
	}
	return woken
}
