package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// Closing is the [closing] table: once the run has been judged, the chain dies, and everybody takes their money out.
type Closing struct {
	// Kill are the nodes that die. Some must be left, to serve the first claims.
	Kill Nodes `toml:"kill"`
	// Within bounds the wait for the closing.
	Within tomlfile.Duration `toml:"within"`
}

// ClosingFigures say what a closed chain paid out.
type ClosingFigures struct {
	Payouts int    `json:"payouts"`
	PaidOut uint64 `json:"paid_out"`
	// Unowned is what stays in accounts that no wallet has the key of.
	Unowned uint64 `json:"unowned"`
}

const (
	claimsLimit = 3 * time.Minute
	// The heirloom is an account with a hold, whose first key has been replaced.
	heirloomDeposit, heirloomHold = 5000, 3000
	lateDeposit                   = 77
)

func claimant(name string) *keys.Private { return keys.TestWallet("claimant "+name, 0) }

type claimants struct {
	*run
	*client.Client
	// heirloom is the worth of that account.
	heirloom uint64
}

// closeChain returns an error unless the escrow is paid out to the unit, and only to those with a right to it.
func (r *run) closeChain(ctx context.Context) error {
	if !r.Closing.Kill.given() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.Closing.Within.Duration+claimsLimit)
	defer cancel()
	nodes, err := client.New(r.walletConfig())
	if err != nil {
		return err
	}
	defer nodes.Close()
	c := &claimants{run: r, Client: nodes}
	for _, stage := range []func(context.Context) error{c.handOverAccount, c.die, c.claimFromNodes, c.claimFromDisk} {
		if err := stage(ctx); err != nil {
			return fmt.Errorf("closing: %w", err)
		}
	}
	return nil
}

func (c *claimants) handOverAccount(ctx context.Context) error {
	first := txtest.Payer{Chain: c.chainID, Signer: claimant("first")}
	_, err := c.Deposit(ctx, c.plan.Token, api.Deposit{ID: "heirloom", To: first.Signer.Public(), Amount: heirloomDeposit}, client.Final)
	if err != nil {
		return err
	}
	handOver := first.One(first.Envelope("hand over", uint64(time.Now().Unix())-1), tx.Step{
		Grant:   &tx.Grant{Keyholders: tx.OneKey(first.Signer.Public()), End: tx.Never, Amount: heirloomHold},
		Control: &tx.Control{Keyholders: tx.OneKey(claimant("heir").Public())},
	})
	// A node that lags may not know the account yet.
	if gaveUp := until(ctx, func() bool { _, err = c.Submit(ctx, handOver, client.Final); return err == nil }); gaveUp != nil {
		return errors.Join(gaveUp, err)
	}
	account, err := c.ProvenAccount(ctx, first.Signer.Public())
	c.heirloom = account.Balance + heirloomHold
	return err
}

// die also sends a deposit that no quorum can confirm.
func (c *claimants) die(ctx context.Context) error {
	c.say(fmt.Sprintf("The nodes %s die.", c.Closing.Kill))
	for _, i := range c.Closing.Kill.among(c.size()) {
		c.cluster.Process(i).Kill()
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Closing.Within.Duration, fmt.Errorf("the chain did not close within %s", c.Closing.Within))
	defer cancel()
	began, late := time.Now(), api.Deposit{ID: "late", To: claimant("late").Public(), Amount: lateDeposit}
	confirmed := false
	if err := until(ctx, func() bool {
		_, err := c.anchor.client.Deposit(ctx, c.plan.Token, late)
		confirmed = err == nil
		return confirmed || ask(c.anchor, (*anchor.Log).Closed) != nil
	}); err != nil {
		return err
	}
	if confirmed {
		return errors.New("the anchor confirmed a deposit that no quorum had saved")
	}
	if err := until(ctx, func() bool {
		_, err := c.anchor.client.Deposit(ctx, c.plan.Token, late)
		refusal, refused := errors.AsType[*api.Error](err)
		return refused && refusal.Code == api.CodeChainClosed
	}); err != nil {
		return fmt.Errorf("a repeat of the late deposit is not told of the closing: %w", err)
	}
	c.say(fmt.Sprintf("The chain closed after %.0f s.", time.Since(began).Seconds()))
	return nil
}

// wallet runs the real command with a key.
func (r *run) wallet(ctx context.Context, key *keys.Private, args ...string) (string, error) {
	path := filepath.Join(r.cluster.Dir, key.Public().String()+".toml")
	text, err := keyfile.Marshal(path, key)
	if err = errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		return "", err
	}
	out, err := exec.CommandContext(ctx, r.Binary, slices.Concat([]string{"wallet"}, args, []string{"--key", path, "--genesis", filepath.Join(r.cluster.Home(0), home.GenesisFile),
		"--anchor", r.plan.AnchorURL(), "--node", strings.Join(r.walletConfig().Nodes, ",")})...).CombinedOutput()
	return string(out), err
}

