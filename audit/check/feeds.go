package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkEvents wants no block missed or repeated, on one stream or across a resumption.
func (a *audit) checkEvents() {
	last := map[int]record.Block{}
	for _, block := range a.Blocks {
		if block.Asked != 0 {
			continue
		}
		before, heard := last[block.Node]
		last[block.Node] = block
		follows := block.Parent == before.Hash || block.Fork > before.Fork && block.Height <= before.Height+1
		if a.count("block events"); heard && !follows && !slices.ContainsFunc(a.Streams, func(s record.Stream) bool {
			return s.Node == block.Node && !s.Resumed && s.Asked >= before.Answered && s.Asked <= block.Answered
		}) {
			a.violate(Interface, "%s announced block %d of fork %d straight after block %d of fork %d", a.who(block.Call), block.Height, block.Fork, before.Height, before.Fork)
		}
	}
}

// checkPages wants the pages to add up to the account's final payments, each once and in order, less those to it that failed.
func (a *audit) checkPages() {
	if len(a.Pages) == 0 {
		return
	}
	var due []spec.Hash
	for height := uint64(1); a.final[height].Height == height; height++ {
		for _, id := range a.final[height].Batches {
			for _, result := range a.batches[id].Payments {
				if result.From == a.Pages[0].Address || (result.To == a.Pages[0].Address && (result.Paid || a.Version < 5)) { // older nodes listed those too
					due = append(due, result.ID)
				}
			}
		}
	}
	for _, page := range a.Pages {
		for _, row := range page.Payments {
			r := record.Receipt{Call: page.Call, Receipt: row.Receipt}
			if len(due) == 0 || due[0] != r.ID || !spec.Settled(r.Status) {
				a.violate(Receipts, "%s in a page, and that is not the account's next final payment", a.describe(r))
				return
			}
			if promise, untruth := a.untruth(r); untruth != "" {
				a.violate(promise, "%s in a page, but %s", a.describe(r), untruth)
			}
			due = due[1:]
			a.count("payments paged")
		}
	}
	if len(due) > 0 && a.outcomes[due[0]].height <= a.Survey.Height {
		a.violate(Receipts, "the pages end before payment %v of anchored block %d", due[0], a.outcomes[due[0]].height)
	}
}
