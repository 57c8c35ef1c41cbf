// Package node owns a running node's I/O: the sockets, clock and goroutines
// around a replica, and the wiring of its store, pool, history and API. It decides nothing.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/backfill"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/logqueue"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/duty/refill"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/wallclock"
)

// A node is the parts of one process. They are filled in from the top down.
type node struct {
	home     *home.Node
	chainID  chain.Hash
	clock    *wallclock.Clock
	host     Host
	verifier chain.Verifier
	retired  *remote.Retirements
	log      *slog.Logger
	// tasks run until the first of them fails or the node is told to stop.
	tasks        *errgroup.Group
	loaded       chan struct{}
	metrics      *metricSet
	front        *front
	contact      *httpapi.Contact
	signing      signing
	reader       *reader
	gate         intake.Gate
	certificate  func() intake.Certificate
	refusedFiles func() error
	// A hidden node has no listener for peers, and only an address to dial from.
	peers    net.Listener
	dialFrom net.Addr
	// fileBytes suits the size of the disk.
	fileBytes int64

	store    *store.Store
	pool     *pool.Pool
	history  *history.History
	keeper   *archive.Keeper
	sources  []*archive.Remote
	backfill *backfill.Source
	env      *env
	loop     *loop
	api      httpapi.API

	// closers run last to first, once every task has ended.
	closers []func() error
}

// Run runs the node of a home until ctx ends, and then returns nil. Any error means that it had to stop.
func Run(ctx context.Context, h *home.Node) error { return RunIn(ctx, h, alone{}) }

func runOn(ctx context.Context, h *home.Node, clock *wallclock.Clock, host Host) error {
	log, flush := logqueue.Open(os.Stderr, h.Config.Log.Logger)
	defer flush()
	retired := &remote.Retirements{Published: h.Config.Anchor.Key}
	for {
		switch err := runOnce(ctx, h, clock, host, retired, log); {
		case errors.Is(err, errMisled):
			log.Error("starting afresh; take any stolen or forgotten member out of anchor.url", "cause", err)
		case errors.Is(err, wallclock.ErrAhead):
			log.Warn("starting afresh on an earlier time; check this machine's clock and the anchor's", "cause", err)
			clock.Rewind()
		case errors.Is(err, anchorcopy.ErrWaived):
			log.Warn("starting afresh", "cause", anchorcopy.ErrWaived)
		case errors.Is(err, signer.ErrStale):
			log.Warn("starting afresh", "cause", signer.ErrStale)
		case errors.Is(err, refill.ErrRefilled):
			log.Warn("starting afresh", "cause", refill.ErrRefilled)
		case errors.Is(err, errBatchLeftOut), errors.Is(err, errIndexDamaged):
			log.Error("starting afresh; check this machine's disk", "cause", err)
			if wait.For(ctx, restAfterFailure) != nil {
				return nil
			}
		case disk.IsFull(err):
			// Any program can take room between a measure and a write. Only a start knows what a failed write has left, and it waits for room.
			log.Error("starting afresh, since the disk had no room for a write", "cause", err)
			if wait.For(ctx, restAfterFailure) != nil {
				return nil
			}
		default:
			return err
		}
	}
}

func runOnce(ctx context.Context, h *home.Node, clock *wallclock.Clock, host Host, retired *remote.Retirements, log *slog.Logger) error {
	n := &node{home: h, chainID: h.Genesis.ChainID(), clock: clock, host: host, retired: retired, log: log,
		loaded: make(chan struct{}), metrics: newMetricSet(), contact: httpapi.NewContact()}
	tasks, running := errgroup.WithContext(ctx)
	n.tasks = tasks
	tasks.Go(func() error {
		if err := n.start(running); err != nil && ctx.Err() == nil {
			return h.BlameGenesis(err)
		}
		return nil
	})
	err := n.leaveOutDamage(tasks.Wait())
	for i := len(n.closers) - 1; i >= 0; i-- {
		if failure := n.closers[i](); err == nil {
			err = failure
		}
	}
	if err == nil {
		n.log.Info("node stopped")
	}
	return err
}

