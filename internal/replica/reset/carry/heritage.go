package carry

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
)

// A heritage is how far this node's key had got at another node, which would never give those blocks up.
type heritage struct {
	blocks []chain.Position
	until  chain.Time
}

// Inherit takes back all that the carry has given up. Until a time, no wait runs while this node lacks one of some blocks.
func (m *Machine) Inherit(until chain.Time, blocks ...chain.Position) {
	m.heritage = heritage{blocks, until}
	m.clock.waited, m.clock.behind, m.clock.spent = 0, 0, 0
	m.phase, m.fixed, m.givenUp, m.stale = waiting, nil, map[chain.BatchRef]bool{}, true
}

func (m *Machine) awaitsHeritage() bool {
	return m.view.Now < m.heritage.until && slices.ContainsFunc(m.heritage.blocks, m.lacksOrphan)
}

// lacksOrphan goes by the block's place, since the node may have no certificate of it.
func (m *Machine) lacksOrphan(at chain.Position) bool {
	forkBlock, _ := m.view.Anchor.ForkBlock(at.Fork)
	if at.Fork < m.view.Origin().Fork || at.Height <= forkBlock.Height || !m.view.Abandoned(chain.Header{Fork: at.Fork, Height: at.Height}) {
		return false
	}
	return m.book.Best(at.Fork, func(o *orphan.Cert) bool { return o.Header.Height >= at.Height && m.batches.Holds(o.Header.Tip) }) == nil
}
