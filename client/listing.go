package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// A listing reads pages from which no one node can leave a payment out. One node gives a page, and its witnesses add what they list in the same span.
type listing struct {
	search
	// ofAccount says that the pages are of the query's account.
	ofAccount bool
	pageAt    func(ctx context.Context, node string, q Query, wait time.Duration) (Page, error)
	// wait is how long the first node may wait for a payment.
	wait time.Duration
	// suspect gave the last page, which was not borne out, so another node gives the next.
	suspect string
	// depths has the first block of each node that has given a page.
	depths map[string]chain.Height
	// trouble is what has last held the present page up.
	trouble atomic.Pointer[error]
}

var errOvertaken = errors.New("another node does not bear out where its page ends")

// History returns a page of an account's payments, each checked against its proof and against the cursor.
// It joins the lists of Config.Witnesses nodes that are up to date. If fewer answer or keep the span, it checks
// the page against the account's totals or the span's whole batches, which needs the anchor and can take long.
func (c *Client) History(ctx context.Context, q Query) (Page, error) {
	l := &listing{search: search{Client: c, q: q, wanted: q.lists}, ofAccount: true}
	l.pageAt = func(ctx context.Context, node string, q Query, _ time.Duration) (Page, error) {
		return c.historyAt(ctx, node, q, l.known, c.rows)
	}
	return l.read(ctx)
}

func (l *listing) read(ctx context.Context) (page Page, err error) {
	if err := checkCursor(l.q.Cursor); err != nil {
		return page, err
	}
	l.known = l.trust.FloorNow(ctx)
	err = nodes.Retry(ctx, func() (err error) {
		page, err = l.try(ctx)
		l.trouble.Store(new(err))
		return err
	})
	l.trouble.Store(nil)
	return page, err
}

func (l *listing) try(ctx context.Context) (Page, error) {
	page, err := l.deepest(ctx)
	if err == nil && l.nodes.Witnesses > 1 {
		page, err = l.bearOut(ctx, page)
	}
	if l.suspect = ""; err == nil {
		return page, nil
	}
	l.suspect = page.url
	l.nodes.PassOver([]string{page.url})
	return Page{}, err
}

// deepest returns one node's page. One that reaches the oldest payments comes from the node that keeps the most.
func (l *listing) deepest(ctx context.Context) (best Page, err error) {
	l.depths = map[string]chain.Height{}
	err = l.nodes.Sweep(ctx, func(node string) error {
		if node == l.suspect {
			return errors.New("its page was not borne out")
		}
		asked := time.Now()
		page, err := l.pageAt(ctx, node, l.q, l.wait)
		if err != nil {
			l.nodes.NoteFailure(node, asked)
			return err
		}
		page.Node, page.url, l.depths[node] = l.NodeName(node), node, page.FromHeight
		if _, oldest := l.q.reaches(page.More); !oldest || page.FromHeight <= 1 {
			best = page
			return nil
		} else if best.url == "" || page.FromHeight < best.FromHeight {
			best = page
		}
		return errors.New("another node may keep more")
	})
	if best.url != "" {
		return best, nil
	}
	return best, err
}

// bearOut makes a page whole. If its witnesses are too few, it goes on asking them while it proves the page without them.
func (l *listing) bearOut(ctx context.Context, page Page) (Page, error) {
	joined, err := l.join(ctx, page, l.nodes.Hangs) // waiting for those again would use up a short call
	if err == nil || errors.Is(err, errOvertaken) {
		return joined, err
	}
	page = l.q.merge(page, joined.Outcomes) // a pruned node still speaks for what is not final
	l.trouble.Store(&err)
	ways := []func(context.Context, Page) (Page, error){l.joinLater, l.byBatches}
	if l.ofAccount {
		ways = append(ways, l.byTotals)
	}
	joined, failure := race(ctx, page, ways)
	if failure != nil {
		return page, fmt.Errorf("too few nodes bear the page out, so it is checked against every batch of its span (%s); "+
			"allow more time, name a second node that keeps it, or believe one by setting the witnesses to 1:\n%s", failure.Error(), err.Error())
	}
	return joined, nil
}

