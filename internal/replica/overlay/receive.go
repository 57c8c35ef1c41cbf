package overlay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// takers is about how many of the addressees that an envelope has reached pass it on to the rest.
	takers    = 4
	barredFor = 10 * time.Second
	// maxAddressees is the six sets that a node may keep links to.
	maxAddressees = 6 * chain.MaxSetSize
)

// An Opened envelope may hold a message for this node, and may have to be passed on.
type Opened struct {
	Message *wire.Message
	// Arrived says that the sender was not reached until now.
	Arrived bool
	Hops    []Hop
}

// Receive takes an envelope that came over a link. An error is the fault of that link.
func (o *Overlay) Receive(now chain.Time, link chain.Key, e *wire.Envelope) (opened Opened, err error) {
	from := o.find(e.From)
	if from == nil || !o.linked[link] || o.barred.Has(now, link) || !e.Stamp.Fresh(now) {
		return opened, nil
	}
	if len(e.Content) > maxContent || len(e.For) > maxAddressees || len(e.Served) > len(e.For) {
		return opened, errors.New("an envelope is too large")
	}
	from.seen.forgetFuture(now)
	seen, tooOld := from.seen.find(e.Stamp)
	if tooOld {
		return opened, nil
	}
	onward := o.onward(now, link, e, seen)
	passes := len(onward.links) > 0 || len(onward.spares) > 0
	// What a validator sends over its own link is newer than any envelope.
	heard := !o.linked[from.key]
	if !passes && !heard {
		return opened, nil
	}
	opens := heard && (seen == nil || !seen.opened) && (e.To == o.self || e.To == chain.Key{})
	// A true stamp and signature can be copied onto anything. So whatever is opened or passed on is
	// verified, unless it is in every signed byte, and in its signature, the one that was.
	if seen == nil || opens || passes || seen.signature != e.Signature {
		claim := e.Claim(o.cfg.ChainID)
		if (seen == nil || claim.Digest != seen.digest || claim.Signature != seen.signature) && !o.cfg.Verifier.Verify(claim) {
			o.barred.Add(now, link, barredFor)
			return opened, fmt.Errorf("an envelope is not signed by validator %s", e.From)
		}
		if seen == nil {
			seen = from.seen.add(now, e.Stamp, claim)
		}
	}
	opened.Hops = o.passOn(now, from, e, seen, onward)
	if heard {
		from.noteWay(now, link)
	}
	if opens {
		seen.opened = true
		opened.Message, opened.Arrived = from.open(now, e)
	}
	return opened, nil
}

func (v *validator) noteWay(now chain.Time, link chain.Key) {
	if i := slices.IndexFunc(v.vias, func(w via) bool { return w.link == link }); i >= 0 {
		v.vias[i].at = now
	} else {
		v.vias = append(v.vias, via{link, now})
	}
}

// open gives nothing for content that doesn't decode. The sender signed it, so the link is not to blame.
func (v *validator) open(now chain.Time, e *wire.Envelope) (m *wire.Message, arrived bool) {
	m = new(wire.Message)
	if codec.Decode(e.Content, m) != nil {
		return nil, false
	}
	m.Envelope = nil
	if m.Status != nil {
		if e.Stamp < v.seen.newestStatus {
			m.Status = nil
		}
		v.seen.newestStatus = max(v.seen.newestStatus, e.Stamp)
	}
	arrived = !v.indirect
	v.indirect, v.heard = true, now
	return m, arrived
}

// A route is the links to pass an envelope to, and the addressees that it will then have reached.
type route struct {
	links, spares []chain.Key
	served        []wire.Tag
	// ends says that no addressee is left after those.
	ends bool
}

// onward returns an envelope's route from here.
// On a shortest honest path each node is the first to be linked to the next, so none is left out.
func (o *Overlay) onward(now chain.Time, link chain.Key, e *wire.Envelope, seen *sighting) route {
	var links, spares []chain.Key
	var served []wire.Tag
	var ends bool
	to := o.find(e.To)
	switch {
	case e.To == o.self:
	case to != nil && o.linked[to.key]:
		links = []chain.Key{to.key}
	case to != nil && !e.Wide && len(o.ways(now, to)) > 0:
		links = o.addWay(now, nil, to, link)
	default:
		done := make(map[wire.Tag]bool, len(e.Served))
		for _, tag := range e.Served {
			done[tag] = true
		}
		var beyond []*validator
		for _, tag := range e.For {
			switch v := o.byTag[tag]; {
			case done[tag]:
				served = append(served, tag)
			case v == nil:
			case o.linked[v.key] && now.Sub(v.linkedAt) < o.linkingTime():
				served = append(served, tag) // it may be about to link to the sender
			case o.linked[v.key]:
				links, served = append(links, v.key), append(served, tag)
			default:
				beyond = append(beyond, v)
			}
			done[tag] = true
		}
		var ways []chain.Key
		for _, v := range beyond {
			ways = o.addWay(now, ways, v, link)
		}
		// A link that is counted on to pass the envelope on must not take itself for one addressee of many.
		for _, way := range ways {
			links = including(links, way)
			served = slices.DeleteFunc(served, func(tag wire.Tag) bool { return tag == wire.TagOf(way) })
		}
		ends = len(served) == len(e.For)
		if e.Wide {
			spares = o.allWays(now, beyond)
		}
	}
	hasIt := func(next chain.Key) bool { return next == link || next == e.From || (seen != nil && seen.sentTo[next]) }
	return route{slices.DeleteFunc(links, hasIt), slices.DeleteFunc(spares, hasIt), served, ends}
}

func (o *Overlay) passOn(now chain.Time, from *validator, e *wire.Envelope, seen *sighting, onward route) (hops []Hop) {
	pay := func() bool { return o.affordSpare(now, from, len(e.For)-len(onward.served)) }
	links := o.addSpares(onward.links, onward.spares, len(onward.spares), pay)
	if len(links) == 0 {
		return nil
	}
	// Were all the addressees to pass it on, they would all send it to the same few.
	var last, relays []chain.Key
	for _, link := range links {
		addressee := slices.Contains(onward.served, wire.TagOf(link)) && !slices.Contains(onward.spares, link)
		if addressee && (onward.ends || o.cfg.Dice.IntN(len(onward.served)) >= takers) {
			last = append(last, link)
		} else {
			relays = append(relays, link)
		}
	}
	if !o.afford(now, from, o.find(e.To), len(links), len(links)*len(e.Content)+len(relays)*len(e.For)*16) {
		return nil
	}
	if seen.sentTo == nil {
		seen.sentTo = map[chain.Key]bool{}
	}
	send := func(links []chain.Key, e *wire.Envelope) {
		for _, link := range links {
			seen.sentTo[link] = true
			hops = append(hops, Hop{link, e})
		}
	}
	passed := *e
	passed.Served = onward.served
	send(relays, &passed)
	if len(last) > 0 {
		send(last, e.Bare())
	}
	return hops
}
