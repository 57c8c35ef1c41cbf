package recorder

import (
	"context"
	"fmt"
	"net/url"
	"sync"
	"time"

	"harbor.example/audit/record"
)

// pager reads the busiest wallet's final payments as an exchange would, with one cursor for all nodes.
type pager struct {
	sync.Mutex
	cursor string
}

// turnPage says whether it reached the end of what this node has.
func (r *Recorder) turnPage(ctx context.Context, node int) (last bool) {
	if !r.LastPoll(node).Ready {
		return false
	}
	r.pager.Lock()
	defer r.pager.Unlock()
	var answer struct {
		record.Page
		Next       string
		More       bool
		FromHeight uint64 `json:"from_height"`
	}
	query := url.Values{"status": {"final"}, "limit": {"200"}, "version": {"2"}}
	if r.pager.cursor != "" {
		query.Set("cursor", r.pager.cursor)
	}
	address := r.wallets[0].Key()
	call, err := r.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/payments?%s", address, query.Encode()), nil, &answer)
	if codeOf(err) == "bad_request" {
		r.Surprise("node %d refused the cursor %q: %v", node, r.pager.cursor, err)
	}
	if err != nil || r.pager.cursor == "" && answer.FromHeight > 1 {
		return false
	}
	answer.Call, answer.Address, r.pager.cursor = call, address, answer.Next
	add(r, &r.record.Pages, answer.Page)
	return !answer.More
}

func (r *Recorder) finishPages(ctx context.Context, nodes []int, height uint64) {
	for try := 0; len(nodes) > 0 && Sleep(ctx, 20*time.Millisecond); try++ {
		if node := nodes[try%len(nodes)]; r.LastPoll(node).FinalHeight >= height && r.turnPage(ctx, node) {
			return
		}
	}
}
