package overlay

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// maxContent holds a proposal with a certificate of the largest set.
	maxContent = 256 << 10
	// paymentsAnEnvelope fit in maxContent.
	paymentsAnEnvelope = 1024
	probeEvery         = time.Second
	// fewLinks are always all used, which costs less than finding out that one has failed.
	fewLinks = 4
)

// Send returns the hops that take a message to a validator that is Indirect. As with Broadcast,
// their envelopes get their signatures when the key answers.
func (o *Overlay) Send(now chain.Time, to chain.Key, m *wire.Message) (hops []Hop) {
	piece := *m
	payments := &piece.Payments
	if len(m.Handed) > 0 {
		payments = &piece.Handed
	}
	if len(*payments) == 0 {
		return o.seal(now, o.find(to), m, everyone)
	}
	for some := range chain.ListPieces(*payments, paymentsAnEnvelope) {
		*payments = some
		hops = append(hops, o.seal(now, o.find(to), &piece, everyone)...)
	}
	return hops
}

// Broadcast returns the hops that take a message to the validators that have no link. If none
// is known to be alive, only a status goes now and then, to find out.
func (o *Overlay) Broadcast(now chain.Time, m *wire.Message) []Hop {
	return o.BroadcastWhere(now, m, everyone)
}

func everyone(chain.Key) bool { return true }

// BroadcastWhere leaves out those that get the message another way, except now and then, so that the ways to them stay known.
func (o *Overlay) BroadcastWhere(now chain.Time, m *wire.Message, wants func(chain.Key) bool) []Hop {
	// A message with no status or report is a shard. The addressee pulls the whole batch from a neighbour instead.
	if (m.Status == nil && m.Report == nil) || len(o.unlinked) == 0 {
		return nil
	}
	if !o.anyIndirect() {
		if m.Status == nil || (now >= o.searchUntil && now.Sub(o.probed) < probeEvery>>min(o.alarm, 2)) {
			return nil
		}
		o.probed, m = now, wire.News{Status: m.Status, Votes: m.Votes}.Alone()
	}
	if now.Sub(o.sentToAll) >= probeEvery {
		o.sentToAll, wants = now, everyone
	}
	if m.Weight() > maxContent {
		bare := *m
		bare.Batch, bare.Shard = nil, nil
		m = &bare
	}
	return o.seal(now, nil, m, wants)
}

func (o *Overlay) seal(now chain.Time, to *validator, m *wire.Message, wants func(chain.Key) bool) []Hop {
	if !o.member || len(o.links) == 0 || m.Weight() > maxContent {
		return nil
	}
	// Payments end no stall, and the bytes of many may be its cause, so those are never widened.
	bulky := m.OffersMany() || m.HandsMany()
	e := &wire.Envelope{From: o.self, Boot: o.cfg.Boot, Wide: o.alarm > 1 && !bulky}
	var toward []*validator
	for _, v := range o.unlinked {
		if !wants(v.key) {
			continue
		}
		if v.indirect || now.Sub(v.unlinkedAt) >= max(linkGrace, o.linkingTime()) {
			e.For = append(e.For, wire.TagOf(v.key))
		}
		if v.indirect && (to == nil || to == v) {
			toward = append(toward, v)
		}
	}
	if len(e.For) == 0 {
		return nil
	}
	if to != nil {
		e.To = to.key
	}
	o.stamp = o.stamp.Next(now)
	e.Stamp, e.Content = o.stamp, codec.Encode(m)
	o.cfg.Key.Later(e.Statement(o.cfg.ChainID), func(signature chain.Signature) { e.Signature = signature })

	var hops []Hop
	links := o.narrowWay(now, toward, bulky)
	if !bulky && len(o.links) > fewLinks {
		links = o.widen(now, e, toward, links)
	}
	for _, link := range links {
		hops = append(hops, Hop{link, e})
	}
	return hops
}

// narrowWay returns the links that take an envelope toward some validators. One is drawn at random,
// so that new ways are found and no liar is the only one.
func (o *Overlay) narrowWay(now chain.Time, toward []*validator, bulky bool) (links []chain.Key) {
	if len(o.links) <= fewLinks {
		if bulky {
			links = o.allWays(now, toward) // it is too large to try links that have never led there
		}
		if len(links) > 0 {
			return links
		}
		return o.links
	}
	for _, v := range toward {
		links = o.addWay(now, links, v, o.self)
	}
	return including(links, o.links[o.cfg.Dice.IntN(len(o.links))])
}

// widen adds the spare links that a stall calls for.
func (o *Overlay) widen(now chain.Time, e *wire.Envelope, toward []*validator, links []chain.Key) []chain.Key {
	pay := func() bool { return o.ownSpare.spend(now, spareHopCost(len(e.For))) }
	if e.Wide {
		ways := o.allWays(now, toward)
		links = o.addSpares(links, ways, len(ways), pay)
	}
	if o.alarm > 0 {
		links = o.addSpares(links, o.links, 1<<(2*o.alarm), pay)
	}
	return links
}
