package load

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// trailers payments at a time have their receipts polled, to see each status on the way.
	trailers  = 32
	trailPoll = 250 * time.Millisecond
	maxTrails = 4000
)

// trail follows one payment after another on the node that was given it.
func (r *run) trail(ctx context.Context) {
	for n := 0; n < maxTrails/trailers && pause(ctx, rand.N(8*trailPoll)); n++ {
		var trail Trail
		r.with(func() {
			number := r.record.Sent - 1
			if n%4 == 1 {
				number -= max(r.Plan.sinceOverdraft(number), 0)
			}
			if number >= 0 {
				trail = Trail{Number: uint32(number), Node: r.roster.urls[r.slot(uint32(number)).node]}
			}
		})
		if trail.Node == "" {
			continue
		}
		id, node := r.signAgain([]uint32{trail.Number})[0].id, trail.Node
		trail.Node = WithoutKey(node)
		for {
			receipt, err := r.client.Receipt(ctx, node, id)
			if err == nil && (len(trail.Steps) == 0 || trail.Steps[len(trail.Steps)-1].Receipt != receipt) {
				trail.Steps = append(trail.Steps, Step{r.now(), receipt})
			}
			// One more look after it settles shows whether it stays so.
			if settled := len(trail.Steps) > 0 && receipt.Status.Settled() &&
				r.now() > trail.Steps[len(trail.Steps)-1].At+trailPoll/2; settled || !pause(ctx, trailPoll) {
				break
			}
		}
		r.with(func() { r.record.Trails = append(r.record.Trails, trail) })
	}
}
