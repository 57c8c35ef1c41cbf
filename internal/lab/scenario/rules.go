package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// changeRules proposes a change with for as its notice, and has the running validators approve it.
// It ends once the change has begun, and every running node charges the fee that is then in force.
func (r *run) changeRules(ctx context.Context, step *Step) error {
	return r.changeRulesAt(ctx, step, r.up())
}

// changeRulesAt waits only for some nodes.
func (r *run) changeRulesAt(ctx context.Context, step *Step, nodes []int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("the change was not in force within %s", step.Within))
	defer cancel()
	set, err := chain.ParseSettings(strings.Fields(step.Set))
	if err != nil {
		return err
	}
	if set["anchor_key"] == "new" {
		if set["anchor_key"], err = r.dealAnchorKey(); err != nil {
			return err
		}
	}
	rules, err := r.anchor.client.ProposeRules(ctx, r.plan.Token, set, step.For.Duration)
	if err != nil {
		return err
	}
	id, approvers := rules.Proposal.ID, ask(r.anchor, (*anchor.Log).Approvers)
	for _, i := range r.up() {
		if key := r.plan.Nodes[i].Key; approvers.Has(key.Public()) {
			if _, err := r.anchor.client.ApproveRules(ctx, id, key); err != nil {
				return err
			}
		}
	}
	if err := until(ctx, func() bool {
		return ask(r.anchor, func(log *anchor.Log) bool {
			begun := slices.ContainsFunc(log.Rulebook().Enactments(), func(e anchor.Enactment) bool { return e.ID == id && e.Begun > 0 })
			return begun && log.Keys().Current() == log.Rules().AnchorKey
		})
	}); err != nil {
		return err
	}
	fee := ask(r.anchor, (*anchor.Log).Rules).Fee
	return r.cluster.Await(ctx, nodes, func(s api.Status) bool { return s.Fee == fee })
}

// dealAnchorKey puts a new key in every member's home.
func (r *run) dealAnchorKey() (public string, err error) {
	key := keys.Generate()
	for _, member := range r.cluster.Members() {
		if _, err := home.AddAnchorKey(r.cluster.Home(member), key); err != nil {
			return "", err
		}
	}
	return key.Public().String(), nil
}
