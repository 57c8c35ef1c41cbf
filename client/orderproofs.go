package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// These ask one node about a payer's orders, and check what it says. They keep nothing.

// mostParts bounds the proofs that one range is split into. A full table of one payer's needs about half as many.
const mostParts = 1024

// errForgotten means that a node's table of orders does not reach back far enough.
var errForgotten = errors.New("its ledger no longer remembers the orders of that time")

// A report is a node's word on an order, and the proof that some payment with the order's key has entered, if it gave one.
type report struct {
	receiptproof.OrderReport
	entered *Outcome
}

// ended reports whether the node says that the posted payment can't decide the order any more.
func (r *report) ended() bool {
	return r.Final || r.Lapsed || (r.Posted != nil && r.Posted.Status == chain.StatusDropped)
}

func (r *report) String() string {
	if r.Outcome == chain.OrderOpen && r.Posted != nil && r.Posted.Reason != "" {
		return fmt.Sprintf("it says that the payment is %.20s (%.20s)", r.Posted.Status, r.Posted.Reason)
	}
	return fmt.Sprintf("it says that the order is %s, and proves nothing firm enough", r.Outcome)
}

func keyText(key chain.OrderKey) string { return fmt.Sprintf("%d-%d", key.Series, key.Number) }

// postOrder posts a payment, void or stop, and waits a while for whatever decides its order.
func (c *Client) postOrder(ctx context.Context, node string, p *chain.Payment, want Firmness, hold time.Duration) (*report, error) {
	r, url := new(report), fmt.Sprintf("%s/v1/orders?wait=%s&timeout=%dms&headers=%d", node, want, hold.Milliseconds(), headersInProof)
	if err := c.call(ctx, url, hold+api.NewSenderHold(c.genesis), p, &r.OrderReport); err != nil {
		return nil, err
	}
	return r, c.checkReport(ctx, node, r, p.From, p.OrderKey())
}

func (c *Client) getOrder(ctx context.Context, node string, payer chain.Key, key chain.OrderKey, since uint64) (*report, error) {
	r, url := new(report), fmt.Sprintf("%s/v1/accounts/%s/orders/%s?since=%d&headers=%d", node, payer, keyText(key), since, headersInProof)
	var err error
	c.deepest(node, func() (covers api.Coverage, cutShort bool) {
		*r = report{}
		covers, err = c.askOnce(ctx, url, 0, nil, &r.OrderReport)
		return covers, lacks(err) || (err == nil && r.Final && r.Proof == nil)
	})
	if lacks(err) {
		return r, nil
	} else if err != nil {
		return nil, plain(err)
	}
	return r, c.checkReport(ctx, node, r, payer, key)
}

func (c *Client) checkReport(ctx context.Context, node string, r *report, payer chain.Key, key chain.OrderKey) error {
	if r.Proof == nil {
		return nil
	}
	if p := &r.Proof.Payment; p.From != payer || !p.Kind().NamesOrder() || p.OrderKey() != key {
		return nil // a stop or a conversion does not show that the order had not entered before it
	}
	outcome, err := c.verify(ctx, node, r.Proof, r.Proof.Payment.ID(c.ChainID()))
	if err == nil && !outcome.Receipt.Batch.IsZero() {
		r.entered = &outcome
	}
	return plain(err)
}

// A tableReading gathers all of a payer's anchored records in a range from a second on, with the conversion.
type tableReading struct {
	*Client
	node  string
	payer chain.Key
	since uint64
	// take is given the records of each part.
	take  func([]record) error
	parts int
}

// read returns the sight of the oldest part.
func (t *tableReading) read(ctx context.Context, keys chain.OrderRange) (sight, error) {
	s, err := t.readPart(ctx, keys)
	if !hasCode(err, api.CodeTooLarge) && !errors.Is(err, errLongAnswer) {
		return s, err
	} else if keys.First == keys.Last || t.parts > mostParts {
		return s, plain(err)
	}
	low, high := halves(keys)
	if s, err = t.read(ctx, low); err != nil {
		return s, err
	}
	other, err := t.read(ctx, high)
	if other.seq < s.seq {
		s = other
	}
	return s, err
}

