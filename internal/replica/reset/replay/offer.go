package replay

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// serveOn is how long a node goes on serving, after it last owed a payment.
const serveOn = 3 * time.Second

// An Offer is what a node gives and tells its peers for the replay.
type Offer struct {
	*plan
	keeper *Keeper
	// busyAt is when this node last owed a payment.
	busyAt chain.Time
	// unread is offered while the node can't plan, and was worked out at unreadAt.
	unread   span
	unreadAt chain.Time
	// reads are as of a stock.
	reads []wire.Read
	asOf  int
}

// step frees what was kept for peers, once nothing has been owed for a while.
func (o *Offer) step(coming bool) {
	if o.owes() {
		o.busyAt = o.view.Now
	}
	if o.owes() || coming || !o.view.Reached(o.busyAt.Add(serveOn)) {
		return
	}
	if o.busyAt != 0 {
		for _, b := range o.known {
			b.body = nil
		}
		o.busyAt = 0
		o.restock()
	}
	o.keeper.rest()
}

func (o *Offer) isBusy() bool { return o.sure && (o.owes() || o.view.Now.Sub(o.busyAt) < serveOn) }

// Serves returns the parted batches that this node gives out, for as long as it owes any payment itself.
// A peer that restarts may have no other source.
func (o *Offer) Serves() wire.Span {
	if o.unread == (span{}) && o.isBusy() {
		return wire.Span(o.withCarried(o.count().held))
	}
	return wire.Span(o.unread)
}

// withCarried adds the batches of this node's own chain that the arrears take for holes. Voters that have pruned them can't tell.
func (o *Offer) withCarried(held span) span {
	for _, l := range o.lines {
		a := o.arrearsOf(l)
		if a == nil || !l.whole || len(l.batches) == 0 || a.FirstOwed(a.From) >= min(l.first(), a.Passed) {
			continue
		}
		if l.storedFrom == 0 {
			l.storedFrom = o.storedFrom(l.batches[0].header, a.From)
		}
		if first := a.FirstOwed(l.storedFrom); first < l.first() {
			held = held.with(first).with(l.first() - 1)
		}
	}
	return held
}

// storedFrom returns the number from which the disk has all of a batch's ancestors, and looks no further back than another.
func (o *Offer) storedFrom(header chain.BatchHeader, earliest uint64) uint64 {
	for header.Seq > earliest {
		parent, _ := o.view.Batches.Find(header.Parent)
		if !parent.Stored {
			break
		}
		header = parent.Header
	}
	return header.Seq
}

// Reads returns the orphans with which this node could check an instalment.
func (o *Offer) Reads() []wire.Read {
	if !o.isBusy() || o.unsure || o.in.Plain {
		return nil
	}
	if o.asOf != o.stock {
		o.asOf, o.reads = o.stock, nil
		for _, l := range o.lines {
			reads := l.reads()
			o.reads = append(o.reads, reads[:min(len(reads), mostWindows, reports.MostReads-len(o.reads))]...)
		}
	}
	return o.reads
}

// Headers returns the headers from a batch down, as far as they are known and off the chain.
func (o *Offer) Headers(id chain.Hash) (headers []chain.BatchHeader) {
	for b, found := o.find(id); found && len(headers) < maxHeaders; b, found = o.find(b.Header.Parent) {
		if headers = append(headers, b.Header); b.Published {
			break
		}
	}
	return headers
}

// Body returns a parted batch that came from a peer, while it is in memory.
func (o *Offer) Body(id chain.Hash) *chain.Batch {
	if b := o.known[id]; b != nil && b.body != nil {
		return b.body.Batch
	}
	return nil
}

// Bytes returns about the size of a parted batch, or 0.
func (o *Offer) Bytes(id chain.Hash) int {
	if b := o.known[id]; b != nil {
		return b.size
	}
	return 0
}

// offerUnread is for a node that does not reach the head, for want of room or of a fast link, and so can't tell which of its
// orphans were carried. Its peers can.
func (o *Offer) offerUnread() {
	if !o.replan || o.unreadAt == 0 {
		o.unread, o.unreadAt = span{}, o.view.Now // any node is behind for a moment
		return
	}
	if o.view.Now < o.unreadAt.Add(reports.RepeatEvery) {
		return
	}
	o.unread, o.unreadAt = span{}, o.view.Now
	o.walk(o.keeper.Unsettled(), func(ref chain.BatchRef, b view.Batch) {
		if b.Stored && !b.Published {
			o.unread = o.unread.with(ref.Seq)
		}
	})
}
