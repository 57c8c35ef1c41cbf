package catchup

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/peers"
)

// An archive or a follower waits for its next batch: briefly once a quorum has said that it lacks it, and otherwise long enough to outlast a restart.
const (
	historyGrace    = 5 * time.Second
	historyPatience = 2 * time.Minute
)

// A stall is how long the node has stood at one batch while a peer offered a snapshot to skip to.
type stall struct {
	at    uint64
	since chain.Time
}

// worthJumpingBeyond returns the batch that a snapshot must be past. A node that jumps misses
// the receipts in between, so one with history replays unless it is far behind.
func (m *Machine) worthJumpingBeyond(goal Goal) (seq uint64, ok bool) {
	published := m.Chain.Published()
	have := published.Tip.Seq
	keeps := func(p *peers.Peer) bool {
		return p.Status.Oldest > 0 && p.Status.Oldest <= have+1 && p.Status.Held > have
	}
	tells := func(p *peers.Peer) bool { return p.Status.Oldest > 0 }
	offered := slices.ContainsFunc(m.Peers.Connected(), func(p *peers.Peer) bool {
		return m.Peers.Serves(p) && tells(p) && slices.ContainsFunc(p.Status.Snapshots, func(h chain.Height) bool { return h > published.Height })
	})
	if m.stall.since == 0 || m.stall.at != have || goal.DiskFull || !offered {
		m.stall = stall{have, m.Clock.Now()}
	}
	unclaimed := m.Peers.Pick(keeps) == nil
	// Liars can claim to keep old batches, so a refusal to serve counts too.
	unserved := unclaimed || m.stuck()
	runForHistory := goal.Follower && !goal.Needed && !goal.DiskFull && published.Height > 0 && !m.landed
	goneEverywhere := unclaimed && max(goal.Lacking, goal.Set.StakeOf(func(key chain.Key) bool {
		p := m.Peers.Get(key)
		return m.Peers.Serves(p) && tells(p)
	})) >= goal.Set.Voting()
	between := m.Chain.Tempo().In(time.Duration(m.SnapshotEvery) * time.Second)
	switch {
	case goal.NoRoomForSnapshot:
		return 0, false
	case m.Chain.Bare():
		return 0, true
	case goal.Archive && published.Height < m.Anchor.Anchored()[0].Height:
		return have, true // without the anchor's entries, the archive could not take what the node replays
	case goal.Archive || (runForHistory && !goneEverywhere):
		patience := historyPatience
		if unclaimed && (m.Peers.IncludeQuorum(tells) || goal.Set.IsQuorum(goal.Lacking)) {
			patience = historyGrace
		}
		return have, unserved && !goal.Unarchived && m.Clock.Reached(m.stall.since.Add(patience))
	case goal.DiskFull || unserved:
		return have, true
	case goal.JumpReplacesLedger && published.Height > 0:
		return 0, false
	case goal.Accounts == 0 && m.lowest() == &m.backfill:
		return have, true // edits to the loan cost less than reading the opening balances
	case offered && goal.OwesReceipts != nil && goal.OwesReceipts():
		return 0, false
	case published.Height == 0:
		return m.heldOnTheWay() + between/8, true
	}
	return m.heldOnTheWay() + between, !goal.Follower // a follower is run for its history
}

// HoldsBeyondPublished reports that the node holds more than the few batches which usually wait to be published.
func (m *Machine) HoldsBeyondPublished() bool {
	return m.heldOnTheWay() > m.Chain.Published().Tip.Seq+leastWindow
}

// heldOnTheWay returns the last batch that the node need not fetch. After a reset that can be far beyond what it has
// published. It counts on its orphans to have been carried, until the headers that lead down to them show otherwise.
func (m *Machine) heldOnTheWay() uint64 {
	held := m.Chain.HighestStored()
	if f := m.lowest(); !f.lacks.ID.IsZero() {
		held = min(held, f.lacks.Seq-1)
	} else if len(f.path) > 0 {
		held = min(held, f.path[0].Seq-1)
	}
	return max(held, m.Chain.Published().Tip.Seq)
}
