package pool

import (
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// mostNoted bounds the batches that wait for the head, as does twice the entries of a full one.
const mostNoted = 64

// A trail has the batches by which the head moves, so that a sweep can go by what they touch.
// It has a lock of its own, since the deciding loop adds to it.
type trail struct {
	mu sync.Mutex
	// stored may yet be followed. The head has passed the followed ones since the last sweep.
	stored, followed []*chain.Batch
	at               chain.BatchRef
	bars             bars
	// broken says that it has also moved in some other way, or that the bars have changed.
	broken bool
}

// bars are what can hold up anybody's payments.
type bars struct {
	rules           *chain.LedgerRules
	reserved        *reservations
	unheard, unread uint64
}

// NoteStored takes each batch that the head may move to. Without them a long queue is swept as a whole.
func (p *Pool) NoteStored(batch *chain.Batch) {
	if p.Stats().Waiting == 0 {
		return
	}
	t := &p.trail
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stored = append(t.stored, batch)
	for len(t.stored) > mostNoted || len(t.stored) > 1 && entriesOf(t.stored) > 2*p.Rules().MaxBatch {
		t.stored = slices.Delete(t.stored, 0, 1)
	}
}

func entriesOf(batches []*chain.Batch) (count int) {
	for _, b := range batches {
		count += b.Len()
	}
	return count
}

func (t *trail) moveTo(head chain.BatchRef, now bars) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := head
	for _, b := range slices.Backward(t.stored) { // a parent is stored before its child
		if at != t.at && b.Header.Seq == at.Seq && b.Header.Ref() == at {
			t.followed, at = append(t.followed, b), b.Header.ParentRef()
		}
	}
	t.broken = t.broken || at != t.at || t.at == chain.BatchRef{} || now != t.bars
	t.at, t.bars = head, now
	t.stored = slices.DeleteFunc(t.stored, func(b *chain.Batch) bool { return b.Header.Seq <= head.Seq })
}

func (t *trail) take() (followed []*chain.Batch, broken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	followed, broken, t.followed, t.broken = t.followed, t.broken, nil, false
	return followed, broken
}

// touched has the senders and payers that some batches are from or to.
type touched struct {
	senders, payers []*sender
	seen            map[*sender]bool
	// entered judges the orders that are in those batches.
	entered func([]*entry) []ledger.Standing
}

// sweepTouched drops what has entered some batches, and brings their accounts up to the head.
func (p *Pool) sweepTouched(s *sweeping, batches []*chain.Batch, broken bool) {
	t, entries := &touched{seen: map[*sender]bool{}}, make([]chain.Payment, stretch)
	for _, b := range batches {
		t.entered = func(some []*entry) []ledger.Standing {
			if broken || p.headAt().Seq < b.Header.Seq { // a reset may have taken the batch back
				return p.standingsOf(some)
			}
			return slices.Repeat([]ledger.Standing{ledger.Taken}, len(some))
		}
		ids := b.IDs(p.chainID)
		for from := 0; from < len(ids); from += stretch {
			some := entries[:min(stretch, len(ids)-from)]
			for i := range some {
				some[i].Decode(b.Body[(from+i)*chain.EntrySize:])
			}
			p.touch(s, t, some, ids[from:])
		}
	}
	for some := range slices.Chunk(t.senders, sweptAtOnce) {
		p.sweepSenders(s.now, some, crowding{})
	}
	p.followPayers(s, t.payers, s.share+wokenPerEntry*entriesOf(batches))
}

// touch takes up to a stretch of a batch's entries.
func (p *Pool) touch(s *sweeping, t *touched, entries []chain.Payment, ids []chain.Hash) {
	accounts, slots, leads := make([]chain.Key, 0, 2*stretch), make([]slot, 0, stretch), make([]chain.Hash, 0, stretch)
	slotIDs := make([]*chain.Hash, 0, stretch)
	for i := range entries {
		entry := &entries[i]
		if spender := ledger.SpenderOf(entry); !slices.Contains(accounts[max(0, len(accounts)-2):], spender) {
			accounts = append(accounts, spender)
		}
		if entry.Kind() != chain.KindSpare {
			accounts = append(accounts, entry.To)
		}
		if entry.IsLead() {
			leads = append(leads, ids[i])
		} else if entry.Kind().NamesOrder() {
			slots, slotIDs = append(slots, slotOf(entry)), append(slotIDs, &ids[i])
		}
	}
	stats := p.Stats()
	if stats.Waiting > stats.Orders {
		findAll(p, p.senders, accounts, func(_ int, its *sequence) { t.senders = t.addOnce(t.senders, &its.of) })
	}
	if stats.Orders == 0 {
		return
	}
	var entered, rivalled []*entry
	findAll(p, p.orders.byID, leads, func(_ int, e *entry) { entered = append(entered, e) })
	findAll(p, p.orders.bySlot, slots, func(i int, e *entry) {
		if e.id == *slotIDs[i] {
			entered = append(entered, e)
		} else {
			rivalled = append(rivalled, e)
		}
	})
	p.sweepOrders(s, entered, t.entered, nil)
	p.sweepOrders(s, rivalled, p.standingsOf, nil)
	findAll(p, p.orders.payers, accounts, func(_ int, its *payer) { t.payers = t.addOnce(t.payers, &its.sender) })
}

func (t *touched) addOnce(list []*sender, s *sender) []*sender {
	if t.seen[s] {
		return list
	}
	t.seen[s] = true
	return append(list, s)
}

// findAll passes on what one of the pool's tables has for some keys, under the lock.
func findAll[K comparable, V any](p *Pool, table *hashtable.Table[K, V], keys []K, found func(i int, value *V)) {
	if len(keys) == 0 {
		return
	}
	hashes := make([]hashtable.Hash, len(keys))
	for i := range keys {
		hashes[i] = table.Hash(keys[i])
	}
	table.Warm(len(keys), func(i int) hashtable.Hash { return hashes[i] })
	p.mu.LockFirst(len(keys))
	defer p.mu.Unlock()
	for i := range keys {
		if value := table.GetHashed(hashes[i], keys[i]); value != nil {
			found(i, value)
		}
	}
}
