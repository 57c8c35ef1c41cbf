package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// lastWritable ends the year 9999. RFC 3339 has no later time.
const lastWritable = chain.Time(253_402_300_799_999)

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
	// Limit is from 1 to 1,000. The default is 100.
	Limit int
}

// A Page holds proven outcomes. That it leaves none out is only one node's word: see Client.Each.
type Page struct {
	Outcomes []Outcome `json:"outcomes"`
	// Reverted are the payments that a reset has taken out of their blocks, newest first. They are one node's
	// word, and come only with a page that reaches the newest payments and is not FinalOnly.
	Reverted     []Outcome `json:"reverted"`
	RevertedMore bool      `json:"reverted_more"`
	Next         string    `json:"next"`
	// More says that it is worth asking again now.
	More bool `json:"more"`
	// FromHeight is the first block that the node has. Above 1, there may be older payments than it can list.
	FromHeight chain.Height `json:"from_height"`
	// Node is the NodeName of the node that listed it.
	Node string `json:"-"`
	url  string
}

// Cursor returns the place of a Page's outcome, as a cursor that lists what follows it.
func (o Outcome) Cursor() string { return o.place.String() }

// History returns a page of an account's payments, each checked against its proof and against the cursor.
// A page that reaches the newest payments comes from a node that is up to date, and one that
// reaches the oldest from the node that keeps the most.
func (c *Client) History(ctx context.Context, q Query) (Page, error) {
	return c.bestPage(ctx, q, func(node string, known nodes.Floor) (Page, error) { return c.historyAt(ctx, node, q, known, c.rows) })
}

func checkCursor(cursor string) error {
	if _, ok := api.ParseCursor(cursor); !ok && cursor != "" {
		return api.Refuse(api.CodeBadRequest, "%.60q is not a cursor that a node gave out", cursor)
	}
	return nil
}

func (c *Client) bestPage(ctx context.Context, q Query, pageAt func(node string, known nodes.Floor) (Page, error)) (Page, error) {
	if err := checkCursor(q.Cursor); err != nil {
		return Page{}, err
	}
	var best *Page
	known := c.trust.FloorNow(ctx)
	err := nodes.Retry(ctx, func() error {
		err := c.nodes.Sweep(ctx, func(node string) error {
			page, err := pageAt(node, known)
			if err != nil {
				return err
			}
			page.Node, page.url = c.NodeName(node), node
			if _, oldest := q.reaches(page.More); !oldest || page.FromHeight <= 1 {
				best = &page
				return nil
			}
			if best == nil || page.FromHeight < best.FromHeight {
				best = &page
			}
			return errors.New("another node may keep more")
		})
		if best != nil {
			return nil
		}
		return err
	})
	if err != nil {
		return Page{}, err
	}
	return *best, nil
}

// ReachesBack reports that a page's node had every block from a time on, so that its list since then is whole.
func (c *Client) ReachesBack(ctx context.Context, page Page, since chain.Time) bool {
	var first api.Block
	return page.FromHeight <= 1 || (since != 0 && c.nodes.Sweep(ctx, func(node string) error {
		return c.nodes.Call(ctx, fmt.Sprintf("%s/v1/blocks/%d?batches=1", node, page.FromHeight), 0, nil, &first)
	}) == nil && first.Time < since)
}

// reaches says which ends of a node's history a page touches.
func (q Query) reaches(more bool) (newest, oldest bool) {
	if q.NewestFirst {
		return q.Cursor == "", !more
	}
	return !more, q.Cursor == ""
}

func (q Query) wants(p *chain.Payment) bool {
	return (p.From == q.Account || p.To == q.Account) && (q.Reference == nil || p.Reference == *q.Reference)
}

func (q Query) firmness() Firmness {
	if q.FinalOnly {
		return Final
	}
	return Committed
}

func (c *Client) historyAt(ctx context.Context, node string, q Query, known nodes.Floor, proved *provedRows) (Page, error) {
	values := url.Values{"cursor": {q.Cursor}, "status": {string(q.firmness())}, "version": {strconv.Itoa(api.HistoryVersion)}}
	if q.NewestFirst {
		values.Set("order", "newest")
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	if q.Reference != nil {
		values.Set("reference", strconv.FormatUint(*q.Reference, 10))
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
		said = api.AccountHistory{}
		covers, err = c.nodes.Ask(ctx, node+"/v1/accounts/"+q.Account.String()+"/payments?"+values.Encode(), 0, nil, &said)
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

// checkOrder makes sure that the proven places of a page lead from the query's cursor to the
// page's. No later page can then hold one of its payments again.
func (q Query) checkOrder(page Page) error {
	onwards := 1
	if q.NewestFirst {
		onwards = -1
	}
	last, started := api.ParseCursor(q.Cursor)
	for _, outcome := range page.Outcomes {
		if outcome.Receipt.Batch.IsZero() || (started && outcome.place.Compare(last) != onwards) {
			return fmt.Errorf("it lists payment %s out of its place, or again after the cursor", outcome.Receipt.ID)
		}
		if at := outcome.Receipt.Time; at < q.Since || (q.Until != 0 && at >= q.Until) {
			return fmt.Errorf("it lists payment %s, which is from another time than was asked for", outcome.Receipt.ID)
		}
		last, started = outcome.place, true
	}
	if next, ok := api.ParseCursor(page.Next); !ok || (started && next.Compare(last) == -onwards) {
		return fmt.Errorf("its cursor %.60q does not lead on from the page", page.Next)
	}
	return nil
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
