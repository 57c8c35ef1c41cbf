package replica

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/network"
)

const (
	// A quiet heartbeat is a little slower than blocks, so votes usually stand in for it.
	quietHeartbeat   = 1200 * time.Millisecond
	stalledHeartbeat = 500 * time.Millisecond
	newsHeartbeat    = 100 * time.Millisecond
	// heartbeatGap slows the two above in a large set, where heartbeats would feed the stall.
	heartbeatGap = 2500 * time.Microsecond
)

// links is what a node last told its peers.
type links struct {
	told   wire.Status
	toldAt chain.Time
	pings  pings
	// proposes is the last height at which it has shown itself as a coming proposer.
	proposes chain.Height
}

func (r *Replica) openNetwork() {
	r.net = network.New(network.Config{
		ChainID: r.chainID, Key: r.cfg.Key, Verifier: r.cfg.Verifier, GatherFrom: r.cfg.GatherFrom, Boot: r.cfg.Boot,
		Links: r.cfg.Env, Clock: &r.clock, Table: r.table, Jobs: r.jobs, Log: r.cfg.Log, SetAt: r.anchor.SetAt, LeaversSince: r.anchor.LeaversSince, Deliver: r.Receive,
		Round: func() network.Round {
			return network.Round{Set: r.height.set, Height: r.height.number, Began: max(r.height.due, r.height.roundBegan)}
		},
		Seed: func() chain.Hash { return r.anchor.Seed(r.fork, r.height.setCursor) },
		Greet: func(p *peer) {
			r.net.Send(p.Key, r.heartbeat())
			r.askForSurvey(p)
		},
		Resend: func() { r.broadcast(r.heartbeat()) },
	})
}

// linkedSets are the set that pending registrations would bring, the present one, and those that hold the ledger or what a reset would need.
func (r *Replica) linkedSets() network.Cursors {
	checkpoint, ledger := r.anchor.Checkpoint(), r.anchor.LedgerHolders()
	holders := checkpoint.SetCursor
	if r.carrying() {
		holders = r.carryOrigin().Cursor
	}
	return network.Cursors{r.anchor.Registrations(), r.height.setCursor, checkpoint.Cursor, holders, ledger[1], ledger[0]}
}

// stillNeeded reports that this node has left the set, and that those who stay are not yet known to have all that it holds.
func (r *Replica) stillNeeded() bool {
	seated := func(cursor uint64) bool { return r.anchor.SetAt(cursor).Has(r.self) }
	linked := r.linkedSets()
	if seated(r.height.setCursor) {
		return false
	}
	// It may also have joined and left between two of those sets.
	wasIn := func(cursor uint64) bool { return seated(cursor) || r.anchor.LeftSince(r.self, cursor) }
	return slices.ContainsFunc(linked[1:], wasIn) || (r.keepsOrphans() && slices.ContainsFunc(r.orphans.Book.Holders(), wasIn))
}

func (r *Replica) keepLinks() {
	r.net.Want(r.linkedSets(), r.orphans.Book.Holders())
	r.lookAtTree()
	r.tree.Step()
	r.net.Link(r.inMesh(), r.tree.Links())
	stalled := r.reached(r.height.due.Add(stalledHeartbeat))
	r.net.Step(stalled || r.height.round() > 0)
	r.ping()
	r.showProposer()
	period, told := quietHeartbeat, &r.links.told
	switch {
	case told.SavedReset.IsZero() && !r.savedReset().IsZero():
		period = 0 // the fork block waits for this
	case told.Voting != r.freeToSign() || told.SitsOut != r.awaitsFork() || told.Replaying != r.replaying() || told.Fork != r.fork || (r.carrying() && told.Held != r.held()),
		told.Custody != r.custody() && r.custody() != nil, told.InTree == r.inMesh(), told.Slow != r.table.SaysSlow(r.self), !told.Cancelling && r.spread.Owner.Cancelling(),
		told.VoidsMayWait && !told.Spreads && r.spread.Owner.Spreads():
		period = r.paced(newsHeartbeat, heartbeatGap/4)
	case r.voting() && stalled && !r.draftsBacklog():
		period = r.paced(stalledHeartbeat, heartbeatGap)
	case !r.tree.Challenge().IsZero():
		period = r.paced(follow.AskEvery, follow.AskGap)
	}
	if r.every(&r.links.toldAt, min(period, quietHeartbeat)) {
		r.broadcast(r.heartbeat())
	}
}

// draftsBacklog reports that the block is late only because it is large. No vote of this node's can have been lost yet.
func (r *Replica) draftsBacklog() bool {
	h := r.height
	return r.spread.Runs.Lagging() && len(h.mine) == 0 && r.spread.Receiver.Streaming(r.proposerOf(h.round()))
}

// showProposer goes round a large set's collectors. If hostile ones have lost its last few votes, voters would take it for gone.
// It does so a height ahead too, since a voter that enters an overdue height first would not wait for the word.
func (r *Replica) showProposer() {
	if r.links.proposes == r.height.number || !r.net.InLargeSet() {
		return
	}
	if r.proposerOf(0) == r.self || r.rotaAt(r.height.number+1).Proposer(0) == r.self {
		r.links.proposes = r.height.number
		r.cfg.Env.Broadcast(r.heartbeat())
	}
}

// heartbeat re-sends this height's latest votes, since a link may have lost them.
func (r *Replica) heartbeat() *wire.Message {
	return &wire.Message{Status: r.wireStatus(), Votes: r.height.mine}
}

func (r *Replica) broadcast(m *wire.Message) {
	if m.Status == nil {
		m.Status = r.wireStatus()
	}
	r.links.told, r.links.toldAt = *m.Status, r.now
	r.net.Broadcast(m)
}

func (r *Replica) wireStatus() *wire.Status {
	oldest := r.chain.Oldest().Tip
	if loan, counts := r.chain.Loan(); counts {
		oldest = loan
	}
	forkBlock, _ := r.anchor.ForkBlock(r.fork)
	return &wire.Status{
		Fork: r.fork, ForkBlock: forkBlock.Height, Height: r.chain.Head().Height, Wish: r.height.wish(), Valid: r.height.evidence.ValidRank(),
		Entries: r.anchor.Len(), Registrations: r.anchor.Registrations(), SavedReset: r.savedReset(),
		Sources: r.news.sources.Tags(), Lag: r.news.sources.Lag(),
		Oldest: oldest.Seq + 1, Held: r.held(), Snapshots: r.cfg.Store.Snapshots(), Archived: r.archived(),
		Voting: r.freeToSign(), SitsOut: r.awaitsFork(), Replaying: r.replaying(), Slow: r.table.SaysSlow(r.self), Vouches: r.lender.Vouches(r.lendable()), Custody: r.custody(),
		Spreads: r.spread.Owner.Spreads(), Cancelling: r.spread.Owner.Cancelling(), VoidsMayWait: r.voidsMayWait(), VoidsSum: r.spread.Owner.VoidsSum(),
		InTree: !r.inMesh(), Hidden: r.cfg.Tree.Hidden, Challenge: r.tree.Challenge(),
	}
}

// voidsMayWait has a follower speak only for its own pool, since nobody briefs it.
func (r *Replica) voidsMayWait() bool {
	if r.tree.Role().Follows() {
		return r.cfg.Pool.Stats().Voids > 0
	}
	return r.spread.Owner.VoidsMayWait()
}
