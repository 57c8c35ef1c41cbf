package load

import (
	"crypto/sha256"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A rebuilder makes a transcript's batches again from the load's seed.
type rebuilder struct {
	*purse
	// orders are each part's, by number.
	orders [MaxParts][]order
}

func newRebuilder(record *Record) *rebuilder {
	// The parts keep one schedule, so none can have got much further than this one. The bound keeps a false number from filling memory.
	limit := min(record.Plan.Len(), 2*record.Sent+MaxRate)
	var needed [2 * MaxParts]int
	for _, outline := range record.Transcript.Batches {
		for i, number := range outline.Numbers[:min(len(outline.Numbers), len(outline.Marks))] {
			part := outline.Marks[i] / 2 % MaxParts
			needed[part] = max(needed[part], min(int(number&^Respent)+1, limit))
		}
	}
	b := &rebuilder{}
	var shopping sync.WaitGroup
	for part := range record.Plan.parts() {
		shopping.Go(func() {
			plan := record.Plan
			plan.Part = part
			shopper, orders := newShopper(&plan), make([]order, needed[part])
			for i := range orders {
				orders[i] = shopper.next(i)
			}
			b.orders[part] = orders
		})
	}
	b.purse = newPurse(record)
	b.nonces = record.Transcript.Nonces
	shopping.Wait()
	return b
}

// rebuild returns a batch without its signatures, or nil unless the payments have the very IDs that the node listed.
func (b *rebuilder) rebuild(id chain.Hash, o *Outline) *Contents {
	const atOnce = 256 // few enough to stay in the cache
	n := len(o.Numbers)
	if len(o.Marks) != n {
		return nil
	}
	head := chain.Batch{Body: o.Head}
	all := head.Len() + n
	c := &Contents{Batch: api.Batch{ID: id, Parent: o.Parent, Payments: make([]api.Entry, all)}, Parties: make([]Parties, all)}
	pen, listing := b.pen(), api.NewListing(o.Parent, all)
	for i, id := range head.IDs(b.record.ChainID) {
		c.Payments[i].Payment, c.Payments[i].ID = head.Payment(i), id
		listing = listing.Append(api.NewLine(c.Payments[i].Payment.Reference, &id, false))
	}
	var payments [atOnce]chain.Payment
	var tickets [atOnce]ticket
	var ids [atOnce]chain.Hash
	for first := 0; first < n; first += atOnce {
		some := payments[:min(atOnce, n-first)]
		for k := range some {
			part, number := int(o.Marks[first+k]/2), o.Numbers[first+k]
			if part >= MaxParts || int(number&^Respent) >= len(b.orders[part]) {
				return nil
			}
			tickets[k] = ticket{b.orders[part][number&^Respent], part, number}
		}
		copy(c.Parties[head.Len()+first:], pen.writeAll(some, tickets[:len(some)]))
		chain.PaymentIDs(b.record.ChainID, some, ids[:])
		for k := range some {
			entry := &c.Payments[head.Len()+first+k]
			entry.Payment, entry.ID, entry.Paid = some[k], ids[k], o.Marks[first+k]%2 == 1
			listing = listing.Append(api.NewLine(some[k].Reference, &ids[k], entry.Paid))
		}
	}
	if sha256.Sum256(listing) != o.Sum {
		return nil
	}
	return c
}
