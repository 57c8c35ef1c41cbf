package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// A Past is what nodes have proved of all that an account counts. Everything in it is final. The zero value has nothing yet.
type Past struct {
	// Outcomes are those of its plain payments, and of its transactions that have raised its count.
	Outcomes map[chain.Hash]Outcome
	// Records are from the ledger's table.
	Records map[chain.OrderRecord]bool

	mu sync.Mutex
	// cursors say how far each node's lists have been read.
	cursors map[string]string
}

// ReadPast adds to a past from node after node, until isWhole says that it explains a count which the account has reached.
// It fails with ErrNeedsArchive if the nodes have no more. It does not call isWhole while the past changes.
func (c *Client) ReadPast(ctx context.Context, payer chain.Key, count uint64, past *Past, isWhole func() bool) error {
	if past.cursors == nil {
		past.Outcomes, past.Records, past.cursors = map[chain.Hash]Outcome{}, map[chain.OrderRecord]bool{}, map[string]string{}
	}
	_, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (bool, error) {
		_, seen, err := c.proveRecords(ctx, turn, payer, "records", c.present(ctx, payer))
		if err != nil {
			return false, err
		} else if seen.Account.Sent() < count {
			return false, errors.New("it is behind: the key's latest payments are not final there")
		}
		r := pastReading{c, past, turn.Node, payer, seen}
		for _, read := range []func(context.Context) error{r.payments, r.transactions, r.table} {
			if err := read(ctx); err != nil {
				return false, nodes.Plain(err)
			} else if r.holds(isWhole) {
				return true, nil
			}
		}
		return false, nodes.Pruned{Cause: ErrNeedsArchive}
	})
	return explainRefusal(err, false)
}

// A pastReading is one node's part in a Past. It must reach as far as that node's own proof of the account.
type pastReading struct {
	client *Client
	*Past
	node  string
	payer chain.Key
	seen  *sight
}

func (p *Past) holds(test func() bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return test()
}

func (p *Past) lacks(id chain.Hash) bool {
	return p.holds(func() bool { return p.Outcomes[id].Receipt.ID != id })
}

func (p *Past) add(outcomes []Outcome, records []chain.OrderRecord) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range outcomes {
		if !o.Receipt.Batch.IsZero() {
			p.Outcomes[o.Receipt.ID] = o
		}
	}
	for _, r := range records {
		p.Records[r] = true
	}
}

// A pastPage is of either list.
type pastPage struct {
	api.AccountHistory
	Postings []api.AccountPosting `json:"postings"`
}

