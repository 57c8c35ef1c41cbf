package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// relink is how long a node that has just come back may take to link to its peers.
const relink = 3 * record.Second

// stranded is a run of orphans from which the final chain parted.
type stranded struct {
	parting record.Block
	batches map[spec.Hash]record.Block // a discarded block that lists each
}

// checkOrphans wants each discarded block carried unless the promises excuse it, and then re-included by the fallback.
func (a *audit) checkOrphans(h health) {
	kept, successor := map[spec.Hash]bool{a.firstTip: true}, map[spec.Hash]record.Block{}
	for _, block := range a.final {
		for _, id := range block.Batches {
			kept[id], successor[a.batches[id].Parent] = true, block
		}
	}
	runs := map[spec.Hash]stranded{}
	for _, block := range a.blocks {
		if len(block.Batches) == 0 || block.Fork >= uint64(len(a.resets)) || block.Height <= a.resets[block.Fork].Checkpoint.Height {
			continue
		}
		tip := block.Batches[len(block.Batches)-1]
		if kept[tip] {
			a.count("blocks that had to be carried")
			continue
		}
		line := a.lineTo(tip, kept)
		parting, ok := successor[a.batches[line[0]].Parent]
		if !ok {
			a.count("unchecked: discarded blocks whose batches were not seen")
			continue
		}
		a.count("blocks that were not carried")
		a.checkNotCarried(h, block, parting)
		if runs[line[0]].batches == nil {
			runs[line[0]] = stranded{parting, map[spec.Hash]record.Block{}}
		}
		for _, id := range block.Batches {
			runs[line[0]].batches[id] = block
		}
	}
	for _, run := range runs {
		a.checkFallback(run, kept)
	}
	a.checkReplays()
}

// lineTo lists the batches that are not kept, from the oldest known ancestor to this one.
func (a *audit) lineTo(id spec.Hash, kept map[spec.Hash]bool) []spec.Hash {
	line := []spec.Hash{id}
	for batch, ok := a.batches[id]; ok && !kept[batch.Parent] && len(line) <= len(a.batches); batch, ok = a.batches[batch.Parent] {
		line = append(line, batch.Parent)
	}
	slices.Reverse(line)
	return line
}

// holders lists the honest nodes that had committed a block, and still had their disks at a later time.
func (a *audit) holders(block record.Block, until record.Time) map[spec.Hash]bool {
	holders := map[spec.Hash]bool{}
	for _, seen := range a.Blocks {
		key := a.Nodes[seen.Node]
		if seen.Fork == block.Fork && seen.Height >= block.Height && seen.Answered <= until && !holders[key] {
			holders[key] = !a.lied(key, until) && !a.mayHaveLostDisk(seen.Node, seen.Answered, until)
		}
	}
	return holders
}

// checkNotCarried holds a revoked block to "What a committed receipt is worth".
func (a *audit) checkNotCarried(h health, block, parting record.Block) {
	reset, holders := a.resets[block.Fork], a.holders(block, parting.Answered)
	last := a.termsAt(parting.Answered).Posted
	if header, ok := a.headers[parting.Hash]; ok {
		last = header.SetCursor
	}
	outweighed := slices.ContainsFunc(h.cursors, func(cursor uint64) bool {
		return cursor >= reset.Cutoff && cursor <= last && 3*a.log.Set(cursor).Held(holders) < a.log.Set(cursor).Total()
	})
	if !outweighed {
		a.violate(Carry, "block %d of fork %d was not carried, though a third of the new stake held it", block.Height, block.Fork)
		return
	}
	for node, key := range a.Nodes {
		if a.FaultsKnown && holders[key] && h.whole(node, reset.Absent-relink, parting.Answered) {
			a.violate(Carry, "block %d of fork %d was not carried, though node %d held it and was in reach throughout", block.Height, block.Fork, node)
			return
		}
	}
}

// owed is a stranded payment. It is sealed if only the fallback can have brought it back.
type owed struct {
	rank   int
	sealed bool
}

// checkFallback wants the owed payments in their old order and ahead of all others, from the first batch that
// must be the fallback's. Before that one, a payment can come back as any other does.
func (a *audit) checkFallback(run stranded, kept map[spec.Hash]bool) {
	debts, excused := a.debts(run, kept)
	honest := a.honestPlaces()
	begun, reached := false, -1
	for height := run.parting.Height; a.final[height].Height == height; height++ {
		block := a.final[height]
		for _, id := range block.Batches {
			payments := a.batches[id].Signed()
			begun = begun || slices.ContainsFunc(payments, func(p spec.Result) bool { return debts[p.ID].sealed })
			if !begun || a.batches[id].Moves() || a.batches[id].ChangesRules() {
				continue
			}
			if a.during(record.Lying, a.Start, block.Answered) && !honest[place{block.Fork, height}] {
				return // A liar may reorder in its own turn, and what it leaves out comes later.
			}
			var other *spec.Result
			for i, p := range payments {
				switch debt, ok := debts[p.ID]; {
				case excused[p.From] || p.IsPosting() || p.IsTransfer():
				case !ok:
					other = &payments[i]
				case other != nil:
					a.violate(Fallback, "block %d has payment %v ahead of %v, which was owed", height, other.ID, p.ID)
					return
				case debt.rank < reached:
					a.violate(Fallback, "block %d re-includes payment %v out of its old order", height, p.ID)
					return
				default:
					reached = debt.rank
					a.count("payments that the fallback had to keep in order")
				}
			}
		}
	}
}

// debts ranks the payments of the longest line of a run. It excuses each sender one of whose
// payments expired meanwhile, since its later ones wait until a new payment has filled the gap.
func (a *audit) debts(run stranded, kept map[spec.Hash]bool) (debts map[spec.Hash]owed, excused map[spec.Hash]bool) {
	var line []spec.Hash
	for id := range run.batches {
		if other := a.lineTo(id, kept); len(other) > len(line) {
			line = other
		}
	}
	posts := map[spec.Payment][]record.Posting{}
	for _, post := range a.Posts {
		for _, i := range post.Sent {
			posts[a.Sent[i]] = append(posts[a.Sent[i]], post)
		}
	}
	debts, excused = map[spec.Hash]owed{}, map[spec.Hash]bool{}
	for _, id := range line {
		if a.batches[id].Moves() || a.batches[id].ChangesRules() { // The log brings those back, ahead of the fallback.
			continue
		}
		block, listed := run.batches[id]
		holders := a.holders(block, run.parting.Answered)
		reset := a.resets[block.Fork].Absent
		for _, p := range a.batches[id].Signed() {
			_, included := a.outcomes[p.ID]
			excused[p.From] = excused[p.From] || !included && p.ExpiredAt(uint64(a.End))
			sealed := listed && len(posts[p.Payment]) > 0 && !slices.ContainsFunc(posts[p.Payment], func(post record.Posting) bool {
				return post.At >= reset || !holders[a.Nodes[post.Node]] || !a.onlyInReach(holders, post.At-step, reset)
			})
			debts[p.ID] = owed{len(debts), sealed}
		}
	}
	return debts, excused
}

// onlyInReach says whether every node but these is known to have been dead or cut off between two moments.
// A run goes to all nodes, so any other that missed the block may still hold its payments.
func (a *audit) onlyInReach(nodes map[spec.Hash]bool, from, to record.Time) bool {
	for node, key := range a.Nodes {
		away := func(f record.Fault) bool {
			return f.Node == node && (f.Kind == record.CutOff || f.Kind == record.Killed) && f.From <= from && f.To >= to
		}
		if !nodes[key] && !slices.ContainsFunc(a.Faults, away) {
			return false
		}
	}
	return true
}
