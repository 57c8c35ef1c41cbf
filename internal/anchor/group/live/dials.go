package live

import (
	"context"
	"sync"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/wait"
)

const dialsApart = time.Second

// tryDials opens a new link to each member in touch, as a forwarded call would, and tells the Member how that went.
func (r *Runner) tryDials(ctx context.Context) {
	for wait.For(ctx, dialsApart) == nil {
		var dials sync.WaitGroup
		for _, other := range r.Status().Members {
			if other.Name == r.name || other.Role == group.Absent {
				continue
			}
			dials.Go(func() {
				conn, err := r.connect(ctx, address{other.Name, other.URL}, messagesProtocol, false)
				if err == nil {
					conn.Close()
				}
				r.events.push(func(m *group.Member, _ time.Time) { m.NoteDial(other.Name, err == nil) })
			})
		}
		dials.Wait()
	}
}
