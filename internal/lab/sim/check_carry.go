package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	checkHonoured = "no receipt is revoked"
	// carryTimeoutBlocks is the documented number of blocks without progress after which a carry may give up.
	carryTimeoutBlocks = 8
)

// checkCarry looks for blocks with receipts that a later fork has parted from.
// An old fork can still commit after a new one has, so it looks both ways.
func (m *model) checkCarry() {
	final := m.batch(m.checkpoint().Tip.ID)
	for old, fork := range m.forks[:m.fork()] {
		if final.extends(m.batch(fork.head.Tip.ID)) {
			continue
		}
		for _, later := range m.forks[old+1:] {
			tip := m.batch(later.head.Tip.ID)
			for _, block := range fork.blocks {
				if block == nil || block.revoked {
					continue
				}
				if batch := m.batch(block.Tip.ID); !tip.extends(batch) && !batch.extends(tip) {
					block.revoked = true
					m.judgeRevocation(block, batch, later.head)
				}
			}
		}
	}
}

func (m *model) judgeRevocation(block *committedBlock, batch *batchState, by chain.Header) {
	receipts := 0
	for parent := m.headers[block.Parent]; batch.header.Seq > max(parent.Tip.Seq, m.forks[block.Fork].base.Tip.Seq); batch = batch.parent {
		if !m.batch(by.Tip.ID).extends(batch) {
			receipts += batch.body.Len()
		}
	}
	if receipts == 0 {
		return
	}
	for f := block.Fork + 1; f <= by.Fork; f++ {
		if excuse := m.excuse(block, f); excuse != "" {
			m.w.note("receipts revoked: "+excuse, describeBlock(block.Header))
			return
		}
	}
	m.w.fail(checkHonoured, "%s parts from the committed %s", describeBlock(by), describeBlock(block.Header))
}

// excuse says which condition of the carry did not hold on fork f, or "".
func (m *model) excuse(block *committedBlock, f chain.Fork) string {
	if m.longestStandstill(f) >= carryTimeoutBlocks {
		return "the carry timed out"
	}
	if !slices.ContainsFunc(m.w.nodes, func(n *node) bool { return n.byzantine || n.losses > 0 }) {
		return ""
	}
	// Liars may fill the third of the old stake that must report. The block is then
	// safe only while the honest nodes that precommitted it can block the new set.
	keepers := map[chain.Key]bool{}
	ballot := chain.Ballot{Position: chain.Position{Fork: block.Fork, Height: block.Height, Step: chain.Precommit}, Value: block.Hash()}
	for ballot.Round = range chain.Round(1000) {
		if t := m.tallies[ballot]; t != nil {
			for _, s := range t.signers {
				keepers[s.node.id] = s.intact()
			}
		}
	}
	for _, set := range m.w.members.sets[m.forks[f].cutoff : max(m.forks[f].head.Cursor, m.forks[f].cutoff)+1] {
		if set.IsQuorum(set.Total() - set.StakeOf(func(key chain.Key) bool { return keepers[key] })) {
			return "faulty reporters, and too few of its signers in the new set"
		}
	}
	return ""
}

// longestStandstill counts the most blocks in a row that left the tip where it was during
// a fork's carry. One that began when all it could wait for was in reach doesn't count.
func (m *model) longestStandstill(f chain.Fork) (longest int) {
	run, parent := 0, m.forks[f].base
	for {
		block, ok := m.decided[slot{f, parent.Height + 1}]
		if !ok || !block.Carrying {
			return longest
		}
		if run++; block.Tip != parent.Tip {
			run = 0
		}
		if parent = block; block.Height-chain.Height(run) < m.forks[f].calmFrom {
			longest = max(longest, run)
		}
	}
}
