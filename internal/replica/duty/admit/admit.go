// Package admit applies the rules of ../../registrations at the present height. It works out how many registrations
// a quorum has read, and so which ones this node proposes and votes for.
package admit

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/registrations"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Peers *peers.Table
	Net   *network.Network

	Height   *height.Current
	Progress *progress.Meter
}

// A Gate starts afresh with each fork.
type Gate struct {
	Config
	rules *registrations.Gate
	// readAtStart is how many registrations a quorum had read when the height began.
	readAtStart uint64
}

// EnterFork forgets what the last fork owed.
func (g *Gate) EnterFork() {
	g.rules = registrations.New(g.Anchor, g.Anchor.EpochLength, g.IdlePace)
}

// EnterHeight notes what a quorum has read as a height begins.
func (g *Gate) EnterHeight() {
	g.readAtStart = g.quorumRead()
	g.rules.Observe(g.view())
}

// Child returns the block that this node would propose, with the tip where it is.
func (g *Gate) Child(carrying bool) chain.Header {
	return g.Anchor.Child(g.Chain.Head(), g.rules.Cursor(g.proposersView(), carrying))
}

// HasRipe reports that this node would propose a registration, now or when the cursor's rest ends.
func (g *Gate) HasRipe() bool { return g.rules.Ripe(g.proposersView()) > g.Chain.Head().Cursor }

func (g *Gate) proposersView() registrations.View {
	v := g.view()
	// Those that are due don't grow with each round, and may not have another height.
	v.Read = func() uint64 { return max(g.countedAsRead(), min(g.quorumRead(), g.rules.Due(v))) }
	return v
}

// Allows is the rule for the registrations in a first proposal.
func (g *Gate) Allows(block chain.Header, round chain.Round) bool {
	return g.rules.Allows(g.view(), block, round)
}

// DeadlineNear reports whether the registration at a cursor is due within half an epoch.
func (g *Gate) DeadlineNear(cursor uint64) bool { return g.rules.DeadlineNear(cursor, g.Now()) }

func (g *Gate) view() registrations.View {
	return registrations.View{
		Now: g.Now(), Head: g.Chain.Head(), Read: g.countedAsRead, Live: g.Progress.Live, HasRead: g.hasRead, Block: g.Height.HeaderAt,
		Running: func(key chain.Key) bool { return g.Peers.Live(g.Peers.Get(key)) }, MaySign: g.maySign,
	}
}

// countedAsRead stops following a flood once a round has failed. Those who say that they have read it need
// not vote, and a slow reader whose vote is needed would never reach a cursor that grew with each round.
func (g *Gate) countedAsRead() uint64 {
	if g.Height.Round() > 0 {
		return g.readAtStart
	}
	return g.quorumRead()
}

// quorumRead returns how many registrations a block can include without waiting for slow readers.
func (g *Gate) quorumRead() uint64 {
	own := g.Anchor.Registrations()
	return min(own, g.Peers.Reached(g.Height.Set, g.Fork(), g.Height.Set.IsQuorum, own, func(s *wire.Status) uint64 { return s.Registrations }))
}

func (g *Gate) hasRead(key chain.Key, cursor uint64) bool {
	p := g.Net.Find(key)
	return key == g.Self || (p != nil && p.Status.Registrations >= cursor)
}

func (g *Gate) maySign(key chain.Key) bool {
	p := g.Net.Find(key)
	return p != nil && p.Status.Voting && !g.Anchor.Unstarted(key)
}
