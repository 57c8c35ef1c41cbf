package pool

import (
	"encoding/binary"
	"hash/maphash"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A lineup sorts offers as they arrive, so that only those with no nonce gap before
// them are verified and streamed. It is a guess at the next batch, and Select decides.
type lineup struct {
	// next is each sender's nonce after the proposed batch and the offers let through.
	next map[senderTag]uint64
	// ready are worth verifying. parked wait for an earlier nonce, if parkedAt lists them.
	ready, parked []offer
	parkedAt      map[spot]int
	// known has the fingerprint of every offer that is lined up or checked.
	known map[uint64]struct{}
	// dropped has the peer of each offer that was let go and is not yet counted.
	dropped []chain.Key
}

// A senderTag is the start of a key. A shared one would only waste a check.
type senderTag uint64

type spot struct {
	from  senderTag
	nonce uint64
}

func spotOf(payment *chain.Payment) spot {
	return spot{senderTag(binary.LittleEndian.Uint64(payment.From[:])), payment.Nonce}
}

// fingerprintSeed is secret, so nobody can make two payments collide. No result depends on it.
var fingerprintSeed = maphash.MakeSeed()

func fingerprint(raw []byte) uint64 { return maphash.Bytes(fingerprintSeed, raw) }

func newLineup() lineup {
	return lineup{next: map[senderTag]uint64{}, parkedAt: map[spot]int{}, known: map[uint64]struct{}{}}
}

// add takes an offer whose sender's nonce in the ledger is at most its own.
func (l *lineup) add(o *offer, ledgerNext uint64) {
	at := spotOf(&o.Payment)
	next := max(ledgerNext, l.next[at.from])
	if _, repeat := l.known[o.fingerprint]; repeat {
		if l.dropped = append(l.dropped, o.peer); at.nonce == next {
			l.advance(at) // the first copy may be parked behind a gap that the ledger has closed
		}
		return
	}
	l.known[o.fingerprint] = struct{}{}
	if at.nonce > next {
		if _, taken := l.parkedAt[at]; !taken {
			l.parkedAt[at], l.parked = len(l.parked), append(grow(l.parked, 1), *o)
			return
		}
	}
	o.rival = at.nonce != next
	if l.ready = append(l.ready, *o); !o.rival {
		l.advance(spot{at.from, next + 1})
	}
}

// advance notes that a sender has reached a nonce, and lets through the offers that waited for it.
func (l *lineup) advance(to spot) {
	for i, waits := l.parkedAt[to]; waits; i, waits = l.parkedAt[to] {
		delete(l.parkedAt, to)
		l.ready = append(l.ready, l.parked[i])
		to.nonce++
	}
	l.next[to.from] = max(l.next[to.from], to.nonce)
}

// follow takes it that a proposed batch will commit.
func (l *lineup) follow(batch *chain.Batch) {
	for i := batch.Len() - 1; i >= 0; i-- {
		payment := batch.Payment(i)
		if at := spotOf(&payment); at.nonce >= l.next[at.from] {
			l.advance(spot{at.from, at.nonce + 1})
		}
	}
}

func (l *lineup) drop(o *offer) {
	delete(l.known, o.fingerprint)
	l.dropped = append(l.dropped, o.peer)
}

// pruneLineup drops stale offers, and lets through those whose gap the ledger has closed.
func (p *Pool) pruneLineup(now chain.Time) {
	l := &p.lineup
	nonces := p.offerNonces(l.ready)
	l.ready = filter(l.ready, func(i int, o *offer) bool {
		gone := o.stale(now, nonces[i])
		if gone {
			l.drop(o)
		}
		return !gone
	})
	if len(l.parked) == 0 {
		return
	}
	parked := filter(l.parked, func(i int, o *offer) bool {
		at, waits := l.parkedAt[spotOf(&o.Payment)]
		return waits && at == i
	})
	l.parked, l.parkedAt = nil, map[spot]int{}
	for i, next := range p.offerNonces(parked) {
		if o := &parked[i]; next == ledger.NoAccount || o.stale(now, next) {
			l.drop(o)
		} else {
			delete(l.known, o.fingerprint)
			l.add(o, next)
		}
	}
}

// countLineup brings the counts up to date. It needs both scan and mu.
func (p *Pool) countLineup() {
	for _, peer := range p.lineup.dropped {
		p.offers.count(peer, -1)
	}
	p.lineup.dropped, p.offers.lined = nil, len(p.lineup.ready)
}
