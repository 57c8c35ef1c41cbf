package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"path/filepath"
	"runtime"

	"harbor.example/kestrel/chain"
	anchorlog "harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/backfill"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/keywatch"
	"harbor.example/kestrel/keys"
)

// The folders under a home's data/.
const (
	storeDir   = "books"
	chainDir   = "chain"
	historyDir = "history"
	indexDir   = "index"
)

const blockSegmentBytes = 4 << 20

func (n *node) dataPath(name string) string { return filepath.Join(n.home.Path(home.DataDir), name) }

// challengeAnchor comes before the ledger is loaded, so that a slow answer costs no more time.
func (n *node) challengeAnchor(ctx context.Context, challenge chain.Hash) *reader {
	client := remote.NewClient(n.home.Config.Anchor.URL, n.home.Identity())
	client.OutlastExpiry() // finality must not stop with a job of renewal
	client.Dated, client.Retired = n.clock.Confirm, n.retired
	n.closers = append(n.closers, func() error { client.Close(); return nil })
	anchor := &reader{anchor: client, genesis: n.home.Genesis, chainID: n.chainID, key: &n.signing.statements, loaded: n.loaded, log: n.log}
	if peers := n.home.Config.Peers; !peers.Hidden {
		anchor.moves = new(chain.Hash)
		if n.signing.lease != nil {
			anchor.address = peers.Dialable()
		}
	}
	anchor.surveyed, anchor.allSurveyed = client.StartSurvey(ctx)
	n.reader = anchor
	n.startChallenging(ctx, challenge)
	return anchor
}

func (n *node) openStore(ctx context.Context) error {
	dir, err := n.metrics.timedFolder(n.dataPath(storeDir))
	if err != nil {
		return err
	}
	room, err := n.measureDisk()
	if err != nil {
		return err
	}
	n.fileBytes = room.FileBytes()
	oldSpans, err := n.placeOldSpans(dir)
	if err != nil {
		return err
	}
	n.store, err = store.Open(dir, n.home.Genesis, func() (io.ReadCloser, error) {
		accounts, err := n.home.OpenAccounts()
		if errors.Is(err, fs.ErrNotExist) && n.home.Config.Storage.Accounts == home.AccountsFile {
			n.log.Warn("the home has no opening balances, so this node needs a snapshot from its peers", "file", n.home.Path(home.AccountsFile))
			return nil, store.ErrNoOpening
		}
		if err == nil {
			// Reading millions of accounts must not hold up a stop.
			context.AfterFunc(ctx, func() { accounts.Close() })
		}
		return accounts, err
	}, store.Options{DeferOpening: true, SegmentBytes: n.fileBytes, OldSpans: oldSpans, OpeningProgress: func(accounts int) error {
		n.log.Info("reading the opening balances", "accounts", accounts)
		return ctx.Err()
	}})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.store.Close)
	for _, repair := range n.store.Repairs() {
		n.log.Warn("repaired the ledger's files", "cause", repair)
	}
	n.pool = pool.New(n.chainID, n.store, pool.DefaultLimit(n.store.HeadRules().MaxBatch), n.home.Genesis.BlockInterval)
	memory := intake.MemoryLimit()
	n.pool.OpenAccountsUntil(func() bool { return httpapi.MemoryStatus{Ledger: n.store.MemoryBytes(), Limit: memory}.Full() })
	return nil
}

