package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkFinality finds the final chain, and holds the second promise against it.
func (a *audit) checkFinality() {
	a.final = map[uint64]record.Block{}
	hash := a.log.Checkpoint.Hash()
	for height := a.log.Checkpoint.Height; height > 0; height-- {
		block, ok := a.blocks[hash]
		if header, known := a.headers[hash]; !ok && known && len(a.final) == 0 {
			hash = header.Parent // anchored in the record's last instant, before any node announced it
			continue
		}
		if !ok || block.Height != height {
			a.violate(Finality, "no node served block %v, the ancestor at height %d of the last checkpoint", hash, height)
			break
		}
		a.final[height], hash = block, block.Parent
		a.count("blocks final")
	}
	if first, ok := a.final[1]; ok && first.Parent != a.Genesis.Header().Hash() {
		a.violate(Finality, "the final chain does not start at genesis")
	}
	for _, proof := range a.proofs {
		if header := proof.Checkpoint; a.replaced(header.Height, header.Hash()) {
			a.violate(Finality, "block %d of fork %d was anchored at %s, and then rolled back", header.Height, header.Fork, a.at(proof.Seen))
		}
	}
	for _, block := range slices.Concat(a.Blocks, a.Finals) {
		if block.Status != spec.Committed && (a.replaced(block.Height, block.Hash) || !a.anchoredBy(block.Height, block.Answered)) {
			a.violate(Finality, "%s called block %d of fork %d final, and it was not anchored", a.who(block.Call), block.Height, block.Fork)
		}
	}
	for _, reset := range a.Record.Resets {
		if reset.Fork == 0 || !a.openedBy(reset.Fork, reset.Answered) {
			a.violate(Finality, "%s announced fork %d, which the anchor had not required", a.who(reset.Call), reset.Fork)
		} else if reset.OldFork >= reset.Fork || reset.FirstDiscarded <= a.resets[reset.OldFork].Checkpoint.Height {
			a.violate(Finality, "%s discarded blocks of fork %d from %d, which were anchored", a.who(reset.Call), reset.OldFork, reset.FirstDiscarded)
		}
	}
	a.checkFinalHeights()
}

// replaced says whether the final chain has another block at this height.
func (a *audit) replaced(height uint64, hash spec.Hash) bool {
	block, ok := a.final[height]
	return ok && block.Hash != hash
}

func (a *audit) checkFinalHeights() {
	last := map[int]record.Poll{}
	for _, poll := range a.Polls {
		if !a.anchoredBy(poll.FinalHeight, poll.Answered) {
			a.violate(Finality, "%s had a final height of %d, which was not anchored", a.who(poll.Call), poll.FinalHeight)
		}
		if !poll.Ready {
			continue
		}
		if before := last[poll.Node]; poll.FinalHeight < before.FinalHeight || poll.Fork < before.Fork {
			a.violate(Finality, "%s was ready on fork %d with a final height of %d, after fork %d and %d at %s",
				a.who(poll.Call), poll.Fork, poll.FinalHeight, before.Fork, before.FinalHeight, a.at(before.Answered))
		}
		last[poll.Node] = poll
	}
}
