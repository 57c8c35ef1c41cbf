package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An orderSweep goes round the orders.
type orderSweep struct {
	// coming has them all, and some that have gone. One that stays goes to the back.
	coming fifo
	// block counts the sweeps.
	block uint64
}

// A flight is a payer's orders in this node's runs.
type flight struct {
	inRuns int
	// landed counts those that entered a batch, as seen at the block landedIn.
	landed   int
	landedIn uint64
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

// pruneOrders looks at each order once at most. Each that leaves earns a look at one that stays, so the work follows what blocks pay.
func (p *Pool) pruneOrders(now chain.Time, crowd crowding) {
	p.mu.Lock()
	sweep := &p.orders.sweep
	sweep.block++
	p.orders.waste.forgetLandings()
	left := sweep.coming.len
	p.mu.Unlock()
	for inVain := 0; left > 0 && inVain < mostSwept; {
		entries := p.nextSweptOrders(min(left, sweptAtOnce))
		stayed := p.sweepOrders(now, entries, crowd)
		left, inVain = left-max(len(entries), 1), inVain+stayed-(len(entries)-stayed)
	}
}

func (p *Pool) nextSweptOrders(most int) []*entry {
	var pieces [][]*entry
	p.mu.LockFirst(most)
	for coming := &p.orders.sweep.coming; most > 0 && coming.len > 0; {
		piece := coming.take(most)
		pieces, most = append(pieces, piece), most-len(piece)
	}
	p.mu.Unlock()
	return slices.Concat(pieces...)
}

func (p *Pool) sweepOrders(now chain.Time, entries []*entry, crowd crowding) (stayed int) {
	standings, accounts := make([]ledger.Standing, len(entries)), make([]chain.Account, len(entries))
	read := func(some []*entry, at int) {
		copy(standings[at:], p.standingsOf(some))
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
			if !e.gone && p.sweepOrder(now, e, standings[i], accounts[i], crowd) {
				p.orders.sweep.coming.push(e)
				stayed++
			}
		}
		p.unlock()
		standings, accounts = standings[len(some):], accounts[len(some):]
	}
	return stayed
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
		e.sender.payer.landed += e.Room()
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
	if fit && (e.stage == heldBack || e.stage == needsMoney || e.stage == needsOpening) {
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
