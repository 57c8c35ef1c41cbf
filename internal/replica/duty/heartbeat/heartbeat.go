// Package heartbeat tells peers how far this node has got. It puts the status together, decides when one is worth a message
// of its own, and measures round trips while blocks are late.
package heartbeat

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/duty/permit"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/duty/prove"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store   *store.Store
	Pool    *pool.Pool
	Archive basis.Archive
	Sources *anchorcopy.Sources
	Peers   *peers.Table
	Net     *network.Network
	Sockets network.Links
	Tree    *follow.Tree
	Spread  spread.Machines
	Lender  *catchup.Lender

	Height   *height.Current
	Permit   *permit.Permit
	Progress *progress.Meter
	Prove    *prove.Prover

	// Hidden says that the node links only to its sentries.
	Hidden bool
}

// A Heart knows what it last told the peers.
type Heart struct {
	Config
	told   wire.Status
	toldAt chain.Time
	pings  pings
	// proposes is the last height at which it has shown itself as a coming proposer.
	proposes chain.Height
}

const (
	// A quiet heartbeat is a little slower than blocks, so votes usually stand in for it.
	quietHeartbeat   = 1200 * time.Millisecond
	stalledHeartbeat = 500 * time.Millisecond
	newsHeartbeat    = 100 * time.Millisecond
	// heartbeatGap slows the two above in a large set, where heartbeats would feed the stall.
	heartbeatGap = 2500 * time.Microsecond
)

// Stalled reports that the block is late.
func (b *Heart) Stalled() bool { return b.Clock.Reached(b.Height.Due.Add(stalledHeartbeat)) }

// Step sends what is due.
func (b *Heart) Step(stalled bool) {
	b.ping()
	b.showProposer()
	if b.Clock.Every(&b.toldAt, min(b.period(stalled), quietHeartbeat)) {
		b.Beat()
	}
}

func (b *Heart) period(stalled bool) time.Duration {
	switch {
	case b.told.SavedReset.IsZero() && !b.Permit.SavedReset().IsZero():
		return 0 // the fork block waits for this
	case b.hasNews():
		return b.Peers.Paced(b.Height.Set, newsHeartbeat, heartbeatGap/4)
	case b.Permit.Voting() && stalled && !b.draftsBacklog():
		return b.Peers.Paced(b.Height.Set, stalledHeartbeat, heartbeatGap)
	case !b.Tree.Challenge().IsZero():
		return b.Peers.Paced(b.Height.Set, follow.AskEvery, follow.AskGap)
	}
	return quietHeartbeat
}

// hasNews reports a change that peers would act on.
func (b *Heart) hasNews() bool {
	told := &b.told
	return told.Voting != b.Permit.FreeToSign() || told.SitsOut != b.Permit.AwaitsFork() || told.Replaying != b.Progress.Replaying() || told.Fork != b.Fork() || (b.Carrying() && told.Held != b.Progress.Held()) ||
		told.Custody != b.Prove.Custody() && b.Prove.Custody() != nil || told.InTree == b.Tree.InMesh() || told.Slow != b.Peers.SaysSlow(b.Self) || !told.Cancelling && b.Spread.Owner.Cancelling() ||
		told.VoidsMayWait && !told.Spreads && b.Spread.Owner.Spreads() || told.Swamped != b.Peers.Swamped(b.Self)
}

// draftsBacklog reports that the block is late only because it is large. No vote of this node's can have been lost yet.
func (b *Heart) draftsBacklog() bool {
	h := b.Height.State
	return b.Spread.Runs.Lagging() && len(h.Mine) == 0 && b.Spread.Receiver.Streaming(b.Height.ProposerOf(h.Round()))
}

// showProposer goes round a large set's collectors. If hostile ones have lost its last few votes, voters would take it for gone.
// It does so a height ahead too, since a voter that enters an overdue height first would not wait for the word.
func (b *Heart) showProposer() {
	if b.proposes == b.Height.Number || !b.Net.InLargeSet() {
		return
	}
	if b.Height.ProposerOf(0) == b.Self || b.Height.RotaAt(b.Height.Number+1).Proposer(0) == b.Self {
		b.proposes = b.Height.Number
		b.Sockets.Broadcast(b.News().Alone())
	}
}

// News repeats this height's latest votes, since a link may have lost them.
func (b *Heart) News() wire.News { return wire.News{Status: b.Status(), Votes: b.Height.Mine} }

// Beat sends a heartbeat now.
func (b *Heart) Beat() { b.Broadcast(wire.News{Votes: b.Height.Mine}, nil) }

// Broadcast adds the status to a message for all, which then stands in for a heartbeat. The subject may be nil.
func (b *Heart) Broadcast(news wire.News, subject wire.Subject) {
	news.Status = b.Status()
	b.told, b.toldAt = *news.Status, b.Now()
	b.Net.Broadcast(news.With(subject))
}
