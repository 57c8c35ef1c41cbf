package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// sentList begins every call for an account's own payments. Without the version, a node refuses one that has paid a changed fee.
var sentList = fmt.Sprintf("payments?version=%d&sent=true&", api.PostingsVersion)

// A Latest is a node's word of the newest payments from an account. It proves nothing, so use it only to warn.
type Latest struct {
	Payments []api.AccountPayment
	// From is above 1 if pruning has cut the list short. It says nothing of the blocks before that one.
	From chain.Height
}

// LatestSent returns up to so many, from a node that is up to date and that keeps the most history.
func (c *Client) LatestSent(ctx context.Context, payer chain.Key, most int) (Latest, error) {
	var mu sync.Mutex
	var deepest Latest
	now := c.present(ctx, payer)
	whole, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (latest Latest, err error) {
		c.nodes.Deepest(turn.Node, func() (covers api.Coverage, cutShort bool) {
			latest, covers, err = c.latestAt(ctx, turn, payer, most, now)
			return covers, err == nil && latest.From > 1
		})
		if err != nil || latest.From <= 1 {
			return latest, err
		}
		mu.Lock()
		defer mu.Unlock()
		if deepest.From == 0 || latest.From < deepest.From {
			deepest = latest
		}
		return latest, nodes.Pruned{Cause: ErrNeedsArchive}
	})
	if errors.Is(err, ErrNeedsArchive) { // or a chain with no archive would take no payroll
		return deepest, nil
	}
	return whole, err
}

func (c *Client) latestAt(ctx context.Context, turn *nodes.Turn, payer chain.Key, most int, now present) (latest Latest, covers api.Coverage, err error) {
	page := api.AccountHistory{More: true}
	for asked := 0; page.More && asked < most; asked += api.MaxPayments {
		list := fmt.Sprintf("%s/v1/accounts/%s/%sorder=newest&limit=%d&cursor=%s", turn.Node, payer, sentList, api.MaxPayments, url.QueryEscape(page.Next))
		page = api.AccountHistory{}
		answered := turn.Await(nodes.Proof)
		if covers, err = c.nodes.Ask(ctx, list, 0, nil, &page); err != nil && !nodes.Lacks(err) {
			return latest, covers, err
		} else if err := now.covers(covers); err != nil {
			return latest, covers, err
		}
		answered()
		latest.Payments = slices.Concat(latest.Payments, page.Reverted, page.Payments)
	}
	if !page.More {
		latest.From = max(page.FromHeight, covers.FirstHeight)
	}
	return latest, covers, nil
}