func (n *node) start(ctx context.Context) error {
	began := time.Now()
	lock, err := n.home.Lock(n.home.Config.Storage.Accounts)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock.Close)
	signerLock, err := n.home.LockSigner()
	if err != nil {
		return err
	}
	n.closers = append(n.closers, signerLock.Close)
	if err := n.setAside(); err != nil {
		return fmt.Errorf("set a false history aside: %w", err)
	}
	if err := n.listen(ctx); err != nil {
		return err
	}
	if err := n.openSigning(ctx); err != nil {
		return err
	}
	challenge := newChallenge()
	anchor := n.challengeAnchor(ctx, challenge)
	n.tasks.Go(func() error { paceCollector(ctx, n.loaded); return nil })
	n.tasks.Go(func() error { limitHeap(ctx, intake.MemoryLimit()); return nil })
	if err := n.openStore(ctx); err != nil {
		return fmt.Errorf("open the ledger in %s: %w", n.dataPath(storeDir), err)
	}
	if err := n.openArchive(ctx); err != nil {
		return fmt.Errorf("open the archive in %s: %w", n.home.Path(home.ArchiveDir), err)
	}
	if err := n.makeRoom(ctx, n.measureDisk, n.mayBeOwed); err != nil {
		return fmt.Errorf("make room in %s: %w", n.dataPath(storeDir), err)
	}
	if err := n.openHistory(); err != nil {
		return fmt.Errorf("open the history in %s, with its index in %s: %w", n.dataPath(historyDir), n.dataPath(indexDir), err)
	}
	if err := n.startReplica(ctx, anchor, challenge); err != nil {
		return fmt.Errorf("start from %s: %w", n.home.Dir, err)
	}
	if err := n.home.RememberGenesis(); err != nil {
		return err
	}
	n.tasks.Go(func() error { return n.mendBatches(ctx) })
	n.tasks.Go(func() error { return n.watchIndex(ctx) })
	n.tasks.Go(func() error { n.gate.Follow(ctx, registry{n}); return nil })
	n.tasks.Go(func() error { return n.watchDisk(ctx) })
	door := &opened{stepped: n.loop.lastPass, renew: n.loop.pass}
	api := httpapi.New(ctx, httpapi.Config{
		Key: n.home.Identity(), Name: nameOf(n.home.Key, n.chainID), DataDir: n.home.Path(home.DataDir), MemoryLimit: intake.MemoryLimit(), Certificate: n.certificate, RefusedFiles: n.refusedFiles,
		Genesis: n.home.Genesis, Store: n.store, Pool: n.pool, History: n.history, Verifier: n.verifier,
		Now: n.clock.Now, Wake: n.loop.wake, Metrics: n.metrics.handler(), Observe: n.metrics.observeRequest,
		Limits:   apiLimits(n.home.Config.Limits),
		Sentries: n.home.Config.Peers.Sentries(), Accounts: n.home.OpenAccounts, Keeper: n.keeper, Contact: n.loop.contact, Log: n.log,
		AnchorURL: n.home.Config.Anchor.URL, AnchorGroup: anchor.anchor.Group, Leased: door.leased,
		OnLoop: func(ctx context.Context, f func(httpapi.Replica)) error {
			return n.loop.call(ctx, func(r *replica.Replica) { f(&r.Report) })
		},
	})
	n.keepArchive(ctx, api.Recent)
	n.tasks.Go(func() error { return n.scrubSpans(ctx) })
	n.tasks.Go(func() error { return n.mendSpans(ctx) })
	n.tasks.Go(func() error { api.WatchUptimes(ctx); return nil })
	n.api = api
	close(n.loaded)
	door.api = api
	n.front.opened.Store(door)
	n.log.Info("node loaded", "took", time.Since(began).Round(time.Millisecond))
	debug.FreeOSMemory()
	return nil
}
