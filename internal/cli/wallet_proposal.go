package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// propose writes the proposal of a command that has ended for lack of signatures, if that is what it was asked for.
func (f *signerFlags) propose(err error) error {
	unsigned, lacks := errors.AsType[*client.Unsigned](err)
	if !lacks {
		return err
	} else if f.Unsigned == "" {
		return fmt.Errorf("%w.\nGive more keys with --cosigner, name your --grant, or write a proposal for the others with --unsigned FILE", unsigned)
	} else if err := unsigned.Proposal.MayRepeat(); err != nil {
		return fmt.Errorf("no approver could sign it: %w", err)
	}
	if _, err := readProposal(f.Unsigned); err != nil && !errors.Is(err, fs.ErrNotExist) { // it may be a key
		return fmt.Errorf("name another file with --unsigned, since only a proposal is overwritten: %w", err)
	}
	fmt.Fprint(os.Stderr, unsigned.Proposal.Words())
	return f.saveProposal(f.Unsigned, unsigned.Proposal)
}

func readProposal(path string) (*client.Proposal, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p, err := client.ReadProposal(text)
	if err != nil {
		return nil, printable(fmt.Errorf("%s: %w", path, err))
	}
	return p, nil
}

func (f *walletFlags) saveProposal(path string, p *client.Proposal) error {
	text, err := json.MarshalIndent(p, "", "  ")
	if err == nil {
		err = wholefile.WriteBytes(path, 0o644, append(text, '\n'))
	}
	if err != nil {
		return err
	}
	return f.printLacks(path, p)
}

func (f *walletFlags) printLacks(path string, p *client.Proposal) error {
	lacks := p.Lacks()
	if f.JSON {
		return printJSON(map[string]any{"proposal": path, "order": p.ID(), "ready": len(lacks) == 0, "lacks": append([]string{}, lacks...)})
	} else if len(lacks) == 0 {
		_, err := fmt.Printf("The proposal has all its signatures. Send it with: kestrel wallet send %s\n", shellOperand(path))
		return err
	}
	_, err := fmt.Printf("The proposal lacks %s.\n", strings.Join(lacks, ",\nand "))
	return err
}

// consentFlags are those of a command that signs what another has written.
type consentFlags struct {
	Yes    bool `short:"y" help:"Sign without asking. Without a terminal, nothing is signed unless you give this."`
	DryRun bool `help:"Show it in words, and sign nothing."`
}

// consent shows some words, and fails unless the user agrees to them or it is a dry run.
func (f *consentFlags) consent(ctx context.Context, words string) error {
	switch fmt.Fprint(os.Stderr, plainText(words)); {
	case f.Yes || f.DryRun:
		return nil
	case !term.IsTerminal(int(os.Stdin.Fd())):
		return errors.New("nothing was signed; if that is what you want, add --yes")
	}
	_, err := prompt(ctx, bufio.NewReader(os.Stdin), "Sign it?", "yes")
	return err
}

type walletSignCommand struct {
	File string `arg:"" type:"path" help:"A proposal, which a command with --unsigned has written. The signature is added to it."`
	consentFlags
	walletFlags
}

func (c *walletSignCommand) Run(ctx context.Context) error {
	p, err := readProposal(c.File)
	if err != nil {
		return err
	}
	words := p.Words()
	if time.Now().Unix() > int64(p.Envelope().Expiry) {
		words += "By this machine's clock it has expired.\n"
	}
	own, err := c.public()
	if roles := p.Roles(keyholderOf(own)); err == nil && len(roles) > 0 {
		words += fmt.Sprintf("Your signature counts for %s.\n", strings.Join(roles, ", and for "))
	} else if !c.DryRun {
		return errors.Join(err, fmt.Errorf("the key in %s is not one of the proposal's keyholders", c.Key))
	}
	if err := c.consent(ctx, words); err != nil {
		return err
	} else if c.DryRun {
		return c.printLacks(c.File, p)
	}
	key, err := c.key()
	if err == nil {
		err = p.Approve(ctx, client.Held(key))
	}
	if err != nil {
		return err
	}
	return c.saveProposal(c.File, p)
}

type walletSendCommand struct {
	Files []string `arg:"" type:"path" sep:"none" help:"A proposal, or several copies of one that different keyholders have signed."`
	walletFlags
	chainFlags
}

func (c *walletSendCommand) Run(ctx context.Context) error {
	var p *client.Proposal
	for _, path := range c.Files {
		next, err := readProposal(path)
		if err != nil {
			return err
		} else if p == nil {
			p = next
		} else if err := p.Merge(next); err != nil {
			return fmt.Errorf("%s and %s: %w", c.Files[0], path, err)
		}
	}
	return c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		outcome, err := nodes.SendProposal(ctx, p, client.Final)
		if outcome.State == client.Open || rowsBeforeCancel(outcome) > 0 && err != nil {
			err = fmt.Errorf("up to %s of the payroll have paid; run its sheet again to see which.\n%w", counted(rowsSoFar(outcome), "row"), err)
		}
		switch steps := p.Steps(); {
		case errors.Is(err, tx.RefusedMaxFee):
			return fmt.Errorf("%w.\nPropose it again under the same ID, for the fees that are now in force", err)
		case errors.Is(err, client.ErrExpired):
			return fmt.Errorf("%w.\nPropose it again under the same ID, with --at if its approvers need longer", err)
		case err != nil:
			return err
		case len(steps) > 1 || len(steps[0].Transfers) == 0:
			return c.reportEnd(p, outcome, steps[0].Cancel)
		}
		shown := showPaid(outcome, p.Envelope().Payer.Account, p.Steps()[0].Transfers)
		if to, withdraws := p.WithdrawsTo(); withdraws {
			return c.reportWithdrawal(ctx, nodes, to, shown)
		}
		return c.reportOutcome(shown)
	})
}

func (c *walletCancelCommand) cancelProposal(ctx context.Context) error {
	proposal, err := readProposal(c.Proposal)
	if err != nil {
		return err
	} else if len(c.Orders) > 0 || c.Name != "" || c.Placed != nil {
		return errors.New("--proposal takes no other order, --name or --placed")
	}
	c.Account = cmp.Or(c.Account, new(keys.Address(proposal.Envelope().Payer.Account)))
	return c.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		outcome, err := p.CancelProposal(ctx, proposal)
		if err != nil {
			return err
		}
		return c.reportEnd(proposal, outcome, true)
	})
}

// reportEnd is for a proposal that is no single payment, or for its cancel.
func (f *walletFlags) reportEnd(p *client.Proposal, o client.Outcome, cancels bool) error {
	if cancels && o.State != client.Cancelled {
		return fmt.Errorf("too late: the order %q is %s", p.ID(), doneOr(o.State))
	} else if shown := (shownOrder{ID: p.ID(), State: o.State, shownRows: shownRows{PaidRows: rowsBeforeCancel(o)}}); shown.PaidRows > 0 {
		return errors.Join(f.printOrders([]shownOrder{shown}, shown),
			fmt.Errorf("too late for the rows that paid. To stop its corrections too, run 'kestrel wallet cancel' with %s", shellFlag("--name", p.ID())))
	}
	return f.reportDone(o, fmt.Sprintf("The order %q is %s.", p.ID(), doneOr(o.State)))
}

func doneOr(state client.State) client.State {
	if state == client.Paid {
		return "done"
	}
	return state
}
