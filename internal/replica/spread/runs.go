package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

const maxRunBytes = MaxRun*ledger.MaxCompactBytes + 16

// Runs are the payments that owners have spread, from their arrival until they are spent or left behind.
// They belong to no round, height or fork. They are only a cache: no validity rule depends on them.
type Runs struct {
	Config
	goal    Goal
	owners  *draw
	forgers *forgers
	traffic *traffic
	credit  credit
	byName  map[wire.RunName]*run
	// These are in order of arrival, and spent in order of ending. A run is in live or in spent.
	live, spent, unchecked []*run
	checking               []*run
	// ready counts the checked payments of live runs.
	ready int
	// checked counts the runs that have been, and news rises whenever a turn may be able to name more.
	checked, news uint64
	// amended counts the changes to the stand-ins of this node's own runs.
	amended uint64
	bundles map[bundleName]*bundle
	pulls   pulls
	settling
	// ended are the numbers of this node's own runs that its pool has yet to recall.
	ended []uint32
}

type run struct {
	// after is the run that it follows, which a batch must name first.
	name, after wire.RunName
	// origin is the owner that answers for it, or for one that was pulled, the proposer that named it.
	origin chain.Key
	body   []byte
	// lot has its sound payments, less any whose nonce was found used. It is nil until they are checked, and again once it has ended.
	lot *ledger.Lot
	// standIns are from its origin. amendedAt is the count at their last change, if that is this node.
	standIns  pool.StandIns
	amendedAt uint64
	// room is the lot's.
	room int
	// arrived is when it came, or for a run that is not live, when it ended.
	arrived chain.Time
	// heldUntil is set on one that came late, when the head was at lateAt.
	heldUntil chain.Time
	lateAt    chain.Height
	// These are set on this node's own.
	number   uint32
	cutAt    chain.Height
	audience audience
	// live says that this node's batches may name it. It then holds cost of its origin's credit.
	live bool
	cost int
	// pulled is its part of its origin's room for pulls.
	pulled int
	// entered counts its payments that committed batches took, and readings those batches that read it to its end.
	entered, readings int
	// readIn is the last of those batches.
	readIn uint64
	// queued says that it waits for the cores or has them, and needed that a batch waits for it.
	queued, needed bool
	// unreadable says that it could not be opened, and triedFor is the last batch that had it tried.
	unreadable bool
	triedFor   chain.Position
	// namedIn is this node's last turn that named it.
	namedIn chain.Position
	// mark is its place among the runs checked.
	mark uint64
	witnesses
	sharing
}

func (held *run) count() int { return ledger.PackedCount(held.body) }

func newRuns(cfg Config, owners *draw, forgers *forgers) *Runs {
	return &Runs{
		Config: cfg, owners: owners, forgers: forgers, credit: credit{Config: cfg, owners: owners, accounts: map[chain.Key]*account{}},
		byName: map[wire.RunName]*run{}, bundles: map[bundleName]*bundle{},
		pulls:    pulls{wanted: map[wire.RunName]want{}, asked: map[chain.Key]asked{}},
		settling: settling{drafted: map[chain.BatchRef]drafted{}},
	}
}

// OnRun takes a run straight from its owner. One that has no credit is nobody's fault, since a proposer may still name it.
func (r *Runs) OnRun(origin chain.Key, m wire.Run) {
	var after wire.RunName
	if m.After != nil {
		after = *m.After
	}
	if len(m.Body) <= maxRunBytes && r.Turns.Set().Has(origin) {
		r.take(origin, pack.Name(m.Body), after, m.CutAt, m.Body)
	}
}

func (r *Runs) take(origin chain.Key, name, after wire.RunName, cutAt chain.Height, body []byte) {
	if len(body) > maxRunBytes {
		return
	}
	if held := r.byName[name]; held != nil && held.live {
		if held.origin != origin {
			held.after = wire.RunName{} // the first to bring it may be a thief, which would have it wait for ever
		}
		return
	}
	fresh := &run{name: name, after: after, origin: origin, body: body}
	cost := fresh.count()
	if ledger.PackedAlone(body) {
		cost = 1 // it may overshoot, or an owner with little stake could never spread it
	}
	if !r.admits(origin, r.credit.costOf(cost)) {
		r.takeWanted(name, body)
		return
	}
	r.keepLive(fresh)
	r.holdIfLate(fresh, cutAt)
	r.queue(fresh)
}

// admits takes nothing while the ledger is far behind, since the runs would be spent before it could use them.
func (r *Runs) admits(origin chain.Key, cost int) bool {
	return origin != r.Self && !r.forgers.barred(origin) && !r.isFarBehind() && r.credit.allows(origin, cost)
}

func (r *Runs) isFarBehind() bool {
	return r.tip.Seq+r.Chain.Tempo().In(farBehind) < r.Chain.Head().Tip.Seq
}

func (r *Runs) keepOwn(own *run, lot ledger.Lot) {
	r.keepLive(own)
	r.setLot(own, &lot)
}

func (r *Runs) keepLive(fresh *run) {
	if r.byName[fresh.name] != nil {
		fresh.after = wire.RunName{} // it has been cut again, and the run that it would follow may be waiting for its name
	}
	fresh.live, fresh.cost, fresh.arrived = true, r.credit.costOf(fresh.count()), r.Clock.Now()
	r.credit.take(fresh.origin, fresh.cost)
	r.byName[fresh.name], r.live = fresh, append(r.live, fresh)
	delete(r.pulls.wanted, fresh.name)
}

func (r *Runs) setLot(held *run, lot *ledger.Lot) {
	room := 0
	if lot != nil {
		room = lot.Room()
	}
	if held.live {
		r.ready += room - held.room
	}
	if lot != nil && held.mark == 0 {
		r.checked, r.news = r.checked+1, r.news+1
		held.mark = r.checked
	}
	held.lot, held.room = lot, room
}

// A standing is how near a run is to being of use to a batch.
type standing int

const (
	ready standing = iota
	waitsForCores
	absent
	unreadable
)

// need returns a run that the batch at a position names, and puts it first in line if it is not yet checked.
// One that could not be read is tried again, since it may name an account that has been anchored since.
func (r *Runs) need(name wire.RunName, at chain.Position) (*run, standing) {
	held := r.byName[name]
	switch {
	case held == nil:
		return nil, absent
	case held.lot != nil:
		return held, ready
	case !held.queued && held.unreadable && held.triedFor == at:
		return nil, unreadable
	case !held.queued:
		held.triedFor = at
		r.queue(held)
	}
	held.needed = true
	return nil, waitsForCores
}

// RunStats count the payments in runs.
type RunStats struct {
	// InRuns may yet enter a batch. Wasted never did from the run that brought them, mostly because another had them too.
	InRuns int
	Wasted uint64
	// Busy says that clients' payments go to their owners.
	Busy bool
}

// Stats returns the present counts.
func (r *Runs) Stats() RunStats { return RunStats{r.credit.held, r.wasted, r.traffic.isBusy()} }