func (n *node) openHistory() error {
	dir, err := disk.OS(n.dataPath(historyDir))
	if err != nil {
		return err
	}
	index, err := disk.OS(n.dataPath(indexDir))
	if err != nil {
		return err
	}
	n.history, err = history.Open(history.Config{
		Genesis: n.home.Genesis, Store: n.store, IndexDir: index, Dir: dir,
		Session: mathrand.Uint64(), Now: n.clock.Now, Waited: n.metrics.observeWait,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.history.Close)
	if damage := n.history.Incidents.Damage(); damage != nil {
		n.log.Warn("found damage in the record of resets and evidence; check this machine's disk", "cause", damage)
	}
	return nil
}

func (n *node) startReplica(ctx context.Context, anchor *reader, challenge chain.Hash) error {
	config := &n.home.Config
	data, err := n.metrics.timedFolder(n.dataPath(chainDir))
	if err != nil {
		return err
	}
	links, err := mesh.Start(mesh.Config{
		Key: n.signing.identity, Displaces: n.signing.displaces, ChainID: n.chainID, MaxBatch: chain.LargestReplay(n.home.Genesis.MaxBatch),
		Listener: n.peers, DialFrom: n.dialFrom, Guests: config.Limits.Guests, Congestion: config.Peers.Congestion, Log: n.log,
	})
	if err != nil {
		return err
	}
	n.contact.HeardAnchor() // its silence counts from now
	n.loop = &loop{
		contact: n.contact, mesh: links, anchor: anchor.anchor, history: n.history, pool: n.pool, store: n.store,
		clock: n.clock, host: n.host, hasSigner: n.signing.lease != nil, woken: make(chan struct{}, 1),
	}
	fromPeers := backfill.Config{Anchor: anchor.anchor, Call: n.loop.call, Post: func(f func(*replica.Replica)) { n.loop.post(func() { f(n.loop.replica) }) }}
	n.backfill = backfill.New(fromPeers)
	if n.keeper != nil {
		fromPeers.Archive = n.keeper.Archive
		n.keeper.Others = append(n.keeper.Others, backfill.New(fromPeers))
	}
	n.env = &env{Mesh: links, ctx: ctx, chainID: n.chainID, key: &n.signing.statements, loop: n.loop, peers: config.Peers, lanes: newLanes(),
		anchor: anchor.anchor}
	n.env.lines = n.loop.newLines(n.chainID, &n.signing.statements)
	n.closers = append(n.closers, n.env.stop)

	wiring := replica.Config{
		Genesis: n.home.Genesis, Key: n.home.Key, Verifier: keys.Verifier{}, Challenge: challenge, Seed: mathrand.Uint64(), Boot: links.Boot(),
		Tree: n.treeSettings(links), Cores: runtime.GOMAXPROCS(0), MemoryBytes: intake.MemoryLimit(),
		Relay: config.Anchor.Relay, SnapshotEvery: min(uint64(config.Storage.SnapshotEvery), anchorlog.DefaultPeriod.Batches),
		RetainBytes: int64(config.Storage.Retain), RetainFor: config.Storage.RetainFor.Duration, MayPrune: n.mayPrune, SegmentBytes: min(blockSegmentBytes, n.fileBytes),
		Data: data, Store: n.store, Pool: n.pool, Env: n.env, Observer: n.history.Writer, ObserverNeeds: n.history.Writer.FirstNeeded, Log: n.log,
	}
	if n.keeper != nil {
		wiring.ReadArchive, wiring.Archived = backfill.Answers(n.keeper.Archive), n.keeper.Archive.Unbroken
	}
	wiring.RequireProtocol = func(on release.Protocol) {
		links.Require(on)
		if n.keeper != nil && on >= release.PackedArchiveIndex {
			n.keeper.Archive.AllowPacking()
		}
	}
	n.signing.tell(&wiring)
	n.host.Wrap(&wiring)
	n.verifier = wiring.Verifier
	n.loop.replica, err = replica.Open(wiring, n.loop.clock.Now())
	if err != nil {
		return err
	}

	anchor.loop = n.loop
	log := n.loop.replica.Anchor()
	n.loop.key = keywatch.New(keywatch.Config{Retired: n.retired, HearsPeers: config.Anchor.Relay, Send: links.Send, Broadcast: links.Broadcast}, log.Keys())
	if log.Len() == 0 {
		anchor.surveyed = anchor.allSurveyed
	}
	for _, address := range config.Peers.Seeds {
		n.tasks.Go(func() error { n.findSeed(ctx, address); return nil })
	}
	n.tasks.Go(func() error { <-anchor.surveyed; anchor.follow(ctx); return nil })
	n.tasks.Go(func() error { <-anchor.surveyed; n.env.lines.Run(ctx); return nil })
	n.tasks.Go(func() error { return n.markIfMisled(anchor.watchKey(ctx)) })
	n.tasks.Go(func() error { return explain("the receipt index failed", n.history.Writer.Run(ctx)) })
	n.tasks.Go(func() error { return explain("the node can't safely go on", n.loop.run(ctx)) })
	return nil
}

func explain(what string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", what, err)
}