func halves(keys chain.OrderRange) (low, high chain.OrderRange) {
	first, last := keys.First, keys.Last
	end := chain.OrderKey{Series: first.Series, Number: (first.Number + last.Number) / 2}
	next := chain.OrderKey{Series: first.Series, Number: end.Number + 1}
	if first.Series < last.Series {
		end = chain.OrderKey{Series: (first.Series + last.Series) / 2, Number: chain.AllOrders.Last.Number}
		next = chain.OrderKey{Series: end.Series + 1}
	}
	return chain.OrderRange{First: first, Last: end}, chain.OrderRange{First: next, Last: last}
}

func (t *tableReading) readPart(ctx context.Context, keys chain.OrderRange) (sight, error) {
	t.parts++
	var list struct{ Table *receiptproof.Orders }
	url := fmt.Sprintf("%s/v1/accounts/%s/orders?since=%d&first=%s&last=%s", t.node, t.payer, t.since, keyText(keys.First), keyText(keys.Last))
	_, err := t.askOnce(ctx, url+"&records=false", 0, nil, &list)
	if hasCode(err, api.CodeBadRequest) { // a node of an earlier release always lists them
		_, err = t.askOnce(ctx, url, 0, nil, &list)
	}
	switch {
	case hasCode(err, api.CodeGone):
		return sight{}, errForgotten
	case hasCode(err, api.CodeTooLarge) || errors.Is(err, errLongAnswer):
		return sight{}, err
	case err != nil:
		return sight{}, plain(err)
	case list.Table == nil:
		return sight{}, errors.New("its list of orders has no proof")
	}
	var view *chain.OrderView
	var block chain.Header
	err = t.checkAnchored(ctx, list.Table.Anchored, func(checker receiptproof.Checker) (err error) {
		view, block, err = checker.VerifyOrders(list.Table, t.payer)
		return err
	})
	if err != nil {
		return sight{}, fmt.Errorf("its proof does not hold: %w", err)
	}
	var records []record
	for _, keys := range []chain.OrderRange{{First: chain.ConversionKey, Last: chain.ConversionKey}, keys} {
		found, err := view.Records(keys, t.since)
		if err != nil {
			return sight{}, fmt.Errorf("its proof does not hold: %w", err)
		}
		for _, r := range found {
			records = append(records, record{r, block.Tip.Seq})
		}
	}
	t.proven.note(&block, true)
	return sight{second: view.Second, seq: block.Tip.Seq, account: view.Account, floor: view.Floor}, t.take(records)
}

// accountSight proves only the account.
func (c *Client) accountSight(ctx context.Context, node string, payer chain.Key) (sight, error) {
	var p receiptproof.Balance
	if err := c.call(ctx, node+"/v1/accounts/"+payer.String()+"/proof", 0, nil, &p); err != nil {
		return sight{}, plain(err)
	}
	account, block, err := c.verifyBalance(ctx, &p, payer)
	if err != nil {
		return sight{}, fmt.Errorf("its proof does not hold: %w", err)
	}
	return sight{second: p.Batch.Time.Seconds(), seq: block.Tip.Seq, account: account}, nil
}

// A sentQuery asks for a payer's anchored payments from one second until just before another. Either may be 0.
type sentQuery struct {
	payer        chain.Key
	since, until uint64
	// final is a block that the node must have anchored.
	final chain.Height
}

// sentPage returns a node's word of those payments, oldest first.
func (c *Client) sentPage(ctx context.Context, node string, q sentQuery, cursor string) (page api.AccountHistory, err error) {
	values := url.Values{"sent": {"true"}, "status": {"final"}, "limit": {fmt.Sprint(api.MaxPayments)}, "cursor": {cursor}}
	values.Set("version", fmt.Sprint(api.HistoryVersion))
	for name, second := range map[string]uint64{"since": q.since, "until": q.until} {
		if second != 0 {
			values.Set(name, dated(chain.Time(1000*second)))
		}
	}
	c.deepest(node, func() (covers api.Coverage, oldest bool) {
		page = api.AccountHistory{}
		covers, err = c.ask(ctx, node+"/v1/accounts/"+q.payer.String()+"/payments?"+values.Encode(), 0, nil, &page)
		if err == nil && covers.FinalHeight < q.final {
			err = floor{final: q.final}.check(covers)
		}
		return covers, err == nil && cursor == ""
	})
	return page, plain(err)
}
