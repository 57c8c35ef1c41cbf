package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/archives"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/cede"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/duty/courier"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/proposals"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/startup"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// machines own the node's state. The node reaches the exported ones itself.
type machines struct {
	key key
	// Only jobs on the Durable lane write to these two, and to the signing record.
	anchorLog *anchorcopy.Copy
	blockLog  *blocklog.Log

	signing   *signer.Queue
	feed      *anchorcopy.Feed
	sources   *anchorcopy.Sources
	start     *startup.Machine
	freshness *startup.Freshness
	proposals *proposals.Table
	ceding    *cede.Machine

	Peers   *peers.Table
	Tree    *follow.Tree
	net     *network.Network
	spread  spread.Machines
	catchUp *catchup.Machine
	server  *catchup.Server
	lender  *catchup.Lender

	checker *checker.Checker
	ledger  *headstate.Machine
	Upkeep  *upkeep.Machine
	lanes   *jobs.Gauges
	backlog *jobs.Backlog

	archives *archives.Marks
}

// openMachines hands some machines the methods of duties, which must not be called before joinDuties.
func (r *Replica) openMachines() (err error) {
	backlog, start := jobs.NewBacklog(r.basis.Clock, r.cfg.Env.Run)
	r.backlog = backlog
	r.lanes, r.basis.Jobs = jobs.NewGauges(r.basis.Clock, start)
	if lease := r.cfg.Lease; lease != nil {
		r.key.set(lease.Statements(r.basis.Jobs))
	} else {
		r.key.set(statement.Local(r.cfg.Key))
	}
	r.basis.Key, r.basis.Self = &r.key, r.key.Public()
	r.anchorLog, err = anchorcopy.Open(r.cfg.Genesis, r.basis.Verifier, r.cfg.Data, r.cfg.SegmentBytes)
	if err != nil {
		return err
	}
	for _, damage := range r.anchorLog.Damage() {
		r.basis.Log.Warn("found damage in the copy of the anchor's log; check this machine's disk", "cause", damage)
	}
	r.basis.Anchor = r.anchorLog.Log()
	r.blockLog = blocklog.New(blocklog.Config{
		ChainID: r.basis.ChainID, Dir: r.cfg.Data, SegmentBytes: r.cfg.SegmentBytes, Jobs: r.basis.Jobs, Chain: r.basis.Chain, Now: r.borneOutTime,
		Log: r.basis.Log,
	})
	r.openFeed()
	r.openTransfers()
	if err := r.checker.Resume(r.cfg.Store.Stored); err != nil {
		return errors.Join(err, r.anchorLog.Close())
	}
	r.sources = anchorcopy.NewSources(r.basis.Clock, r.Peers, r.cfg.Seed)
	r.openProposals()
	r.openLedger()
	r.openArchives()
	r.openUpkeep()
	if err := r.openSigner(); err != nil {
		return err
	}
	r.openStartUp()
	return nil
}

func (r *Replica) openSigner() (err error) {
	var own *signer.Signer
	if r.cfg.Lease != nil {
		own = r.cfg.Lease.Copy()
	} else {
		own, err = signer.Open(r.cfg.SignerDir, r.cfg.Memory, r.basis.ChainID, r.cfg.Key)
	}
	if err != nil {
		return err
	}
	r.signing = signer.NewQueue(signer.QueueConfig{
		Signer: own, Lease: r.cfg.Lease, Jobs: r.basis.Jobs, Start: r.cfg.Env.Run, Clock: r.basis.Clock, Log: r.basis.Log, Fork: r.basis.Fork,
		Sight: r.sight,
	})
	return nil
}

func (r *Replica) sight() *signer.Sight {
	if !r.basis.Anchor.Allows(release.Horizons) {
		return nil
	}
	return signer.SightOf(r.basis.Anchor, r.basis.Chain.HeadCert())
}

func (r *Replica) borneOutTime() chain.Time {
	if !r.freshness.Fresh() {
		return 0
	}
	return r.basis.Now()
}

func (r *Replica) openFeed() {
	r.feed = anchorcopy.NewFeed(anchorcopy.FeedConfig{
		Copy: r.anchorLog, Clock: r.basis.Clock, Jobs: r.basis.Jobs, Log: r.basis.Log, RetainBytes: r.cfg.RetainBytes,
		RetainFor: r.cfg.RetainFor, Archive: r.cfg.archive().Kept(),
		AllAnchored: func() bool { return !r.blockLog.IsOpen() || r.basis.Chain.Head() == r.basis.Anchor.Checkpoint() },
		Newest:      func() uint64 { return max(r.basis.Chain.Published().Tip.Seq, r.cfg.Store.Base().Tip.Seq) },
		Extended:    func() { r.noteHoldings(); r.Forks.FollowAnchor() }, Skipped: r.Forks.SkipToAnchor, Switched: r.cfg.RequireProtocol,
		Acknowledge: r.acknowledge,
	})
}

