// Package orphans drives the machine in ../../reset, which decides what becomes of the batches that a reset orphans.
// It tells that machine where the node stands, sends its reports, checks peers' certificates, and pulls the headers that it lacks.
package orphans

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/duty/verify"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset"
	"harbor.example/kestrel/internal/replica/reset/fallback"
	"harbor.example/kestrel/internal/replica/startup"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Genesis   *chain.Genesis
	Store     *store.Store
	Pool      *pool.Pool
	BlockLog  *blocklog.Log
	Start     *startup.Machine
	Freshness *startup.Freshness
	Peers     *peers.Table
	Net       *network.Network
	CatchUp   *catchup.Machine
	Ledger    *headstate.Machine
	Upkeep    *upkeep.Machine

	Height *height.Current
	Checks *verify.Checks

	// Orphaned is as in publish.Observer.
	Orphaned func([]chain.BatchHeader)
}

// Orphans is the reset machine, with the requests and jobs that are under way for it.
type Orphans struct {
	Config
	*reset.Machine
	// headers and probes go by the certificate's tip, so that a request outlasts a short answer.
	headers map[chain.BatchRef]*peers.Request
	probes  map[chain.BatchRef]*peers.Request
	worker  *fallback.Worker
	// disputed says that a voter has given the carry up for ended since this node last proposed one.
	disputed bool
	// untold says that the fork has parted from orphans which the observer may not know of.
	untold bool
}

// StartAfresh readies the reset's state, once the anchor's log is loaded.
func (o *Orphans) StartAfresh() {
	o.Machine = reset.New(reset.Config{
		Self: o.Self, MaxBatch: o.Genesis.MaxBatch, IdlePace: o.IdlePace,
		Anchor: o.Anchor, Batches: knownBatches{o.Chain}, Peers: o.Peers, Latest: o.latestTime,
		Owes: func(orphan chain.Hash) bool { _, open := o.Pool.OwedOf(orphan); return open },
	}, o.Fork(), o.Now())
	o.worker = fallback.NewWorker(fallback.WorkerConfig{
		ChainID: o.ChainID, Jobs: o.Jobs, Pool: o.Pool, Read: o.Store.Batch, Yielded: o.Store.Yielded,
		ForkOf: o.Fallback.ForkOf, Fed: o.Fallback.Fed, Shelved: o.Fallback.Shelved,
	}, o.Fork())
}

// EnterFork starts the work for the fork that the node has just switched to.
func (o *Orphans) EnterFork() {
	o.headers = nil
	o.Open(o.Fork(), o.Now())
}

func (o *Orphans) latestTime() chain.Time {
	if !o.BlockLog.IsOpen() {
		return 0
	}
	return o.BlockLog.Latest()
}

// Reach returns the head, unless a full disk has left the node at an earlier block that is past the carry. It must
// then find out there which of its orphans are still owed, since they may be what fills the disk.
func (o *Orphans) Reach() chain.Header {
	if last := o.Chain.Published(); o.Upkeep.Disk().Full && !o.Ledger.Borrowed() && last.Fork == o.Fork() && !last.Carrying && !o.Chain.Holds(o.Chain.Head().Tip) {
		return last
	}
	return o.Chain.Head()
}

// Step steps the reset machine, and does what that asks for.
func (o *Orphans) Step() {
	reach := o.Reach()
	published := o.Chain.Published() == reach
	out := o.Machine.Step(reset.Input{
		Now: o.Now(), Head: o.Chain.Head(), Links: min(len(o.Net.Connected()), o.Height.Set.Len()), Partial: o.Start.LostData(), Borrowing: o.CatchUp.Borrowing(),
		Fallback: fallback.Input{
			Final: o.Chain.Final(), Oldest: o.Chain.Oldest().Tip.Seq, Settled: o.Store.Settled(), Full: o.Upkeep.Disk().Full, Borrowed: o.Ledger.Borrowed(),
			Published: published, Level: published && o.Ledger.RestsAt(reach.Tip) && o.Freshness.Fresh(), OutOfReach: o.Chain.Head().Height - reach.Height,
			Owed: o.Pool.Owed(), Closed: o.Pool.OwedClosed(), Blocked: o.Pool.OwedBlocked(), Early: o.Pool.OwedEarly(),
		},
	})
	o.Clock.Reached(out.Wake)
	o.Pool.NoteAllRead(o.Fallback.HasFedAll())
	o.Pool.AllowYielding(o.mayYield())
	if out.Report != nil {
		o.Net.Broadcast(wire.About(out.Report)) // it must not put off the heartbeat, which re-sends votes
	}
	for _, ask := range out.Asks {
		o.Net.Send(ask.To, wire.About(&ask.Want))
	}
	for _, check := range out.Checks {
		o.check(check)
	}
	if out.Afresh {
		o.worker.Open(o.Fork(), o.Now())
	}
	if len(out.Feed) > 0 {
		o.worker.Feed(o.Now(), out.Feed)
	}
	if len(out.Reserve) > 0 {
		o.worker.Reserve(o.Now(), out.Reserve)
	}
	if out.Shelve {
		o.worker.Shelve(o.Now())
	}
	o.pullHeaders()
	o.pullProbes()
	if !out.GaveUp.ID.IsZero() {
		o.Log.Warn("the carry timed out", "fork", o.Fork(), "batch", out.GaveUp.ID, "seq", out.GaveUp.Seq)
	}
	if out.Parted > 0 {
		o.Log.Warn("the new fork parted from orphaned batches; re-including their payments", "batches", out.Parted)
		o.untold = true
	}
	o.announceParted()
}

// mayYield reports that a covered payment may fail in a fresh batch. Only the fallback has a reason for that.
func (o *Orphans) mayYield() bool {
	return o.Anchor.Allows(release.Yielding) && o.Fork() > 0 && !o.Book.Expired(o.Fork()-1)
}

// YieldsNeedlessly reports that a covered payment fails in a fresh batch, though no payment can be owed.
func (o *Orphans) YieldsNeedlessly(batch chain.BatchRef) bool {
	return !o.mayYield() && len(o.Store.Yielded(batch)) > 0
}

// announceParted gives receipts to what was committed on a loan, and so never announced here. It waits until
// no reset can carry those batches any more, since the observer must get a batch's ancestors first.
func (o *Orphans) announceParted() {
	if final := o.Chain.Final(); o.untold && final.Fork == o.Fork() && !final.Carrying {
		o.untold = false
		o.Orphaned(o.Chain.OffChain(o.Book.Tips(chain.Precommit)))
	}
}

// Stored takes a batch that has just been stored, so that Compare need not read it back.
func (o *Orphans) Stored(whole *chain.Batch) {
	o.Fallback.Stored(whole)
	if !o.Fallback.Demands().Active {
		whole = nil
	}
	o.worker.Stored(whole)
}

// Compare sets a proposed batch against the payments that are owed. It reports false until the answer is there.
func (o *Orphans) Compare(batch chain.BatchRef) (fallback.Comparison, bool) {
	return o.worker.Compare(batch, o.ledgerAtTip())
}

// ledgerAtTip reports that the pool has been pruned of all that the head settles, and of nothing else.
func (o *Orphans) ledgerAtTip() bool {
	return o.Chain.Published() == o.Chain.Head() && o.Ledger.RestsAt(o.Chain.Head().Tip)
}
