package load

import (
	"context"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// mostWhole bounds the entries of the batches that a transcript keeps whole. They take about 350 bytes each.
const mostWhole = 2_000_000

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

// keepWhole puts a batch in the transcript that no seed gives again, as one with transactions. If no node gives it, the check will ask.
func (r *run) keepWhole(ctx context.Context, batch chain.Hash, entries int) {
	for try := 0; r.wholeEntries.Add(int64(entries)) <= mostWhole && try < transcribeTries && pause(ctx, transcribeAfter); try, entries = try+1, 0 {
		if contents, err := r.client.Contents(ctx, r.roster.urls[r.roster.pickEvenly()], batch); err == nil {
			r.with(func() { r.record.Transcript.Whole[batch] = contents })
			return
		}
	}
}

// Get asks for the JSON at a path.
func Get[T any](ctx context.Context, c *Client, node, path string) (T, error) {
	return callJSON[T](ctx, c, quickCall, node+path, nil)
}
