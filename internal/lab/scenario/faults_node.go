package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/replica/signer"
)

// onNodes makes an action that acts on all of a step's nodes and members at once.
func onNodes(act func(r *run, ctx context.Context, step *Step, node int) error) func(*run, context.Context, *Step) error {
	return func(r *run, ctx context.Context, step *Step) error {
		acts, ctx := errgroup.WithContext(ctx)
		for _, node := range r.targets(step) {
			acts.Go(func() error {
				if err := act(r, ctx, step, node); err != nil {
					return fmt.Errorf("%s: %w", devnet.Name(node), err)
				}
				return nil
			})
		}
		return acts.Wait()
	}
}

func (r *run) kill(_ context.Context, _ *Step, node int) error {
	r.cluster.Process(node).Kill()
	return nil
}

func (r *run) stop(_ context.Context, _ *Step, node int) error {
	return r.cluster.Process(node).Stop()
}

func (r *run) start(_ context.Context, step *Step, node int) error {
	if step.Build != "" {
		r.cluster.SetBinary(node, r.binaryOf(step.Build))
	}
	return r.cluster.Start(node)
}

func (r *run) pause(_ context.Context, _ *Step, node int) error {
	return r.cluster.Process(node).Pause()
}

func (r *run) resume(_ context.Context, _ *Step, node int) error {
	return r.cluster.Process(node).Resume()
}

// crashLoop kills a node after a random life and restarts it, over and over.
func (r *run) crashLoop(ctx context.Context, step *Step, node int) error {
	random := rand.New(rand.NewPCG(r.Seed, uint64(node)))
	defer r.crashing.Delete(node)
	for end := time.Now().Add(step.For.Duration); time.Now().Before(end); {
		if err := wait.For(ctx, time.Duration(random.Int64N(int64(step.Every.Duration)))); err != nil {
			return err
		}
		r.crashing.Store(node, true)
		r.cluster.Process(node).Kill()
		r.crashes.Add(1)
		if err := r.cluster.Start(node); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) awaitVoting(ctx context.Context, step *Step, node int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("not ready and voting within %s", step.Within))
	defer cancel()
	if node <= devnet.Anchor {
		return r.awaitMember(ctx, devnet.Member(node))
	}
	return r.cluster.Await(ctx, []int{node}, func(s api.Status) bool { return s.Ready && s.Voting })
}

// folders returns the parts of a home that the step's "what" names, or nil if it is bad.
func (s *Step) folders() []string {
	both := []string{home.DataDir, home.SignerDir}
	if s.Members.given() && !s.Nodes.given() && s.What == "" { // a member has no signing record
		return both[:1]
	}
	return map[string][]string{"": both, "both": both, "data": both[:1], "signer": both[1:]}[s.What]
}

func (r *run) wipe(_ context.Context, step *Step, node int) error {
	if r.cluster.Process(node).Running() {
		return errors.New("it is running; kill it first")
	}
	for _, folder := range step.folders() {
		if err := os.RemoveAll(filepath.Join(r.cluster.Home(node), folder)); err != nil {
			return err
		}
	}
	return nil
}

// reboot takes from a stopped node what a reboot would: its witness. Its signer loses power with it, unless a standby shares that.
func (r *run) reboot(_ context.Context, _ *Step, node int) error {
	if r.cluster.Process(node).Running() {
		return errors.New("it is running; kill it first")
	}
	if node <= devnet.Anchor { // what a member keeps in memory vouches for nothing
		return nil
	}
	if r.Cluster.Signers && !r.Cluster.StandbyFor.has(r.seatOf(node)) {
		if err := r.cutSignersPower(node); err != nil {
			return err
		}
	}
	return forget(signer.WitnessName(r.chainID, r.plan.Nodes[r.seatOf(node)].Key.Public()))
}

func forget(witness string) error {
	memory, err := disk.SharedMemory()
	if err != nil {
		return err
	}
	if err := memory.Remove(witness); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil // it was killed before it had opened its record
}

// backUp freezes a running node while it is copied, as a disk snapshot would.
func (r *run) backUp(_ context.Context, step *Step, node int) (err error) {
	if p := r.cluster.Process(node); p.Active() {
		if err := p.Pause(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.Resume()) }()
	}
	if err := os.RemoveAll(r.backupOf(node)); err != nil {
		return err
	}
	return copyFolders(step.folders(), r.cluster.Home(node), r.backupOf(node))
}

func (r *run) restore(ctx context.Context, step *Step, node int) error {
	if _, err := os.Stat(r.backupOf(node)); err != nil {
		return errors.New("it has no back-up")
	}
	if err := r.wipe(ctx, step, node); err != nil {
		return err
	}
	return copyFolders(step.folders(), r.backupOf(node), r.cluster.Home(node))
}

func (r *run) backupOf(node int) string { return r.cluster.Home(node) + ".backup" }

func copyFolders(folders []string, from, to string) error {
	for _, folder := range folders {
		if err := os.CopyFS(filepath.Join(to, folder), os.DirFS(filepath.Join(from, folder))); err != nil {
			return err
		}
	}
	return nil
}
