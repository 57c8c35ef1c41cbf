// Package heartbeat tells peers how far this node has got. It puts the status together, decides when one is worth a message
// of its own, and measures round trips while blocks are late.
package heartbeat

import (
	"slices"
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
	call   call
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
	b.keepPulse()
	if b.Clock.Every(&b.toldAt, min(b.period(stalled), b.longestPeriod())) {
		b.Beat()
	}
}

// longestPeriod is shorter by way of collectors, which take time and may fail, and where a heartbeat costs little.
func (b *Heart) longestPeriod() time.Duration {
	switch g := b.Net.Gatherer; {
	case !g.InUse():
		return quietHeartbeat
	case len(b.Height.Mine) > 0:
		return g.RepeatAfter()
	default:
		return g.Heartbeat()
	}
}

func (b *Heart) period(stalled bool) time.Duration {
	switch {
	case b.told.SavedReset.IsZero() && !b.Permit.SavedReset().IsZero():
		return 0 // the fork block waits for this
	case b.takesTurnsBack():
		return 0 // their deputies must hear before the height after next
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
	return (b.calls() && !told.Calls) || told.Voting != b.Permit.FreeToSign() || told.SitsOut != b.Permit.AwaitsFork() || told.Replaying != b.Progress.Replaying() || told.Fork != b.Fork() || (b.Carrying() && told.Held != b.Progress.Held()) ||
		told.Custody != b.Prove.Custody() && b.Prove.Custody() != nil || told.InTree == b.Tree.InMesh() || told.Slow != b.Peers.SaysSlow(b.Self) || !told.Cancelling && b.Spread.Owner.Cancelling() ||
		told.VoidsMayWait && !told.Spreads && b.Spread.Owner.Spreads() || told.Failing != b.Progress.Failing() || told.Swamped != b.Peers.Swamped(b.Self) || told.Spared&^b.Net.Gatherer.Spared() != 0
}

func (b *Heart) takesTurnsBack() bool {
	return b.told.Fork == b.Fork() && b.told.Turns.Cedes.Until > b.Height.Ceding.Word(b.Fork()).Cedes.Until
}

// draftsBacklog reports that the block is late only because it is large. No vote of this node's can have been lost yet.
func (b *Heart) draftsBacklog() bool {
	h := b.Height.State
	return b.Spread.Runs.Lagging() && len(h.Mine) == 0 && b.Spread.Receiver.Streaming(b.Height.ProposerOf(h.Round()))
}

// News repeats this height's latest votes, since a link may have lost them.
func (b *Heart) News() wire.News { return wire.News{Status: b.Status(), Votes: b.Height.Mine} }

// Beat sends a heartbeat now.
func (b *Heart) Beat() { b.Broadcast(wire.News{Votes: b.Height.Mine}, nil) }

// Broadcast adds the status to a message for all, which then stands in for a heartbeat. The subject may be nil.
func (b *Heart) Broadcast(news wire.News, subject wire.Subject) { b.broadcast(news, subject, false) }

func (b *Heart) broadcast(news wire.News, subject wire.Subject, isPulse bool) {
	news.Status = b.Status()
	hasty := b.Net.Gatherer.InUse() && (isPulse || b.isAwaited(news))
	b.told, b.toldAt = *news.Status, b.Now()
	if subject == nil {
		b.Net.Announce(news, hasty)
	} else {
		b.Net.Broadcast(news.With(subject))
	}
}

// isAwaited reports that others may be waiting for some news, though it makes no quorum for a block.
func (b *Heart) isAwaited(news wire.News) bool {
	isNil := func(vote chain.Vote) bool { return vote.Value.IsZero() }
	return b.hasNews() || b.takesTurnsBack() || b.Carrying() || b.Height.Rounds == nil || news.Status.Wish > 0 || slices.ContainsFunc(news.Votes, isNil)
}
