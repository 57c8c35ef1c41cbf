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

// checkPages wants an account's pages to list its payments, less those to it that failed, and a watchlist's those that paid it.
func (a *audit) checkPages() {
	a.checkListing("account", a.Pages, "payments paged", func(r spec.Result) bool {
		return r.From == a.Pages[0].Address || r.To == a.Pages[0].Address && (r.Paid || a.Version < 5) // older nodes listed those too
	})
	for _, h := range a.Histories {
		counted := "payments in an exit's history"
		if h.Sent {
			counted = "payments in a history of orders"
		}
		a.checkListing("history", h.Pages, counted, func(r spec.Result) bool { return r.From == h.Address || r.To == h.Address && r.Paid && !h.Sent })
	}
	a.checkListing("payer", a.Postings.Pages, "postings paged", func(r spec.Result) bool { return r.IsPosting() && r.Subject() == a.Postings.Address })
	a.checkListing("watchlist", a.WatchedPages, "payments to a watchlist", func(r spec.Result) bool { return r.Paid && slices.Contains(a.Watched, r.To) })
}

// checkListing wants pages to add up to the final payments that belong in them, each once and in order.
func (a *audit) checkListing(owner string, pages []record.Page, counted string, belongs func(spec.Result) bool) {
	if len(pages) == 0 {
		return
	}
	var due []spec.Hash
	for height := uint64(1); a.final[height].Height == height; height++ {
		for _, id := range a.final[height].Batches {
			for _, result := range a.batches[id].Payments {
				if belongs(result) {
					due = append(due, result.ID)
				}
			}
		}
	}
	for _, page := range pages {
		for _, row := range page.Payments {
			r := record.Receipt{Call: page.Call, Receipt: row.Receipt}
			if len(due) == 0 || due[0] != r.ID || !spec.Settled(r.Status) {
				a.violate(Receipts, "%s in a page, and that is not the %s's next final payment", a.describe(r), owner)
				return
			}
			if promise, untruth := a.untruth(r); untruth != "" {
				a.violate(promise, "%s in a page, but %s", a.describe(r), untruth)
			}
			due = due[1:]
			a.count(counted)
		}
	}
	if len(due) > 0 && a.outcomes[due[0]].height <= a.Survey.Height {
		a.violate(Receipts, "the pages end before payment %v of anchored block %d", due[0], a.outcomes[due[0]].height)
	}
}
