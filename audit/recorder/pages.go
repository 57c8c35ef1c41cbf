package recorder

import (
	"context"
	"fmt"
	"net/url"
	"sync"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// pager reads final payments as an exchange would, with one cursor for all nodes.
type pager struct {
	sync.Mutex
	cursor  string
	address spec.Hash // if the pages are an account's
	pages   *[]record.Page
	fetch   func(ctx context.Context, node int, query url.Values, page any) (record.Call, error)
}

// accountPager reads those of the busiest wallet.
func (r *Recorder) accountPager() *pager {
	address := r.wallets[0].Key()
	return &pager{address: address, pages: &r.record.Pages, fetch: func(ctx context.Context, node int, query url.Values, page any) (record.Call, error) {
		return r.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/payments?status=final&version=2&%s", address, query.Encode()), nil, page)
	}}
}

// historyPager reads an account's payments as a wallet does for a statement, from the chain's first block.
func (r *Recorder) historyPager(h *record.History) *pager {
	return &pager{cursor: "start", address: h.Address, pages: &h.Pages, fetch: func(ctx context.Context, node int, query url.Values, page any) (record.Call, error) {
		query.Set("limit", "10")
		return r.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/payments?status=final&version=2&sent=%t&%s", h.Address, h.Sent, query.Encode()), nil, page)
	}}
}

// postingsPager reads those of a treasurer.
func (r *Recorder) postingsPager() *pager {
	h := &r.record.Postings
	h.Address = r.treasurers()[0].Key()
	return &pager{cursor: "start", address: h.Address, pages: &h.Pages, fetch: func(ctx context.Context, node int, query url.Values, page any) (record.Call, error) {
		query.Set("limit", "10")
		return r.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/postings?status=final&%s", h.Address, query.Encode()), nil, page)
	}}
}

// A turner reads a next page, and says whether it reached the end of what this node has.
type turner func(ctx context.Context, node int) (last bool)

// feedReader reads all postings as a back office would. Now and then it stops within a page, and goes on from a posting's own cursor.
func (r *Recorder) feedReader() turner {
	var reading sync.Mutex
	query, random := url.Values{"timeout": {"0s"}}, r.Random(7)
	return func(ctx context.Context, node int) bool {
		reading.Lock()
		defer reading.Unlock()
		var answer struct {
			record.FeedPage
			Next string
			More bool
		}
		query.Set("limit", fmt.Sprint(1+random.IntN(3000)))
		call, err := r.ask(ctx, node, "/v1/postings?"+query.Encode(), nil, &answer)
		if codeOf(err) == "bad_request" {
			r.Surprise("node %d refused the feed's cursor %q: %v", node, query.Get("cursor"), err)
		}
		if err != nil {
			return false
		}
		if n := len(answer.Postings); n > 0 && random.IntN(4) == 0 {
			answer.Postings, answer.More = answer.Postings[:1+random.IntN(n)], true
			answer.Next = answer.Postings[len(answer.Postings)-1].Cursor
		}
		query.Set("cursor", answer.Next)
		answer.Call = call
		add(r, &r.record.Feed, answer.FeedPage)
		return !answer.More
	}
}

func (r *Recorder) turnPage(ctx context.Context, p *pager, node int) (last bool) {
	if !r.LastPoll(node).Ready {
		return false
	}
	p.Lock()
	defer p.Unlock()
	var answer struct {
		record.Page
		Postings   []record.Row
		Next       string
		More       bool
		FromHeight uint64 `json:"from_height"`
	}
	query := url.Values{"limit": {"200"}}
	if p.cursor != "" {
		query.Set("cursor", p.cursor)
	}
	call, err := p.fetch(ctx, node, query, &answer)
	if codeOf(err) == "bad_request" {
		r.Surprise("node %d refused the cursor %q: %v", node, p.cursor, err)
	}
	if err != nil || p.cursor == "" && answer.FromHeight > 1 {
		return false
	}
	answer.Call, answer.Address, p.cursor = call, p.address, answer.Next
	answer.Payments = append(answer.Payments, answer.Postings...)
	add(r, p.pages, answer.Page)
	return !answer.More
}

func (r *Recorder) finishPages(ctx context.Context, turn turner, nodes []int, height uint64) {
	for try := 0; len(nodes) > 0 && Sleep(ctx, 20*time.Millisecond); try++ {
		if node := nodes[try%len(nodes)]; r.LastPoll(node).FinalHeight >= height && turn(ctx, node) {
			return
		}
	}
}
