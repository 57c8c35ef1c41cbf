package peers

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// RetrySmall and RetryBulk are how long one peer gets to answer.
	RetrySmall = 400 * time.Millisecond
	RetryBulk  = 1200 * time.Millisecond
	// InFlight is how long what a peer already has may still be on its way here.
	InFlight = 150 * time.Millisecond
	// lookPerPeer spaces out looks through all the peers, which in a large set would follow every message.
	lookPerPeer = 20 * time.Microsecond
	// passOver is how long others are asked first, after a peer failed to send what it claimed to have.
	passOver = 5 * time.Second
)

// A Request is one thing being pulled, from one peer after another. The zero value is ready.
type Request struct {
	want  wire.Want
	bytes int
	armed bool
	// The first try was at began, and the present one at triedAt. Its source was asked at askedAt, and has until next.
	began, triedAt, askedAt, next chain.Time
	// pulledAt is when the caller last wanted it, and lookAgain when to look for a source, after finding none.
	pulledAt, lookAgain chain.Time
	// swept is the last try in which all who claim the thing were asked.
	tries, swept int
	// last is who was asked last, and guessed says that it never claimed to have the thing.
	last             *Peer
	guessed, hurried bool
	failed           bool
	// sources are last and those asked beside it.
	sources []*Peer
	// askedAtTotal is the gauge's total at askedAt.
	askedAtTotal int64
	// sharing is the most bytes that have been on their way with it, in the present try.
	sharing int
	// overtime is what its sources have had past their timeouts, while it was Timed. inOvertime says that it has been running since next.
	overtime   time.Duration
	inOvertime bool
	// skipped is how many tries that had taken the place of, at the last try.
	skipped int
}

// Want returns what was last pulled.
func (q *Request) Want() wire.Want { return q.want }

// Tries is how often the present thing has been asked for.
func (q *Request) Tries() int { return q.tries }

// FirstSource returns the peer being waited for, or nil if none is or one has already failed.
func (q *Request) FirstSource() *Peer {
	if q.failed {
		return nil
	}
	return q.last
}

func (q *Request) guessedLast() bool { return q.last != nil && q.guessed }

// lostItsSource reports that the one peer that was asked has since been found silent.
func (q *Request) lostItsSource(now chain.Time) bool {
	return len(q.sources) == 1 && now < q.next && q.sources[0].silence.missedAt > q.askedAt
}

// Spoiled says that the answer was wrong, so that the next peer is asked at once.
func (q *Request) Spoiled(now chain.Time) {
	for _, p := range q.sources {
		if p != q.last {
			p.doubtedUntil = q.next.Add(passOver)
		}
	}
	q.next, q.sources = min(q.next, now), nil
}

// Sources say who can answer a request.
type Sources struct {
	// Claims matches the peers whose status says that they have the thing.
	Claims func(*Peer) bool
	// Unclaimed may say that none does, as a Census has found. It saves a look at them all.
	Unclaimed bool
	// Might, if set, matches those to try when only failed peers claim it, and on every third try. Statuses can understate.
	Might func(*Peer) bool
	// Draw, if set, takes the place of the table's own draws, for a caller that weighs other stake. It returns
	// whom to ask at once, among those that willing matches.
	Draw func(willing func(*Peer) bool) []*Peer
	// Patience is how long to wait after some peer first has it.
	Patience time.Duration
	// Bytes is about the size of an answer that may take long to arrive, and Need how much waits for it.
	Bytes int
	Need  Need
	// Retry, if set, is all the time that one peer gets, since a vote or a payment waits.
	Retry time.Duration
	// Copies is how many are then asked at once after a failed try.
	Copies int
}

// isLong reports that an answer takes room in the window.
func isLong(want wire.Want) bool {
	return want.Kind == wire.WantBatch || want.Kind == wire.WantPiece || want.Kind == wire.WantOrphan
}

func (from Sources) timeout(want wire.Want) time.Duration {
	if isLong(want) {
		return cmp.Or(from.Retry, RetryBulk)
	}
	return cmp.Or(from.Retry, RetrySmall)
}

// Pull keeps asking for want. Callers repeat the call on every step for as long as they lack the
// thing, and call Land when a long answer comes. It reports whether it has just asked a peer.
func (t *Table) Pull(q *Request, want wire.Want, from Sources) bool {
	now := t.clock.Now()
	if q.want != want {
		t.flight.place(q, nil)
		*q = Request{want: want, bytes: from.Bytes}
	}
	q.pulledAt = now
	asked := t.try(q, from)
	if isLong(want) && t.flight.open[q] != q.last {
		t.flight.place(q, q.last)
	}
	return asked
}

