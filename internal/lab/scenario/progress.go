package scenario

import (
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/check"
)

// pileUp waits until so many committed blocks are not anchored.
func (r *run) pileUp(ctx context.Context, step *Step) error {
	return until(ctx, func() bool {
		return r.eavesdropper.top().Height >= ask(r.anchor, (*anchor.Log).Checkpoint).Height+chain.Height(step.Blocks)
	})
}

func (r *run) awaitBlocks(ctx context.Context, step *Step) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("fewer than %d blocks committed within %s", step.Blocks, step.Within))
	defer cancel()
	from := r.eavesdropper.top()
	return until(ctx, func() bool {
		top := r.eavesdropper.top()
		if top.Fork > from.Fork {
			from = chain.Position{Fork: top.Fork, Height: ask(r.anchor, func(log *anchor.Log) chain.Height { return log.Base(min(top.Fork, log.Fork())).Height })}
		}
		return top.Height >= from.Height+chain.Height(step.Blocks)
	})
}

// expectPace fails unless each block follows the last in time.
func (r *run) expectPace(ctx context.Context, step *Step) error {
	for end := time.Now().Add(step.For.Duration); time.Now().Before(end); {
		if err := r.awaitBlocks(ctx, &Step{Blocks: 1, Within: step.Every}); err != nil {
			return err
		}
	}
	return nil
}

// expectStall shows that a fault really took the quorum away.
func (r *run) expectStall(ctx context.Context, step *Step) error {
	before := r.eavesdropper.top()
	if err := wait.For(ctx, step.For.Duration); err != nil {
		return err
	}
	if after := r.eavesdropper.top(); after.Fork == before.Fork && after.Height > before.Height {
		return fmt.Errorf("the chain went on from height %d to %d", before.Height, after.Height)
	}
	return nil
}

// watchOutages returns, once ctx ends, the spans in which the scenario's own
// faults excused the cluster from making progress.
func (r *run) watchOutages(ctx context.Context) (outages []check.Span) {
	for open := false; wait.For(ctx, 20*time.Millisecond) == nil; {
		out := r.proofsHeld.Load() || !r.hasMajority() || !r.hasQuorum()
		if out && !open {
			outages = append(outages, check.Span{From: time.Now()})
		}
		if open = out; out {
			outages[len(outages)-1].To = time.Now()
		}
	}
	return outages
}

// hasQuorum reports whether the running nodes on some side of the partitions are a quorum.
func (r *run) hasQuorum() bool {
	set, up := ask(r.anchor, signingSet), r.up()
	for _, a := range up {
		// A key whose standby is up counts as up, so that no wait for a takeover is excused.
		reached := map[chain.Key]bool{}
		for _, b := range up {
			if r.linked(a, b) {
				reached[r.cluster.Manifest.Nodes[r.seatOf(b)].Key] = true
			}
		}
		if set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return reached[key] })) {
			return true
		}
	}
	return false
}

// up returns the nodes that are running and not paused.
func (r *run) up() []int {
	return where(r.size(), func(i int) bool { return r.cluster.Process(i).Active() })
}
