package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/duty/admit"
	"harbor.example/kestrel/internal/replica/duty/anchornews"
	"harbor.example/kestrel/internal/replica/duty/courier"
	"harbor.example/kestrel/internal/replica/duty/fetch"
	"harbor.example/kestrel/internal/replica/duty/forks"
	"harbor.example/kestrel/internal/replica/duty/heartbeat"
	"harbor.example/kestrel/internal/replica/duty/judge"
	"harbor.example/kestrel/internal/replica/duty/links"
	"harbor.example/kestrel/internal/replica/duty/mandate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/poll"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/duty/propose"
	"harbor.example/kestrel/internal/replica/duty/prove"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/duty/ready"
	"harbor.example/kestrel/internal/replica/duty/refill"
	"harbor.example/kestrel/internal/replica/duty/serve"
	"harbor.example/kestrel/internal/replica/duty/status"
	"harbor.example/kestrel/internal/replica/duty/verify"
	"harbor.example/kestrel/internal/replica/duty/vote"
	"harbor.example/kestrel/internal/replica/height"
)

// duties are listed from the bottom up: each may call only those before it. Its Config names any call that goes the other way.
type duties struct {
	Height   height.Current
	Permit   permit.Permit
	Checks   verify.Checks
	Orphans  orphans.Orphans
	Progress progress.Meter
	Admit    admit.Gate
	Mandates mandate.Mandates
	Prove    prove.Prover
	Publish  publish.Publisher
	Ready    ready.Watch
	Refill   refill.Filler
	News     anchornews.Relay
	Heart    heartbeat.Heart
	Links    links.Keeper
	Courier  courier.Courier
	Propose  propose.Proposer
	Judge    judge.Judge
	Vote     vote.Voter
	Forks    forks.Switch
	Fetch    fetch.Fetcher
	Serve    serve.Server
	Poll     poll.Poller
	Report   status.Reporter
}

