package follow

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	wantedUpstreams = 2
	// deepest is the last level. A challenge from further down would hardly be back within the lease.
	deepest = 10
	// A follower looks for another upstream after quietBeats with no answer, and is cut off after silentBeats with none from any.
	quietBeats, silentBeats = 4, 6
	// idleBeats with no assurance leave it the time to find another within the lease.
	idleBeats = 16
	// stuckBeats with no batch are a reason to try another, for a node that is behind.
	stuckBeats = 40
	// blameBeats space out the changes that a client could bring about, with a payment that only seems able to pay.
	blameBeats = 60
	// longestSupply is how long later orphans wait for one.
	longestSupply = 5 * time.Minute
)

// A health says how good an upstream is. A better one takes the place of a worse.
type health uint8

const (
	silent  health = iota // it does not answer
	idle                  // it brings no words of a quorum, or no batches
	lacking               // it has pruned the batches that this node needs
	suspect               // a payment that it was sent has been passed over, for no reason that this node knows
	crowded               // it has more followers than places
	sound
)

func (h health) String() string {
	return [...]string{"silent", "idle", "lacking", "suspect", "crowded", "sound"}[h]
}

type upstream struct {
	wire.Contact
	place *wire.Place
	// answered is the beat of the last plea that it answered, and assured of the last that it brought words for.
	answered, assured   int
	since, suspectUntil int
	// suppliedUntil is when an orphan that it has asked for must have left this node.
	suppliedUntil chain.Time
}

type upstreams struct {
	// The first in list feeds this node: it pushes batches, and takes new posts.
	list     []*upstream
	turnEnds int
	// nextBlame is the first beat at which another may become suspect.
	nextBlame int
	// touched is the last beat that a former upstream answered while it was serving.
	touched int
	// The node was last current, or stored a batch, at the beat movedAt. Since then it has given up on stalls upstreams.
	stored          uint64
	movedAt, stalls int
	seen            []wire.Sighting
	dropped         uint64
}

func (us *upstreams) find(key chain.Key) *upstream {
	return find(us.list, func(u *upstream) bool { return u.Key == key })
}

// IsUpstream reports whether this node follows a peer.
func (t *Tree) IsUpstream(key chain.Key) bool { return t.upstreams.find(key) != nil }

// above orders all nodes. Both ends keep a place only while the upstream is above the follower, so there is no cycle.
// Keys break ties, so that a follower can have an upstream of its own level when the one above is full.
func above(level uint8, key chain.Key, otherLevel uint8, other chain.Key) bool {
	return cmp.Or(cmp.Compare(level, otherLevel), key.Compare(other)) < 0
}

func (t *Tree) healthOf(u *upstream) health {
	switch p := t.cfg.Peers.Get(u.Key); {
	case p == nil || (t.beat-u.answered > quietBeats && !t.supplies(u)):
		return silent
	case t.beat-u.assured > idleBeats && !t.supplies(u):
		return idle
	case t.view.Replays && p.Status.Oldest > t.view.needs():
		return lacking
	case t.beat < u.suspectUntil:
		return suspect
	case u.place.Room == wire.Standing:
		return crowded
	}
	return sound
}

// Supplying says that a peer has asked for an orphan of so many bytes, which a replay needs from this node.
func (t *Tree) Supplying(key chain.Key, bytes int) {
	if u := t.upstreams.find(key); u != nil {
		u.suppliedUntil = max(u.suppliedUntil, t.now().Add(min(peers.SlowestTransfer(bytes), longestSupply)))
	}
}

// supplies reports that an upstream may be late only because this node's pleas wait behind an orphan. To leave it would
// end the link, and the orphan would start again from nothing.
func (t *Tree) supplies(u *upstream) bool { return t.view.Supplies && t.now() < u.suppliedUntil }

func (t *Tree) countUpstreams(least health) (count int) {
	for _, u := range t.upstreams.list {
		if t.healthOf(u) >= least {
			count++
		}
	}
	return count
}

// adrift reports that no upstream is of use, so that even standing room is better.
func (t *Tree) adrift() bool { return t.countUpstreams(crowded) == 0 }

func (t *Tree) inTouch() bool {
	last := t.upstreams.touched
	for _, u := range t.upstreams.list {
		if u.place.Serving {
			last = max(last, u.answered)
		}
	}
	return last > 0 && t.beat-last <= silentBeats
}

func (t *Tree) plea() *wire.Plea {
	return &wire.Plea{
		Level: t.level, Address: t.cfg.Address, Challenge: t.lease.newest(),
		Needs: t.view.needs(), Accounts: uint32(t.cfg.Packer.AnchoredAccounts()), Summarized: t.view.summarized(),
	}
}

func (t *Tree) pleadWithAll() {
	for i, u := range t.upstreams.list {
		plea := t.plea()
		plea.Feed = i == 0 && t.role != Reserve // a reserve is sent runs, and would receive and check each payment twice
		t.cfg.Node.Send(u.Key, wire.News{Status: t.cfg.Node.Status()}.With(plea))
	}
	for _, p := range t.search.probes {
		t.askForPlace(p.Key)
	}
}

