package fallback

import (
	"math"

	"harbor.example/kestrel/chain"
)

// Reincludes reports that the fallback has payments for the next batch, or that it can get more orphans to read.
func (m *Machine) Reincludes() bool {
	return !m.view.Carrying() && (m.in.Owed > 0 || m.awaits())
}

// HasFedAll reports that no more orphans are on their way into the pool. Unread ones get a hole's
// wait, whether or not they are on offer: a holder may be restarting, and liars can promise for ever.
func (m *Machine) HasFedAll() bool {
	silent := m.reading == idle && m.view.Now.Sub(max(m.hold.cameAt, m.Fetcher.transfer.flowedAt)) >= holeWait
	return !m.view.Carrying() && ((!m.awaits() && !m.anyUnread()) || silent) && m.in.Early == 0
}

// BatchLimit returns the most payments that the fallback lets the next fresh batch hold.
func (m *Machine) BatchLimit() int {
	if demands := m.Demands(); demands.Only || demands.Hurry {
		return m.full
	}
	return math.MaxInt
}

// ReadByQuorum reports that a quorum offers a parted batch, and so has it in hand.
func (m *Machine) ReadByQuorum(id chain.Hash) bool {
	b, set := m.known[id], m.view.Voters()
	return b != nil && set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		p := m.sources.Get(key)
		return key == m.view.Self || (p != nil && m.sources.Lately(p) && m.sources.gives(p, b))
	}))
}

// LacksHeaders reports that some certificate's batches can't be listed yet.
func (m *Machine) LacksHeaders() bool { return len(m.lacks) > 0 }

// HeldLately reports that this node has just kept other payments back.
func (m *Machine) HeldLately() bool { return m.hold.heldLately(m.view.Now) }
