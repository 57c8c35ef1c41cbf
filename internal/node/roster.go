package node

import (
	"context"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/replica"
)

const rostersApart = 2 * time.Second

// showRoster hands the anchor's members their list whenever none is ready.
func (r *reader) showRoster(ctx context.Context, unready <-chan struct{}) {
	for wait.For(ctx, rostersApart) == nil {
		select {
		case <-unready:
		case <-ctx.Done():
			return
		}
		var body []byte
		if r.loop.call(ctx, func(rep *replica.Replica) { body, _ = rep.Anchor().Fact(group.RosterKind) }) == nil && body != nil {
			r.anchor.ShowRoster(ctx, body)
		}
	}
}
