package fallback

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// serveOn is how long a node goes on serving, after it last had payments to re-include.
const serveOn = 3 * time.Second

// An Offer is what a node gives its peers for their fallback.
type Offer struct {
	*plan
	keeper *Keeper
	// busyAt is when this node last had payments of the fallback on hand.
	busyAt chain.Time
	// unread is offered while the node can't plan, and was worked out at unreadAt.
	unread   span
	unreadAt chain.Time
	// gaps were worked out at gapsAt.
	gaps   []wire.Gap
	gapsAt chain.Time
}

// Serves returns the parted batches that this node gives out, for as long as it owes any payment itself.
// A peer that restarts may have no other source.
func (o *Offer) Serves() wire.Span {
	if o.unread != (span{}) {
		return wire.Span(o.unread)
	}
	s := o.onDisk
	if !o.sure || (!o.keeper.owesFromDisk() && !o.keeper.anyBlocked() && o.view.Now.Sub(o.busyAt) >= serveOn) {
		return wire.Span{}
	}
	for _, b := range o.recent {
		s = s.with(b.header.Seq)
	}
	return wire.Span(s)
}

// Gaps returns what to leave out of those.
func (o *Offer) Gaps() []wire.Gap { return o.gaps }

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
	if b := o.known[id]; b != nil {
		return b.body
	}
	return nil
}

// offerUnread is for a node that has no room to reach the head, and so can't tell which of its orphans were carried. Its peers can.
func (o *Offer) offerUnread() {
	if !o.in.Full || !o.replan {
		o.unread = span{}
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

// findGaps lists the orphans that this node lacks because they were deleted, or freed while older ones stay.
func (o *Offer) findGaps(heardGaps bool) {
	if len(o.in.Settled) == 0 && !heardGaps && !o.keeper.anyBlocked() {
		o.gaps, o.gapsAt = nil, 0
		return
	}
	if o.view.Now < o.gapsAt.Add(reports.RepeatEvery) {
		return
	}
	gone := map[chain.Hash]chain.BatchHeader{}
	maps.Copy(gone, o.in.Settled)
	served := span(o.Serves())
	for id, b := range o.known {
		freed := b.stage == fed && b.body == nil && !b.stored && b.header.Count > 0 && served.has(b.header.Seq)
		if freed || (b.deleted && b.stage != fed) {
			gone[id] = b.header
		}
	}
	o.gaps, o.gapsAt = nil, o.view.Now
	newestFirst := func(a, b chain.Hash) int {
		return cmp.Or(cmp.Compare(gone[b].Seq, gone[a].Seq), slices.Compare(a[:], b[:]))
	}
	for _, top := range slices.SortedFunc(maps.Keys(gone), newestFirst) {
		gap := wire.Gap{Top: top}
		for id := top; gone[id].Seq > 0; {
			header := gone[id]
			delete(gone, id)
			gap.From, id = header.Seq, header.Parent
		}
		if gap.From > 0 && len(o.gaps) < reports.MostGaps {
			o.gaps = append(o.gaps, gap)
		}
	}
}
