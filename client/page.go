package client

import (
	"cmp"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

const firstPage, largestPage = 100, 1000

// A Query asks for one page of the payments to and from an account.
type Query struct {
	Account chain.Key
	// Cursor is the Next of the page before, or empty. With FinalOnly it stays good through resets.
	Cursor      string
	FinalOnly   bool
	NewestFirst bool
	// Since and Until, unless they are 0, keep to the batches dated from one time until just before the other.
	Since, Until chain.Time
	// Reference, unless it is nil, keeps to the payments that have it. A page may be empty though there is More.
	Reference *uint64
	// WholeReference is Reference for one of any length.
	WholeReference *tx.Reference
	// Limit is from 1 to 1,000. The default is 100.
	Limit int

	// postings asks for those in place of its payments.
	postings bool
}

// A Page holds proven outcomes. No one node can leave any out, unless Config.Witnesses is 1.
type Page struct {
	Outcomes []Outcome `json:"outcomes"`
	// Reverted are the payments that a reset has taken out of their blocks, newest first. They are one node's
	// word, and come only with a page that reaches the newest payments and is not FinalOnly.
	Reverted     []Outcome `json:"reverted"`
	RevertedMore bool      `json:"reverted_more"`
	Next         string    `json:"next"`
	// More says that it is worth asking again now.
	More bool `json:"more"`
	// FromHeight is the first block that its witnesses have. Above 1, it may lack older payments.
	FromHeight chain.Height `json:"from_height"`
	// Node is the NodeName of the node that listed it.
	Node string `json:"-"`
	url  string
}

// Cursor returns the place of a Page's outcome, as a cursor that lists what follows it.
func (o Outcome) Cursor() string { return o.place.String() }

func checkCursor(cursor string) error {
	if _, ok := api.ParseCursor(cursor); !ok && cursor != "" {
		return api.Refuse(api.CodeBadRequest, "%.60q is not a cursor that a node gave out", cursor)
	}
	return nil
}

// reaches says which ends of a node's history a page touches.
func (q Query) reaches(more bool) (newest, oldest bool) {
	if q.NewestFirst {
		return q.Cursor == "", !more
	}
	return !more, q.Cursor == ""
}

func (q Query) wants(p *chain.Payment) bool {
	if q.postings {
		posting, isPosting := tx.ReadPosting(p)
		return isPosting && posting.Account == q.Account
	}
	reference := q.reference()
	return (p.From == q.Account || p.To == q.Account) && (reference == nil || tx.ReferenceOf(p) == *reference)
}

func (q Query) reference() *tx.Reference {
	if q.WholeReference == nil && q.Reference != nil {
		return new(tx.ShortReference(*q.Reference))
	}
	return q.WholeReference
}

func (q Query) firmness() Firmness {
	if q.FinalOnly {
		return Final
	}
	return Committed
}

// A period has the times from one until just before another, unless that is 0.
type period struct{ since, until chain.Time }

func (p period) has(at chain.Time) bool { return at >= p.since && (p.until == 0 || at < p.until) }

func (q Query) period() period { return period{q.Since, q.Until} }

// checkOrder makes sure that the proven places of a page lead from the query's cursor to the
// page's. No later page can then hold one of its payments again.
func (q Query) checkOrder(page Page) error {
	last, started := api.ParseCursor(q.Cursor)
	for _, outcome := range page.Outcomes {
		if outcome.Receipt.Batch.IsZero() || (started && q.compare(outcome.place, last) <= 0) {
			return fmt.Errorf("it lists payment %s out of its place, or again after the cursor", outcome.Receipt.ID)
		}
		if !q.period().has(outcome.Receipt.Time) {
			return fmt.Errorf("it lists payment %s, which is from another time than was asked for", outcome.Receipt.ID)
		}
		last, started = outcome.place, true
	}
	if next, ok := api.ParseCursor(page.Next); !ok || (started && q.compare(next, last) < 0) {
		return fmt.Errorf("its cursor %.60q does not lead on from the page", page.Next)
	}
	return nil
}

func (q Query) limit() int { return cmp.Or(q.Limit, firstPage) }

// compare orders places as the query lists them.
func (q Query) compare(a, b api.Cursor) int {
	if q.NewestFirst {
		return b.Compare(a)
	}
	return a.Compare(b)
}

func placeOf(cursor string) api.Cursor {
	place, _ := api.ParseCursor(cursor)
	return place
}

func (q Query) isBefore(cursor, other string) bool {
	return q.compare(placeOf(cursor), placeOf(other)) < 0
}

// endsBefore reports whether a page ends before some payment of another.
func (q Query) endsBefore(page, other Page) bool {
	return len(other.Outcomes) > 0 && q.isBefore(page.Next, other.Outcomes[len(other.Outcomes)-1].Cursor())
}

// merge returns a page with those of some rows that are in its span. It ends sooner if they pass the limit.
func (q Query) merge(page Page, rows []Outcome) Page {
	first, last, listed := placeOf(q.Cursor), placeOf(page.Next), map[chain.Hash]bool{}
	rows = slices.DeleteFunc(slices.Concat(rows, page.Outcomes), func(o Outcome) bool {
		again := listed[o.Receipt.ID]
		listed[o.Receipt.ID] = true
		return again || (q.Cursor != "" && q.compare(o.place, first) <= 0) || q.compare(o.place, last) > 0
	})
	slices.SortFunc(rows, func(a, b Outcome) int { return q.compare(a.place, b.place) })
	if page.Outcomes = rows; len(rows) > q.limit() {
		page.Outcomes, page.Next, page.More = rows[:q.limit()], rows[q.limit()-1].Cursor(), true
	}
	return page
}
