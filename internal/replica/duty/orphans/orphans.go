// Package orphans drives the machine in ../../reset, which decides what becomes of the batches that a reset orphans.
// It tells that machine where the node stands, sends its reports, checks peers' certificates, and pulls the headers that it lacks.
package orphans

import (
	"slices"

	"harbor.example/kestrel/chain"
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
	"harbor.example/kestrel/internal/replica/reset/replay"
	"harbor.example/kestrel/internal/replica/startup"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store    *store.Store
	Pool     *pool.Pool
	BlockLog *blocklog.Log
	Start    *startup.Machine
	Peers    *peers.Table
	Net      *network.Network
	CatchUp  *catchup.Machine
	Ledger   *headstate.Machine
	Upkeep   *upkeep.Machine

	Height *height.Current
	Checks *verify.Checks

	// Orphaned is as in publish.Observer.
	Orphaned func([]chain.BatchHeader)
	// Stored takes each batch that has been built and saved.
	Stored func(*chain.Batch)
}

// Orphans is the reset machine, with the requests and jobs that are under way for it.
type Orphans struct {
	Config
	*reset.Machine
	// headers and probes go by the certificate's tip, so that a request outlasts a short answer.
	headers map[chain.BatchRef]*peers.Request
	probes  map[chain.BatchRef]*peers.Request
	// rested is the ledger as it last rested, and instalments are those that have lately been proposed.
	rested         replay.Ledger
	instalments    []*instalment
	intents        intents
	searched       *search
	askedUnheardAt chain.Time
	// disputed says that a voter has given the carry up for ended since this node last proposed one.
	disputed bool
	// untold says that the fork has parted from orphans which the observer may not know of.
	untold bool
}

// StartAfresh readies the reset's state, once the anchor's log is loaded.
func (o *Orphans) StartAfresh() {
	o.Machine = reset.New(reset.Config{
		Self: o.Self, IdlePace: o.IdlePace,
		Anchor: o.Anchor, Batches: knownBatches{o.Chain}, Peers: o.Peers, Latest: o.latestTime,
	}, o.Fork(), o.Now())
}

// EnterFork starts the work for the fork that the node has just switched to.
func (o *Orphans) EnterFork() {
	o.headers, o.instalments, o.intents = nil, nil, intents{}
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
	out := o.Machine.Step(reset.Input{
		Now: o.Now(), Head: o.Chain.Head(), Links: min(len(o.Net.Connected()), o.Height.Set.Len()), Partial: o.Start.LostData(), Borrowing: o.CatchUp.Borrowing(),
		Replay: o.replayInput(),
	})
	o.Clock.Reached(out.Wake)
	o.Pool.NoteReplaying(o.Replay.Busy())
	o.Pool.NoteReviewed(o.Replay.HasReviewedAll())
	o.Pool.NoteUnread(o.unread())
	o.Pool.NoteUnheard(o.unheard())
	if out.Report != nil {
		o.Net.Broadcast(wire.About(out.Report)) // it must not put off the heartbeat, which re-sends votes
	}
	for _, ask := range out.Asks {
		o.Net.Send(ask.To, wire.About(&ask.Want))
	}
	for _, check := range out.Checks {
		o.check(check)
	}
	if out.Read != nil {
		o.read(out.Read)
	}
	if out.Review != nil {
		o.review(out.Review)
	}
	o.makeInstalments()
	o.pullHeaders()
	o.pullProbes()
	if !out.GaveUp.ID.IsZero() {
		o.Log.Warn("the carry timed out", "fork", o.Fork(), "batch", out.GaveUp.ID, "seq", out.GaveUp.Seq)
	}
	if out.Parted > 0 {
		o.Log.Warn("the new fork parted from orphaned batches; replaying their payments", "batches", out.Parted)
		o.untold = true
	}
	o.announceParted()
}

// announceParted gives receipts to what was committed on a loan, and so never announced here. It waits until
// no reset can carry those batches any more, since the observer must get a batch's ancestors first.
func (o *Orphans) announceParted() {
	if final := o.Chain.Final(); o.untold && final.Fork == o.Fork() && !final.Carrying {
		o.untold = false
		o.Orphaned(o.Chain.OffChain(o.Book.Tips(chain.Precommit)))
	}
}

// OwesReceipts reports that this node has committed payments on a fork that has not expired, and has yet to see them carried.
func (o *Orphans) OwesReceipts() bool {
	var tips []chain.BatchRef
	for _, c := range o.Replay.Keeper.Unsettled() {
		if c.Step == chain.Precommit && !o.Book.Expired(c.Header.Fork) {
			tips = append(tips, c.Header.Tip)
		}
	}
	return slices.ContainsFunc(o.Chain.OffChain(tips), func(h chain.BatchHeader) bool { return h.Count > 0 })
}
