package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/check"
)

// blocks is how many a step waits for. A time counts as one a second, which is the least that a sound chain makes.
func (s *Step) blocks() chain.Height { return chain.Height(s.Blocks) + chain.Height(s.For.Seconds()) }

// untilBlocks waits for a step's blocks above some height. If it gives a time, one must also come in its last second or later.
func (r *run) untilBlocks(ctx context.Context, step *Step, above func() chain.Height) error {
	var late chain.Position
	if step.For.Duration > 0 {
		if err := wait.For(ctx, step.For.Duration-time.Second); err != nil {
			return err
		}
		late = r.eavesdropper.top()
	}
	return until(ctx, func() bool {
		top := r.eavesdropper.top()
		return top.Height >= above()+step.blocks() && (top.Fork > late.Fork || top.Height > late.Height)
	})
}

// pileUp waits until so many committed blocks are not anchored.
func (r *run) pileUp(ctx context.Context, step *Step) error {
	return r.untilBlocks(ctx, step, func() chain.Height { return ask(r.anchor, (*anchor.Log).Checkpoint).Height })
}

func (r *run) awaitBlocks(ctx context.Context, step *Step) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("fewer than %d blocks committed within %s", step.blocks(), step.Within))
	defer cancel()
	from := r.eavesdropper.top()
	return r.untilBlocks(ctx, step, func() chain.Height {
		if top := r.eavesdropper.top(); top.Fork > from.Fork {
			from = chain.Position{Fork: top.Fork, Height: ask(r.anchor, func(log *anchor.Log) chain.Height { return log.Base(min(top.Fork, log.Fork())).Height })}
		}
		return from.Height
	})
}

// awaitSuspended waits until an anchored block leaves a node's key suspended.
func (r *run) awaitSuspended(ctx context.Context, step *Step, node int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("not suspended within %s", step.Within))
	defer cancel()
	return until(ctx, func() bool {
		return ask(r.anchor, func(log *anchor.Log) bool {
			return log.SuspendedAt(log.Checkpoint().Cursor).Has(r.cluster.Manifest.Nodes[node].Key)
		})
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
	// On a slow machine, a node in a crash loop may never live long enough to load.
	set, up := ask(r.anchor, signingSet), slices.DeleteFunc(r.up(), func(node int) bool {
		_, crashes := r.crashing.Load(node)
		return crashes
	})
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