func (r *Replica) openTransfers() {
	r.Peers = peers.New(r.basis.Self, r.basis.Clock, r.cfg.Seed)
	r.catchUp = catchup.New(catchup.Config{
		Clock: r.basis.Clock, Peers: r.Peers, Chain: r.basis.Chain, Anchor: r.basis.Anchor,
		MayOwe: func(seq uint64) bool { return r.checker.MayOwe(seq) },
		Relay:  r.cfg.Relay, SnapshotEvery: r.cfg.SnapshotEvery, Log: r.basis.Log,
		NewSnapshot: func(block chain.Header) catchup.Snapshot {
			return r.cfg.Store.NewDownload(block, r.basis.Anchor.Anchored()...).WithRoom(r.Upkeep.UntilFull())
		},
	})
	r.lender = catchup.NewLender(r.basis.Clock)
	r.openSpreading()
	r.openChecker()
	r.openNetwork()
	r.openTree()
	r.server = catchup.NewServer(catchup.ServerConfig{
		Clock: r.basis.Clock, Jobs: r.basis.Jobs, Peers: r.Peers, Chain: r.basis.Chain, Store: r.cfg.Store, Log: r.basis.Log, Send: r.net.Send,
	})
}

func (r *Replica) openSpreading() {
	r.spread = spread.New(spread.Config{
		Genesis: r.cfg.Genesis, ChainID: r.basis.ChainID, Self: r.voter(), Key: r.basis.Key, Verifier: r.basis.Verifier,
		Clock: r.basis.Clock, Peers: r.Peers, Chain: r.basis.Chain, Turns: courier.Turns{Current: &r.Height, Progress: &r.Progress},
		Pool: r.cfg.Pool, Packer: r.cfg.Store, Cores: r.cfg.Cores, DirectBytes: r.cfg.DirectBytes, AlwaysBusy: r.cfg.AlwaysBusy, Log: r.basis.Log,
		Allows: r.basis.Anchor.Allows,
	}, r.catchUp)
}

func (r *Replica) openChecker() {
	r.checker = checker.New(checker.Config{
		ChainID: r.basis.ChainID, Lot: spread.Lot, Cores: r.cfg.Cores, Verifier: r.basis.Verifier,
		Jobs: r.basis.Jobs, Chain: r.basis.Chain, Log: r.basis.Log,
		Old: r.catchUp.Backlog, Expected: r.spread.Receiver.Expects, Refetch: r.catchUp.WrongBody, Invalid: r.markInvalid,
		Wanted: r.Fetch.Wants, OrphansPress: func() bool { return r.Orphans.Replay.RunsShort() },
		Hastens: r.catchUp.Hastens, Read: r.cfg.Store.Batch, Dir: r.cfg.Data,
	})
}

func (r *Replica) openNetwork() {
	r.net = network.New(network.Config{
		ChainID: r.basis.ChainID, Key: r.basis.Key, Verifier: r.basis.Verifier, GatherFrom: r.cfg.GatherFrom, Boot: r.cfg.Boot,
		Links: r.cfg.Env, Clock: r.basis.Clock, Table: r.Peers, Jobs: r.basis.Jobs, Log: r.basis.Log,
		SetAt: r.basis.Anchor.SetAt, LeaversSince: r.basis.Anchor.LeaversSince, Deliver: r.deliver,
		Round: func() network.Round {
			return network.Round{
				Set: r.Height.Set, Height: r.Height.Number, Number: r.Height.Round(), Began: max(r.Height.Due, r.Height.RoundBegan),
				OpensFork: r.Height.Rounds == nil || (r.basis.Carrying() && r.Height.Number == r.basis.ForkBlock().Height+1),
			}
		},
		Allows: r.basis.Anchor.Allows, Status: r.Heart.Status,
		Greet: func(p *network.Peer) {
			r.net.Send(p.Key, r.Heart.News().Alone())
			r.Ready.Greet(p)
			r.Vote.TellAccused(p.Key)
		},
		Resend: r.Heart.Beat, Count: r.Vote.OnVotes,
		Accuse: func(voter chain.Key, first, second chain.Vote) {
			r.Height.Evidence.Accuse(r.basis.Self, voter, first, second)
		},
	})
}

func (r *Replica) openTree() {
	r.Tree = follow.New(follow.Config{
		Settings: r.cfg.Tree, ChainID: r.basis.ChainID, MaxBatch: r.cfg.Store.LargestBatch, Key: r.basis.Key, Verifier: r.basis.Verifier,
		Clock: r.basis.Clock, Jobs: r.basis.Jobs, Peers: r.Peers, Pool: r.cfg.Pool, Packer: r.cfg.Store, Node: branch{r}, Log: r.basis.Log,
	})
}