// pages goes on where the node's list was left. One that the node has pruned past begins again.
func (r pastReading) pages(ctx context.Context, list string, take func(*pastPage) error) error {
	list = fmt.Sprintf("%s/v1/accounts/%s/%sstatus=final&limit=%d&cursor=", r.node, r.payer, list, api.MaxPayments)
	r.mu.Lock()
	cursor := r.cursors[list]
	r.mu.Unlock()
	for more := true; more; {
		var page pastPage
		var err error
		r.client.nodes.Deepest(r.node, func() (covers api.Coverage, oldest bool) {
			page = pastPage{}
			if covers, err = r.client.nodes.Ask(ctx, list+url.QueryEscape(cursor), 0, nil, &page); err == nil && !page.More {
				err = nodes.Floor{Final: r.seen.block.Height}.Check(covers)
			}
			return covers, err == nil && cursor == ""
		})
		if err == nil && page.More && page.Next == cursor {
			err = errors.New("its list of the key's payments does not go on")
		} else if err == nil {
			err = take(&page)
		}
		if err == nil || nodes.HasCode(err, api.CodeGone) && page.Next == "" {
			r.mu.Lock()
			cursor, more, r.cursors[list] = page.Next, page.More, page.Next
			r.mu.Unlock()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r pastReading) payments(ctx context.Context) error {
	return r.pages(ctx, sentList, func(page *pastPage) error {
		rows := slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool {
			kind := row.Payment.Kind()
			return kind != chain.KindNonce && !kind.NamesOrder() || !r.lacks(row.Payment.ID(r.client.ChainID()))
		})
		isSent := func(p *chain.Payment) bool { return p.From == r.payer }
		outcomes, err := r.client.proveRows(ctx, r.node, Final, isSent, rows, new(provedRows), nodes.CallsAtOnce)
		if err == nil {
			r.add(outcomes, nil)
		}
		return err
	})
}

func (r pastReading) transactions(ctx context.Context) error {
	return r.pages(ctx, "postings?", func(page *pastPage) error {
		proving, ctx := errgroup.WithContext(ctx)
		proving.SetLimit(nodes.CallsAtOnce)
		for _, row := range page.Postings {
			if id := row.Posting.Transaction; row.Posting.Counted > 0 && r.lacks(id) {
				proving.Go(func() error { return r.transaction(ctx, id) })
			}
		}
		return proving.Wait()
	})
}

func (r pastReading) transaction(ctx context.Context, id chain.Hash) error {
	var answer receiptproof.Transaction
	if err := r.client.nodes.Call(ctx, fmt.Sprintf("%s/v1/transactions/%s/proof?headers=%d", r.node, id, trust.HeadersInProof), 0, nil, &answer); err != nil {
		return err
	}
	t, err := tx.Decode(r.client.ChainID(), answer.Bytes)
	if err != nil {
		return err
	}
	outcome, err := r.client.verifyEntered(ctx, r.node, &answer.Proof, t)
	if err != nil {
		return err
	} else if t.Payer() != r.payer || outcome.Receipt.Status != chain.StatusFinal {
		return fmt.Errorf("it lists transaction %s, which is another payer's or is not final", id)
	}
	r.add([]Outcome{outcome}, nil)
	return nil
}

// table reads all that the table still has, which on a busy chain reaches further back than history.
func (r pastReading) table(ctx context.Context) error {
	view, err := r.tableView(ctx, chain.OrderRange{}, r.seen.Second)
	if err != nil {
		return err
	}
	return r.tablePart(ctx, chain.AllOrders, view.Floor+1)
}

func (r pastReading) tablePart(ctx context.Context, keys chain.OrderRange, since uint64) error {
	view, err := r.tableView(ctx, keys, since)
	if first, last := keys.First, keys.Last; first != last && (nodes.HasCode(err, api.CodeTooLarge) || errors.Is(err, nodes.ErrLongAnswer)) {
		end := chain.OrderKey{Series: first.Series, Number: (first.Number + last.Number) / 2}
		next := chain.OrderKey{Series: first.Series, Number: end.Number + 1}
		if first.Series < last.Series {
			end = chain.OrderKey{Series: (first.Series + last.Series) / 2, Number: chain.AllOrders.Last.Number}
			next = chain.OrderKey{Series: end.Series + 1}
		}
		if err := r.tablePart(ctx, chain.OrderRange{First: first, Last: end}, since); err != nil {
			return err
		}
		return r.tablePart(ctx, chain.OrderRange{First: next, Last: last}, since)
	} else if err != nil {
		return err
	}
	records, err := view.Records(keys, since)
	r.add(nil, records)
	return err
}

func (r pastReading) tableView(ctx context.Context, keys chain.OrderRange, since uint64) (view *chain.OrderView, err error) {
	var answer struct{ Table receiptproof.Orders }
	list := fmt.Sprintf("%s/v1/accounts/%s/orders?records=false&old=true&since=%d&first=%s&last=%s", r.node, r.payer, since, keyList(keys.First), keyList(keys.Last))
	if _, err := r.client.nodes.AskOnce(ctx, list, 0, nil, &answer); err != nil {
		return nil, err
	}
	err = r.client.trust.CheckAnchored(ctx, answer.Table.Anchored, func(checker receiptproof.Checker) (err error) {
		view, _, err = checker.VerifyOrders(&answer.Table, r.payer)
		return err
	})
	if err == nil && view.Account.Sent() < r.seen.Account.Sent() {
		err = errors.New("its table is behind its own proof of the account")
	}
	return view, err
}
