package proposals

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// heightsEarly is more than pass while a node pulls the commits that it lacks.
	heightsEarly = 8
	// Each validator may have earlyEach copies wait, of up to earlyBytes.
	earlyEach, earlyBytes = 4, 64 << 10
)

// An Early is a copy of a proposal whose parent was unknown when it came, so that its proposer was too. Without it, a node
// that has missed one proposal would miss each next one while it pulled the commit, and never vote again among quick blocks.
type Early struct {
	From chain.Key
	wire.Round
}

// Defer keeps a validator's copy for later, if it is of a coming height and could not be placed.
func (t *Table) Defer(from chain.Key, m wire.Round) {
	v, block := t.cfg.View(), &m.Proposal.Header
	if block.Fork != v.Fork || block.Height <= v.Head.Height+1 || block.Height > v.Head.Height+heightsEarly {
		return
	}
	if !isSmall(m) {
		m = wire.Round{Proposal: m.Proposal}
	}
	if isSmall(m) {
		kept := t.early[from]
		t.early[from] = append(kept[max(len(kept)+1-earlyEach, 0):], m)
	}
}

// isSmall does not rest on the estimate, which leaves out what only a liar would make long.
func isSmall(m wire.Round) bool {
	message := wire.About(m)
	return message.Weight() <= earlyBytes && len(codec.Encode(message)) <= earlyBytes
}

// TakeEarly returns the deferred copies to hear again, parents first, once the head has moved.
func (t *Table) TakeEarly() (due []Early) {
	if len(t.early) == 0 {
		return nil
	}
	head := t.cfg.View().Head.Height
	if head == t.earlyAt {
		return nil
	}
	for from, kept := range t.early {
		for _, m := range kept {
			if m.Proposal.Header.Height > head {
				due = append(due, Early{from, m})
			}
		}
	}
	clear(t.early)
	t.earlyAt = head
	slices.SortStableFunc(due, func(a, b Early) int {
		return cmp.Or(cmp.Compare(a.Proposal.Header.Height, b.Proposal.Header.Height), slices.Compare(a.From[:], b.From[:]))
	})
	return due
}
