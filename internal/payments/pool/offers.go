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
)

// ErrBarred means that a peer is ignored because it lately offered a bad signature.
var ErrBarred = errors.New("peer lately offered a payment with a bad signature")

// offerList holds the payments for this node's next proposal. Each moves from
// its peer's queue, through the lineup, to checked. What a batch has no room for
// stays in its queue as it arrived, and costs nothing.
type offerList struct {
	queues []queue
	// turn is the queue that is read next.
	turn    int
	checked []offer
	// queued, lined and filled count what is in the queues, what is ready in the
	// lineup, and what is checked and takes up room in a batch.
	queued, lined, filled int
	// total and byPeer count offers at every stage.
	total       int
	byPeer      map[chain.Key]int
	barredUntil map[chain.Key]chain.Time
}

// A queue is one peer's deliveries, oldest first. It is never empty.
type queue struct {
	peer       chain.Key
	deliveries []delivery
}

type delivery struct {
	raw     []byte
	arrived chain.Time
	own     bool
}

type offer struct {
	chain.Payment
	peer    chain.Key
	arrived chain.Time
	// fingerprint covers the signature too, since a forged copy may come first.
	fingerprint uint64
	// streamed is the last slot that Stream returned it for.
	streamed uint64
	// own says that it needs no check, and rival that another came first for its nonce.
	own, rival bool
}

func (o *offer) stale(now chain.Time, next uint64) bool {
	return now.Sub(o.arrived) > offerLife || settled(now, &o.Payment, next)
}

// Offer keeps binary payments from a peer, without checking or copying them. A peer
// may hold as many as there is room left, so however much some offer, room remains
// for the rest. If only the first few fit, it keeps those and returns ErrFull.
func (p *Pool) Offer(from chain.Key, now chain.Time, raw []byte) error {
	if len(raw)%chain.PaymentSize != 0 {
		return fmt.Errorf("%d bytes are not a whole number of %d-byte payments", len(raw), chain.PaymentSize)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.offers
	if until, barred := l.barredUntil[from]; barred && now < until {
		return ErrBarred
	}
	count := len(raw) / chain.PaymentSize
	fit := min(count, max(0, (p.limits.Offered-l.total-l.byPeer[from]+1)/2))
	if fit < count {
		l.enqueue(from, delivery{raw: slices.Clone(raw[:fit*chain.PaymentSize]), arrived: now})
		return fmt.Errorf("%w: took %d of the %d offered", ErrFull, fit, count)
	}
	l.enqueue(from, delivery{raw: raw, arrived: now})
	return nil
}

// OfferOwn is Forward to this node's own turn. Its clients queue like any peer's,
// but their signatures are not checked again.
func (p *Pool) OfferOwn(now chain.Time, slot, pending uint64, quota int) {
	raw := p.Forward(slot, pending, quota)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offers.enqueue(chain.Key{}, delivery{raw: raw, arrived: now, own: true})
}

func (l *offerList) enqueue(peer chain.Key, d delivery) {
	count := len(d.raw) / chain.PaymentSize
	if count == 0 {
		return
	}
	i := slices.IndexFunc(l.queues, func(q queue) bool { return q.peer == peer })
	if i < 0 {
		i, l.queues = len(l.queues), append(l.queues, queue{peer: peer})
	}
	l.queues[i].deliveries = append(l.queues[i].deliveries, d)
	l.queued += count
	l.count(peer, count)
}

// dequeue takes up to n offers, one from each peer in turn. Peers send their oldest
// first, so a backlog is cut at about the same age everywhere. That keeps whole the
// run of a sender whose nonces went through many nodes.
func (l *offerList) dequeue(into []offer, n int) []offer {
	for ; n > 0 && len(l.queues) > 0; n-- {
		l.turn %= len(l.queues)
		q := &l.queues[l.turn]
		d := &q.deliveries[0]
		into = append(into, offer{
			Payment: chain.DecodePayment(d.raw), fingerprint: fingerprint(d.raw[:chain.PaymentSize]),
			peer: q.peer, arrived: d.arrived, own: d.own,
		})
		l.queued--
		if d.raw = d.raw[chain.PaymentSize:]; len(d.raw) == 0 {
			*d, q.deliveries = delivery{}, q.deliveries[1:]
		}
		if len(q.deliveries) == 0 {
			l.queues = slices.Delete(l.queues, l.turn, l.turn+1)
		} else {
			l.turn++
		}
	}
	return into
}

func (l *offerList) count(peer chain.Key, change int) {
	l.total += change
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
	p.offers, p.lineup = offerList{byPeer: map[chain.Key]int{}, barredUntil: p.offers.barredUntil}, newLineup()
}

func (p *Pool) pruneOffers(now chain.Time) {
	l := &p.offers
	nonces := p.offerNonces(view(p, &l.checked))
	p.pruneLineup(now)

	p.mu.Lock()
	defer p.mu.Unlock()
	l.checked = filter(l.checked, func(i int, o *offer) bool {
		gone := o.stale(now, nonces[i])
		if gone {
			p.lineup.drop(o)
			if !o.rival {
				l.filled--
			}
		}
		return !gone
	})
	l.queues = filter(l.queues, func(_ int, q *queue) bool {
		q.deliveries = slices.DeleteFunc(q.deliveries, func(d delivery) bool {
			old, count := now.Sub(d.arrived) > offerLife, len(d.raw)/chain.PaymentSize
			if old {
				l.queued -= count
				l.count(q.peer, -count)
			}
			return old
		})
		return len(q.deliveries) > 0
	})
	if p.countLineup(); l.total == 0 && len(p.lineup.next) > 0 {
		p.lineup = newLineup()
	}
	maps.DeleteFunc(l.barredUntil, func(_ chain.Key, until chain.Time) bool { return until <= now })
}
