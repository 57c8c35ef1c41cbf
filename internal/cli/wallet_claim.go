package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

type walletClaimCommand struct {
	Address  *keys.Address `arg:"" optional:"" help:"Whom the withdrawals were to, if not the wallet's own address. That needs no key."`
	Account  *keys.Address `group:"On a closed chain" placeholder:"ADDRESS" help:"The account to take all of, if the key controls another than its own."`
	To       *keys.Payee   `group:"On a closed chain" placeholder:"ADDRESS" help:"Whom the anchor is to pay that to, if not the key's own address."`
	Cosigner []string      `group:"On a closed chain" type:"path" sep:"none" placeholder:"FILE" help:"The key file of another of the account's keyholders."`
	Proofs   string        `group:"On a closed chain" type:"existingfile" placeholder:"FILE" help:"Ask no node, and take the proofs from what 'kestrel escrow proofs' has printed."`
	walletFlags
	chainFlags
}

func (c *walletClaimCommand) Run(ctx context.Context) error {
	own, err := c.address(c.Address)
	switch {
	case err != nil:
		return err
	case own.IsExit():
		return errors.New("that is an exit; give the address that the withdrawal was to")
	case c.Address != nil && (c.Account != nil || c.To != nil):
		return errors.New("withdrawals are paid only to their own address; leave it out to claim an account")
	}
	if c.Proofs != "" && c.Devnet == "" && len(c.Node) == 0 {
		c.Node = api.SplitURLs(c.Anchor) // a client needs some URL, and this one is never asked as a node
	}
	return c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		books, err := nodes.Escrow(ctx)
		switch {
		case err != nil:
			return err
		case books.Closed != nil:
			return c.claimAll(ctx, nodes, books.Closed, own)
		case c.Account != nil || c.To != nil || c.Proofs != "":
			return errors.New("the chain has not closed, so money leaves an account by 'kestrel wallet withdraw'")
		}
		claimed, err := nodes.Claim(ctx, own)
		if err != nil {
			return err
		}
		return errors.Join(c.printClaim(claimed), heldBack(claimed))
	})
}

// claimAll takes the withdrawals to an address, and unless that was named, the key's account too.
func (c *walletClaimCommand) claimAll(ctx context.Context, nodes *client.Client, closed *api.Closed, own chain.Key) error {
	account := cmp.Or(chain.Key(given(c.Account)), own)
	payouts := []api.PaidOut{}
	var failures error
	pay := func(account, to chain.Key, signers ...chain.Signer) {
		paid, err := c.payOut(ctx, nodes, closed, account, to, signers)
		if failures = errors.Join(failures, err); paid.Amount > 0 {
			payouts = append(payouts, paid)
		}
	}
	if c.Address == nil {
		to, err := c.destination(own)
		if err != nil {
			return err
		}
		signers, err := c.signers(c.Cosigner)
		if err != nil {
			return err
		}
		pay(account, to, signers...)
	}
	pay(chain.ExitOf(own), own)
	if failures == nil && len(payouts) == 0 && c.Proofs != "" {
		failures = fmt.Errorf("%s has no proof of any money of %s; if it may be only a part, get one that is whole", c.Proofs, keys.FormatAddress(account))
	} else if failures == nil && len(payouts) == 0 {
		failures = fmt.Errorf("the chain has closed, and a node that has its last ledger knows of no money of %s", keys.FormatAddress(account))
	}
	return errors.Join(c.printPayouts(payouts), failures)
}

// destination is never the account's own address by default, since that may be a key which has been replaced.
func (c *walletClaimCommand) destination(own chain.Key) (chain.Key, error) {
	switch {
	case c.To != nil:
		return c.To.Key(func(chain.Key) (bool, error) {
			return false, fmt.Errorf("--to: %w, and nothing takes a payout back", keys.ErrNoChecksum)
		})
	case len(c.Cosigner) > 0:
		return own, errors.New("say with --to whom the anchor is to pay, since several keys hold the account")
	}
	return own, nil
}

// payOut pays nothing if there is no such account.
func (c *walletClaimCommand) payOut(ctx context.Context, nodes *client.Client, closed *api.Closed, account, to chain.Key, signers []chain.Signer) (api.PaidOut, error) {
	worth, err := c.worthOf(ctx, nodes, closed, account)
	if worth == nil {
		return api.PaidOut{}, err
	}
	claim, err := nodes.NewClaim(closed, worth, to, signers...)
	if err != nil {
		return api.PaidOut{}, fmt.Errorf("claim %s: %w", keys.FormatAddress(account), err)
	}
	return nodes.PayOut(ctx, claim)
}

func (c *walletClaimCommand) worthOf(ctx context.Context, nodes *client.Client, closed *api.Closed, account chain.Key) (*tx.Worth, error) {
	if c.Proofs != "" {
		return findWorth(c.Proofs, account)
	}
	worth, err := nodes.Worth(ctx, closed, account)
	if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Code == api.CodeNotFound {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w\nIf no node can prove it, 'kestrel escrow proofs' writes a file for --proofs from any node's disk", err)
	}
	return worth, nil
}

// findWorth returns nil if the file has none of an account. A large one has a line for each page.
func findWorth(path string, account chain.Key) (found *tx.Worth, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, name := bufio.NewScanner(file), []byte(account.String())
	lines.Buffer(nil, remote.MaxPageBytes)
	for number := 1; lines.Scan(); number++ {
		if number > 1 && !bytes.Contains(lines.Bytes(), name) { // the first shows that the file is one of proofs
			continue
		}
		worth := new(tx.Worth)
		if err := json.Unmarshal(lines.Bytes(), worth); err != nil {
			return nil, fmt.Errorf("line %d of %s is no proof from 'kestrel escrow proofs': %w", number, path, err)
		}
		switch {
		case worth.Account != account:
		case worth.Records.Page == nil:
			return worth, nil
		case found == nil:
			found = worth
		default:
			found.Pages = append(found.Pages, worth)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	return found, nil
}

func (f *walletFlags) printPayouts(payouts []api.PaidOut) error {
	if f.JSON {
		return printJSON(map[string][]api.PaidOut{"payouts": payouts})
	}
	for _, p := range payouts {
		verb, what := "has paid", "the account "+keys.FormatAddress(p.Account)
		if p.Earlier {
			verb = "had already paid"
		}
		if p.Account.IsExit() {
			what = "earlier withdrawals"
		}
		fmt.Printf("The chain has closed. The anchor %s out %s to %s, which is all of %s.\n", verb, number(p.Amount), keys.FormatAddress(p.To), what)
	}
	return nil
}
