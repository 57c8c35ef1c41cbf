package httpapi

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/intake"
)

// Limits bound what clients can make a node do. A zero field takes its default.
type Limits struct {
	// Waiters bounds the calls with ?wait=, and Streams the event streams.
	Waiters, Streams int
	// Cores is how many the calls of one kind may keep busy. The defaults of Workers and the rates follow it, and its own the node's role.
	Cores int
	// Workers is how many calls of one kind use a core at once.
	Workers int
	// Calls a second, of each kind.
	LookupsPerSecond, PostsPerSecond, BlocksPerSecond, ReportsPerSecond, BalancesPerSecond, ProofsPerSecond int
	// The bytes of all the bodies being received, and of all the large answers being sent.
	UploadBytes, DownloadBytes int64
	// Watched bounds the addresses of all watchlists.
	Watched int64
}

// unlimited is a rate that never binds.
const unlimited = math.MaxInt

// DefaultLimits leave about half of the machine's cores to voting, whichever kind of call storms.
func DefaultLimits() Limits { return Limits{}.withDefaults(false) }

// withDefaults gives a node that only follows all its cores, since it has no votes to protect. Only those then bound its rates.
func (l Limits) withDefaults(onlyFollows bool) Limits {
	machine := runtime.GOMAXPROCS(0)
	halfCores := cmp.Or(2*l.Cores, machine)
	if l.Cores == 0 && onlyFollows {
		halfCores = 2 * machine
	}
	rate := func(set, eachHalfCore int) int {
		if halfCores >= 2*machine {
			return cmp.Or(set, unlimited)
		}
		return cmp.Or(set, eachHalfCore*halfCores)
	}
	return Limits{
		Waiters: cmp.Or(l.Waiters, 50_000), Streams: cmp.Or(l.Streams, 2500*machine),
		Cores: l.Cores, Workers: cmp.Or(l.Workers, max(1, min(halfCores/2, machine))),
		LookupsPerSecond: rate(l.LookupsPerSecond, 5000), PostsPerSecond: rate(l.PostsPerSecond, 3000),
		BlocksPerSecond: rate(l.BlocksPerSecond, 2000), ReportsPerSecond: rate(l.ReportsPerSecond, 1000),
		BalancesPerSecond: rate(l.BalancesPerSecond, 6000), ProofsPerSecond: rate(l.ProofsPerSecond, 3000),
		UploadBytes: cmp.Or(l.UploadBytes, 64<<20), DownloadBytes: cmp.Or(l.DownloadBytes, 128<<20), Watched: cmp.Or(l.Watched, 4*api.MaxWatched),
	}
}

// lanes give each kind of call its own, so a storm of one leaves the others alone.
type lanes struct {
	lookups, payments, resends, blocks, balances, proofs, reports, postings, feeds, scrapes, probes *lane

	// set are the operator's limits, and onlyFollows is the role that the others' defaults are for.
	set         Limits
	onlyFollows atomic.Bool
	fitting     sync.Mutex
}

func newLanes(set Limits) *lanes {
	l := &lanes{set: set, scrapes: newLane("metrics scrapes", scrapesPerSecond, 4), probes: newLane("health checks", probesPerSecond, 1)}
	l.each(false, func(kind **lane, name string, perSecond, workers int) { *kind = newLane(name, perSecond, workers) })
	return l
}

// each visits the lanes that follow the node's role.
func (l *lanes) each(onlyFollows bool, visit func(kind **lane, name string, perSecond, workers int)) {
	limits := l.set.withDefaults(onlyFollows)
	visit(&l.lookups, "lookups", limits.LookupsPerSecond, 2*limits.Workers)
	visit(&l.payments, "payment posts", limits.PostsPerSecond, limits.Workers)
	visit(&l.resends, "resent payments", unlimited, limits.Workers)
	visit(&l.blocks, "reads of blocks and batches", limits.BlocksPerSecond, limits.Workers)
	visit(&l.balances, "proofs of balances", limits.BalancesPerSecond, limits.Workers)
	visit(&l.proofs, "proofs of payments", limits.ProofsPerSecond, limits.Workers)
	visit(&l.reports, "pages and reports", limits.ReportsPerSecond, limits.Workers)
	visit(&l.postings, "pages of postings", limits.ReportsPerSecond, limits.Workers)
	visit(&l.feeds, "payment events", limits.LookupsPerSecond, limits.Workers)
}

