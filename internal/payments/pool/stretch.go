package pool

import (
	"sync"
	"unsafe"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A busy pool is far larger than any cache, and a miss costs more than all else that is done for a payment. So the
// pool works in stretches: it first reads what a stretch will need, in loops whose misses overlap. See journal/400000-posts.md.

const (
	// stretch is how many payments or senders are taken together.
	stretch   = 256
	cacheLine = 64
)

// visit calls each for a lot's payments in turn, under the lock. Others can have the lock between stretches.
func (p *Pool) visit(lot ledger.Lot, each func(i int, its prospect)) {
	spare := stocks.Get().(*stock)
	defer stocks.Put(spare)
	for from := 0; from < lot.Len(); from += stretch {
		some := ledger.Lot{Payments: lot.Payments[from:min(from+stretch, lot.Len())]}
		spare.fill(some.Len())
		p.mu.Lock()
		p.stock = spare
		p.warmTables(some.Len(), func(i int) *chain.Payment { return &some.Payments[i] })
		for i, its := range p.prospects(some) {
			each(from+i, its)
		}
		p.stock = nil
		p.unlock()
	}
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
		*s = append(*s, new(T))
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

// warmEntries reads some entries, and then their senders.
func (p *Pool) warmEntries(entries []*entry) {
	for _, e := range entries {
		p.warmed += touch(e)
	}
	for _, e := range entries {
		p.warmed += touch(e.sender)
	}
	for _, e := range entries {
		p.warmed += touch(e.sender.payer)
	}
}

// warmSenders reads some senders of nonce payments, and then the first payment of each.
func (p *Pool) warmSenders(senders []*sender) {
	for _, s := range senders {
		p.warmed += touch(s)
	}
	for _, s := range senders {
		if len(s.waiting) > 0 {
			p.warmed += touch(&s.waiting[0][0])
		}
	}
	for _, s := range senders {
		if len(s.waiting) > 0 {
			p.warmed += touch(s.waiting.first())
		}
	}
}

// touch reads a byte in each of a value's cache lines. The caller must keep the sum, or the compiler would drop the reads.
func touch[T any](value *T) (sum byte) {
	if value == nil {
		return 0
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	for at := 0; at < len(bytes); at += cacheLine {
		sum += bytes[at]
	}
	return sum + bytes[len(bytes)-1]
}
