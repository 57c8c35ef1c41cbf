package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
)

// JoinCold gives the latecomer over a third of the stake in a reset, and starts it at the deadline with only its key and settings.
func (c *Cluster) JoinCold(ctx context.Context, r *recorder.Recorder) error {
	d := &resetter{Recorder: r}
	from, old := record.Now(), r.Terms()
	d.setFaults(ctx, true)
	d.register(ctx, latecomer, 6*c.foundersStake()/10)
	d.awaitEpoch(ctx, r.Terms().Epoch+2)
	r.Say("node %d starts for the first time", latecomer)
	err := c.nodes[latecomer].start()
	r.Fault(record.Killed, latecomer, 0)
	d.setFaults(ctx, false)
	r.Fault(record.ProofsHeld, -1, from)
	letRun(ctx, r, old)
	return err
}

// LoseKey halts the chain by killing the latecomer, and has the operator remove its key. It comes back as a follower.
func (c *Cluster) LoseKey(ctx context.Context, r *recorder.Recorder) error {
	s, old := &saboteur{Cluster: c, r: r}, r.Terms()
	defer s.outage(record.Killed, ", and will be removed", latecomer)()
	c.nodes[latecomer].kill()
	err := attempt(ctx, r, r.Net.Anchor.Token, record.Attempt{Path: "/v1/removals"}, map[string]any{"key": c.Net.Nodes[latecomer].Key})
	letRun(ctx, r, old)
	return errors.Join(err, c.nodes[latecomer].start())
}

// LoseRecords halts the chain by wiping the signing records of over a third of the stake, and waits for it to renew itself.
func (c *Cluster) LoseRecords(ctx context.Context, r *recorder.Recorder) (err error) {
	s, old := &saboteur{Cluster: c, r: r}, r.Terms()
	victims := c.overAThird(r.Random(8).Perm(validators))
	back := s.outage(record.Wiped, ": [signer]", victims...)
	for _, node := range victims {
		c.nodes[node].kill()
	}
	for _, node := range victims {
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.nodes[node].home, "signer")), c.nodes[node].start())
	}
	back()
	letRun(ctx, r, old)
	return err
}

// LoseQuorum halts the chain by killing over a third of the stake, and waits for the anchor to suspend them. They then come back.
func (c *Cluster) LoseQuorum(ctx context.Context, r *recorder.Recorder) (err error) {
	s, old := &saboteur{Cluster: c, r: r}, r.Terms()
	victims := c.overAThird(r.Random(9).Perm(validators))
	back := s.outage(record.Killed, ", and will be suspended", victims...)
	for _, node := range victims {
		c.nodes[node].kill()
	}
	letRun(ctx, r, old)
	posted := r.Terms().Posted
	for _, node := range victims {
		err = errors.Join(err, c.nodes[node].start())
	}
	back()
	recorder.Await(ctx, 90*time.Second, func() bool {
		now := r.Terms()
		return now.Posted > posted && now.Suspended == 0 && now.Checkpoint.SetCursor == now.Posted
	})
	return err
}

// overAThird returns the first of some founders that hold so much of their stake.
func (c *Cluster) overAThird(nodes []int) (first []int) {
	var stake uint64
	for _, node := range nodes {
		if 3*stake <= c.foundersStake() {
			first, stake = append(first, node), stake+c.Net.Genesis.Stakes[c.Net.Nodes[node].Key]
		}
	}
	return first
}

func (c *Cluster) foundersStake() uint64 { return spec.SetOf(c.Net.Genesis.Stakes, validators).Total() }

// awaitFreshFork waits until a later fork has anchored a block after its carry. The checker judges how long that took.
func awaitFreshFork(ctx context.Context, r *recorder.Recorder, old spec.Terms) {
	recorder.Await(ctx, 45*time.Second, func() bool {
		now := r.Terms().Checkpoint
		return now.Fork > old.Fork && !now.Carrying
	})
}

// letRun leaves the new fork alone for long enough that the fifth promise's 10 s can be judged.
func letRun(ctx context.Context, r *recorder.Recorder, old spec.Terms) {
	awaitFreshFork(ctx, r, old)
	recorder.Sleep(ctx, 11*time.Second)
}
