package pool

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// offerLife outlasts a proposer's turn. Peers keep what they offer, so nothing is lost.
	offerLife = 10 * time.Second
	// barTime is how long a peer is ignored after it offers a bad signature, which
	// an honest one never does. One such signature triples the cost of a check.
	barTime = time.Minute
	// All guests together get one in guestPart of the room and of the turns.
	guestPart = 4
)

// ErrBarred means that a peer is ignored because it lately offered a bad signature.
var ErrBarred = errors.New("peer lately offered a payment with a bad signature")

// offerList holds the payments for this node's next proposal. Each moves from
// its peer's queue, through the lineup, to checked. What a batch has no room for
// stays in its queue as it arrived, and costs nothing.
type offerList struct {
	validators, guests ring
	// taken counts the offers that have left the queues.
	taken   int
	checked []offer
	// queued, lined and filled count what is in the queues, what is ready in the
	// lineup, and what is checked and takes up room in a batch.
	queued, lined, filled int
	// total, ofGuests and byPeer count offers at every stage.
	total, ofGuests int
	byPeer          map[Peer]int
	barredUntil     map[chain.Key]chain.Time
}

// A Peer is a node that offers payments.
type Peer struct {
	Key chain.Key
	// Share is its part of the set's stake. A guest has none.
	Share float32
}

// thisNode offers this node's own payments.
var thisNode = Peer{Share: 1}

func (p Peer) guest() bool { return p.Share == 0 }

// A ring is queues that are read in turn.
type ring struct {
	queues []queue
	turn   int
}

// A queue is one peer's deliveries, oldest first. It is never empty.
type queue struct {
	peer       Peer
	deliveries []delivery
}

type delivery struct {
	raw     []byte
	arrived chain.Time
	own     bool
	// held is how many offers its peer held here, with these.
	held int32
}

type offer struct {
	chain.Payment
	peer    Peer
	arrived chain.Time
	// fingerprint covers the signature too, since a forged copy may come first.
	fingerprint uint64
	// balance and next are its sender's, when it left its queue.
	balance, next uint64
	// streamed is the last turn that was given it.
	streamed uint64
	// peerHeld is how many offers its peer held here when it arrived.
	peerHeld int32
	// own says that it needs no check, rival that another came first for its nonce,
	// and rationed that it may pay no fee, or would open an account while those are scarce.
	own, rival, rationed bool
}

// fills reports that the offer takes up room in a batch.
func (o *offer) fills() bool { return !o.rival && !o.rationed }

func (o *offer) stale(now chain.Time, next uint64) bool {
	return now.Sub(o.arrived) > offerLife || settled(now, &o.Payment, next)
}

