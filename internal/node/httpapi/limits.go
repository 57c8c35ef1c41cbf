package httpapi

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/intake"
)

// Limits bound what clients can make a node do. A zero field takes its default.
type Limits struct {
	// Waiters bounds the calls with ?wait=, and Streams the event streams.
	Waiters, Streams int
	// Workers is how many calls of one kind use a core at once.
	Workers int
	// Calls a second, of each kind.
	LookupsPerSecond, PostsPerSecond, BlocksPerSecond, ReportsPerSecond, BalancesPerSecond, ProofsPerSecond int
	// The bytes of all the bodies being received, and of all the large answers being sent.
	UploadBytes, DownloadBytes int64
	// Watched bounds the addresses of all watchlists.
	Watched int64
}

// DefaultLimits leave about half of the machine's cores to voting, whichever kind of call storms.
func DefaultLimits() Limits {
	cores := runtime.GOMAXPROCS(0)
	return Limits{
		Waiters: 50_000, Streams: 2500 * cores, Workers: max(1, cores/2),
		LookupsPerSecond: 5000 * cores, PostsPerSecond: 3000 * cores, BlocksPerSecond: 2000 * cores, ReportsPerSecond: 1000 * cores,
		BalancesPerSecond: 6000 * cores, ProofsPerSecond: 3000 * cores,
		UploadBytes: 64 << 20, DownloadBytes: 128 << 20, Watched: 4 * api.MaxWatched,
	}
}

func (l Limits) withDefaults() Limits {
	d := DefaultLimits()
	return Limits{
		cmp.Or(l.Waiters, d.Waiters), cmp.Or(l.Streams, d.Streams), cmp.Or(l.Workers, d.Workers),
		cmp.Or(l.LookupsPerSecond, d.LookupsPerSecond), cmp.Or(l.PostsPerSecond, d.PostsPerSecond),
		cmp.Or(l.BlocksPerSecond, d.BlocksPerSecond), cmp.Or(l.ReportsPerSecond, d.ReportsPerSecond),
		cmp.Or(l.BalancesPerSecond, d.BalancesPerSecond), cmp.Or(l.ProofsPerSecond, d.ProofsPerSecond),
		cmp.Or(l.UploadBytes, d.UploadBytes), cmp.Or(l.DownloadBytes, d.DownloadBytes), cmp.Or(l.Watched, d.Watched),
	}
}

const (
	// maxPause is the longest that a call is held to keep to a rate. A refusal
	// costs almost as much as a lookup, so only a pause slows a client that never rests.
	maxPause = 500 * time.Millisecond
	// maxQueued is the longest that a call waits for a worker.
	maxQueued = 2 * time.Second
	// scrapesPerSecond is low because each scrape of the metrics visits the replica's loop.
	scrapesPerSecond = 40
	probesPerSecond  = 2000
)

// A lane bounds one kind of call, in rate and in how many use a core at once. Sources take turns at both.
type lane struct {
	name string
	rate *rate.Limiter
	// pacing lets one call at a time wait for the rate, or one source could book all of it ahead.
	pacing, workers *intake.Turns
}

func newLane(name string, perSecond, workers int) *lane {
	return &lane{name, rate.NewLimiter(rate.Limit(perSecond), max(1, perSecond/4)), intake.NewTurns(1), intake.NewTurns(workers)}
}

func (l *lane) pace(ctx context.Context, client intake.Client) error {
	if !l.pacing.Busy() && l.rate.Allow() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxPause)
	defer cancel()
	if l.pacing.Enter(ctx, client) == nil {
		defer l.pacing.Leave()
		if l.rate.Wait(ctx) == nil { // it fails at once, if the turn would come after the deadline
			return nil
		}
	}
	return client.Refuse(l.name+" a second", "this node answers at most %.0f %s a second", l.rate.Limit(), l.name)
}

func (l *lane) work(ctx context.Context, client intake.Client, f func() error) error {
	if !l.workers.TryEnter() {
		queued, cancel := context.WithTimeout(ctx, maxQueued)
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
