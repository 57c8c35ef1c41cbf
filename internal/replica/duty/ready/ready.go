// Package ready drives the machine in ../../startup, which decides whether the node may sign and answer clients.
// It shows that machine the chain, puts its questions to peers and to the anchor, and saves its marks.
package ready

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
	"harbor.example/kestrel/internal/replica/startup"
	"harbor.example/kestrel/internal/replica/upkeep"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store     *store.Store
	Copy      *anchorcopy.Copy
	Feed      *anchorcopy.Feed
	BlockLog  *blocklog.Log
	Signing   *signer.Queue
	Start     *startup.Machine
	Freshness *startup.Freshness
	Peers     *peers.Table
	Net       *network.Network
	Tree      *follow.Tree
	Spread    spread.Machines
	CatchUp   *catchup.Machine
	Ledger    *headstate.Machine
	Upkeep    *upkeep.Machine
	Lanes     *jobs.Gauges

	Height   *height.Current
	Progress *progress.Meter
	Publish  *publish.Publisher

	// Kept is as in remote.Holding.
	Kept func() chain.Height
	// CompletesQuorum is as in startup.View.
	CompletesQuorum func() bool
	// Challenge is as in replica.Config.
	Challenge chain.Hash
	// Request signs a request and sends it to the anchor, and may lose it.
	Request func(anchor.Request)
}

// A Watch runs first and last in each step.
type Watch struct {
	Config
	// AnchorAnswered is when a poll last came back.
	AnchorAnswered chain.Time
	// CutOffs counts the times that the node has found itself cut off.
	CutOffs uint64

	view startup.View
}

// Step steps the machine, and does what that asks for. The chain must be open.
func (w *Watch) Step() {
	out := w.Start.Step(w.View())
	if marks := out.Save; marks != nil {
		w.Signing.Mark(*marks)
	}
	for _, key := range out.Ask {
		w.Peers.Ask(w.Net.Find(key).Peer, out.Question)
	}
	for _, key := range out.Unheard {
		w.Net.Send(key, wire.News{Unheard: true}.Alone())
	}
	for _, need := range out.Needs {
		w.request(need)
	}
	w.Clock.Reached(out.Wake)
}

func (w *Watch) request(need anchor.Need) {
	sent := w.Signing.Record().Name
	if need == anchor.NeedEcho {
		sent = w.Challenge
	}
	if need != anchor.NeedFork {
		w.Freshness.AwaitStart(w.Self, sent)
	}
	w.Request(w.Anchor.Request(need, w.Self, sent, w.Chain.Head().Height))
}

// Conclude comes last in a Step, so that clients are told of a state that agrees with all that it did.
func (w *Watch) Conclude() {
	was := w.State().CutOff
	w.Start.Publish(w.View())
	if w.State().CutOff && !was {
		w.CutOffs++
	}
}

// State is the cheap part of a status, as of the last step.
func (w *Watch) State() startup.State {
	state := w.Start.State()
	state.Ready = state.Ready && !w.Ledger.Borrowed() && w.Store.Loaded() // a loan is ahead of any history that the node has
	state.Ready = state.Ready && !w.Publish.StartedOnUntoldReset()
	return state
}

// Waiting says what keeps the node from being ready or voting, if anything does.
func (w *Watch) Waiting(v *startup.View) string {
	switch {
	case w.Signing.Down():
		return "its signer"
	case !v.Fresh && w.Freshness.Fault() != nil:
		return "the anchor to show the history that this node holds"
	case !v.Fresh:
		return "a fresh answer from the anchor"
	case w.Chain.Bare() && !w.CatchUp.Downloading():
		return "a peer that has a snapshot, since this node has no accounts file"
	case w.CatchUp.Downloading():
		return "a snapshot from peers"
	case w.Start.State().Ready && w.Publish.StartedOnUntoldReset():
		return "a quorum to save the reset"
	default:
		return w.Start.Waiting(v)
	}
}
