package load

import (
	"context"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// mostWhole bounds the entries of the batches that a transcript keeps whole. They take about 250 bytes each, and a card day has 13 million.
const mostWhole = 16_000_000

// Contents asks for a batch with its entries, and for its transactions' bytes if it has any.
func (c *Client) Contents(ctx context.Context, node string, id chain.Hash) (*Contents, error) {
	batch, err := c.Batch(ctx, node, id)
	if err != nil || !slices.ContainsFunc(batch.Payments, func(e api.Entry) bool { return e.Payment.IsLead() }) {
		return &Contents{Batch: batch}, err
	}
	content, err := c.call(ctx, slowCall, node+"/v1/batches/"+id.String()+"/body?attached=true", nil)
	body := len(batch.Payments) * chain.EntrySize
	if err == nil && len(content) < body {
		err = fmt.Errorf("%s gave %d bytes for the %d entries of batch %s", WithoutKey(node), len(content), len(batch.Payments), id)
	}
	if err != nil {
		return nil, err
	}
	return &Contents{Batch: batch, Attached: slices.Clone(content[body:])}, nil
}

// stored asks for a batch as nodes store it, unless it has fewer than least entries. Its JSON would cost both ends ten times as much.
func (c *Client) stored(ctx context.Context, node string, id chain.Hash, least int) (*chain.Batch, error) {
	url := node + "/v1/batches/" + id.String()
	page, err := callJSON[api.Headers](ctx, c, quickCall, url+"/headers?limit=1", nil)
	if err != nil || len(page.Headers) == 0 || int(page.Headers[0].Count) < least {
		return nil, err
	}
	content, err := c.call(ctx, slowCall, url+"/body?attached=true", nil)
	if err != nil {
		return nil, err
	}
	return chain.BatchOf(page.Headers[0], content), nil
}

// contentsOf leaves out the fees, which the check works out for itself.
func contentsOf(chainID, id chain.Hash, b *chain.Batch) *Contents {
	c := &Contents{Batch: api.Batch{ID: id, Parent: b.Header.Parent, Payments: make([]api.Entry, b.Len())}, Attached: b.Attached}
	for i, id := range b.IDs(chainID) {
		c.Payments[i] = api.Entry{Payment: b.Payment(i), Result: api.Result{ID: id, Paid: b.Paid(i), Opened: b.Result(i) == chain.PaidOpening}, Time: b.Header.Time}
	}
	if change, amends := b.LedgerChange(); amends {
		c.Change = &change
	}
	return c
}

// keepWhole puts a batch in the transcript that no seed gives again, as one with transactions. If no node gives it, the check will ask.
func (r *run) keepWhole(ctx context.Context, batch chain.Hash, entries int) {
	for try := 0; r.wholeEntries.Add(int64(entries)) <= mostWhole && try < transcribeTries && pause(ctx, transcribeAfter); try, entries = try+1, 0 {
		if whole, _ := r.client.stored(ctx, r.roster.urls[r.roster.pickEvenly()], batch, 0); whole != nil {
			r.with(func() { r.record.Transcript.Whole[batch] = whole })
			return
		}
	}
}

// Get asks for the JSON at a path.
func Get[T any](ctx context.Context, c *Client, node, path string) (T, error) {
	return callJSON[T](ctx, c, quickCall, node+path, nil)
}