// wantWallet fails unless the command prints some words, and succeeds or fails as it should.
func (r *run) wantWallet(ctx context.Context, succeeds bool, words string, key *keys.Private, args ...string) error {
	if out, err := r.wallet(ctx, key, args...); (err == nil) != succeeds || !strings.Contains(out, words) {
		return errors.Join(fmt.Errorf("wallet %s printed %q, and not %q", strings.Join(args, " "), out, words), err)
	}
	return nil
}

// claimFromNodes restarts all that is left first, so no roll call is answered and no node is ready.
func (c *claimants) claimFromNodes(ctx context.Context) error {
	for _, i := range append(c.up(), c.cluster.Members()...) {
		c.cluster.Process(i).Kill()
		if err := c.cluster.Start(i); err != nil {
			return err
		}
	}
	account := keys.FormatAddress(claimant("first").Public())
	return errors.Join(
		c.wantWallet(ctx, false, "keyholders must sign", claimant("first"), "claim"),
		c.wantWallet(ctx, true, "has paid out", claimant("heir"), "claim", "--account", account),
		c.wantWallet(ctx, true, "had already paid", claimant("heir"), "claim", "--account", account, "--to", account),
	)
}

func (c *claimants) claimFromDisk(ctx context.Context) error {
	survivor := c.up()[0]
	for _, i := range c.up() {
		c.cluster.Process(i).Kill()
	}
	proofs, err := exec.CommandContext(ctx, c.Binary, "escrow", "proofs", "--home", c.cluster.Home(survivor), "--anchor", c.plan.AnchorURL()).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		return fmt.Errorf("escrow proofs: %s", exit.Stderr)
	}
	path := filepath.Join(c.cluster.Dir, "proofs.jsonl")
	if err = errors.Join(err, os.WriteFile(path, proofs, 0o600)); err != nil {
		return err
	}
	if err := c.wantWallet(ctx, true, "has paid out", keys.TestWallet(c.plan.Family, 0), "claim", "--proofs", path); err != nil {
		return err
	}
	unowned, err := c.claimTheRest(ctx, proofs)
	if err != nil {
		return err
	}
	return c.addUp(ctx, unowned)
}

func (c *claimants) claimTheRest(ctx context.Context, proofs []byte) (unowned uint64, _ error) {
	owners := map[chain.Key]*keys.Private{claimant("first").Public(): claimant("heir")}
	for i := range c.plan.Wallets {
		key := keys.TestWallet(c.plan.Family, i)
		owners[key.Public()] = key
	}
	closed := ask(c.anchor, (*anchor.Log).Closed)
	claims, ctx := errgroup.WithContext(ctx)
	claims.SetLimit(32)
	for line := range bytes.Lines(proofs) {
		worth := new(tx.Worth)
		err := json.Unmarshal(line, worth)
		_, sum, unsound := worth.Verify()
		owner := owners[worth.Account]
		if owner == nil {
			unowned += sum
		}
		claims.Go(func() error {
			if err != nil || unsound != nil || owner == nil {
				return errors.Join(err, unsound)
			}
			claim, err := c.NewClaim(closed, worth, owner.Public(), owner)
			if err == nil {
				_, err = c.PayOut(ctx, claim)
			}
			return err
		})
	}
	return unowned, claims.Wait()
}

// addUp reads the list as the escrow's payer would.
func (c *claimants) addUp(ctx context.Context, unowned uint64) error {
	figures, paid := &ClosingFigures{Unowned: unowned}, map[string]api.Payout{}
	for cursor, more := "", true; more; {
		page, err := c.anchor.client.Payouts(ctx, cursor)
		if err != nil {
			return err
		}
		for _, p := range page.Payouts {
			paid[p.ID], figures.Payouts, figures.PaidOut = p, figures.Payouts+1, figures.PaidOut+p.Amount
		}
		cursor, more = page.Next, len(page.Payouts) > 0
	}
	heirloom, balance := paid[claimant("first").Public().String()], ask(c.anchor, (*anchor.Log).Closed).Balance
	switch {
	case len(paid) != figures.Payouts || figures.PaidOut+unowned != balance:
		return fmt.Errorf("%d accounts have got %+v, of an escrow of %d", len(paid), *figures, balance)
	case heirloom.Amount != c.heirloom || heirloom.To != claimant("heir").Public():
		return fmt.Errorf("an account of %d with its hold has got %+v", c.heirloom, heirloom)
	case paid["deposit:late"].Amount != lateDeposit:
		return errors.New("the deposit that the ledger never made was not paid back")
	}
	c.say(fmt.Sprintf("%d payouts and %d in accounts with no key add up to the escrow's %d.", figures.Payouts, unowned, balance))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Closing = figures
	return nil
}
