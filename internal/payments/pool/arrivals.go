package pool

import (
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/base/warm"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An arrival is a payment that has come to the pool, with all that is looked up for it.
type arrival struct {
	*chain.Payment
	id  *chain.Hash
	its prospect
	// senderHash is for the table of its kind of sender. Only an order has a slotHash.
	senderHash, slotHash hashtable.Hash

	// These are found under the lock, and may be nil. top is the entry that has its nonce or its order.
	sender *sender
	top    *entry
}

// held returns the entry of this very payment, or nil.
func (a *arrival) held() *entry { return a.top.find(*a.id) }

// visit calls each for a lot's payments in turn, under the lock.
func (p *Pool) visit(lot ledger.Lot, each func(i int, a *arrival)) {
	spare := stocks.Get().(*stock)
	defer stocks.Put(spare)
	for from := 0; from < lot.Len(); from += stretch {
		some := ledger.Lot{Payments: lot.Payments[from:min(from+stretch, lot.Len())]}
		arrivals := spare.arrivals[:some.Len()]
		for i := range arrivals {
			arrivals[i] = p.newArrival(&some.Payments[i], &lot.IDs[from+i])
		}
		read := func() {
			for i, its := range p.prospects(some) {
				arrivals[i].its = its
			}
		}
		readAt := p.headAt()
		read()
		spare.fill(len(arrivals))
		p.warmTablesFor(arrivals)
		p.mu.LockSecond(len(arrivals)) // a pool that took more than it sent on would only grow, and get slower
		if p.noteHead() != readAt {    // or a sender could go back to an older account
			read()
		}
		p.warmChains(arrivals)
		p.stock = spare
		for i := range arrivals {
			p.lookUp(&arrivals[i])
			each(from+i, &arrivals[i])
		}
		p.stock = nil
		p.unlock()
		clear(arrivals)
	}
}

func (p *Pool) newArrival(payment *chain.Payment, id *chain.Hash) arrival {
	if isOrder(payment) {
		return arrival{Payment: payment, id: id, senderHash: p.orders.payers.Hash(payment.From), slotHash: p.orders.bySlot.Hash(slotOf(payment))}
	}
	return arrival{Payment: payment, id: id, senderHash: p.senders.Hash(payment.From)}
}

func (p *Pool) lookUp(a *arrival) {
	if !isOrder(a.Payment) {
		if its := p.senders.GetHashed(a.senderHash, a.From); its != nil {
			a.sender, a.top = &its.of, its.waiting.at(a.Nonce)
		}
	} else if of := p.orders.payers.GetHashed(a.senderHash, a.From); of != nil {
		a.sender, a.top = &of.sender, p.orders.bySlot.GetHashed(a.slotHash, slotOf(a.Payment))
	}
}

func (p *Pool) warmTablesFor(arrivals []arrival) {
	p.warmTables(len(arrivals), func(i int) (*chain.Payment, hashtable.Hash, hashtable.Hash) {
		return arrivals[i].Payment, arrivals[i].senderHash, arrivals[i].slotHash
	})
}

// A stock is what a stretch of arrivals may need. It is allocated before the lock is taken.
type stock struct {
	arrivals  [stretch]arrival
	entries   spares[entry]
	sequences spares[sequence]
	payers    spares[payer]
}

var stocks = sync.Pool{New: func() any { return new(stock) }}

func (s *stock) fill(count int) {
	s.entries.fill(count)
	s.sequences.fill(count)
	s.payers.fill(count)
}

type spares[T any] []*T

func (s *spares[T]) fill(count int) {
	for len(*s) < count {
		*s = append(*s, warm.New[T]())
	}
}

// take returns a zero value.
func (s *spares[T]) take() *T {
	last := len(*s) - 1
	taken := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return taken
}
