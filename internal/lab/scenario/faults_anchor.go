package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func (r *run) killAnchor(context.Context, *Step) error {
	for _, member := range r.cluster.Members() {
		r.cluster.Process(member).Kill()
	}
	return nil
}

// startAnchor also sets the simulated faults again, since a restart clears them.
func (r *run) startAnchor(ctx context.Context, _ *Step) error {
	if err := r.cluster.Boot(ctx, nil); err != nil {
		return err
	}
	return r.sendFaults(ctx)
}

func (r *run) sendFaults(ctx context.Context) error {
	r.faults.HoldProofs = r.proofsHeld.Load()
	return r.anchor.client.SetFaults(ctx, r.plan.Token, r.faults)
}

func holdProofs(hold bool) func(*run, context.Context, *Step) error {
	return func(r *run, ctx context.Context, _ *Step) error {
		r.proofsHeld.Store(hold)
		return r.sendFaults(ctx)
	}
}

// lag gives the nodes the same lag, or with spread deals them even steps from none up to it.
func (r *run) lag(ctx context.Context, step *Step) error {
	nodes := step.Nodes.among(r.size())
	for rank, i := range rand.New(rand.NewPCG(r.Seed, 0)).Perm(len(nodes)) {
		lag := step.By.Duration
		if step.Spread {
			lag = lag * time.Duration(rank) / time.Duration(max(len(nodes)-1, 1))
		}
		r.faults.Lag[r.plan.Nodes[nodes[i]].Key.Public()] = lag
	}
	return r.sendFaults(ctx)
}

func (r *run) register(ctx context.Context, step *Step) (err error) {
	var registrations []chain.Registration
	for _, i := range step.Nodes.among(r.size()) {
		node := r.plan.Nodes[i]
		registration := chain.Registration{Stake: *step.Stake, Address: node.Peers.Public}
		if registration.Nonce, err = r.anchor.client.NextNonce(ctx, node.Key.Public()); err != nil {
			return err
		}
		registration.Sign(r.chainID, node.Key)
		registrations = append(registrations, registration)
	}
	_, err = r.post(ctx, registrations)
	return err
}

// signFloods makes each flood's new keys, which have the least stake and no node. That would take part of an epoch.
func (r *run) signFloods() {
	for i := range r.Steps {
		if step := &r.Steps[i]; step.Do == "flood" {
			step.flood = make([]chain.Registration, step.Count)
			for j := range step.flood {
				step.flood[j].Stake = 1
				step.flood[j].Sign(r.chainID, keys.Generate())
			}
		}
	}
}

// flood posts its registrations, all in one epoch.
func (r *run) flood(ctx context.Context, step *Step) error {
	firstDue, err := r.post(ctx, step.flood)
	if err == nil && firstDue != r.dueEpoch {
		err = fmt.Errorf("it ran over the end of an epoch; start it at = %q", atEpoch)
	}
	return err
}

// post sends registrations, and makes the last one's deadline the one that steps are timed from.
func (r *run) post(ctx context.Context, registrations []chain.Registration) (firstDue uint64, err error) {
	outcomes, err := r.anchor.client.RegisterAll(ctx, registrations, r.plan.Token)
	if err != nil {
		return 0, err
	}
	for _, outcome := range outcomes {
		if outcome.Error != nil {
			return 0, outcome.Error
		}
		r.dueEpoch = outcome.DueEpoch
	}
	return outcomes[0].DueEpoch, nil
}
