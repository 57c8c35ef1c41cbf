package node

import (
	"context"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/duty/poll"
)

// refill hands the anchor the entries that a restore skipped, until ctx ends. It runs beside the polls, since it may be slow.
func (r *reader) refill(ctx context.Context) {
	body := poll.FirstBodySize()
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
func (r *reader) refillPage(ctx context.Context, before uint64, body *poll.BodySize) (uint64, error) {
	var page remote.HandBack
	var held remote.Holding
	if err := r.loop.call(ctx, func(rep *replica.Replica) {
		page, held = rep.Poll.Refill(before, body.Entries()), remote.Holding{Len: rep.Anchor().Len(), Hash: rep.Anchor().Hash()}
	}); err != nil || len(page.Entries) == 0 {
		return 0, err
	}
	held, err := held.SignedThrough(r.chainID, r.key)
	if err != nil {
		return before, err
	}
	back, err := r.send(ctx, held, page, body)
	if err != nil {
		return before, err
	}
	return back.LostBefore, nil
}