func (t *Tree) onPlace(p *peers.Peer, place *wire.Place) {
	r, u := t.lease.roundOf(place.Challenge), t.upstreams.find(p.Key)
	if t.view.Set.Has(p.Key) {
		t.search.oldest[p.Key] = p.Status.Oldest
	}
	switch {
	case r == nil:
	case u == nil:
		t.onProbed(p, place, r.beat)
	case r.beat < u.answered:
	case place.Room == wire.NoRoom || !above(place.Level, u.Key, t.level, t.self):
		t.dropUpstream(u.Key, "it has no place for this node any more")
	default:
		u.place, u.Level, u.answered = place, place.Level, r.beat
		t.level = min(t.level, t.levelBelowUpstreams())
		if place.Seen != nil && u == t.upstreams.list[0] {
			t.upstreams.seen = place.Seen
		}
	}
}

func (t *Tree) levelBelowUpstreams() (level uint8) {
	for _, u := range t.upstreams.list {
		level = max(level, u.Level+1)
	}
	return level
}

// fitsBelow keeps an upstream of the same level for when walks have found no other, since it makes the branch longer.
func (t *Tree) fitsBelow(c wire.Contact) bool {
	if t.unplaced() || c.Level < t.level {
		return true
	}
	return t.search.failures > 1 && above(c.Level, c.Key, t.level, t.self)
}

// unplaced reports that no good upstream holds this node at its level, so that it may go to any.
func (t *Tree) unplaced() bool {
	return !slices.ContainsFunc(t.upstreams.list, func(u *upstream) bool { return u.Level < t.level && t.healthOf(u) == sound })
}

// consider takes a place that was offered, if it is better than one that this node has.
func (t *Tree) consider(offered *upstream) {
	us, health, unplaced := &t.upstreams, t.healthOf(offered), t.unplaced()
	if !t.fitsBelow(offered.Contact) || offered.Level >= deepest || t.IsDownstream(offered.Key) || (health == crowded && !t.adrift()) {
		return
	}
	if len(us.list) == wantedUpstreams {
		worst := slices.MinFunc(us.list, t.byHealth)
		if t.healthOf(worst) >= health {
			return
		}
		t.dropUpstream(worst.Key, "it is "+t.healthOf(worst).String())
	}
	us.list = append(us.list, offered)
	if unplaced {
		t.level = t.levelBelowUpstreams()
		t.downstreams = slices.DeleteFunc(t.downstreams, func(d *downstream) bool { return !above(t.level, t.self, d.level, d.key) })
	}
	slices.SortStableFunc(us.list, func(a, b *upstream) int { return cmp.Compare(a.Level, b.Level) })
	t.cfg.Log.Info("following a node", "peer", offered.Key, "address", offered.Address, "level", t.level)
	t.chooseFeed()
}

func (t *Tree) byHealth(a, b *upstream) int { return cmp.Compare(t.healthOf(a), t.healthOf(b)) }

func (t *Tree) chooseFeed() {
	slices.SortStableFunc(t.upstreams.list, func(a, b *upstream) int { return t.byHealth(b, a) })
}

// FeedFailed says that a batch had to be pulled, or a post sent again. The other upstream
// then gets its turn, and the time to work off what the first has left undone.
func (t *Tree) FeedFailed() {
	if us := &t.upstreams; t.beat >= us.turnEnds {
		us.turnEnds = t.beat + idleBeats
		slices.Reverse(us.list)
		t.chooseFeed()
	}
}

// blame follows a payment that both upstreams have had in vain. They are doubted one after the other.
func (t *Tree) blame() {
	if us := &t.upstreams; t.beat >= us.nextBlame && len(us.list) > 0 {
		us.nextBlame = t.beat + blameBeats
		slices.MinFunc(us.list, func(a, b *upstream) int {
			return cmp.Compare(max(a.since, a.suspectUntil), max(b.since, b.suspectUntil))
		}).suspectUntil = t.beat + 4*blameBeats
	}
}

func (t *Tree) dropUpstream(key chain.Key, cause string) {
	us := &t.upstreams
	u := us.find(key)
	if u == nil {
		return
	}
	if u.place.Serving {
		us.touched = max(us.touched, u.answered)
	}
	us.list = slices.DeleteFunc(us.list, func(other *upstream) bool { return other == u })
	us.dropped++
	t.former.add(u)
	t.search.failures = 0
	t.cfg.Log.Info("no longer following a node", "peer", key, "cause", cause)
}

// reviewUpstreams gives up on the feed of a node that is behind and gets nowhere. The
// wait doubles each time, since a snapshot or a slow link looks just the same.
func (t *Tree) reviewUpstreams() {
	us := &t.upstreams
	switch {
	case t.Current() || us.stored != t.view.Stored:
		us.stored, us.movedAt = t.view.Stored, t.beat
		if t.Current() {
			us.stalls = 0
		}
	case len(us.list) > 0 && t.beat-us.movedAt > stuckBeats<<us.stalls && !t.supplies(us.list[0]):
		us.movedAt, us.stalls = t.beat, min(us.stalls+1, 6)
		t.dropUpstream(us.list[0].Key, "this node is behind, and gets no batch from it")
	}
	if u := find(us.list, func(u *upstream) bool { return u.place.Room == wire.Standing }); u != nil && t.Current() && !t.unplaced() {
		t.dropUpstream(u.Key, "others may need its standing room")
	}
	t.chooseFeed()
}
