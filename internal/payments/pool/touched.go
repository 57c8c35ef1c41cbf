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
	// broken says that it has also moved in some other way.
	broken bool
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

func (t *trail) moveTo(head chain.BatchRef) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := head
	for _, b := range slices.Backward(t.stored) { // a parent is stored before its child
		if at != t.at && b.Header.Seq == at.Seq && b.Header.Ref() == at {
			t.followed, at = append(t.followed, b), b.Header.ParentRef()
		}
	}
	t.broken, t.at = t.broken || at != t.at || t.at == chain.BatchRef{}, head
	t.stored = slices.DeleteFunc(t.stored, func(b *chain.Batch) bool { return b.Header.Seq <= head.Seq })
}

func (t *trail) take() (followed []*chain.Batch, broken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	followed, broken, t.followed, t.broken = t.followed, t.broken, nil, false
	return followed, broken
}

// touched is what some batches have to do with the pool.
type touched struct {
	// entered are transactions. Plain orders may have lost their place to a rival instead, so the ledger is asked about those.
	entered, orders []*entry
	// These have sent or been paid.
	senders, payers []*sender
	seen            map[*sender]bool
}

func (p *Pool) touchedBy(batches []*chain.Batch) *touched {
	t := &touched{seen: map[*sender]bool{}}
	entries := make([]chain.Payment, stretch)
	for _, b := range batches {
		ids := b.IDs(p.chainID)
		for from := 0; from < len(ids); from += stretch {
			some := entries[:min(stretch, len(ids)-from)]
			for i := range some {
				some[i].Decode(b.Body[(from+i)*chain.EntrySize:])
			}
			p.touch(t, some, ids[from:])
		}
	}
	return t
}

// touch takes up to a stretch of a batch's entries.
func (p *Pool) touch(t *touched, entries []chain.Payment, ids []chain.Hash) {
	accounts, slots, leads := make([]chain.Key, 0, 2*stretch), make([]slot, 0, stretch), make([]chain.Hash, 0, stretch)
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
			slots = append(slots, slotOf(entry))
		}
	}
	stats := p.Stats()
	var senders []*sequence
	var payers []*payer
	if stats.Waiting > stats.Orders {
		senders = findAll(p, p.senders, accounts)
	}
	if stats.Orders > 0 {
		payers = findAll(p, p.orders.payers, accounts)
		t.orders, t.entered = append(t.orders, findAll(p, p.orders.bySlot, slots)...), append(t.entered, findAll(p, p.orders.byID, leads)...)
	}
	for _, its := range senders {
		t.senders = t.addOnce(t.senders, &its.of)
	}
	for _, its := range payers {
		t.payers = t.addOnce(t.payers, &its.sender)
	}
}

func (t *touched) addOnce(list []*sender, s *sender) []*sender {
	if t.seen[s] {
		return list
	}
	t.seen[s] = true
	return append(list, s)
}

// findAll returns what one of the pool's tables has for some keys. It takes the lock.
func findAll[K comparable, V any](p *Pool, table *hashtable.Table[K, V], keys []K) (found []*V) {
	if len(keys) == 0 {
		return nil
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
			found = append(found, value)
		}
	}
	return found
}
