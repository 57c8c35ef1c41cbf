package node

import (
	"context"
	"errors"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/duty/poll"
)

// withSummary fetches the summary that a page names, if the node needs it.
func (r *reader) withSummary(ctx context.Context, page remote.Page, held remote.Holding, summarized uint64) (remote.Page, error) {
	switch r.summaries.Complete(&page, held.Len, summarized) {
	case poll.FetchAside:
		select {
		case r.newSummary <- page.Summarized:
		default:
		}
	case poll.FetchFirst:
		fetched, err := r.anchor.Summary(ctx, held)
		if err != nil {
			return page, err
		}
		r.summaries.Fetched(&page, &fetched)
	}
	return page, nil
}

// keepSummaries fetches each summary that ends within the node's log, until ctx ends.
func (r *reader) keepSummaries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case length := <-r.newSummary:
			r.persist(ctx, "fetch the anchor's summary", func() error { return r.keepSummary(ctx, length) })
		}
	}
}

func (r *reader) keepSummary(ctx context.Context, length uint64) (refusal error) {
	var kept uint64
	if err := r.loop.call(ctx, func(rep *replica.Replica) { kept = rep.Poll.Feed.Summarized() }); err != nil || kept >= length {
		return err
	}
	page, err := r.anchor.Summary(ctx, remote.Holding{})
	if err != nil || page.Summary == nil {
		return err
	}
	err = r.loop.call(ctx, func(rep *replica.Replica) {
		if page.Summary.Len() <= rep.Anchor().Len() {
			refusal = rep.Poll.TakeSummary(&remote.Page{Summary: page.Summary})
		}
	})
	return errors.Join(err, refusal)
}
