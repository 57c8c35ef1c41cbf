package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
)

func TestDoctoredFeedsFail(t *testing.T) {
	type posting = record.FeedPosting
	// at changes the first page that has a posting of some kind, from that posting on.
	at := func(kind string, change func(page *record.FeedPage, i int)) func(*record.Record) {
		return func(r *record.Record) {
			is := func(p posting) bool { return p.Kind == kind && p.From != p.To }
			page := find(r.Feed, func(page record.FeedPage) bool { return slices.ContainsFunc(page.Postings, is) })
			change(page, slices.IndexFunc(page.Postings, is))
		}
	}
	const wrongSum = "does not give the balances"
	failEach(t, withEnding, []doctoring{
		{"one left out", Postings, wrongSum, at("payment", func(p *record.FeedPage, i int) { p.Postings = slices.Delete(p.Postings, i, i+1) })},
		{"one twice", Postings, wrongSum, at("deposit", func(p *record.FeedPage, i int) { p.Postings = slices.Insert(p.Postings, i, p.Postings[i]) })},
		{"another opening", Postings, wrongSum, at("genesis", func(p *record.FeedPage, i int) { p.Postings[i].Amount++ })},
		{"another fee", Postings, wrongSum, at("withdrawal", func(p *record.FeedPage, i int) { p.Postings[i].Fee++ })},
		{"another hold", Postings, wrongSum, at("charge", func(p *record.FeedPage, i int) { p.Postings[i].Held++ })},
		{"another time", Postings, "of that time", at("transfer", func(p *record.FeedPage, i int) { p.Postings[i].Time++ })},
		{"before it was final", Postings, "anchored batch", at("payment", func(p *record.FeedPage, _ int) { p.Answered -= 5 * record.Second })},
		{"an early end", Postings, wrongSum, func(r *record.Record) { r.Feed = r.Feed[:len(r.Feed)/4] }},
	})
}
