package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Of the payments for one nonce, one is on top, and only that is handed on, offered or cut:
//
//   - a void, over any that is no void, and over voids that expire sooner. What it ousts is gone for good;
//   - a follower's winner, over what peers and other followers send, which may be a late copy of its loser;
//   - otherwise the one that came last. Clients' older ones wait beneath it.
//
// Copies of an ousted payment are at other nodes, so those are told of the one that ousted it, until its nonce is used.

const (
	// mostReplaced is how many rivals a node takes between two blocks. Each costs a check, and its sender nothing.
	// The void that cancels a payment is exempt, since there is only one for each payment that was let in.
	mostReplaced = 1024
	// mostRivals is how many payments it holds for one nonce.
	mostRivals = 8
	// mostHolders is how many peers are remembered to have sent a payment, or a rival of it. Anyone can be many of those.
	mostHolders = 16
)

// holders are peers that have a payment. Many entries share one list, so it never changes.
type holders struct {
	key  chain.Key
	rest *holders
	// below says that it is a follower which passed the payment up, and is told only of a void.
	below bool
	// given says that it had the payment from this node. No such holder is forgotten, since only this node can tell it of a newer rival.
	given bool
}

func (h *holders) with(added *holders) *holders {
	if h == nil {
		return added
	}
	count := 0
	for each := h; each != nil; each = each.rest {
		if each.below != added.below {
			continue
		}
		count++
		if (each.key == added.key && (each.given || !added.given)) || (count == mostHolders && !added.given) {
			return h
		}
	}
	return &holders{added.key, h, added.below, added.given}
}

// A notice has a payment sent to those that may have a rival of it.
type notice struct {
	misled []chain.Key
	sentAt chain.Time
	// fresh says that it goes at the next beat, and repeats that it has been sent before.
	fresh, repeats bool
	// follower is the one whose notice put the payment on top, if any did.
	follower chain.Key
	// published says that it is of a void, which this node tells others of whether or not they are known to have a rival.
	published bool
}

// notices has the entries with one. Those that repeat are in the order in which they were last repeated.
type notices struct {
	fresh, repeating []*entry
	// narrow says that voids were last sent to their owners only.
	narrow bool
}

// outranks reports that the payment on top stays there, although a rival came at some time.
func (p *Pool) outranks(now chain.Time, top *entry, rival *chain.Payment, came chain.Time) bool {
	switch {
	case top == nil || p.expired(&top.Payment, now):
		return false
	case top.IsVoid():
		return !rival.IsVoid() || top.Expiry() >= rival.Expiry()
	}
	return !rival.IsVoid() && top.arrived > came
}

func (e *entry) isCancelledBy(rival *chain.Payment) bool {
	return e != nil && rival.IsVoid() && !e.IsVoid()
}

// takesRival reports that there is room for one more payment for the nonce of that on top, if there is any.
func (p *Pool) takesRival(now chain.Time, top *entry, rival *chain.Payment) bool {
	if top == nil || top.isCancelledBy(rival) {
		return true
	}
	held := 0
	for e := top; e != nil; e = e.beneath {
		if !p.expired(&e.Payment, now) {
			held++
		}
	}
	return held < mostRivals && p.replaced < mostReplaced
}

// oust gives a new entry the place, the turn, the run and the duties of its rival.
func (p *Pool) oust(now chain.Time, rival, e *entry) {
	e.run, e.cost, e.awaited, e.ticket, e.beneath = rival.run, rival.cost, rival.awaited, rival.ticket, rival.beneath
	rival.cost = 0
	p.passBelowOn(rival, e)
	if !rival.isCancelledBy(&e.Payment) {
		p.replaced++
	} else if e.run != 0 && !slices.Contains(p.cuts.voided, e.run) {
		p.cuts.voided = append(p.cuts.voided, e.run)
	}
	if e.run != 0 && !e.IsVoid() {
		p.cuts.standIns = append(p.cuts.standIns, standIn{entry: e, in: e.run})
	}
	switch {
	case e.IsVoid():
		if rival.aside {
			p.setAside(e)
		}
		if rival.posted || rival.beneath != nil {
			p.notePosted(e)
		}
		for ; e.beneath != nil; e.beneath = e.beneath.beneath {
			p.forget(e.beneath)
		}
	case p.expired(&rival.Payment, now):
	case rival.posted:
		e.beneath = &entry{Payment: rival.Payment, id: rival.id, sender: e.sender, arrived: rival.arrived, beneath: rival.beneath}
		p.count(e.beneath, 1)
		p.dropPosted(rival)
		p.notePosted(e.beneath)
	case rival.accepted:
		p.counts.GivenUp++
	}
	p.forget(rival)
	p.dropBeneath(e, func(older *entry) bool { return p.expired(&older.Payment, now) })
	if rival.owned {
		p.own(e)
		e.guards = rival.guards
	}
}

