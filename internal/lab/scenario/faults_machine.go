package scenario

import (
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/process"
)

// powerCycle brings a machine back without what was in its memory. If it was paused, its connections end only now, as a lost machine's do.
func (r *run) powerCycle(ctx context.Context, step *Step, node int) error {
	r.cluster.Process(node).Kill()
	if err := r.reboot(ctx, step, node); err != nil {
		return err
	}
	return r.start(ctx, step, node)
}

// roll restarts one machine after another, as an operator is told to.
func (r *run) roll(ctx context.Context, step *Step) error {
	for _, node := range r.targets(step) {
		if err := r.restart(ctx, step, node); err != nil {
			return fmt.Errorf("%s: %w", devnet.Name(node), err)
		}
		began := time.Now()
		for !r.cluster.IsReady(ctx, node) {
			if time.Since(began) > step.Within.Duration {
				return fmt.Errorf("%s did not pass /readyz within %s", devnet.Name(node), step.Within)
			}
			if err := wait.For(ctx, groupPoll); err != nil {
				return err
			}
		}
		r.say(fmt.Sprintf("%s was ready %.2f s after its start", devnet.Name(node), time.Since(began).Seconds()))
	}
	return nil
}

// restart reboots the machine, unless it is for an upgrade, which replaces only the process.
func (r *run) restart(ctx context.Context, step *Step, node int) error {
	if err := r.stop(ctx, step, node); err != nil {
		return err
	}
	if step.Build == "" {
		if err := r.reboot(ctx, step, node); err != nil {
			return err
		}
	}
	if err := wait.For(ctx, step.For.Duration); err != nil {
		return err
	}
	return r.start(ctx, step, node)
}

func (r *run) slowDisk(_ context.Context, step *Step, node int) error {
	r.cluster.Disks[node].Slow(step.By.Duration)
	return nil
}

// disks returns one for each machine that a step may slow. The others' syncs are spared the detour.
func (r *run) disks() map[int]*process.Disk {
	disks := map[int]*process.Disk{}
	for _, step := range r.Steps {
		if step.Do != "slow-disk" {
			continue
		}
		machines := step.Nodes.among(r.size())
		if step.Members.given() {
			machines = append(machines, r.cluster.Members()...)
		}
		for _, i := range machines {
			disks[i] = &process.Disk{Folder: r.cluster.Home(i)}
		}
	}
	return disks
}
