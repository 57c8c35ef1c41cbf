package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/keys"
)

// checkSetAfter refuses a stake that would leave the set without a quorum, or at one validator's mercy.
// It counts the registrations that no block has yet, since the chain may stop after any of them.
func checkSetAfter(ctx context.Context, h *home.Node, client *remote.Client, stake chain.Stake) error {
	// The terms give the set in one small answer. The log grows with the chain's age, and a restore may have left a gap in it.
	q := anchor.Question{Cursor: math.MaxUint64}
	_, _ = rand.Read(q.Challenge[:]) // documented never to fail
	terms, err := client.Terms(ctx, q)
	if err == nil {
		err = terms.Check(h.Genesis.ChainID(), h.Genesis.Anchor, keys.Verifier{}, q)
	}
	if err != nil {
		return fmt.Errorf("ask the anchor for the validator set: %w", err)
	}
	self, before := h.Key.Public(), terms.Set
	members := slices.DeleteFunc(slices.Clone(before.Members()), func(v chain.Validator) bool { return v.Key == self })
	if stake > 0 {
		members = append(members, chain.Validator{Key: self, Stake: stake})
	}
	after := chain.NewSet(members, h.Genesis.MaxValidators)

	const advice = "check the stake, let new validators join before old ones leave, or pass --fragile"
	if _, was := indispensable(before); !was {
		if v, is := indispensable(after); is {
			return fmt.Errorf("validator %.12s would hold %d of a stake of %d, and so could stop the chain alone; %s", v.Key, v.Stake, after.Total(), advice)
		}
	}
	silent := silentValidators(ctx, h)
	votes := func(key chain.Key) bool { return !silent[key] }
	if voting := after.StakeOf(votes); before.IsQuorum(before.StakeOf(votes)) && !after.IsQuorum(voting) {
		return fmt.Errorf("only %d of a stake of %d would be voting, so blocks would stop; bring the other validators back, %s", voting, after.Total(), advice)
	}
	return nil
}

// indispensable returns a validator without which there is no quorum.
func indispensable(set *chain.Set) (chain.Validator, bool) {
	for _, v := range set.Members() {
		if !set.IsQuorum(set.Total() - v.Stake) {
			return v, true
		}
	}
	return chain.Validator{}, false
}

// silentValidators are those that the home's node sees not voting. A node that is down knows of none, and must still be able to leave.
func silentValidators(ctx context.Context, h *home.Node) map[chain.Key]bool {
	var set httpapi.Validators
	if asked, err := (&statusCommand{Home: h.Dir}).node(); err != nil || asked.get(ctx, "/v1/validators", &set) != nil {
		return nil
	}
	silent := map[chain.Key]bool{}
	for _, v := range set.Validators {
		silent[v.Key] = !v.Voting
	}
	return silent
}
