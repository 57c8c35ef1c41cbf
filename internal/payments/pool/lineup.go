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
	fee   uint64
	batch int
	flow  flow
	// senders has each sender's place after the proposed batch and the offers let through.
	senders map[senderTag]line
	// idle counts, since the head last moved, each validator's offers that may pay nothing, and under no key all guests'.
	idle map[chain.Key]int
	// ready are worth verifying. parked wait for an earlier nonce, if parkedAt lists them.
	ready, parked []offer
	parkedAt      map[spot]int
	// known has the fingerprint of every offer that is lined up or checked.
	known map[uint64]struct{}
	// dropped has the peer of each offer that was let go and is not yet counted.
	dropped []Peer
}

type line struct {
	next, spent uint64
	// byGuest says that a guest moved it. Its offer may be forged, so it never makes a validator's look idle.
	byGuest bool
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

func newLineup(fee uint64, batch int) lineup {
	return lineup{
		fee: fee, batch: batch,
		senders: map[senderTag]line{}, idle: map[chain.Key]int{}, parkedAt: map[spot]int{}, known: map[uint64]struct{}{},
	}
}

// add takes an offer whose sender's nonce in the ledger is at most its own.
func (l *lineup) add(o *offer, ledgerNext uint64) {
	at := spotOf(&o.Payment)
	from := l.lineOf(at.from, ledgerNext)
	o.next = ledgerNext
	if _, repeat := l.known[o.fingerprint]; repeat {
		if l.dropped = append(l.dropped, o.peer); at.nonce == from.next {
			l.advance(at.from, from) // the first copy may be parked behind a gap that the ledger has closed
		}
		return
	}
	l.known[o.fingerprint] = struct{}{}
	if at.nonce > from.next {
		if _, taken := l.parkedAt[at]; !taken {
			// A validator's parked offers use up only its own room, but guests share theirs.
			if !o.peer.guest() || l.takeIdle(o) {
				l.parkedAt[at], l.parked = len(l.parked), append(grow(l.parked, 1), *o)
			}
			return
		}
	}
	if o.rival = at.nonce != from.next; l.letThrough(o, &from) && !o.rival {
		l.advance(at.from, from)
	}
}

func (l *lineup) lineOf(tag senderTag, ledgerNext uint64) line {
	if from := l.senders[tag]; from.next > ledgerNext {
		return from
	}
	return line{next: ledgerNext}
}

// followRuns lets through the offers whose earlier nonces are in runs, and reports whether any were waiting.
// Otherwise a busy sender that uses both busy and quiet nodes would get a few payments a block.
func (p *Pool) followRuns() bool {
	if _, offered := p.Len(); offered == 0 || !p.HasRuns() {
		return false
	}
	p.holding.Lock()
	defer p.holding.Unlock()
	p.scan.Lock()
	defer p.scan.Unlock()
	l := &p.lineup
	for i := 0; i < len(l.parked) && len(l.parkedAt) > 0; i++ {
		at := spotOf(&l.parked[i].Payment)
		for from := l.lineOf(at.from, l.parked[i].next); from.next < at.nonce; from = l.senders[at.from] {
			if _, held := p.seen.find(spot{at.from, from.next}); !held {
				break
			}
			from.next++
			l.advance(at.from, from)
		}
	}
	return len(l.parked) > 0
}

// letThrough makes an offer ready, unless it may pay nothing and its peer has had its ration of those.
func (l *lineup) letThrough(o *offer, from *line) bool {
	covered := o.rival || charge(&from.spent, o.balance, &o.Payment, l.fee)
	o.rationed = o.rationed || !covered
	if !o.fills() && !o.own && (o.peer.guest() || !from.byGuest) && !l.takeIdle(o) {
		return false
	}
	if l.ready = append(l.ready, *o); !o.rival {
		l.flow.follow(&from.spent, o.balance, &o.Payment, covered)
		from.next, from.byGuest = from.next+1, from.byGuest || o.peer.guest()
	}
	return true
}

// takeIdle counts an offer that may pay nothing against its peer's ration, and drops it if that is spent.
func (l *lineup) takeIdle(o *offer) bool {
	key, most := o.peer.Key, ration(2*int(o.peerHeld))+int(o.peer.Share*float32(l.batch/4))
	if o.peer.guest() {
		key, most = chain.Key{}, 2*ration(l.batch)
	}
	if l.idle[key] >= most {
		l.drop(o)
		return false
	}
	l.idle[key]++
	return true
}

// advance notes a sender's new place, and lets through the offers that waited for it.
func (l *lineup) advance(tag senderTag, from line) {
	for i, waits := l.parkedAt[spot{tag, from.next}]; waits; i, waits = l.parkedAt[spot{tag, from.next}] {
		delete(l.parkedAt, spot{tag, from.next})
		l.letThrough(&l.parked[i], &from)
	}
	l.senders[tag] = from
}

// follow takes it that a proposed batch will commit.
func (l *lineup) follow(batch *chain.Batch) {
	for i := batch.Len() - 1; i >= 0; i-- {
		payment := batch.Payment(i)
		if at := spotOf(&payment); at.nonce >= l.senders[at.from].next {
			l.advance(at.from, line{next: at.nonce + 1})
		}
	}
}

func (l *lineup) drop(o *offer) {
	delete(l.known, o.fingerprint)
	l.dropped = append(l.dropped, o.peer)
}

// dropForged also takes back what a forgery claimed, so that the sender's real payments don't look idle.
func (l *lineup) dropForged(o *offer) {
	l.drop(o)
	if at := spotOf(&o.Payment); !o.rival && at.nonce < l.senders[at.from].next {
		l.senders[at.from] = line{next: at.nonce}
	}
}

// A recount has what the offers will cost of each sender whose balance has fallen since they were lined up.
type recount map[senderTag]uint64

// uncovers reports that an offer that takes up room in the batch can no longer pay.
func (r recount) uncovers(o *offer, balance, fee uint64) bool {
	if balance >= o.balance || !o.fills() {
		return false
	}
	tag := spotOf(&o.Payment).from
	spent := r[tag]
	covered := charge(&spent, balance, &o.Payment, fee)
	r[tag] = spent
	return !covered
}

// pruneLineup drops stale offers, and lets through those whose gap the ledger has closed.
func (p *Pool) pruneLineup(now chain.Time, costs recount) {
	l := &p.lineup
	clear(l.idle)
	accounts := p.offerAccounts(l.ready)
	l.ready = filter(l.ready, func(i int, o *offer) bool {
		gone := o.stale(now, accounts[i].Nonce)
		if gone {
			l.drop(o)
		} else if costs.uncovers(o, accounts[i].Balance, l.fee) {
			o.rationed = true
			return l.takeIdle(o)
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
	for i, account := range p.offerAccounts(parked) {
		if o, next := &parked[i], account.Nonce; next == ledger.NoAccount || o.stale(now, next) {
			l.drop(o)
		} else {
			delete(l.known, o.fingerprint)
			o.balance = account.Balance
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
