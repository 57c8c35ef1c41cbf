package spread

import (
	"errors"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// A run ages by one with each batch that is full, and by two with any other. Proposers pick from it until it is
	// runLife old, when its origin sends what is left again. Voters keep it for runAfterlife longer, and a spent one as long.
	runLife      = 12
	runAfterlife = 4

	maxRunBytes = pool.MaxRun*ledger.MaxCompactBytes + 16
	// Runs wait up to checkDelay for checkLeast bytes, since signatures are cheapest in large batches.
	// A job takes checkMost, so that a run that a vote waits for is never far from its turn.
	checkLeast = 4096 * usualBytes
	checkMost  = 16384 * usualBytes
	checkDelay = 30 * time.Millisecond
)

// Runs are the payments that validators have spread, from their arrival until they are spent or old.
// They belong to no round, height or fork. They are only a cache: no validity rule depends on them.
type Runs struct {
	Config
	rooms  rooms
	byName map[wire.RunName]*run
	// all and unchecked are in order of arrival.
	all, unchecked []*run
	checking       []*run
	bundles        map[bundleName]*bundle
	pulls          pulls
	known          known
	// tip is the last batch that the runs were aged by.
	tip uint64
	// largest is about the most payments that a recent batch held.
	largest int
	// unspread is the same for the payments that were in no run.
	unspread int
	// taken counts the bytes of runs that have become ready for proposals.
	taken int
}

type run struct {
	name   wire.RunName
	origin chain.Key
	// others sent it too before it was checked. One of them may be its true origin.
	others []chain.Key
	// body is nil once no peer should need it, and opened while it is unchecked or spent.
	body    []byte
	opened  *pool.Run
	arrived chain.Time
	// age and spentFor are in the units of runLife.
	age, spentFor int
	// number is set on this node's own.
	number uint32
	charge charge
	// earned is how many of its payments had committed when it last aged.
	earned int
	// own says that its signatures need no check.
	own bool
	// lazy says that it was fetched for a batch, so only the payments that a proposer picks are checked.
	lazy bool
	// needed says that a batch waits for it, and unreadable that it can't be opened.
	needed, unreadable bool
	// queued says that it waits for the cores, and taken that they are at work on it.
	queued, taken bool
	// servedTo has the peers that pulled it, and lackedBy the validators that lacked it in this node's proposal.
	servedTo, lackedBy map[chain.Key]bool
	// named says that this node has picked from it, and lacking is the stake of lackedBy.
	named   bool
	lacking chain.Stake
}

// NewRuns returns Runs that hold nothing.
func NewRuns(cfg Config) *Runs {
	return &Runs{
		Config: cfg, rooms: rooms{accounts: map[chain.Key]*account{}}, byName: map[wire.RunName]*run{}, bundles: map[bundleName]*bundle{},
		pulls: pulls{wanted: map[wire.RunName]want{}, asked: map[chain.Key]asked{}},
	}
}

// OnRun takes a run straight from its origin. One that has no room is nobody's fault, since a proposer may still take it.
func (r *Runs) OnRun(origin chain.Key, body []byte) {
	if len(body) <= maxRunBytes && r.Turns.Set().Has(origin) {
		r.take(origin, pack.Name(body), body)
	}
}

func (r *Runs) take(origin chain.Key, name wire.RunName, body []byte) {
	if len(body) > maxRunBytes {
		return
	}
	if held := r.byName[name]; held != nil && held.body != nil && held.age < runLife && !held.lazy {
		if held.queued && origin != held.origin && !slices.Contains(held.others, origin) {
			held.others = append(held.others, origin)
		}
		return
	}
	if charge, ok := r.charge(origin, len(body)); ok {
		r.keep(&run{name: name, origin: origin, body: body, charge: charge})
	} else {
		r.takeWanted(name, body)
	}
}

func (r *Runs) keep(fresh *run) {
	fresh.arrived = r.Clock.Now()
	r.byName[fresh.name], r.all = fresh, append(r.all, fresh)
	delete(r.pulls.wanted, fresh.name)
	r.queue(fresh)
}

func (r *Runs) queue(held *run) {
	held.queued, r.unchecked = true, append(r.unchecked, held)
}

// A standing is how near a run is to being of use to a batch.
type standing int

const (
	ready standing = iota
	waitsForCores
	absent
	unreadable
)

// need returns a run that a batch picks from, and puts it first in line if it is not yet checked.
func (r *Runs) need(name wire.RunName) (*pool.Run, standing) {
	held := r.byName[name]
	switch {
	case held != nil && held.opened != nil:
		return held.opened, ready
	case held == nil || held.body == nil:
		return nil, absent
	case held.unreadable:
		return nil, unreadable
	}
	if held.needed = true; !held.queued {
		held.lazy = true // it seemed spent, but a reset has moved the ledger back
		r.queue(held)
	}
	return nil, waitsForCores
}

// forgetNeeds takes back the place in line of the runs that batches wait for. Those that still do ask again.
func (r *Runs) forgetNeeds() {
	for _, held := range r.unchecked {
		held.needed = false
	}
}

