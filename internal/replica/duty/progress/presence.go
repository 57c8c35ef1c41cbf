package progress

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/peers"
)

// liveWithin is how far a validator may trail, as it may and still answer clients.
const liveWithin = 8 * time.Second

// QuorumHeld returns the highest batch that a quorum could vote on at once.
func (m *Meter) QuorumHeld() uint64 { return m.Peers.QuorumHeld(m.Own()) }

// Presence says whether a validator is there and in step.
func (m *Meter) Presence(key chain.Key) consensus.Presence {
	switch m.Peers.Presence(key, m.Own()) {
	case peers.Gone:
		return consensus.Gone
	case peers.Lagging:
		return consensus.Lagging
	}
	return consensus.Up
}

// ProposerPresence also asks whether a validator could build a fresh batch, if one comes next. A voter whose own
// ledger is replaying waits as usual, or rounds would be used up before any proposer could use them.
func (m *Meter) ProposerPresence(key chain.Key) consensus.Presence {
	if set := m.Height.Set; m.Peers.Excused(set, key) || m.Peers.Silent(set, key) {
		return consensus.Gone
	}
	presence, p := m.Presence(key), m.Net.Find(key)
	if presence == consensus.Up && p != nil && p.Status.Replaying && !m.Replaying() && m.Orphans.CarryEnd() == m.Chain.Head().Tip {
		return consensus.Lagging
	}
	if presence == consensus.Lagging && m.Carrying() && p != nil && !p.Status.Voting && m.Now().Sub(p.Voted) > peers.RetrySmall {
		return consensus.Gone // it has had its grace already, and would say at once if it could now sign
	}
	return presence
}

// Live is the one test of whether a key could vote in a coming set. A newcomer must also have caught up.
// Its status can't show that it has yet to read its own registration, but the anchor's log does.
func (m *Meter) Live(key chain.Key) bool {
	presence := m.Presence(key)
	if presence == consensus.Gone || m.Anchor.Unstarted(key) || m.isFailing(key) {
		return false
	}
	if presence == consensus.Up {
		return true
	}
	status := &m.Net.Find(key).Status
	return m.Height.Set.Has(key) && status.Voting && status.Fork == m.Fork() && status.Held+m.Chain.Tempo().In(liveWithin) >= m.QuorumHeld()
}

// isFailing takes a node's own word. Its batches would show that only after liveWithin, and an idle chain's never.
func (m *Meter) isFailing(key chain.Key) bool {
	if key == m.Self {
		return m.Failing()
	}
	p := m.Net.Find(key)
	return p != nil && p.Status.Failing
}