func (r *Replica) joinDuties() {
	cfg := &r.cfg
	r.Height.Config = height.Config{
		Basis: r.basis, Peers: r.Peers, Proposals: r.proposals, Ceding: r.ceding,
		HasDeputies: func() bool { return r.basis.Anchor.Allows(release.Deputies) && r.net.Gatherer.Large() },
	}
	r.Permit.Config = permit.Config{
		Basis: r.basis, Copy: r.anchorLog, Signing: r.signing, Start: r.start, Freshness: r.freshness, Peers: r.Peers, Height: &r.Height,
	}
	r.Permit.Best = map[chain.Fork]chain.Position{}
	r.Checks.Config = verify.Config{Basis: r.basis, Store: cfg.Store, Net: r.net, Tree: r.Tree, Checker: r.checker}
	r.Orphans.Config = orphans.Config{
		Basis: r.basis, Store: cfg.Store, Pool: cfg.Pool, BlockLog: r.blockLog, Start: r.start,
		Peers: r.Peers, Net: r.net, CatchUp: r.catchUp, Ledger: r.ledger, Upkeep: r.Upkeep, Height: &r.Height,
		Checks: &r.Checks, Orphaned: cfg.Observer.Orphaned, Stored: r.markStored,
	}
	r.Progress.Config = progress.Config{
		Basis: r.basis, Peers: r.Peers, Net: r.net, Spread: r.spread, CatchUp: r.catchUp, Ledger: r.ledger, Disk: r.lanes.Disk, Signing: r.signing, Cores: r.backlog,
		Speed: r.lanes.Speed, Height: &r.Height, Orphans: &r.Orphans, Failing: func() bool { return r.Ready.Start.Health().Failing() },
	}
	r.Admit.Config = admit.Config{Basis: r.basis, Peers: r.Peers, Net: r.net, Height: &r.Height, Progress: &r.Progress}
	r.Mandates.Config = mandate.Config{
		Basis: r.basis, Store: cfg.Store, Pool: cfg.Pool, Ledger: r.ledger, Request: r.request,
		Hurries: func() bool { return r.Orphans.Replay.Pauses() }, Pardoned: r.batchesChanged,
	}
	r.Prove.Config = prove.Config{
		Basis: r.basis, BlockLog: r.blockLog, Start: r.start, Freshness: r.freshness, Peers: r.Peers, Net: r.net, Tree: r.Tree,
		Height: &r.Height, Progress: &r.Progress, Admit: &r.Admit, Send: cfg.Env.Prove,
	}
	r.Publish.Config = publish.Config{
		Basis: r.basis, Genesis: cfg.Genesis, Store: cfg.Store, Observer: cfg.Observer, CatchUp: r.catchUp, Ledger: r.ledger,
		Permit: &r.Permit, Orphans: &r.Orphans, Prove: &r.Prove,
	}
	r.Ready.Config = ready.Config{
		Basis: r.basis, Copy: r.anchorLog, Feed: r.feed, Store: cfg.Store, BlockLog: r.blockLog, Signing: r.signing, Start: r.start, Freshness: r.freshness,
		Peers: r.Peers, Net: r.net, Tree: r.Tree, Spread: r.spread, CatchUp: r.catchUp, Ledger: r.ledger, Height: &r.Height,
		Progress: &r.Progress, Publish: &r.Publish, Kept: r.Poll.Kept, Challenge: cfg.Challenge, Request: r.request,
		Upkeep: r.Upkeep, CompletesQuorum: r.completesQuorum, Lanes: r.lanes,
	}
	r.Refill.Config = refill.Config{
		Basis: r.basis, Genesis: cfg.Genesis, Store: cfg.Store, Dir: cfg.Data, BlockLog: r.blockLog, Peers: r.Peers, Upkeep: r.Upkeep,
		Ready: &r.Ready, SnapshotEvery: cfg.SnapshotEvery, Retained: cfg.Observer.Retained,
	}
	r.News.Config = anchornews.Config{
		Basis: r.basis, Feed: r.feed, Sources: r.sources, Freshness: r.freshness, Net: r.net, Sockets: cfg.Env, Relays: cfg.Relay,
	}
	r.Heart.Config = heartbeat.Config{
		Basis: r.basis, Store: cfg.Store, Pool: cfg.Pool, Archive: cfg.archive(), Sources: r.sources, Peers: r.Peers, Net: r.net,
		Tree: r.Tree, Spread: r.spread, Lender: r.lender, Height: &r.Height, Permit: &r.Permit,
		Progress: &r.Progress, Prove: &r.Prove, Hidden: cfg.Tree.Hidden,
	}
	r.Links.Config = links.Config{
		Basis: r.basis, Copy: r.anchorLog, Start: r.start, Net: r.net, Tree: r.Tree, CatchUp: r.catchUp, Height: &r.Height,
		Permit: &r.Permit, Orphans: &r.Orphans, Ready: &r.Ready, Peers: r.Peers, Archived: cfg.Archived,
	}
	r.Courier.Config = courier.Config{
		Basis: r.basis, Store: cfg.Store, Pool: cfg.Pool, Peers: r.Peers, Net: r.net, Tree: r.Tree, Spread: r.spread,
		Checker: r.checker, Ledger: r.ledger, Upkeep: r.Upkeep, Height: &r.Height, Orphans: &r.Orphans, Progress: &r.Progress,
		Mandates: &r.Mandates, Speed: r.lanes.Speed, DirectBytes: cfg.DirectBytes, Stored: r.markStored, Built: r.Propose.ProposeBuilt,
	}
	r.Propose.Config = propose.Config{
		Basis: r.basis, Store: cfg.Store, Pool: cfg.Pool, Signing: r.signing, Peers: r.Peers, Proposals: r.proposals,
		Spread: r.spread, Ledger: r.ledger, Upkeep: r.Upkeep, Height: &r.Height, Orphans: &r.Orphans, Progress: &r.Progress,
		Admit: &r.Admit, Mandates: &r.Mandates, Heart: &r.Heart, Courier: &r.Courier, Stored: r.markStored,
	}
	r.Judge.Config = judge.Config{
		Basis: r.basis, Peers: r.Peers, Spread: r.spread, CatchUp: r.catchUp, Checker: r.checker, Upkeep: r.Upkeep, Ledger: r.ledger, Height: &r.Height,
		Orphans: &r.Orphans, Progress: &r.Progress, Admit: &r.Admit, Mandates: &r.Mandates, Heart: &r.Heart,
	}
	r.Vote.Config = vote.Config{
		Basis: r.basis, BlockLog: r.blockLog, Signing: r.signing, Start: r.start, Freshness: r.freshness,
		Peers: r.Peers, Net: r.net, Tree: r.Tree, Proposals: r.proposals, Spread: r.spread, Height: &r.Height, Permit: &r.Permit,
		Checks: &r.Checks, Orphans: &r.Orphans, Progress: &r.Progress, Admit: &r.Admit, Mandates: &r.Mandates, Heart: &r.Heart,
		Propose: &r.Propose, Judge: &r.Judge, Accuse: cfg.Observer.Equivocated, Request: r.request, Decided: cfg.Observer.Decided,
	}
	r.Forks.Config = forks.Config{
		Basis: r.basis, Genesis: cfg.Genesis, Store: cfg.Store, Copy: r.anchorLog, BlockLog: r.blockLog, Signing: r.signing,
		Start: r.start, Freshness: r.freshness, Net: r.net, Ledger: r.ledger, Height: &r.Height, Permit: &r.Permit,
		Orphans: &r.Orphans, Admit: &r.Admit, Prove: &r.Prove, Publish: &r.Publish, Ready: &r.Ready, Heart: &r.Heart,
		Refill: &r.Refill, Propose: &r.Propose, Vote: &r.Vote, Relays: cfg.Relay,
	}
	r.Fetch.Config = fetch.Config{
		Basis: r.basis, Store: cfg.Store, Archive: cfg.archive(), Copy: r.anchorLog, BlockLog: r.blockLog, Peers: r.Peers, Net: r.net,
		Tree: r.Tree, Spread: r.spread, CatchUp: r.catchUp, Checker: r.checker, Ledger: r.ledger, Upkeep: r.Upkeep, Height: &r.Height,
		Checks: &r.Checks, Orphans: &r.Orphans, Mandates: &r.Mandates, Publish: &r.Publish, Ready: &r.Ready, Links: &r.Links,
		Refill: &r.Refill, Judge: &r.Judge, Vote: &r.Vote, Began: r.basis.Now(), Invalid: r.markInvalid,
	}
	r.Serve.Config = serve.Config{
		Basis: r.basis, Store: cfg.Store, Archive: cfg.archive(), Feed: r.feed, BlockLog: r.blockLog, Peers: r.Peers, Net: r.net,
		Tree: r.Tree, Answers: r.server, Lender: r.lender, Ledger: r.ledger, Upkeep: r.Upkeep, Height: &r.Height, Orphans: &r.Orphans,
		Progress: &r.Progress, Ready: &r.Ready, Heart: &r.Heart, Relays: cfg.Relay,
	}
	r.Poll.Config = poll.Config{
		Basis: r.basis, Copy: r.anchorLog, Feed: r.feed, Sources: r.sources, BlockLog: r.blockLog, Freshness: r.freshness,
		Tree: r.Tree, Signing: r.signing, Permit: &r.Permit, Ready: &r.Ready, Relays: cfg.Relay, Paired: cfg.StandsByFor != chain.Key{}, Acknowledge: r.acknowledge,
	}
	r.Report.Config = status.Config{
		Basis: r.basis, Pool: cfg.Pool, BlockLog: r.blockLog, Signing: r.signing, Start: r.start,
		Freshness: r.freshness, Net: r.net, Tree: r.Tree, Spread: r.spread, Upkeep: r.Upkeep, Height: &r.Height, Permit: &r.Permit,
		Orphans: &r.Orphans, Progress: &r.Progress, Prove: &r.Prove, Publish: &r.Publish, Ready: &r.Ready, Links: &r.Links,
		Vote: &r.Vote, Forks: &r.Forks, Fetch: &r.Fetch, RunsPulled: func() uint64 { return r.runsPulled },
	}
}

func (r *Replica) request(request anchor.Request) {
	r.basis.Key.Later(request.Statement(r.basis.ChainID), func(signature chain.Signature) {
		request.Signature = signature
		r.cfg.Env.Request(request)
	})
}
