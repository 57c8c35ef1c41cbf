package recorder

import (
	"context"
	"fmt"
	"net/url"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// watchlistPager watches a few wallets and payees that have no account yet. It posts the list again to a node that has forgotten it.
func (r *Recorder) watchlistPager() *pager {
	for i := range 5 {
		r.record.Watched = append(r.record.Watched, r.wallets[1+i].Key(), spec.Wallet("audit-payee", i).Key())
	}
	lists := make([]struct{ ID string }, len(r.Net.Nodes))
	return &pager{pages: &r.record.WatchedPages, fetch: func(ctx context.Context, node int, query url.Values, page any) (record.Call, error) {
		list := &lists[node]
		if list.ID == "" {
			if call, err := r.ask(ctx, node, "/v1/watchlists", object{"addresses": r.record.Watched}, list); err != nil {
				return call, err
			}
		}
		query.Set("timeout", "0s")
		call, err := r.ask(ctx, node, fmt.Sprintf("/v1/watchlists/%s/payments?%s", list.ID, query.Encode()), nil, page)
		if codeOf(err) == "not_found" {
			list.ID = ""
		}
		return call, err
	}}
}
