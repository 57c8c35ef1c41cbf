package pool

import (
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A stage is how far an order has got with this node as its owner.
type stage uint8

// Each stage before inRun is one of its payer's queues, and those before heldBack stand in line apart.
const (
	cancelling   stage = iota // a void, a stop or a revocation, which goes before all else
	readyToCut                // waits only for credit
	needsMoney                // waits for the ration of overdrafts, or for its payer to be paid
	needsOpening              // waits for the ration of new accounts
	heldBack                  // is dated ahead, or waits for its payer's account or nonce, or has a stop on its way
	inRun
	notOwned
)

// orderState is the part of an entry that only an order has.
type orderState struct {
	// before and after are its neighbours in its stage's queue.
	before, after *entry
	// number counts its payer's orders that came before it.
	number   uint32
	slotHash hashtable.Hash
}

// orderMarks are the rest, apart so that they leave no gap.
type orderMarks struct {
	// outlivedBy counts the clients' signings that it stands in for, and that may enter when it can't. They are lost when it goes.
	outlivedBy uint8
	stage      stage
	// readyAt is the head at which it was last seen to be ledger.Ready, so that a cut need not ask again.
	readyAt headNumber
	// looks counts the times that one has been booked, and those that it has had. So it is odd while one is to come.
	looks uint8
}

// noteStanding takes an order's standing at the head that was last noted.
func (p *Pool) noteStanding(e *entry, standing ledger.Standing) {
	if e.Attached != nil && e.readyAt != 0 && standing != ledger.Ready {
		p.counts.GivenUp += uint64(e.outlivedBy) // which ends their clients' waits
	}
	e.readyAt = 0
	if standing == ledger.Ready {
		e.readyAt = p.headNumber
	}
}

type orderQueue struct {
	place
	first, last *entry
}

// insert puts an order between two neighbours. nil stands for either end.
func (q *orderQueue) insert(before, e, after *entry) {
	q.connect(before, e)
	q.connect(e, after)
}

func (q *orderQueue) remove(e *entry) {
	q.connect(e.before, e.after)
	e.before, e.after = nil, nil
}

func (q *orderQueue) connect(before, after *entry) {
	if before == nil {
		q.first = after
	} else {
		before.after = after
	}
	if after == nil {
		q.last = before
	} else {
		after.before = before
	}
}

func (p *Pool) addPayer(first *arrival) *sender {
	of := p.stock.payers.take()
	of.sender.start(first)
	of.sender.payer = of
	p.orders.unspent.giveBack(of)
	p.orders.payers.Add(first.senderHash, of)
	return &of.sender
}

func (s *sender) queueFor(its stage) *orderQueue {
	q := s.payer.queues[its]
	if q == nil {
		q = &s.payer.lone
		if q.sender != nil {
			q = &orderQueue{}
		}
		q.sender, q.orders, s.payer.queues[its] = s, q, q
	}
	return q
}

// moveTo changes an order's stage. The caller then calls settle.
func (e *entry) moveTo(next stage) {
	s := e.sender
	if e.stage < inRun {
		s.payer.queues[e.stage].remove(e)
	} else if e.stage == inRun {
		s.payer.inRuns, s.spent = s.payer.inRuns-int32(e.Room()), s.spent-e.cost
		e.run, e.cost = 0, 0
	}
	e.stage = next
	switch {
	case next == inRun:
		s.payer.inRuns, s.spent = s.payer.inRuns+int32(e.Room()), s.spent+e.cost
	case next > inRun:
	case e.Kind() == chain.KindStop || isRevocation(e) || (isCancel(&e.Payment) && next != cancelling):
		q := s.queueFor(next)
		q.insert(nil, e, q.first)
	default:
		q := s.queueFor(next)
		q.insert(q.last, e, nil)
	}
}

// stageFor returns the stage of an order that needs some ration, or none.
func stageFor(e *entry, needs chain.Reason) stage {
	switch {
	case needs == chain.ReasonOverdraft:
		return needsMoney
	case needs == chain.ReasonNewAccount:
		return needsOpening
	case isCancel(&e.Payment), isRevocation(e):
		return cancelling
	}
	return readyToCut
}

// settlePayer puts a payer's queues in their lines, and forgets a payer that has nothing left.
func (p *Pool) settlePayer(s *sender) {
	for its := range heldBack {
		switch q := s.payer.queues[its]; {
		case q == nil:
		case q.first == nil || (its == readyToCut && p.orders.waste.restrains(s.payer.flight)):
			q.leaveLine()
		case q.line != nil:
		case its == cancelling:
			p.ready.join(&q.place, never)
		case its == readyToCut:
			p.ready.join(&q.place, q.first.arrived)
		case its == needsMoney:
			p.overdrawn.join(&q.place, q.first.needySince())
		default:
			p.opening.lineFor(s).join(&q.place, q.first.needySince())
		}
	}
	if s.payer.came == s.payer.left {
		p.orders.unspent.keep(s.payer)
		p.orders.payers.Remove(s.hash, s.payer)
	}
}

// mayEnter reports that a batch of the present would take an order, and that no stop here is about to end it.
func (p *Pool) mayEnter(now chain.Time, e *entry, standing ledger.Standing) bool {
	stop, isRow := stopSlotOf(&e.Payment)
	return standing == ledger.Ready && p.timely(&e.Payment, now) && (!isRow || p.orders.bySlot.Get(stop) == nil) && !p.rivalsOwed(&e.Payment) &&
		(e.stage == inRun || (!p.mayLackRevokedMoney(&e.Payment, e.sender.unspent()) && !p.awaitsFinalConversion(&e.Payment, e.sender.account)))
}

func (p *Pool) standingsOf(entries []*entry) []ledger.Standing {
	if len(entries) == 0 {
		return nil
	}
	return p.head.HeadStandings(len(entries), func(i int) *chain.Payment { return &entries[i].Payment })
}

// A dueOrder has its turn in a queue.
type dueOrder struct {
	*entry
	queue    *orderQueue
	standing ledger.Standing
}

// dueOrders returns the first order of each queue among some places, and those after it that came by some time, as far as the run has room.
func (c *cut) dueOrders(places []*place, by chain.Time) []dueOrder {
	due := c.due[:0]
	for _, at := range places {
		if at.orders == nil {
			continue
		}
		most := min(len(due)+stretch, c.most-len(c.entries))
		for e := at.orders.first; e != nil && len(due) < most; e = e.after {
			if e != at.orders.first && e.stage != cancelling && (e.arrived > by || e.stage != readyToCut) {
				break
			}
			due = append(due, dueOrder{entry: e, queue: at.orders})
		}
	}
	c.due = due
	if len(due) > 0 {
		c.warmPayees(len(due), func(i int) *chain.Payment { return &due[i].Payment })
		c.readStandings(due)
	}
	return due
}

// readStandings asks the ledger about the orders that are not known to be ready.
func (p *Pool) readStandings(due []dueOrder) {
	p.noteHead()
	var unknown []*dueOrder
	for i := range due {
		due[i].standing = ledger.Ready
		if due[i].readyAt != p.headNumber {
			unknown = append(unknown, &due[i])
		}
	}
	for i, standing := range p.head.HeadStandings(len(unknown), func(i int) *chain.Payment { return &unknown[i].Payment }) {
		unknown[i].standing = standing
	}
}

// takeOrders takes a queue's orders from the front of those that are due, and returns the rest. One that must wait steps aside.
func (c *cut) takeOrders(q *orderQueue, due []dueOrder) []dueOrder {
	for ; len(due) > 0 && due[0].queue == q; due = due[1:] {
		switch e := due[0].entry; {
		case len(c.entries) == c.most || (e.stage == readyToCut && c.orders.waste.restrains(e.sender.payer.flight)):
		case !c.mayEnter(c.now, e, due[0].standing) || (c.isFleeting(e) && c.cuts.risks.fleeting >= c.spare) || c.orders.waste.restrainsBacked(e):
			e.moveTo(heldBack)
			c.book(c.now, e)
		case len(c.entries) > 0 && len(c.entries)+e.Room() > c.most:
			c.most = len(c.entries) // it is the first of the next run
		default:
			c.takeOrder(e)
		}
	}
	return due
}

func (c *cut) takeOrder(e *entry) {
	if lacks := c.afford(e); lacks != "" {
		if next := stageFor(e, lacks); next != e.stage {
			e.moveTo(next)
			c.book(c.now, e)
		}
		return
	}
	if c.isFleeting(e) {
		c.cuts.risks.add(c.number)
	}
	e.moveTo(inRun)
	c.orders.waste.fly(e, 1, false)
	e.run, c.entries = c.number, append(c.entries, e)
	c.most = max(c.most-(e.Room()-1), len(c.entries))
}

// recallOrder takes back an order whose run has ended.
func (p *Pool) recallOrder(now chain.Time, e *entry, standing ledger.Standing) {
	if standing.Closed() {
		p.closeOrder(now, e, standing)
		return
	}
	if e.cost > e.sender.account.Balance || (e.Attached != nil && standing != ledger.Ready) {
		p.orders.waste.lately += e.Room()
	}
	p.counts.Recalled++
	p.orders.waste.fly(e, -1, false)
	e.moveTo(stageFor(e, ""))
	p.settle(e.sender)
}

// scatterFrom is how many such orders a balance must cover before they go to different owners.
// Each owner sees the whole balance, so a payer with less stays with one, which can count what is left.
const scatterFrom = 4096

// route returns the key that draws a payment's owners. It depends on the ledger alone, so that nodes agree.
func (p *Pool) route(e *entry) chain.Key {
	balance, fee := e.sender.account.Balance, p.Rules().Fee
	covered := balance / scatterFrom
	if e.Kind() != chain.KindOrder || covered == 0 || fee > covered {
		return e.From
	}
	// An overdraft spends nothing, and the payer's other orders earn room for it at every owner.
	if e.Amount > balance || (e.Amount < covered && e.Amount <= covered-fee) {
		return Scattered(&e.Payment)
	}
	return e.From
}

// Scattered returns the key that draws the owners of an order whose payer is rich enough to have many.
func Scattered(order *chain.Payment) chain.Key {
	key, number := order.From, order.OrderKey().Number
	if order.Attached != nil {
		number += uint64(order.Attached.Part)
	}
	binary.LittleEndian.PutUint64(key[:], binary.LittleEndian.Uint64(key[:])^number)
	return key
}
