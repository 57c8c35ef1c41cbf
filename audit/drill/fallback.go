package drill

import (
	"context"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
)

// StrandOrphans forces the fallback. The standby nodes are cut off, and then get a quorum of the stake in a reset.
// They build on the checkpoint, and only then hear from those who hold the orphans.
func (c *Cluster) StrandOrphans(ctx context.Context, r *recorder.Recorder) {
	d := &resetter{Recorder: r, random: r.Random(7)}
	s := &saboteur{Cluster: c, r: r}
	newcomers := []int{validators, validators + 1}
	from := record.Now()
	d.setFaults(ctx, true)
	// The newcomers need the checkpoint's ledger, and its proof may still be on its way.
	recorder.Sleep(ctx, 2*time.Second)
	healed := s.outage(record.CutOff, ", and will take over", newcomers...)
	c.wires.partition(newcomers, false)
	// While the newcomers still seem live, a block would take their registrations, and the chain would stop with few orphans.
	recorder.Sleep(ctx, 3*time.Second)
	old := r.Terms()
	for _, node := range newcomers {
		d.register(ctx, node, 3*c.foundersStake())
	}
	d.awaitEpoch(ctx, r.Terms().Epoch+2)
	d.setFaults(ctx, false)
	r.Fault(record.ProofsHeld, -1, from)
	awaitFreshFork(ctx, r, old)
	c.wires.partition(nil, false)
	healed()
	recorder.Sleep(ctx, 6*time.Second)
	for _, node := range newcomers {
		d.register(ctx, node, 0)
	}
	recorder.Await(ctx, time.Minute, func() bool { return r.Terms().Checkpoint.Cursor == r.Terms().Posted })
}