// try asks a source if the last has refused, or has had its time.
func (t *Table) try(q *Request, from Sources) bool {
	now, timeout := t.clock.Now(), from.timeout(q.want)
	// A guess holds nothing up: the first validator that then claims the thing is asked at once.
	newClaim := func(p *Peer) bool {
		return p != q.last && !p.Guest() && !t.PassedOver(p) && t.Serves(p) && from.Claims(p)
	}
	hurry := q.guessed && !q.hurried && now < q.next && slices.ContainsFunc(t.connected, newClaim)
	refused := q.last != nil && len(q.sources) == 1 && q.last.refusedAt(q.want) > 0
	if q.inOvertime {
		q.overtime, q.inOvertime = min(q.overtime+now.Sub(q.next), mostOvertime), false
	}
	switch {
	case hurry:
	case refused, q.lostItsSource(now):
		q.next = now
	case !t.clock.Reached(q.next) || !t.clock.Reached(q.lookAgain):
		return false
	case t.waitsOn(q, from):
		q.next, q.inOvertime = now, from.Need == Timed
		return false
	}
	if !q.failed && q.last != nil && !hurry {
		q.failed = true
		t.clock.WakeAt(now) // whatever waits for the thing may now give up
	}
	if q.last != nil && !q.guessed {
		q.last.passedOverUntil = q.next.Add(passOver)
	}
	var p *Peer
	var beside []*Peer
	switch {
	case hurry:
		p, q.hurried = t.Pick(newClaim), true
	case from.Unclaimed:
	case from.Draw == nil:
		p = t.choose(q, from)
	default:
		if drawn := from.Draw(t.willing(q, from, t.Serves)); len(drawn) > 0 {
			p, beside = drawn[0], drawn[1:]
		}
	}
	q.last, q.guessed, q.sources = nil, false, nil
	switch {
	case from.Unclaimed:
		q.armed = false
		return false
	case p == nil:
		q.armed, q.lookAgain = false, t.nextLook()
		return false
	case !q.armed && from.Patience > 0:
		q.armed, q.next = true, now.Add(from.Patience)
	default:
		q.last, q.guessed, q.began, q.askedAt, q.next = p, !from.Claims(p), cmp.Or(q.began, now), now, now.Add(timeout)
		q.sources, q.askedAtTotal, q.sharing = append([]*Peer{p}, beside...), t.gauge.total, q.bytes
		for _, source := range q.sources {
			t.Ask(source, q.want)
		}
		// A prompt refusal has cost no time, so it is no reason to ask many or to give up.
		if !refused || now.Sub(q.triedAt) >= timeout/3 {
			q.tries, q.triedAt = q.tries+1, now
			t.widen(q, from)
		}
	}
	t.clock.Reached(q.next)
	return q.last != nil
}

// nextLook is the same for all requests, or two that find no source would wake each other for ever.
func (t *Table) nextLook() chain.Time {
	now, gap := t.clock.Now(), chain.Time(0).Add(time.Duration(len(t.connected))*lookPerPeer)
	if gap == 0 {
		return now
	}
	return now - now%gap + gap
}

// willing leaves out the peers that have refused a request within one timeout.
func (t *Table) willing(q *Request, from Sources, match func(*Peer) bool) func(*Peer) bool {
	return func(p *Peer) bool { return match(p) && t.clock.Reached(p.refusedAt(q.want).Add(from.timeout(q.want))) }
}

// choose returns the next source, or nil if there is none or the window is full.
func (t *Table) choose(q *Request, from Sources) (p *Peer) {
	// Anyone can be a guest and claim anything, so all guests together get one turn in four.
	guestsTurn := q.tries%4 == 3
	switch {
	case q.tries == 0 && from.Need == Ahead:
		if t.flight.bytes < t.flight.room {
			p = t.leastOwing(from.Claims)
		}
		if t.flight.owed[p] >= MostOwed {
			return nil
		}
		return p
	case from.Might != nil && q.tries%3 == 2:
	case isLong(q.want) && !guestsTurn:
		p = t.leastOwing(t.willing(q, from, from.Claims))
	default:
		p = t.pick(t.willing(q, from, from.Claims), guestsTurn)
	}
	// A guess can't be held against a peer, so failed claimers keep every other try, or liars that claim nothing would get them all.
	if from.Might != nil && (p == nil || (t.PassedOver(p) && !q.guessedLast())) {
		p = t.pick(t.willing(q, from, from.Might), guestsTurn)
	}
	return p
}

// PullRest is Pull for what is left of a thing that has come in part. The source gets no more time for
// that, or a liar could keep every try to itself by sending a little at once.
func (t *Table) PullRest(q *Request, rest wire.Want, from Sources) bool {
	if !t.clock.Reached(q.next) {
		return false
	}
	q.want = rest
	return t.Pull(q, rest, from)
}

// AskAnHonestOne asks, beside the peer that q last did, matching validators with over a third
// of the stake, or all of them. It is for small things, where many liars would each cost a try.
func (t *Table) AskAnHonestOne(q *Request, set *chain.Set, want wire.Want, match func(*Peer) bool) {
	var asked chain.Stake
	for _, i := range t.dice.Perm(set.Len()) {
		v := set.At(i)
		if p := t.byKey[v.Key]; t.Serves(p) && match(p) && !set.MeetsEveryQuorum(asked) {
			if asked += v.Stake; p != q.last {
				t.Ask(p, want)
			}
		}
	}
}

// PassedOver reports that a peer has lately failed to send what it claimed to have, or has missed its pulse.
func (t *Table) PassedOver(p *Peer) bool {
	return p.silence.missedAt != 0 || t.clock.Now() < max(p.passedOverUntil, p.doubtedUntil)
}

// Pick draws by stake from the serving peers that match, or returns nil. Guests come
// after validators, and among each, those that are passed over come after the rest.
func (t *Table) Pick(match func(*Peer) bool) *Peer { return t.pick(match, false) }

func (t *Table) pick(match func(*Peer) bool, guestsTurn bool) *Peer {
	var validator, failedValidator, guest, failedGuest draw
	for _, p := range t.connected {
		if !t.Serves(p) || !match(p) {
			continue
		}
		among := &validator
		switch failed := t.PassedOver(p); {
		case p.Guest() && failed:
			among = &failedGuest
		case p.Guest():
			among = &guest
		case failed:
			among = &failedValidator
		}
		weight := max(p.weight, 1)
		among.sum += weight
		if t.dice.Uint64N(among.sum) < weight {
			among.picked = p
		}
	}
	if guestsTurn && guest.picked != nil {
		return guest.picked
	}
	return cmp.Or(validator.picked, failedValidator.picked, guest.picked, failedGuest.picked)
}

type draw struct {
	picked *Peer
	sum    uint64
}
