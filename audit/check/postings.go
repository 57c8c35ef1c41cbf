package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// A backOffice knows only the feed, and its one rule.
type backOffice struct {
	pages    []record.FeedPage
	balances map[spec.Hash]uint64
	reserved uint64
}

// next returns the first posting that has not been taken, and who gave it.
func (b *backOffice) next() (*record.FeedPosting, record.Call) {
	for ; len(b.pages) > 0; b.pages = b.pages[1:] {
		if page := b.pages[0]; len(page.Postings) > 0 {
			return &page.Postings[0], page.Call
		}
	}
	return nil, record.Call{}
}

func (b *backOffice) take(p *record.FeedPosting) {
	b.balances[p.From] += p.Freed - p.Amount - p.Fee - p.Held
	b.balances[p.To] += p.Amount
	b.balances[p.FeeAccount] += p.Fee
	b.reserved += p.Held - p.Freed
	b.pages[0].Postings = b.pages[0].Postings[1:]
}

func (b *backOffice) agrees(ledger *spec.Ledger) bool {
	return b.reserved == ledger.Records.Held() && !slices.ContainsFunc(ledger.Order, func(k spec.Hash) bool { return b.balances[k] != ledger.Accounts[k].Balance })
}

// checkFeed wants only final entries, each once and in order, and after every batch the ledger's balances.
func (a *audit) checkFeed() {
	if len(a.Feed) == 0 {
		return
	}
	office := &backOffice{pages: slices.Clone(a.Feed), balances: map[spec.Hash]uint64{}}
	p, call := office.next()
	for ; p != nil && p.Kind == "genesis"; p, call = office.next() {
		office.take(p)
	}
	for height := uint64(1); a.final[height].Height == height; height++ {
		for _, id := range a.final[height].Batches {
			for _, entry := range a.batches[id].Signed() {
				if p == nil || p.ID != entry.ID {
					continue
				}
				if time, dated := a.batchTimes[id]; !entry.Paid || !a.anchoredBy(height, call.Answered) || dated && p.Time != time {
					a.violate(Postings, "%s listed %+v, which had not paid in an anchored batch of that time", a.who(call), *p)
				}
				a.count("postings in the feed")
				office.take(p)
				p, call = office.next()
			}
			if p == nil && (height > a.Survey.Height || !a.Survey.Finished) {
				return
			} else if ledger := a.stateAfter(id); ledger != nil && !office.agrees(ledger) {
				a.violate(Postings, "the feed does not give the balances after batch %v of anchored block %d, and goes on with %+v", id, height, p)
				return
			}
		}
	}
	if p != nil && p.Time <= a.newestFinalTime() {
		a.violate(Postings, "%s listed %+v, which is not the next final entry", a.who(call), *p)
	}
}

func (a *audit) newestFinalTime() uint64 {
	_, millis := a.anchoredState(a.End)
	return millis
}
