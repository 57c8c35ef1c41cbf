package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// lastWritable ends the year 9999. RFC 3339 has no later time.
const lastWritable = chain.Time(253_402_300_799_999)

// ReachesBack reports that a page's node had every block from a time on, so that its list since then is whole.
func (c *Client) ReachesBack(ctx context.Context, page Page, since chain.Time) bool {
	var agreeing []string
	return page.FromHeight <= 1 || slices.ContainsFunc(c.nodes.InTurn(), func(node string) bool {
		if c.saysOlder(ctx, node, page.FromHeight, since) {
			agreeing = append(agreeing, node)
		}
		return c.nodes.Enough(agreeing)
	})
}

// saysOlder reports whether a node dates a block before a time.
func (c *Client) saysOlder(ctx context.Context, node string, height chain.Height, than chain.Time) bool {
	if than == 0 {
		return false
	}
	dated, err := c.timeFrom(ctx, node, height)
	return err == nil && dated < than
}

// timeFrom returns a block's time, or else a later one's. A node that has skipped to a snapshot knows none until a block has a batch.
func (c *Client) timeFrom(ctx context.Context, node string, height chain.Height) (_ chain.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.nodes.LongestStay(ctx))
	defer cancel()
	var block api.Block
	for ; block.Time == 0 && err == nil; height++ {
		err = c.nodes.Call(ctx, fmt.Sprintf("%s/v1/blocks/%d?batches=1", node, height), 0, nil, &block)
	}
	return block.Time, err
}

func (c *Client) historyAt(ctx context.Context, node string, q Query, known nodes.Floor, proved *provedRows) (Page, error) {
	values := url.Values{"cursor": {q.Cursor}, "status": {string(q.firmness())}}
	if q.NewestFirst {
		values.Set("order", "newest")
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	if reference := q.reference(); reference != nil {
		values.Set("reference", chain.Hash(*reference).String())
		if short, fits := reference.Short(); fits { // which the release before reads too
			values.Set("reference", strconv.FormatUint(short, 10))
		}
	}
	for name, at := range map[string]chain.Time{"since": q.Since, "until": q.Until} {
		if at != 0 {
			values.Set(name, time.UnixMilli(int64(min(at, lastWritable))).UTC().Format(time.RFC3339Nano))
		}
	}
	var said api.AccountHistory
	var covers api.Coverage
	var err error
	c.nodes.Deepest(node, func() (api.Coverage, bool) {
		said, covers, err = c.pageOf(ctx, node+"/v1/accounts/"+q.Account.String(), q, values.Encode())
		_, oldest := q.reaches(said.More)
		return covers, err == nil && oldest
	})
	if newest, _ := q.reaches(said.More); err == nil && newest {
		err = known.Check(covers)
	}
	if q.Cursor == "" && nodes.HasCode(err, api.CodeGone) {
		err = errors.New("it pruned the page while reading it") // with no cursor, the next try starts later
	}
	if err != nil {
		return Page{}, err
	}
	page := Page{Next: said.Next, More: said.More, FromHeight: said.FromHeight, RevertedMore: said.RevertedMore}
	for _, row := range said.Reverted {
		receipt := chain.Receipt{ID: row.Payment.ID(c.ChainID()), Status: chain.StatusReverted, Time: row.Receipt.Time}
		page.Reverted = append(page.Reverted, Outcome{Receipt: receipt, Payment: &row.Payment})
	}
	page.Outcomes, err = c.proveRows(ctx, node, q.firmness(), q.wants, said.Payments, proved, proofsAtOnce)
	if err != nil {
		// Not wrapped: a row that was pruned just after it was listed is no refusal of the page.
		return Page{}, nodes.Plain(err)
	}
	return page, q.checkOrder(page)
}

// pageOf gives postings as the entries that they are. A node of an earlier release has none, and refuses their version.
func (c *Client) pageOf(ctx context.Context, account string, q Query, query string) (page api.AccountHistory, covers api.Coverage, err error) {
	if !q.postings {
		for _, version := range []int{api.PostingsVersion, api.HistoryVersion} {
			if covers, err = c.nodes.Ask(ctx, fmt.Sprintf("%s/payments?%s&version=%d", account, query, version), 0, nil, &page); !nodes.HasCode(err, api.CodeBadRequest) {
				break
			}
		}
		return page, covers, err
	}
	var said api.Postings
	if covers, err = c.nodes.Ask(ctx, account+"/postings?"+query, 0, nil, &said); nodes.HasCode(err, api.CodeNotFound) {
		return api.AccountHistory{Next: api.EndOf(c.nodes.Genesis.Header().Tip).String()}, covers, nil
	}
	page = api.AccountHistory{Next: said.Next, More: said.More, FromHeight: said.FromHeight}
	for _, row := range said.Postings {
		page.Payments = append(page.Payments, api.AccountPayment{Payment: row.Entry, Receipt: row.Receipt})
	}
	return page, covers, err
}

// silence is how long a stream may say nothing before it counts as broken: three of a node's heartbeats.
const silence = 15 * time.Second

// Watch calls changed whenever a node says that a payment of the account has a new status, and each
// time that the event stream opens, since events may have been missed. That is a hint to read History,
// and proves nothing. Watch reconnects until ctx ends.
func (c *Client) Watch(ctx context.Context, account chain.Key, changed func()) {
	c.watchFor(ctx, "account="+account.String(), api.EventPayment, changed)
}

// WatchFinal is Watch for each time that more blocks become final. That is a hint to read Deposits.
func (c *Client) WatchFinal(ctx context.Context, changed func()) {
	c.watchFor(ctx, "batches=1", api.EventFinal, changed)
}

func (c *Client) watchFor(ctx context.Context, query, event string, changed func()) {
	_ = nodes.Retry(ctx, func() error { // every stream ends in an error, so this ends only with ctx
		return c.nodes.Sweep(ctx, func(node string) error { return c.stream(ctx, node+"/v1/events?"+query, event, changed) })
	})
}

func (c *Client) stream(ctx context.Context, url, event string, changed func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(c.nodes.Patience, cancel)
	defer watchdog.Stop()
	response, _, err := c.nodes.Open(ctx, url, nil)
	if err != nil {
		return nodes.Plain(err) // not even a refusal ends the watch
	}
	defer response.Body.Close()
	changed()
	watchdog.Reset(silence)
	return api.ReadEvents(response.Body, func(name string, _ []byte) error {
		if name == event {
			changed()
		}
		watchdog.Reset(silence)
		return nil
	})
}