// fit comes before each call, so a follower that gets a seat has a validator's limits at once.
func (l *lanes) fit(onlyFollows bool) {
	if l.onlyFollows.Load() == onlyFollows {
		return
	}
	l.fitting.Lock()
	defer l.fitting.Unlock()
	l.onlyFollows.Store(onlyFollows)
	l.each(onlyFollows, func(kind **lane, _ string, perSecond, workers int) { (*kind).allow(perSecond, workers) })
}

// An APIStatus is the overview's part about the limits in force.
type APIStatus struct {
	Cores int `json:"cores"`
	// PostsPerSecond is 0 if only the cores bound it.
	PostsPerSecond int `json:"posts_per_second,omitempty"`
}

func (l *lanes) apiStatus() APIStatus {
	limits := l.set.withDefaults(l.onlyFollows.Load())
	if limits.PostsPerSecond == unlimited {
		return APIStatus{Cores: limits.Workers}
	}
	return APIStatus{limits.Workers, limits.PostsPerSecond}
}

const (
	// maxPause is the longest that a call is held to keep to a rate. A refusal
	// costs almost as much as a lookup, so only a pause slows a client that never rests.
	maxPause = 500 * time.Millisecond
	// maxQueued is the longest that a call waits for a worker.
	maxQueued = 2 * time.Second
	// maxPatience takes its place at a follower, for a call that will wait as long for a receipt. It holds no more in the
	// queue than it would then, and a crowd that is refused only comes again.
	maxPatience = writeTimeout / 2
	// scrapesPerSecond is low because each scrape of the metrics visits the replica's loop.
	scrapesPerSecond = 40
	probesPerSecond  = 2000
)

// A lane bounds one kind of call, in rate and in how many use a core at once. Sources take turns at both.
type lane struct {
	name string
	// rate is nil if only the workers bound it.
	rate atomic.Pointer[rate.Limiter]
	// pacing lets one call at a time wait for the rate, or one source could book all of it ahead.
	pacing, workers *intake.Turns
}

func newLane(name string, perSecond, workers int) *lane {
	l := &lane{name: name, pacing: intake.NewTurns(1), workers: intake.NewTurns(workers)}
	l.allow(perSecond, workers)
	return l
}

func (l *lane) allow(perSecond, workers int) {
	l.workers.Resize(workers)
	if perSecond == unlimited {
		l.rate.Store(nil)
	} else {
		l.rate.Store(rate.NewLimiter(rate.Limit(perSecond), max(1, perSecond/4)))
	}
}

func (l *lane) pace(ctx context.Context, client intake.Client) error {
	limiter := l.rate.Load()
	if limiter == nil || (!l.pacing.Busy() && limiter.Allow()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxPause)
	defer cancel()
	if l.pacing.Enter(ctx, client) == nil {
		defer l.pacing.Leave()
		if limiter.Wait(ctx) == nil { // it fails at once, if the turn would come after the deadline
			return nil
		}
	}
	return client.Refuse(l.name+" a second", "this node answers at most %.0f %s a second", limiter.Limit(), l.name)
}

func (l *lane) work(ctx context.Context, client intake.Client, f func() error) error {
	return l.workWithin(ctx, client, maxQueued, f)
}

func (l *lane) workWithin(ctx context.Context, client intake.Client, patience time.Duration, f func() error) error {
	if !l.workers.TryEnter() {
		queued, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if l.workers.Enter(queued, client) != nil {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return client.Refuse("workers for "+l.name, "this node has a backlog of %s", l.name)
		}
	}
	defer l.workers.Leave()
	return f()
}
