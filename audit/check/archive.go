package check

import (
	"slices"

	"harbor.example/audit/spec"
)

// checkArchives wants each archive whole at the end, whatever its node pruned, skipped or lost.
// What it says is judged with all other answers.
func (a *audit) checkArchives(gone []int) {
	for node, spells := range a.spells {
		var archive bool
		for _, s := range spells {
			archive = archive || s.last().Archive != nil
		}
		if !archive || slices.Contains(gone, node) {
			continue
		}
		if last := spells[len(spells)-1].last(); last.Archive == nil || last.Archive.Missing > 0 || last.Archive.Stopped || last.FirstHeight > 1 {
			a.violate(Archives, "at the end the archive on node %d is not whole: %+v, from block %d", node, last.Archive, last.FirstHeight)
		}
		for _, r := range a.Receipts {
			if result, ok := a.outcomes[r.ID]; r.Node != node || r.Asked < a.Survey.From || !ok || result.height > a.Survey.Height {
				continue
			}
			if a.count("receipts from an archive"); !spec.Settled(r.Status) {
				a.violate(Archives, "%s, an archive, said %s%s of the anchored payment %v", a.who(r.Call), r.Status, r.Code, r.ID)
			}
		}
	}
}
