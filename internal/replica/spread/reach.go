package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica/peers"
)

// Every status asks for a count of the whole set, so one stands for recountEach a validator.
const recountEach = 100 * time.Microsecond

// reach is whether this node has a quorum about it, and has had for long enough to have heard of all cancels.
type reach struct {
	Config
	notices *inbox
	// linked counts those that could take runs, and heard also those whose messages come through others.
	linked, heard quorum
	recountAt     chain.Time
}

// A quorum has been there since a start, a pause or a cut.
type quorum struct {
	there bool
	since chain.Time
}

func (r *reach) recount() {
	now, set := r.Clock.Now(), r.Turns.Set()
	if now < r.recountAt {
		return
	}
	count := func(q *quorum, counts func(*peers.Peer) bool) {
		if !q.there || now.Sub(r.recountAt) > pool.Patience {
			q.since = now
		}
		q.there = set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return key == r.Self || counts(r.Peers.Get(key)) }))
	}
	// A peer whose ledger is replaying would drop the runs.
	count(&r.linked, func(p *peers.Peer) bool { return r.Peers.Serves(p) && !p.Status.Replaying })
	count(&r.heard, r.Peers.Live)
	r.recountAt = now.Add(time.Duration(set.Len()) * recountEach)
}

func (r *reach) maySpread() bool {
	r.recount()
	return r.linked.there && !r.awaitsBriefing(r.linked)
}

// mayTakeOffers does not go by links, or where those are few, liars could shut every tray by dropping theirs.
func (r *reach) mayTakeOffers() bool {
	r.recount()
	return !r.heard.there || !r.awaitsBriefing(r.heard)
}

// awaitsBriefing reports that a quorum is so new that this node may have yet to learn of voids that its peers hold.
func (r *reach) awaitsBriefing(q quorum) bool {
	due := q.since.Add(pool.Patience)
	holdsVoids := func(p *peers.Peer) bool { return p.Status.HoldsVoids }
	return r.notices.holdsAnyBefore(due) || (r.Clock.Now() < due && slices.ContainsFunc(r.Peers.Connected(), holdsVoids))
}