func (p *Pool) dropBeneath(top *entry, unwanted func(*entry) bool) {
	for link := &top.beneath; *link != nil; {
		if older := *link; unwanted(older) {
			p.forget(older)
			*link = older.beneath
		} else {
			link = &older.beneath
		}
	}
}

// succeed has an entry sent to all that may still take another for the one on top.
func (p *Pool) succeed(e, former *entry) {
	if former.notice != nil {
		for _, key := range former.notice.misled {
			p.oweNotice(e, key)
		}
	}
	for h := former.holders; h != nil; h = h.rest {
		if h.given {
			p.oweNotice(e, h.key)
		} else if !h.below {
			p.noteMisled(e, h.key)
		}
	}
}

// noteMisled is for a peer that has sent a rival.
func (p *Pool) noteMisled(e *entry, peer chain.Key) {
	if e.notice == nil || len(e.notice.misled) < mostHolders {
		p.oweNotice(e, peer)
	}
}

func (p *Pool) oweNotice(e *entry, peer chain.Key) {
	if e.notice == nil || !slices.Contains(e.notice.misled, peer) {
		p.announce(e)
		e.notice.misled = append(e.notice.misled, peer)
	}
}

func (p *Pool) announce(e *entry) {
	if e.notice == nil {
		e.notice = &notice{}
	}
	if !e.notice.fresh {
		e.notice.fresh, p.notices.fresh = true, append(p.notices.fresh, e)
	}
}

// publishVoid has a void sent to its audience, unless it has been.
func (p *Pool) publishVoid(e *entry) {
	if e.IsVoid() && (e.notice == nil || !e.notice.published) {
		p.announce(e)
		e.notice.published = true
	}
}

// noteHolder also ends the notices to that peer.
func (e *entry) noteHolder(peer *holders) {
	e.holders = e.holders.with(peer)
	if e.notice != nil {
		e.notice.misled = slices.DeleteFunc(e.notice.misled, func(key chain.Key) bool { return key == peer.key })
	}
}

// Tell sends the new notices, and repeats old ones up to most sends, since a peer may have had no room or have restarted.
// A void that was posted or handed here goes to all validators, since a copy of its payment may be offered to any proposer.
// That multiplies its bytes, so while over mostVoids wait they go only to their owners, and the caller must offer nothing.
func (p *Pool) Tell(now chain.Time, most, mostVoids int, owners Owners) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, wasNarrow := &p.notices, p.notices.narrow
	n.narrow = p.counts.Voids > mostVoids
	for i := 0; wasNarrow && !n.narrow && i < len(n.repeating); i++ {
		if e := n.repeating[i]; !e.gone && e.IsVoid() {
			p.announce(e)
		}
	}
	for most > 0 && len(n.repeating) > 0 && (n.repeating[0].gone || now.Sub(n.repeating[0].notice.sentAt) >= Patience) {
		e := n.repeating[0]
		n.repeating[0], n.repeating = nil, n.repeating[1:]
		if e.gone {
			continue
		}
		n.repeating, e.notice.sentAt = append(n.repeating, e), now
		if !e.notice.fresh {
			most -= n.send(e, owners)
		}
	}
	for _, e := range n.fresh {
		if e.gone {
			continue
		}
		n.send(e, owners)
		if !e.notice.repeats {
			n.repeating, e.notice.sentAt = append(n.repeating, e), now
		}
		e.notice.fresh, e.notice.repeats = false, true
	}
	n.fresh = nil
}

// Retell repeats every notice at once, for peers that can't wait for their turn. It adds the voids that
// this node was only told of, since their own node may be the last to get its link back.
func (p *Pool) Retell(owners Owners) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.notices.repeating {
		if !e.gone && !e.IsVoid() {
			p.notices.send(e, owners)
		}
	}
	if p.counts.Voids == 0 {
		return
	}
	for _, s := range p.all {
		for e := range s.waiting.between(0, noNonce) {
			if e.IsVoid() {
				owners.Tell(&e.Payment, nil, p.notices.audience())
			}
		}
	}
}

// audience is that of a void.
func (n *notices) audience() Audience {
	if n.narrow {
		return ItsOwners
	}
	return AllValidators
}

func (n *notices) send(e *entry, owners Owners) (sent int) {
	audience := NobodyElse
	if e.notice.published {
		audience = n.audience()
	}
	return owners.Tell(&e.Payment, e.notice.misled, audience)
}

// withWinners returns some payments, with each that a void or a follower's winner has beaten here replaced by that.
func (p *Pool) withWinners(at chain.Time, payments []chain.Payment) []*chain.Payment {
	chosen := make([]*chain.Payment, len(payments))
	for i := range payments {
		chosen[i] = &payments[i]
	}
	if stats := p.Stats(); stats.Voids+stats.WonBelow == 0 {
		return chosen
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, payment := range chosen {
		if top := p.senderOf(payment.From).at(payment.Nonce); top != nil && (top.IsVoid() || (top.hasWonBelow() && HasNoRank(payment))) && p.timely(&top.Payment, at) {
			chosen[i] = &top.Payment
		}
	}
	return chosen
}
