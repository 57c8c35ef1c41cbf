package node

import (
	"context"
	"errors"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica"
)

// withSummary completes a page that names a summary past the node's log, since the node may have to skip to it.
// Any other summary is left to keepSummaries, so that a large one holds up no entry.
func (r *reader) withSummary(ctx context.Context, page remote.Page, held remote.Holding, summarized uint64) (remote.Page, error) {
	switch {
	case page.Summarized <= held.Len:
		r.ahead = nil
		if page.Summarized > summarized {
			select {
			case r.newSummary <- page.Summarized:
			default:
			}
		}
	case page.Summary != nil || (page.Summarized <= summarized && !page.Gap):
	case r.ahead != nil && r.ahead.Len() == page.Summarized:
		page.Summary = r.ahead
	default:
		fetched, err := r.anchor.Summary(ctx, held)
		if err != nil {
			return page, err
		}
		r.ahead, page.Summary, page.Bridge = fetched.Summary, fetched.Summary, fetched.Bridge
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
			refusal = rep.Poll.Summary(page.Summary, nil)
		}
	})
	return errors.Join(err, refusal)
}
