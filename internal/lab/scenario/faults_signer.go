package scenario

import (
	"context"
	"errors"

	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/replica/signer"
)

func (r *run) declareSigners() error {
	for _, i := range r.cluster.Signers() {
		s, err := home.LoadSigner(r.cluster.Home(i))
		if err != nil {
			return err
		}
		if err := s.Declare(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) cutSignersPower(node int) error {
	r.cluster.Process(devnet.Signer(node)).Kill()
	return forget(signer.KeepersWitnessName(r.chainID, r.plan.Nodes[node].Key.Public()))
}

// signerOutage leaves the node running.
func (r *run) signerOutage(ctx context.Context, step *Step, node int) error {
	if !r.Cluster.Signers {
		return errors.New("it has no signer; set signers in [cluster]")
	}
	if err := r.cutSignersPower(node); err != nil {
		return err
	}
	if err := wait.For(ctx, step.For.Duration); err != nil {
		return err
	}
	return r.cluster.Start(devnet.Signer(node))
}
