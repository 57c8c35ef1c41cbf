package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// censor restarts the step's nodes, one at a time, as the hostile program's censors of one customer.
func (r *run) censor(ctx context.Context, step *Step) error {
	r.cluster.Env = append(slices.Clip(r.cluster.Env), "CENSORED_KEY="+claimant("censored").Public().String())
	for _, i := range step.Nodes.among(r.size()) {
		r.cluster.SetBinary(i, r.HostileBinary)
		if err := cmp.Or(r.stop(ctx, step, i), r.start(ctx, step, i), r.awaitVoting(ctx, step, i)); err != nil {
			return err
		}
	}
	return nil
}

// forceWithdrawal has that customer fail to withdraw, and then force the same order, with the real commands.
func (r *run) forceWithdrawal(ctx context.Context, step *Step) error {
	const deposit, amount = 1000, 600
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("the money was not out within %s", step.Within))
	defer cancel()
	nodes, err := client.New(r.walletConfig())
	if err != nil {
		return err
	}
	defer nodes.Close()
	key, withdraw := claimant("censored"), []string{"withdraw", fmt.Sprint(amount), "--id", "way-out"}
	if _, err := nodes.Deposit(ctx, r.plan.Token, api.Deposit{ID: "censored", To: key.Public(), Amount: deposit}, client.Final); err != nil {
		return err
	}
	force := append(slices.Clip(withdraw), "--force")
	if err := errors.Join(
		r.wantWallet(ctx, false, "the nodes refuse the transaction", key, withdraw...),
		r.wantWallet(ctx, true, fmt.Sprintf("has paid out %d", amount), key, force...),
		r.wantWallet(ctx, true, "Nothing is left to claim", key, force...),
		r.wantWallet(ctx, true, "An earlier run made this payment", key, withdraw...),
		r.wantWallet(ctx, false, "does not cover", key, "withdraw", fmt.Sprint(amount), "--id", "more", "--force"),
		r.wantWallet(ctx, true, "a forced withdrawal", key, "history"),
	); err != nil {
		return err
	}
	statement, err := nodes.Statement(ctx, key.Public(), chain.TimeOf(r.started), chain.TimeOf(time.Now()))
	if want := deposit - amount - r.plan.Genesis.LedgerRules().Charge(chain.PaidOpening); err == nil && (statement.Opening != 0 || statement.Closing != want) {
		return fmt.Errorf("the customer's statement runs from %d to %d, and not to %d", statement.Opening, statement.Closing, want)
	}
	return err
}
