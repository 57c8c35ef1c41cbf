package node

import (
	"context"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica"
)

// refill hands the anchor the entries that a restore skipped, until ctx ends. It runs beside the polls, since it may be slow.
func (r *reader) refill(ctx context.Context) {
	body := bodySize{bytes: firstBody}
	for {
		select {
		case <-ctx.Done():
			return
		case before := <-r.lostBefore:
			r.persist(ctx, "hand the anchor the entries that it lost", func() (err error) {
				for before > 0 && err == nil {
					before, err = r.refillPage(ctx, before, &body)
				}
				return err
			})
		}
	}
}

// refillPage returns where the gap ends now, or 0 if this node can add no more.
func (r *reader) refillPage(ctx context.Context, before uint64, body *bodySize) (uint64, error) {
	page := remote.HandBack{Refill: true}
	var held remote.Holding
	if err := r.loop.call(ctx, func(rep *replica.Replica) {
		if log := rep.Anchor(); log.First() < before && before <= log.Len() {
			page.Handovers = log.Keys().Handovers
			count := min(before-log.First(), uint64(body.entries()))
			page.Entries, held = log.Entries(before-count, int(count)), remote.Holding{Len: log.Len(), Hash: log.Hash()}
		}
	}); err != nil || len(page.Entries) == 0 {
		return 0, err
	}
	back, err := r.send(ctx, held.SignedBy(r.chainID, r.key), page, body)
	if err != nil {
		return before, err
	}
	return back.LostBefore, nil
}