func (r *Replica) openProposals() {
	r.ceding = cede.New(cede.Config{Clock: r.basis.Clock, QuorumTrip: r.net.Gatherer.QuorumTrip, Takes: r.Progress.TurnTakes})
	r.proposals = proposals.New(proposals.Config{
		ChainID: r.basis.ChainID, Self: r.voter(), Verifier: r.basis.Verifier, Log: r.basis.Log,
		CheckNext: r.basis.CheckNext, Orphan: r.Orphans.LearnProposed, Verify: r.Checks.Certificate, Proposer: r.Height.ProposerAfter, Expect: r.expectBatch,
		WantsOrphan: r.Orphans.WantsProposed,
		Complain:    func(proposer chain.Key, err error) { r.net.Complain(r.net.Peer(proposer), err) },
		View: func() proposals.View {
			return proposals.View{Fork: r.basis.Fork(), Head: r.basis.Chain.Head(), Round: r.Height.Round(), Evidence: r.Height.Evidence}
		},
	})
}

func (r *Replica) openLedger() {
	r.ledger = headstate.New(headstate.Config{
		Jobs: r.basis.Jobs, Chain: r.basis.Chain, Store: r.cfg.Store, Log: r.basis.Log, Stored: r.markStored, Invalid: r.markInvalid,
		Settle: r.Courier.Settle, Speed: r.lanes.Speed,
		LoanChanged: func() {
			r.catchUp.Retrace()
			r.Orphans.CarryChanged()
		},
	})
}

func (r *Replica) openArchives() {
	r.archives = archives.Open(archives.Config{
		ChainID: r.basis.ChainID, Key: r.basis.Key, Verifier: r.basis.Verifier, Clock: r.basis.Clock, Jobs: r.basis.Jobs, Dir: r.cfg.Data, Log: r.basis.Log,
		Kept: func() (after, through uint64) { return r.basis.Chain.Oldest().Tip.Seq, r.basis.Chain.Head().Tip.Seq },
		Tell: r.net.SendToLinks, Own: r.cfg.Archived,
	})
}

func (r *Replica) openUpkeep() {
	r.Upkeep = upkeep.New(upkeep.Config{
		SnapshotEvery: r.cfg.SnapshotEvery, RetainBytes: r.cfg.RetainBytes, RetainFor: r.cfg.RetainFor, MayPrune: r.cfg.firstNeeded, Archived: r.archives.Least,
		Clock: r.basis.Clock, Jobs: r.basis.Jobs, Chain: r.basis.Chain, Anchor: r.basis.Anchor, Store: r.cfg.Store, Log: r.basis.Log,
		BlockInterval: r.basis.BlockInterval, Began: r.cfg.Genesis.Time, Memory: r.cfg.MemoryBytes, ProofSaved: r.anchorLog.ProofSaved, Unchecked: r.checker.HoldsBack,
		Spared:       func() map[chain.Hash]bool { return r.Orphans.Replay.Keeper.Spared() },
		SettledAfter: func(height chain.Height) map[chain.Hash]bool { return r.Orphans.Replay.Keeper.SettledAfter(height) },
		Listed:       func() (map[chain.Hash]bool, bool) { return r.Orphans.Replay.Keeper.Listed() },
		Freeze:       r.ledger.Freeze, Pause: r.cfg.Pool.Pause, Finalized: r.cfg.Observer.Finalized,
		Pruned: func(through chain.Header) {
			r.cfg.Observer.Pruned(through)
			r.Refill.StartAfter(through)
			r.catchUp.Retrace()
			if !r.Orphans.Replay.Keeper.KeepsOrphans() {
				r.feed.Forget(min(through.Height, anchor.SpanAbove(r.Height.Number))) // the turns need the span's registrations
			}
		},
		DropBlocks: func(firstKept uint32) { r.blockLog.DropBefore(firstKept, r.Orphans.Replay.Keeper.Unsettled()) },
	})
}

func (r *Replica) openStartUp() {
	r.freshness = startup.NewFreshness(r.basis.Anchor, r.basis.Verifier, r.cfg.Challenge)
	r.start = startup.New(r.startUpConfig(), r.signing.Record())
	if foreign := r.signing.Signer.Foreign(); foreign != nil {
		r.basis.Log.Error("found a foreign signing record", "cause", foreign)
	}
}

func (r *Replica) startUpConfig() startup.Config {
	return startup.Config{
		ChainID: r.basis.ChainID, Self: r.basis.Self, Verifier: r.basis.Verifier, Challenge: r.cfg.Challenge,
		BlockInterval: r.basis.BlockInterval, Epoch: r.basis.Anchor.EpochLength, Log: r.basis.Log, Rebooted: r.signing.Signer.Rebooted(),
		Leased: r.cfg.Lease != nil, SignerDown: r.signing.Down, Confirmed: r.signing.Confirmed,
		SetAt: r.basis.Anchor.SetAt, SettledAt: r.basis.SettledAt, Linked: r.Ready.Surveyed, Unstarted: r.basis.Unstarted,
		Closing:     r.basis.Anchor.Closing,
		Listed:      func() chain.Hash { return r.basis.Anchor.ListedRecord(r.basis.Self) },
		AwaitsStart: func(record chain.Hash) bool { return r.basis.Anchor.AwaitsStart(r.basis.Self, record) },
		SavedStart:  func(key chain.Key) chain.Hash { return r.anchorLog.SavedStart(key, r.signing.MayAcknowledge()) },
	}
}
