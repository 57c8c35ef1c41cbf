package pool

import (
	"iter"
	"unsafe"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/base/warm"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A busy pool is far larger than any cache, and a miss costs more than all else that is done for a payment. So the pool
// works in stretches. It reads what each will need before it takes the lock, in loops whose misses overlap. See journal/400000-posts.md.

// stretch is how many payments or senders are taken together. They fit in a core's own cache.
const stretch = 256

// inStretches yields a list's indexes under the lock, which the caller holds. It lets go of that while it warms each stretch of a long list.
func inStretches[T any](p *Pool, list []T, warmSome func([]T)) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range list {
			if i%stretch == 0 && i+stretch <= len(list) {
				p.unlocked(func() { warmSome(list[i : i+stretch]) })
			}
			if !yield(i) {
				return
			}
		}
	}
}

// unlocked lets others have the lock, which the caller holds, during some work.
func (p *Pool) unlocked(work func()) {
	p.unlock()
	defer p.mu.LockFirst(stretch)
	work()
}

func (p *Pool) headAt() chain.BatchRef {
	_, _, at := p.head.Head(chain.Key{})
	return at
}

// A headNumber stands for one of the ledger's heads, in less room. None has 0.
// One that comes round again could only waste a place in a run.
type headNumber uint8

// noteHead returns the ledger's head, which p.headNumber then stands for. It needs the lock.
func (p *Pool) noteHead() chain.BatchRef {
	if at := p.headAt(); at != p.notedHead || p.headNumber == 0 {
		p.notedHead, p.headNumber = at, max(p.headNumber+1, 1)
	}
	return p.notedHead
}

// warmTables warms the tables of the kinds that are among n payments.
func (p *Pool) warmTables(n int, hashed func(i int) (payment *chain.Payment, ofSender, ofSlot hashtable.Hash)) {
	if n < 2 {
		return
	}
	senders, payers, slots := make([]hashtable.Hash, 0, stretch), make([]hashtable.Hash, 0, stretch), make([]hashtable.Hash, 0, stretch)
	for i := range n {
		if payment, ofSender, ofSlot := hashed(i); isOrder(payment) {
			payers, slots = append(payers, ofSender), append(slots, ofSlot)
		} else {
			senders = append(senders, ofSender)
		}
	}
	p.senders.Warm(len(senders), func(i int) hashtable.Hash { return senders[i] })
	p.orders.payers.Warm(len(payers), func(i int) hashtable.Hash { return payers[i] })
	p.orders.bySlot.Warm(len(slots), func(i int) hashtable.Hash { return slots[i] })
}

// warmToDrop warms all that up to a stretch of entries need to leave the pool. It needs no lock.
func (p *Pool) warmToDrop(entries []*entry) {
	warmEntries(entries)
	p.warmTables(len(entries), func(i int) (*chain.Payment, hashtable.Hash, hashtable.Hash) {
		return &entries[i].Payment, entries[i].sender.hash, entries[i].slotHash
	})
}

// warmEntries warms some entries, and then their senders. It needs no lock, since no link that it follows ever changes.
func warmEntries(entries []*entry) {
	for _, e := range entries {
		warm.Value(e)
	}
	for _, e := range entries {
		warm.Value(e.sender)
	}
	for _, e := range entries {
		warm.Value(e.sender.payer)
		warm.Value(e.sender.sequence)
	}
	for _, e := range entries {
		e.sender.warmLists()
	}
}

func warmGone(entries []*entry) {
	for _, e := range entries {
		warm.Value(&e.gone)
	}
}

func warmOffers(offers []offer) {
	for i := range offers {
		warm.Value(offers[i].entry)
	}
}

// warmLists warms the starts of those that have outgrown lone, if s is not nil. It needs no lock.
//
//go:norace
func (s *sequence) warmLists() {
	if s != nil && cap(s.lone.chunks[0]) > 1 {
		warm.Value(unsafe.SliceData(s.lone.chunks[0]))
		warm.Value(unsafe.SliceData(s.tickets))
	}
}

// warmSenders warms some senders of nonce payments, and the first payment of each.
// It needs no lock, since what it reads decides only what else it reads.
//
//go:norace
func warmSenders(senders []*sender) {
	for _, s := range senders {
		warm.Value(s)
	}
	for _, s := range senders {
		warm.Value(s.sequence)
	}
	for _, s := range senders {
		s.warmLists()
	}
	for _, s := range senders {
		if first := unsafe.SliceData(s.lone.chunks[0]); first != nil { // its length may be changing
			warm.Value(first.entry)
		}
	}
}

// warmChains warms the ends of the chains that some payments will join. It needs the lock.
func (p *Pool) warmChains(arrivals []arrival) {
	if len(arrivals) < 2 || p.senders.Len() == 0 {
		return
	}
	joined := make([]*sequence, 0, stretch)
	for i := range arrivals {
		if s := p.senders.GetHashed(arrivals[i].senderHash, arrivals[i].From); s != nil && len(s.waiting) > 0 {
			joined = append(joined, s)
		}
	}
	for _, s := range joined {
		warm.Value(&s.waiting[len(s.waiting)-1])
		warm.Value(&s.tickets[:1][0])
	}
	for _, s := range joined {
		chunk := s.waiting[len(s.waiting)-1]
		warm.Value(&chunk[len(chunk)/2])
		warm.Value(&chunk[len(chunk)-1])
	}
}

// warmLaterPayments goes on from warmSenders. It needs the lock.
func warmLaterPayments(senders []*sender) {
	for _, s := range senders {
		if len(s.waiting) > 0 {
			for _, e := range s.waiting[0][1:min(len(s.waiting[0]), usualChain)] {
				warm.Value(e.entry)
			}
		}
	}
}

// warmPayees readies the ledger for opens, if that will be asked.
func (p *Pool) warmPayees(n int, payment func(i int) *chain.Payment) {
	if n > 1 && (p.rationsOpenings.Load() || p.Rules().OpeningFee > 0) {
		p.head.HeadSenders(n, func(i int) (*chain.Key, ledger.Places) { return &payment(i).To, ledger.Places{} })
	}
}
