package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A Query asks for one page of the payments to and from an account.
type Query struct {
	Account chain.Key
	// Cursor is the Next of the page before, or empty. With FinalOnly it stays good through resets.
	Cursor      string
	FinalOnly   bool
	NewestFirst bool
	// Limit is from 1 to 1,000. The default is 100.
	Limit int
}

// A Page holds proven outcomes. That it leaves none out is only one node's word: see Client.Each.
type Page struct {
	Outcomes []Outcome `json:"outcomes"`
	Next     string    `json:"next"`
	// More says that it is worth asking again now.
	More bool `json:"more"`
	// FromHeight is the first block that the node has. Above 1, a first page may lack older payments.
	FromHeight chain.Height `json:"from_height"`
}

// proofsAtOnce hides the round trips of a page's proofs without crowding the node.
const proofsAtOnce = 8

// History returns a page of an account's payments, each checked against its proof.
func (c *Client) History(ctx context.Context, q Query) (page Page, err error) {
	err = retry(ctx, func() error {
		return c.sweep(ctx, func(node string) (err error) {
			page, err = c.historyAt(ctx, node, q)
			return err
		})
	})
	return page, err
}

func (c *Client) historyAt(ctx context.Context, node string, q Query) (Page, error) {
	values, want := url.Values{"cursor": {q.Cursor}}, Committed
	if q.FinalOnly {
		want = Final
	}
	values.Set("status", string(want))
	if q.NewestFirst {
		values.Set("order", "newest")
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	var said api.AccountHistory
	if err := c.call(ctx, node+"/v1/accounts/"+q.Account.String()+"/payments?"+values.Encode(), 0, nil, &said); err != nil {
		return Page{}, err
	}
	page := Page{Outcomes: make([]Outcome, len(said.Payments)), Next: said.Next, More: said.More, FromHeight: said.FromHeight}
	listed := map[chain.Hash]bool{}
	for _, row := range said.Payments {
		id := row.Payment.ID(c.ChainID())
		if listed[id] || (row.Payment.From != q.Account && row.Payment.To != q.Account) {
			return Page{}, fmt.Errorf("it lists payment %s twice, or under the wrong account", id)
		}
		listed[id] = true
	}
	proofs, ctx := errgroup.WithContext(ctx)
	proofs.SetLimit(proofsAtOnce)
	for i, row := range said.Payments {
		proofs.Go(func() (err error) {
			id := row.Payment.ID(c.ChainID())
			if page.Outcomes[i], err = c.prove(ctx, node, id); err == nil && !want.metBy(page.Outcomes[i].Receipt.Status) {
				return fmt.Errorf("it lists payment %s as final, but proves only %s", id, page.Outcomes[i].Receipt.Status)
			}
			return err
		})
	}
	if err := proofs.Wait(); err != nil {
		return Page{}, err
	}
	return page, nil
}

// silence is how long a stream may say nothing before it counts as broken: three of a node's heartbeats.
const silence = 15 * time.Second

// Watch calls changed whenever a node says that a payment of the account has a new status, and each
// time that the event stream opens, since events may have been missed. That is a hint to read History,
// and proves nothing. Watch reconnects until ctx ends.
func (c *Client) Watch(ctx context.Context, account chain.Key, changed func()) {
	_ = retry(ctx, func() error { // every stream ends in an error, so this ends only with ctx
		return c.sweep(ctx, func(node string) error { return c.stream(ctx, node, account, changed) })
	})
}

func (c *Client) stream(ctx context.Context, node string, account chain.Key, changed func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(c.patience, cancel)
	defer watchdog.Stop()
	response, err := c.open(ctx, node+"/v1/events?account="+account.String(), nil)
	if err != nil {
		return errors.New(err.Error()) // not even a refusal ends the watch
	}
	defer response.Body.Close()
	changed()
	watchdog.Reset(silence)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); watchdog.Reset(silence) {
		if name, ok := strings.CutPrefix(lines.Text(), "event:"); ok && strings.TrimSpace(name) == api.EventPayment {
			changed()
		} else if lines.Text() == api.CutOffComment {
			return errors.New("it is cut off from the validators")
		}
	}
	return errors.New("the event stream ended")
}