// NextCheck returns a job that verifies the most urgent runs, or nil.
// Jobs go one at a time, on all cores. With neededOnly, runs that no batch waits for are left for later.
func (r *Runs) NextCheck(neededOnly, hurry bool) Job {
	if r.checking != nil || len(r.unchecked) == 0 {
		return nil
	}
	needed := slices.ContainsFunc(r.unchecked, func(held *run) bool { return held.needed })
	if neededOnly && !needed {
		return nil
	}
	chosen, size := r.nextInLine(slices.DeleteFunc(slices.Clone(r.unchecked), func(held *run) bool { return needed && !held.needed }))
	if !needed && !hurry && size < checkLeast && !r.Clock.Reached(chosen[0].arrived.Add(checkDelay)) {
		return nil
	}
	inputs := make([]run, len(chosen))
	for i, held := range chosen {
		inputs[i], held.taken = *held, true
	}
	r.checking, r.unchecked = chosen, slices.DeleteFunc(r.unchecked, func(held *run) bool { return held.taken })
	return func() func() {
		opened, faulty := r.open(inputs)
		return func() { r.finishCheck(opened, faulty) }
	}
}

// open runs off the loop. It says which runs no honest origin could have sent.
func (r *Runs) open(runs []run) (opened []*pool.Run, faulty []bool) {
	opened, faulty = make([]*pool.Run, len(runs)), make([]bool, len(runs))
	var eager []*pool.Run
	for i := range runs {
		payments, places, err := r.Packer.Unpack(runs[i].body, pool.MaxRun)
		if err != nil {
			faulty[i] = !errors.Is(err, ledger.ErrUnknownAccount)
			continue
		}
		switch opened[i] = r.Pool.NewRun(runs[i].name, payments, places); {
		case runs[i].lazy:
		case runs[i].own:
			r.Pool.HoldOwn(opened[i])
		default:
			eager = append(eager, opened[i])
		}
	}
	for _, forged := range r.Pool.Hold(eager) {
		faulty[slices.Index(opened, forged)] = true
	}
	return opened, faulty
}

func (r *Runs) finishCheck(opened []*pool.Run, faulty []bool) {
	for i, held := range r.checking {
		held.opened, held.unreadable, held.queued, held.taken, held.needed = opened[i], opened[i] == nil, false, false, false
		if held.lazy {
			continue
		}
		if held.age >= runLife && held.opened != nil {
			held.opened.Retire()
		}
		if r.taken += len(held.body); faulty[i] {
			r.bar(held.origin)
		}
	}
	r.checking = nil
}

// bar ignores an origin that sent a forgery, which an honest one never does.
func (r *Runs) bar(origin chain.Key) {
	r.Log.Warn("a validator spread a bad payment, so its runs are ignored for a while", "peer", origin)
	r.rooms.of(origin).barredUntil = r.Clock.Now().Add(barTime)
	for _, held := range r.unchecked {
		if held.origin == origin && !held.lazy {
			held.lazy = true
			for _, other := range held.others {
				r.take(other, held.name, held.body)
			}
		}
	}
}

// uncheckedSince reports that a run that had arrived by some time is not yet ready for proposals.
func (r *Runs) uncheckedSince(t chain.Time) bool {
	return (len(r.checking) > 0 && r.checking[0].arrived <= t) || (len(r.unchecked) > 0 && r.unchecked[0].arrived <= t)
}

// Settled ages the runs, once the pool has been pruned at a tip. full says that its batch had no room to spare.
func (r *Runs) Settled(tip chain.BatchRef, full bool) {
	if tip.Seq <= r.tip {
		r.tip = tip.Seq
		return
	}
	step := int(min(tip.Seq-r.tip, runLife+runAfterlife))
	if r.tip = tip.Seq; !full {
		step *= 2
	}
	count := int(r.Chain.Batch(tip.ID).Header.Count)
	r.largest = max(r.largest*7/8, count)
	for _, held := range r.all {
		if held.opened != nil {
			count, held.earned = count-(held.opened.Earned()-held.earned), held.opened.Earned()
		}
	}
	r.unspread = max(r.unspread*7/8, count)
	r.all = slices.DeleteFunc(r.all, func(held *run) bool { return !r.age(held, step) })
	r.unchecked = slices.DeleteFunc(r.unchecked, func(held *run) bool { return held.body == nil })
	r.rooms.endBlock(r.Clock.Now())
	r.dropOldBundles()
	r.Log.Debug("runs aged", "seq", tip.Seq, "runs", len(r.all), "unchecked", len(r.unchecked), "held", r.rooms.held/usualBytes,
		"own", r.rooms.of(r.Self).held/usualBytes, "own_lately", r.rooms.of(r.Self).lately/usualBytes, "waiting", r.Pool.Waiting())
	maps.DeleteFunc(r.pulls.wanted, func(_ wire.RunName, w want) bool { return w.until < r.Clock.Now() })
	maps.DeleteFunc(r.pulls.asked, func(_ chain.Key, a asked) bool { return a.until < r.Clock.Now() })
}

// age reports whether the run is still remembered.
func (r *Runs) age(held *run, step int) bool {
	if held.age += step; held.opened != nil && !held.lazy {
		earned := held.opened.Earned()
		if held.own && held.age-step < runLife {
			earned = held.opened.Len() - held.opened.Waiting() // it can't help copies that others spread at the same moment
		}
		r.rooms.earn(held.origin, &held.charge, earned, held.opened.Len())
		if held.age >= runLife {
			held.opened.Retire()
		} else if held.opened.Waiting() == 0 {
			held.opened = nil
		}
	} else if held.opened == nil && !held.queued {
		if held.spentFor += step; held.spentFor > runAfterlife {
			held.body = nil
		}
	}
	if held.age >= runLife && held.number > 0 {
		r.Pool.Recall(held.number)
		held.number = 0
	}
	if held.age < runLife+runAfterlife {
		return true
	}
	r.rooms.release(held.origin, &held.charge, held.charge.bytes)
	if held.body = nil; r.byName[held.name] == held {
		delete(r.byName, held.name)
	}
	return false
}
