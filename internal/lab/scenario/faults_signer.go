package scenario

import (
	"context"
	"errors"

	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/replica/signer"
)

func (r *run) giveSigners(places []testnet.Place) error {
	err := testnet.GiveSigners(places)
	for i, active := range r.Cluster.StandbyFor.among(int(r.Cluster.Validators)) {
		standby := &places[int(r.Cluster.Validators)+i]
		standby.Signer, standby.StandsByFor = "", &active
	}
	return err
}

func (r *run) isStandby(node int) bool { return r.seatOf(node) != node }

// seatOf returns the node whose key this one has, or would take over.
func (r *run) seatOf(node int) int {
	if active := r.plan.Nodes[node].StandsByFor; active != nil {
		return *active
	}
	return node
}

func (r *run) handOver(ctx context.Context, _ *Step, node int) error {
	s, err := home.LoadSigner(r.cluster.Home(devnet.Signer(r.seatOf(node))))
	if err != nil {
		return err
	}
	return s.Handover(ctx)
}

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
	node = r.seatOf(node)
	if err := r.cutSignersPower(node); err != nil {
		return err
	}
	if err := wait.For(ctx, step.For.Duration); err != nil {
		return err
	}
	return r.cluster.Start(devnet.Signer(node))
}
