package upkeep

import (
	"cmp"
	"math"

	"harbor.example/kestrel/chain"
)

// What a node holds for an archive has bounds, since any peer can claim to be one.
const (
	mostHeldBytes = 45 << 30
	// A kept block takes blockMemory, and those that are held may take an eighth of the machine's.
	blockMemory     = 2 << 10
	leastHeldBlocks = 500_000
)

func mostHeldBlocks(memory uint64) chain.Height {
	return min(chain.Height(max(memory/8/blockMemory, leastHeldBlocks)), mostKeptBlocks(memory))
}

// mostKeptBlocks goes before retain, which counts only the disk. A quiet chain's blocks take almost none of that.
func mostKeptBlocks(memory uint64) chain.Height {
	return chain.Height(cmp.Or(memory/2/blockMemory, math.MaxUint64))
}

// A hold has the newest batches that a node would let go of with all of its room for archives, and with half of it.
type hold struct{ limit, halfway uint64 }

// weighHold returns a function for the Saving lane, since that visits every stored batch.
func (m *Machine) weighHold() func() hold {
	if m.cfg.Archived() >= m.cfg.Chain.Final().Tip.Seq {
		return func() hold { return hold{} }
	}
	blocks := mostHeldBlocks(m.cfg.Memory)
	byMemory := hold{m.tipBeforeFinal(blocks), m.tipBeforeFinal(blocks / 2)}
	ample := m.budget().room().Ample - 2*m.cfg.Store.SnapshotBytes() - m.disk.Margin() // a new base and its copy come first
	return func() hold {
		spare := m.cfg.Store.SpareBytes()
		bytes := spare + min(ample, mostHeldBytes-spare)
		return hold{max(byMemory.limit, m.cfg.Store.PruneLimit(bytes)), max(byMemory.halfway, m.cfg.Store.PruneLimit(bytes/2))}
	}
}

// tipBeforeFinal returns the batch of the block that is so many before the final one, or 0 if that is not kept.
func (m *Machine) tipBeforeFinal(blocks chain.Height) uint64 {
	b, _ := m.cfg.Chain.Block(max(m.cfg.Chain.Final().Height, blocks) - blocks)
	return b.Header.Tip.Seq
}

// holdForArchives lowers the batch that history may be pruned to. Of what an archive lacks, only the excess goes.
func (m *Machine) holdForArchives(limit uint64, room hold) uint64 {
	archived := max(m.cfg.Archived(), m.cfg.Chain.Oldest().Tip.Seq)
	m.archiveAwaited = archived < min(limit, room.halfway)
	if lost := min(limit, room.limit); archived < lost {
		m.cfg.Log.Warn("an archive lacks more than this node has room for, so the node gives up the oldest of that", "after_batch", archived, "before_batch", lost)
	} else if m.archiveAwaited {
		m.cfg.Log.Warn("an archive lacks blocks that take over half of this node's room for them", "after_batch", archived)
	}
	return min(limit, max(archived, room.limit))
}