// Offer keeps binary payments from a peer, without checking or copying them.
// If only the first few fit, it keeps those and returns ErrFull.
func (p *Pool) Offer(from Peer, now chain.Time, raw []byte) error {
	if len(raw)%chain.PaymentSize != 0 {
		return fmt.Errorf("%d bytes are not a whole number of %d-byte payments", len(raw), chain.PaymentSize)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.offers
	if until, barred := l.barredUntil[from.Key]; barred && now < until {
		return ErrBarred
	}
	count := len(raw) / chain.PaymentSize
	fit := min(count, l.roomFor(from, count, p.limits.Offered))
	if fit < count {
		l.enqueue(from, delivery{raw: slices.Clone(raw[:fit*chain.PaymentSize]), arrived: now})
		return fmt.Errorf("%w: took %d of the %d offered", ErrFull, fit, count)
	}
	l.enqueue(from, delivery{raw: raw, arrived: now})
	return nil
}

// roomFor lets a validator hold as many as there is room left, and in any case its stake's part.
// A guest takes room from the guest that holds most, so more keys win no more room.
func (l *offerList) roomFor(from Peer, count, limit int) int {
	held := l.byPeer[from]
	if !from.guest() {
		return max(0, (limit-(l.total-l.ofGuests)-held+1)/2, int(from.Share*float32(limit/2))-held)
	}
	free := limit/guestPart - l.ofGuests
	if free < count && len(l.guests.queues) > 0 {
		largest := &l.guests.queues[0]
		for i := range l.guests.queues {
			if q := &l.guests.queues[i]; l.byPeer[q.peer] > l.byPeer[largest.peer] {
				largest = q
			}
		}
		free += l.trim(largest, min(count-free, (l.byPeer[largest.peer]-held)/2))
		l.guests.dropEmpty()
	}
	return max(0, free)
}

// trim drops up to n of a queue's newest offers, and returns how many.
func (l *offerList) trim(q *queue, n int) (dropped int) {
	for dropped < n && len(q.deliveries) > 0 {
		last := len(q.deliveries) - 1
		d := &q.deliveries[last]
		some := min(n-dropped, len(d.raw)/chain.PaymentSize)
		dropped += some
		if d.raw = d.raw[:len(d.raw)-some*chain.PaymentSize]; len(d.raw) == 0 {
			q.deliveries = slices.Delete(q.deliveries, last, last+1)
		} else if 2*len(d.raw) < cap(d.raw) {
			d.raw = slices.Clone(d.raw) // a few offers must not pin a large message
		}
	}
	l.queued -= dropped
	l.count(q.peer, -dropped)
	return dropped
}

func (r *ring) dropEmpty() {
	r.queues = filter(r.queues, func(_ int, q *queue) bool { return len(q.deliveries) > 0 })
}

// OfferOwn is Forward to this node's own turn. Its clients queue like any peer's,
// but their signatures are not checked again.
func (p *Pool) OfferOwn(now chain.Time, slot, pending uint64, quota int) {
	raw := p.Forward(slot, pending, quota)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offers.enqueue(thisNode, delivery{raw: raw, arrived: now, own: true})
}

func (l *offerList) enqueue(peer Peer, d delivery) {
	count := len(d.raw) / chain.PaymentSize
	if count == 0 {
		return
	}
	r := &l.validators
	if peer.guest() {
		r = &l.guests
	}
	i := slices.IndexFunc(r.queues, func(q queue) bool { return q.peer == peer })
	if i < 0 {
		i, r.queues = len(r.queues), append(r.queues, queue{peer: peer})
	}
	d.held = int32(l.byPeer[peer] + count)
	r.queues[i].deliveries = append(r.queues[i].deliveries, d)
	l.queued += count
	l.count(peer, count)
}

// dequeue takes up to n offers, one from each peer in turn. Peers send their oldest
// first, so a backlog is cut at about the same age everywhere. That keeps whole the
// run of a sender whose nonces went through many nodes.
func (l *offerList) dequeue(into []offer, n int) []offer {
	for ; n > 0 && l.queued > 0; n-- {
		r := &l.validators
		if l.taken++; len(r.queues) == 0 || (l.taken%guestPart == 0 && len(l.guests.queues) > 0) {
			r = &l.guests
		}
		r.turn %= len(r.queues)
		q := &r.queues[r.turn]
		d := &q.deliveries[0]
		into = append(into, offer{
			Payment: chain.DecodePayment(d.raw), fingerprint: fingerprint(d.raw[:chain.PaymentSize]),
			peer: q.peer, arrived: d.arrived, own: d.own, peerHeld: d.held,
		})
		l.queued--
		if d.raw = d.raw[chain.PaymentSize:]; len(d.raw) == 0 {
			*d, q.deliveries = delivery{}, q.deliveries[1:]
		}
		if len(q.deliveries) == 0 {
			r.queues = slices.Delete(r.queues, r.turn, r.turn+1)
		} else {
			r.turn++
		}
	}
	return into
}

func (l *offerList) count(peer Peer, change int) {
	if l.total += change; peer.guest() {
		l.ofGuests += change
	}
	if l.byPeer[peer] += change; l.byPeer[peer] == 0 {
		delete(l.byPeer, peer)
	}
}

// EndTurn drops every offer, once this node has built its batch. Peers forward
// what it left out to the next proposer, even if that is this node again.
func (p *Pool) EndTurn() {
	p.checking.Lock()
	defer p.checking.Unlock()
	p.scan.Lock()
	defer p.scan.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offers, p.lineup = offerList{byPeer: map[Peer]int{}, barredUntil: p.offers.barredUntil}, newLineup(p.fee, p.limits.Batch)
}

func (p *Pool) pruneOffers(now chain.Time) {
	l := &p.offers
	accounts := p.offerAccounts(view(p, &l.checked))
	costs := recount{}
	p.pruneLineup(now, costs)

	p.mu.Lock()
	defer p.mu.Unlock()
	l.checked = filter(l.checked, func(i int, o *offer) bool {
		gone := o.stale(now, accounts[i].Nonce)
		if gone {
			p.lineup.drop(o)
			if o.fills() {
				l.filled--
			}
		} else if costs.uncovers(o, accounts[i].Balance, p.fee) {
			o.rationed = true
			l.filled--
		}
		return !gone
	})
	for _, r := range []*ring{&l.validators, &l.guests} {
		for i := range r.queues {
			q := &r.queues[i]
			q.deliveries = slices.DeleteFunc(q.deliveries, func(d delivery) bool {
				old, count := now.Sub(d.arrived) > offerLife, len(d.raw)/chain.PaymentSize
				if old {
					l.queued -= count
					l.count(q.peer, -count)
				}
				return old
			})
		}
		r.dropEmpty()
	}
	if p.countLineup(); l.total == 0 && len(p.lineup.senders) > 0 {
		p.lineup = newLineup(p.fee, p.limits.Batch)
	}
	maps.DeleteFunc(l.barredUntil, func(_ chain.Key, until chain.Time) bool { return until <= now })
}
