package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/process"
	"harbor.example/kestrel/internal/lab/testnet"
)

func (s *Scenario) needsHostile() bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Do == "corrupt" || step.Do == "censor" })
}

// corrupt stops the step's nodes, and hands their homes to the hostile program. From then on they count as down.
func (r *run) corrupt(ctx context.Context, step *Step) (err error) {
	if r.hostile != nil {
		return errors.New("there can be only one coalition")
	}
	if err := onNodes((*run).stop)(r, ctx, step); err != nil {
		return err
	}
	nodes := step.Nodes.among(r.size())
	args := []string{"-seed", strconv.FormatUint(r.Seed, 10)}
	r.hostileKeys = map[chain.Key]bool{}
	for _, i := range nodes {
		args = append(args, testnet.NodeHome(r.cluster.Dir, i))
		r.hostileKeys[r.plan.Nodes[i].Key.Public()] = true
	}
	cores := fmt.Sprintf("GOMAXPROCS=%d", int(r.Cluster.Cores)*len(nodes))
	r.hostile, err = process.Start(filepath.Join(cmp.Or(r.Logs, r.cluster.Dir), "hostile.log"), []string{cores}, r.HostileBinary, args...)
	return err
}

// endHostile fails if the hostile program had stopped by itself, since the run would then have been too easy.
func (r *run) endHostile() error {
	defer r.hostile.Kill()
	if err := r.hostile.Failure(); err != nil {
		return fmt.Errorf("the hostile program stopped by itself: %w", err)
	}
	return nil
}
