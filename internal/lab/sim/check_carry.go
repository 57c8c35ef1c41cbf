package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	checkHonoured = "no receipt is revoked"
	checkCustody  = "a quorum holds what is anchored"
	// The documented waits are 4.5 s for reports and 8 s for batches, and a commit counts for 1.5 s at most.
	reportWait       = 4500 * time.Millisecond
	reportWaitBlocks = 3
	fetchWaitBlocks  = 5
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
			receipts += batch.body.Len() - batch.body.FirstSigned()
		}
	}
	if receipts == 0 {
		return
	}
	for f := block.Fork + 1; f <= by.Fork; f++ {
		if holder := m.holderThatGaveUp(block, f); holder != nil {
			m.w.fail(checkHonoured, "%s held the committed %s, and prevoted to part from it on fork %d", holder, describeBlock(block.Header), f)
		}
	}
	for f := block.Fork + 1; f <= by.Fork; f++ {
		if excuse := m.excuse(block, f); excuse != "" {
			m.w.note("receipts revoked: "+excuse, describeBlock(block.Header))
			return
		}
	}
	m.w.fail(checkHonoured, "%s parts from the committed %s", describeBlock(by), describeBlock(block.Header))
}

// holderThatGaveUp returns an honest node that had announced a block, and yet helped to end a carry short
// of it. No timeout excuses that. Only the first prevote quorum counts, since later ones must follow it.
func (m *model) holderThatGaveUp(block *committedBlock, f chain.Fork) *node {
	blocks := m.carryBlocks(f)
	if len(blocks) == 0 {
		return nil
	}
	last := blocks[len(blocks)-1]
	fresh, ended := m.decided[slot{f, last.Height + 1}]
	if held, tip := m.batch(block.Tip.ID), m.batch(last.Tip.ID); !ended || held == tip || !held.extends(tip) {
		return nil
	}
	ballot := chain.Ballot{Position: chain.Position{Fork: f, Height: fresh.Height, Step: chain.Prevote}, Value: fresh.Hash()}
	for ballot.Round = range chain.Round(1000) {
		t := m.tallies[ballot]
		if t == nil || !t.set.IsQuorum(t.stake) {
			continue
		}
		for _, s := range t.signers {
			if !s.node.byzantine && slices.Contains(block.witnesses, s) && s.intact() {
				return s.node
			}
		}
		break
	}
	return nil
}

// excuse says which condition of the carry did not hold on fork f, or "".
func (m *model) excuse(block *committedBlock, f chain.Fork) string {
	signers := m.w.members.sets[block.SetCursor]
	sound := signers.StakeOf(func(key chain.Key) bool { return len(m.w.byKey[key]) > 0 && !m.w.byKey[key][0].faulty() })
	switch {
	case m.timedOut(f):
		return "the carry timed out"
	case !signers.IsQuorum(sound):
		return "a third of its signers' set is faulty"
	}
	return ""
}

// timedOut reports that a fork's carry ran through a whole wait, which began before all that it could wait for was in reach.
func (m *model) timedOut(f chain.Fork) bool {
	fork, blocks := m.forks[f], m.carryBlocks(f)
	if m.w.now.Sub(fork.opened) < reportWait {
		return false
	}
	if len(blocks) >= reportWaitBlocks && blocks[1].Height < fork.calmFrom {
		return true
	}
	still := 0
	for i := 1; i < len(blocks); i++ {
		still++
		if blocks[i].Tip != blocks[i-1].Tip {
			still = 0
		}
		if still >= fetchWaitBlocks && blocks[i-still].Height < fork.calmFrom {
			return true
		}
	}
	return false
}

// carryBlocks returns a fork's blocks from its fork block up to its first fresh batch.
func (m *model) carryBlocks(f chain.Fork) (blocks []chain.Header) {
	for height := m.forks[f].base.Height + 1; m.decided[slot{f, height}].Carrying; height++ {
		blocks = append(blocks, m.decided[slot{f, height}])
	}
	return blocks
}

// checkCustody fails if an anchored block carries orphans that no quorum has had on disk. An honest node announces a block only then.
func (m *model) checkCustody(block chain.Header) {
	fork := m.forks[block.Fork]
	if !block.Carrying || block.Height == fork.base.Height+1 || block.Tip == m.headers[block.Parent].Tip {
		return
	}
	var witnesses []witness
	if at := int(block.Height - fork.base.Height - 1); at < len(fork.blocks) && fork.blocks[at] != nil {
		witnesses = fork.blocks[at].witnesses
	}
	set := m.w.members.sets[block.SetCursor]
	if !set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		return m.w.isByzantine(key) || slices.ContainsFunc(witnesses, func(s witness) bool { return s.node.id == key })
	})) {
		m.w.fail(checkCustody, "%s was anchored when %d nodes had its orphans", describeBlock(block), len(witnesses))
	}
}
