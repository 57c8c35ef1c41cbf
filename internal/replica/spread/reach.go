package spread

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// Every status asks for a count of the whole set, so one stands for recountEach a validator.
	// It stands for settledEach while a quorum is there and no link comes or goes.
	recountEach, settledEach = 100 * time.Microsecond, 500 * time.Microsecond
	// relinkTime is how long after the first links the last may come: a dial times out, and the next waits its turn.
	relinkTime      = 3 * time.Second
	longestBriefing = relinkTime + pool.Patience
)

// reach is whether this node has a quorum about it, and has had for long enough to have heard of all cancels.
type reach struct {
	Config
	notices *inbox
	traffic *traffic
	// linked counts those that could take runs, and heard also those whose messages come through others.
	linked, heard quorum
	// lackedAt is when it last had no link to some validator that may be about to dial.
	lackedAt, recountAt chain.Time
	settledUntil        chain.Time
	relinks             uint64
	absent              map[chain.Key]absence
	warning             peers.Census[struct{}]
	// forgot says that a restart has emptied its pool, and that it has yet to be briefed.
	forgot bool
	// ownersStart says that it has restarted, and that the other owners may be doing so too.
	ownersStart bool
}

// A quorum has been there since a start, a pause or a cut.
type quorum struct {
	there bool
	since chain.Time
}

// An absence is a validator's with no link. It is down once that has lasted for relinkTime beside a quorum.
type absence struct {
	since chain.Time
	down  bool
}

func (r *reach) recount() {
	now, set := r.Clock.Now(), r.Turns.Set()
	if now < r.recountAt || (now < r.settledUntil && r.relinks == r.Peers.Relinks()) {
		return
	}
	count := func(q *quorum, counts func(*peers.Peer) bool) {
		there := set.IsQuorum(set.StakeOfKey(r.Self) + r.Peers.StakeOf(set, counts))
		if !there || !q.there || now.Sub(max(r.recountAt, r.settledUntil)) > pool.Patience {
			q.since = now
		}
		q.there = there
	}
	// A peer whose ledger is replaying would drop the runs.
	count(&r.linked, func(p *peers.Peer) bool { return r.Peers.Serves(p) && !p.Status.Replaying })
	count(&r.heard, r.Peers.Live)
	r.noteAbsent(set)
	knowsOfNone := func(key chain.Key) bool { return !warnsOfVoids(r.Peers.Get(key)) }
	r.forgot = r.forgot && r.awaitsBriefing(r.heard) && !set.MeetsEveryQuorum(set.StakeOf(knowsOfNone))
	starts := func(v chain.Validator) bool { p := r.Peers.Get(v.Key); return r.Peers.Serves(p) && !p.Status.Spreads }
	r.ownersStart = r.ownersStart && (!r.heard.there || (now.Sub(r.heard.since) < longestBriefing && slices.ContainsFunc(set.Members(), starts)))
	r.recountAt = now.Add(time.Duration(set.Len()) * recountEach)
	if r.linked.there && r.lackedAt != now && !r.forgot && !r.ownersStart {
		r.settledUntil, r.relinks = now.Add(time.Duration(set.Len())*settledEach), r.Peers.Relinks()
	}
}

// noteAbsent waits for no validator twice, or one that is down would stop all payments while the quorum comes and goes.
func (r *reach) noteAbsent(set *chain.Set) {
	now, before := r.Clock.Now(), r.absent
	r.absent = nil
	for i, p := range r.Peers.Seats(set) {
		v := set.At(i)
		if r.Peers.Serves(p) || v.Key == r.Self || v.Key == chain.Keyless {
			continue
		}
		a := cmp.Or(before[v.Key], absence{since: now})
		a.down = a.down || now.Sub(max(a.since, r.heard.since)) >= relinkTime
		if !a.down {
			r.lackedAt = now
		}
		r.absent = including(r.absent, v.Key, a)
	}
}

func (r *reach) maySpread() bool {
	r.recount()
	return r.linked.there && !r.awaitsBriefing(r.linked)
}

// isBriefed reports that this node may propose runs and nonce payments. It does not go by links,
// or where those are few, liars could stop every proposer by dropping theirs.
func (r *reach) isBriefed() bool {
	r.recount()
	return !r.awaitsBriefing(r.heard)
}

// mayOffer also outwaits the owners' own briefings while only they know of a cancel, since none takes a payment before.
func (r *reach) mayOffer() bool {
	return r.isBriefed() && (!r.traffic.inLargeCancel() || r.Clock.Now() >= r.heard.since.Add(2*longestBriefing))
}

// awaitsBriefing reports that a quorum is so new that this node may have yet to learn of voids. Their holders need not be in it.
func (r *reach) awaitsBriefing(q quorum) bool {
	allLinked := min(max(q.since, r.lackedAt), q.since.Add(relinkTime))
	due := allLinked.Add(pool.Patience)
	return r.notices.holdsAnyBefore(due) || (r.Clock.Now() < due && (r.forgot || r.anyMayHaveNews(q.since)))
}

func (r *reach) anyMayHaveNews(since chain.Time) bool {
	for p := range r.warning.Peers(r.Peers, struct{}{}, warnsOfVoids) {
		if !r.sharesVoids(p, since) {
			return true
		}
	}
	return false
}

// sharesVoids reports that a peer has said, since some time, that it holds just the voids that this node does.
func (r *reach) sharesVoids(p *peers.Peer, since chain.Time) bool {
	return p.StatusAt >= since && p.Status.VoidsSum != 0 && p.Status.VoidsSum == r.Pool.Stats().VoidsSum
}

// warnsOfVoids waits for a validator's first status, but not for a guest's, since a program that only listens never sends one.
func warnsOfVoids(p *peers.Peer) bool {
	return p == nil || p.Status.VoidsMayWait || (!p.HasStatus && !p.Guest())
}

// NoteRestart says that this node has run before, and whether it may have held voids then.
func (o *Owner) NoteRestart(heldVoids bool) { o.reach.forgot, o.reach.ownersStart = heldVoids, true }

// AwaitsOwners reports that payments have found no owner here only because the owners are starting.
func (o *Owner) AwaitsOwners() bool { return o.reach.ownersStart || o.handedNone }

// VoidsSum is as in wire.Status.
func (o *Owner) VoidsSum() uint64 {
	if o.runs.traffic.inLargeCancel() || o.reach.forgot {
		return 0
	}
	return o.Pool.Stats().VoidsSum
}

// VoidsMayWait reports that this node holds voids, has heard that others do, or can't know.
func (o *Owner) VoidsMayWait() bool {
	return o.Pool.Stats().Voids > 0 || o.runs.traffic.inLargeCancel() || o.reach.forgot
}
