package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// force keeps no note, since its caller has the ID.
func (c *walletWithdrawCommand) force(ctx context.Context, toOwnKey bool) error {
	if c.ID == nil || c.Placed != nil {
		return errors.New("--force needs an --id of your own and no --placed; from protocol 9 on, it and an ordinary withdrawal under that ID pay once, even if that had a date")
	}
	if c.Grant != "" || c.Sponsor != nil || c.Unsigned != "" {
		return errors.New("--force is signed here by the account's controller, so it takes no --grant, --sponsor or --unsigned")
	}
	account, err := c.address(c.Account)
	if err != nil {
		return err
	}
	signers, err := c.signers(c.Cosigner)
	if err != nil {
		return err
	}
	return c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		to, err := c.To.Key(func(address chain.Key) (bool, error) {
			if c.AsRead {
				return true, nil
			}
			return nodes.HasAccount(ctx, address)
		})
		if err != nil {
			return fmt.Errorf("this run has sent nothing: %w", adviseOnPayee(err))
		} else if err := c.checkNoTestWallet(to, c.AsRead); err != nil {
			return err
		}
		posted := false
		forced := client.Forced{ID: *c.ID, Account: account, To: to, Amount: uint64(c.Amount), Reference: uint64(given(c.Reference)), MaxFee: uint64(given(c.MaxFee)), UnusedID: c.UnusedID}
		if toOwnKey { // the library checks who controls the default
			forced.To = chain.Key{}
		}
		forced.Posted = func(movement uint64) {
			posted = true
			fmt.Fprintf(os.Stderr, "The anchor has it as movement %d. The validators must make that, or the chain closes.\n", movement)
		}
		outcome, err := nodes.Force(ctx, forced, signers...)
		if errors.Is(err, client.ErrMigrate) {
			return fmt.Errorf("%w\nIf the validators ignore that too, take a new --id and add --unused-id. An earlier release's withdrawal may then pay as well", err)
		} else if err != nil && posted {
			return fmt.Errorf("%w\nIt may still pay. To go on waiting, run the same command, which pays at most once", err)
		} else if err != nil {
			return adviseOnTo(err)
		}
		shown := show(outcome)
		shown.Payer, shown.Transfers = &forced.Account, []tx.Transfer{{To: chain.ExitOf(to), Amount: forced.Amount, Reference: tx.ShortReference(forced.Reference)}}
		return c.claim(ctx, nodes, to, shown)
	})
}