// race returns what the first of some ways to end gives.
func race(ctx context.Context, page Page, ways []func(context.Context, Page) (Page, error)) (whole Page, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var all sync.WaitGroup
	var first sync.Once
	for _, way := range ways {
		all.Go(func() {
			got, failure := way(ctx, page)
			first.Do(func() { whole, err = got, failure })
			cancel()
		})
	}
	all.Wait()
	return whole, err
}

func (l *listing) joinLater(ctx context.Context, page Page) (joined Page, err error) {
	gaveUp := nodes.Retry(ctx, func() error {
		if joined, err = l.join(ctx, page, func(string) bool { return false }); errors.Is(err, errOvertaken) {
			return nil
		}
		return err
	})
	if gaveUp != nil {
		return page, context.Cause(ctx)
	}
	return joined, err
}

// join asks the other nodes once, those that keep most first, until enough have listed a page's span.
func (l *listing) join(ctx context.Context, page Page, skips func(node string) bool) (Page, error) {
	heard, others := []string{page.url}, l.nodes.Seconds(page.url)
	slices.SortStableFunc(others, func(a, b string) int {
		return cmp.Compare(cmp.Or(l.depths[a], math.MaxInt64), cmp.Or(l.depths[b], math.MaxInt64))
	})
	var failed nodes.Failures
	for _, node := range others {
		if skips(node) {
			failed.Add(node, errors.New("it has just failed to answer"))
			continue
		}
		asked := time.Now()
		joined, err := l.hear(ctx, node, page)
		if errors.Is(err, errOvertaken) {
			return page, err
		} else if err != nil {
			page = l.q.merge(page, joined.Outcomes)
			l.nodes.AskLast(node)
			l.nodes.NoteFailure(node, asked)
			failed.Add(node, err)
			continue
		}
		if heard, page = append(heard, node), joined; l.nodes.Count(heard) >= l.nodes.Witnesses {
			return page, l.q.checkOrder(page) // a reset may have come between the lists
		}
		failed.Add(node, errors.New("it has given its list"))
	}
	return page, failed
}

// hear adds what a node lists up to a page's end.
func (l *listing) hear(ctx context.Context, node string, page Page) (Page, error) {
	for q, end := l.q, time.Now().Add(l.nodes.LongestStay(ctx)); time.Now().Before(end); {
		other, err := l.pageAt(ctx, node, q, min(l.wait, l.nodes.Grace()))
		if err != nil {
			return page, err
		}
		page = l.q.merge(page, other.Outcomes)
		reached := !q.isBefore(other.Next, page.Next)
		if _, oldest := q.reaches(other.More || (reached && page.More)); oldest && other.FromHeight > page.FromHeight && !l.saysOlder(ctx, node, other.FromHeight, q.Since) {
			if page.FromHeight <= 1 {
				return page, fmt.Errorf("it keeps no payments from before block %d", other.FromHeight)
			}
			page.FromHeight = other.FromHeight
		}
		switch {
		case q.endsBefore(page, other) && len(page.Outcomes) < q.limit() && l.suspect == "":
			return page, errOvertaken // only once, since on a slow link the later list is always the longer
		case reached || (q.NewestFirst && !other.More):
			page.More = page.More || other.More || q.endsBefore(page, other)
			if page.Next == other.Next || (q.NewestFirst && !page.More) {
				return page, nil
			} else if err = l.checkNext(ctx, node, page); nodes.HasCode(err, api.CodeGone) && other.FromHeight <= l.depths[page.url] && l.suspect == "" {
				return page, errOvertaken
			}
			return page, err
		case other.More && other.Next != q.Cursor:
			q.Cursor = other.Next
		case page.More || other.More || q.endsBefore(other, page):
			return page, errors.New("it is behind: its list ends before the page does")
		default:
			page.Next = other.Next
			return page, l.checkNext(ctx, page.url, page)
		}
	}
	return page, errStillReading
}

// checkNext has a node take a cursor that another gave, since every node would refuse one that names a false batch.
func (l *listing) checkNext(ctx context.Context, node string, page Page) error {
	if rows := page.Outcomes; page.Next == l.q.Cursor || (len(rows) > 0 && page.Next == rows[len(rows)-1].Cursor()) {
		return nil
	}
	q := l.q
	q.Cursor, q.Limit = page.Next, 1
	_, err := l.pageAt(ctx, node, q, 0)
	return err
}
