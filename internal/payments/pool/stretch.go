package pool

import (
	"iter"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/warm"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A busy pool is far larger than any cache, and a miss costs more than all else that is done for a payment. So the pool
// works in stretches. It reads what each will need before it takes the lock, in loops whose misses overlap. See journal/400000-posts.md.

// stretch is how many payments or senders are taken together. They fit in a core's own cache.
const stretch = 256

// visit calls each for a lot's payments in turn, under the lock.
func (p *Pool) visit(lot ledger.Lot, each func(i int, its prospect)) {
	spare := stocks.Get().(*stock)
	defer stocks.Put(spare)
	for from := 0; from < lot.Len(); from += stretch {
		some := lot.Payments[from:min(from+stretch, lot.Len())]
		payment := func(i int) *chain.Payment { return &some[i] }
		spare.fill(len(some))
		readAt := p.headAt()
		prospects := p.prospects(ledger.Lot{Payments: some})
		p.warmTables(len(some), payment)
		p.mu.LockSecond(len(some)) // a pool that took more than it sent on would only grow, and get slower
		if p.headAt() != readAt {  // or a sender could go back to an older account
			prospects = p.prospects(ledger.Lot{Payments: some})
		}
		p.warmChains(some)
		p.stock = spare
		for i, its := range prospects {
			each(from+i, its)
		}
		p.stock = nil
		p.unlock()
	}
}

// inStretches yields entries under the lock, which the caller holds. It lets go of that while it warms each stretch of a long list.
func (p *Pool) inStretches(entries []*entry) iter.Seq2[int, *entry] {
	return func(yield func(int, *entry) bool) {
		for i, e := range entries {
			if i%stretch == 0 && i+stretch <= len(entries) {
				p.unlock()
				warmEntries(entries[i : i+stretch])
				p.mu.LockFirst(stretch)
			}
			if !yield(i, e) {
				return
			}
		}
	}
}

func (p *Pool) headAt() chain.BatchRef {
	_, _, at := p.head.Head(chain.Key{})
	return at
}

// A stock is what a stretch of new payments may need. It is allocated before the lock is taken.
type stock struct {
	entries spares[entry]
	senders spares[sender]
	payers  spares[payer]
}

var stocks = sync.Pool{New: func() any { return new(stock) }}

func (s *stock) fill(count int) {
	s.entries.fill(count)
	s.senders.fill(count)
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

func (p *Pool) warmTables(n int, payment func(i int) *chain.Payment) {
	sender := func(i int) chain.Key { return payment(i).From }
	p.senders.Warm(n, sender)
	p.orders.payers.Warm(n, sender)
	p.orders.bySlot.Warm(n, func(i int) slot { return slotOf(payment(i)) })
}

// warmEntries warms some entries, and then their senders. It needs no lock, since neither link ever changes.
func warmEntries(entries []*entry) {
	for _, e := range entries {
		warm.Value(e)
	}
	for _, e := range entries {
		warm.Value(e.sender)
	}
	for _, e := range entries {
		warm.Value(e.sender.payer)
	}
}

func warmSenders(senders []*sender) {
	for _, s := range senders {
		warm.Value(s)
	}
	for _, s := range senders {
		warm.Value(s.payer)
	}
}

// warmChains warms the ends of the chains that some payments will join. It needs the lock.
func (p *Pool) warmChains(payments []chain.Payment) {
	if len(payments) < 2 || p.senders.Len() == 0 {
		return
	}
	senders := make([]*sender, 0, stretch)
	for i := range payments {
		if s := p.senders.Get(payments[i].From); s != nil && len(s.waiting) > 0 {
			senders = append(senders, s)
		}
	}
	for _, s := range senders {
		warm.Value(&s.waiting[len(s.waiting)-1])
		warm.Value(&s.tickets[:1][0])
	}
	for _, s := range senders {
		chunk := s.waiting[len(s.waiting)-1]
		warm.Value(&chunk[len(chunk)/2])
		warm.Value(&chunk[len(chunk)-1])
	}
}

// warmFirstPayments needs the lock.
func warmFirstPayments(senders []*sender) {
	for _, s := range senders {
		if len(s.waiting) > 0 {
			warm.Value(&s.waiting[0][0])
			warm.Value(&s.tickets[:1][0])
		}
	}
	for _, s := range senders {
		if len(s.waiting) > 0 {
			warm.Value(s.waiting.first())
		}
	}
}

// warmPayees readies the ledger for opens, if that will be asked.
func (p *Pool) warmPayees(n int, payment func(i int) *chain.Payment) {
	if n > 1 && (p.rationsOpenings.Load() || p.Rules().OpeningFee > 0) {
		p.head.HeadSenders(n, func(i int) (*chain.Key, ledger.Places) { return &payment(i).To, ledger.Places{} })
	}
}
