package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

type walletGrantCommand struct {
	Make walletGrantMakeCommand `cmd:"" help:"Let other keys spend from the account, up to a limit for each period or from a hold."`
	End  walletGrantEndCommand  `cmd:"" help:"Revoke a grant, or take back a hold that is past its end."`
	List walletGrantListCommand `cmd:"" help:"Prove who controls an account, its grants, and what it has reserved. It needs no key."`
}

// A keyholder is one as a user typed it.
type keyholder tx.Keyholder

func (k *keyholder) UnmarshalText(text []byte) error {
	read, err := client.ParseKeyholder(string(text))
	*k = keyholder(read)
	return err
}

func keyholderOf(key chain.Key) tx.Keyholder { return tx.Keyholder{Scheme: tx.Ed25519, Key: key} }

// keyholderFlags name the keys that a change gives a right to.
type keyholderFlags struct {
	Signers []keyholder `placeholder:"KEY" help:"Up to 8 keys, with commas: each as 'wallet address' prints it, or passkey: and 66 hex digits."`
	Need    *number     `placeholder:"N" help:"How many of them must sign, if there are several."`
	End     []string    `sep:"none" placeholder:"NAME" help:"End this grant in the same transaction. It may be repeated."`
}

func (f *keyholderFlags) keyholders() (tx.Keyholders, error) {
	if len(f.Signers) == 0 {
		return tx.Keyholders{}, errors.New("say which keys, with --signers")
	} else if len(f.Signers) > 1 && f.Need == nil {
		return tx.Keyholders{}, fmt.Errorf("say how many of the %d keys must sign, with --need", len(f.Signers))
	}
	holders := make([]tx.Keyholder, len(f.Signers))
	for i, k := range f.Signers {
		if holders[i] = tx.Keyholder(k); slices.Contains(f.Signers[:i], k) {
			return tx.Keyholders{}, fmt.Errorf("--signers has %s twice", client.FormatKeyholder(holders[i]))
		}
	}
	return tx.NewKeyholders(int(min(*cmp.Or(f.Need, new(number(1))), 1000)), holders...)
}

// A period is a number of seconds, which is typed as a duration or in days.
type period uint64

func (p *period) UnmarshalText(text []byte) error {
	length, err := time.ParseDuration(string(text))
	if digits, inDays := strings.CutSuffix(string(text), "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 15)
		length = time.Duration(days) * 24 * time.Hour
	}
	if *p = period(length / time.Second); err != nil || length < tx.MinPeriod*time.Second {
		return fmt.Errorf("%q is not a period of at least an hour, such as 12h or 28d", text)
	}
	return nil
}

type walletGrantMakeCommand struct {
	Name   string      `arg:"" help:"The grant's name. It serves once, for ever, so a repeat makes no second grant."`
	Limit  *number     `placeholder:"N" help:"The most that its keys may spend in each --period, with their fees."`
	Period *period     `placeholder:"LENGTH" help:"Such as 1h, 1d or 28d. Periods count from 1970, so a day begins at midnight in UTC."`
	Hold   *number     `placeholder:"N" help:"Reserve this much now. You can't take it back before --until."`
	Payee  *keys.Payee `placeholder:"ADDRESS" help:"The only address that it may pay. Whoever controls that is the default for --signers."`
	Until  *moment     `placeholder:"TIME" help:"The grant's end, such as 2027-01-31T09:00:00Z. A hold needs one."`
	Yes    bool        `short:"y" help:"Make a hold of over 90 days without asking."`
	keyholderFlags
	signerFlags
}

// longHold is when a hold's end is more likely a slip in its date. Its maker can't undo that.
const longHold = 90 * 24 * time.Hour

func (c *walletGrantMakeCommand) Run(ctx context.Context) error {
	g := tx.Grant{Amount: uint64(given(c.Limit) + given(c.Hold)), Period: uint64(given(c.Period)), End: tx.Never}
	switch isHold := c.Hold != nil; {
	case isHold == (c.Limit != nil) || isHold == (c.Period != nil):
		return errors.New("give either --limit and --period, or --hold")
	case c.Until != nil && time.Since(c.Until.Time) > chain.OrderLife: // a repeat of a brief grant's command still has its outcome
		return errors.New("--until is in the past")
	case c.Until != nil:
		g.End = uint64(c.Until.Unix())
	case isHold:
		return errors.New("a hold needs --until, or you could never take it back")
	}
	if c.Hold != nil && c.Unsigned == "" && time.Until(c.Until.Time) > longHold {
		words := fmt.Sprintf("You can't take this hold back for %s, until %s.\n", counted(int(time.Until(c.Until.Time).Hours()/24), "day"), c.Until.Format(time.RFC3339))
		if err := (&consentFlags{Yes: c.Yes}).consent(ctx, words); err != nil {
			return err
		}
	}
	return c.usePayer(ctx, true, func(ctx context.Context, p *payer) (err error) {
		if c.Payee != nil {
			if g.Payee, err = c.Payee.Key(func(address chain.Key) (bool, error) { return p.nodes.HasAccount(ctx, address) }); err != nil {
				return err
			}
		}
		if c.Payee != nil && c.Signers == nil {
			g.Keyholders, err = controllerOf(ctx, p.nodes, g.Payee)
		} else {
			g.Keyholders, err = c.keyholders()
		}
		if err != nil {
			return err
		}
		outcome, err := p.Amend(ctx, client.Change{Name: c.Name, Grant: &g, End: c.End})
		if errors.Is(err, client.ErrKeyReused) && c.Signers == nil { // the payee may have had another controller at the first run
			made, _, unproven := p.nodes.Grant(ctx, p.Address(), c.Name)
			if unproven != nil && !errors.Is(unproven, client.ErrNoGrant) {
				return unproven
			} else if made.Payee == g.Payee && made.Amount == g.Amount && made.Period == g.Period && made.End == g.End {
				outcome.State, outcome.Earlier = client.Paid, true
				return c.reportDone(outcome, fmt.Sprintf("The grant %q was made earlier, for %s.", outcome.Key, client.DescribeKeyholders(made.Keyholders)))
			}
		}
		if errors.Is(err, client.ErrKeyReused) {
			return fmt.Errorf("%w\nA grant's name serves once, also after it has ended, so choose another", err)
		} else if err != nil {
			return err
		}
		return c.reportDone(outcome, fmt.Sprintf("The grant %q is made.", outcome.Key))
	})
}

// controllerOf takes an address for a key only if it has no account, and so can't have replaced that.
func controllerOf(ctx context.Context, nodes *client.Client, address chain.Key) (tx.Keyholders, error) {
	holders, err := nodes.Controller(ctx, address)
	if refusal, refused := errors.AsType[*client.Refusal](err); refused && refusal.Code == api.CodeUnknownSender {
		return tx.OneKey(address), nil
	}
	return holders, err
}

type walletGrantEndCommand struct {
	Name string `arg:"" help:"The grant's name, or its key as 'grant list' shows it."`
	signerFlags
}

func (c *walletGrantEndCommand) Run(ctx context.Context) error { return c.endGrant(ctx, c.Name) }

func (f *signerFlags) endGrant(ctx context.Context, name string) error {
	return f.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		outcome, err := p.EndGrant(ctx, name)
		if errors.Is(err, client.ErrFunds) {
			return fmt.Errorf("%w.\nThe grant still holds. Have another account pay the fee, with --sponsor and --cosigner", err)
		} else if errors.Is(err, client.ErrNoGrant) {
			return fmt.Errorf("%w.\nCheck the name. If a proposal to make it is still out, stop that with: kestrel wallet cancel --proposal FILE", err)
		} else if err != nil {
			return err
		}
		return f.reportDone(outcome, fmt.Sprintf("The grant %q has ended, and nothing more can be spent under it.", name))
	})
}

type walletControlCommand struct {
	keyholderFlags
	signerFlags
}

func (c *walletControlCommand) Run(ctx context.Context) error {
	holders, err := c.keyholders()
	if err != nil {
		return err
	}
	return c.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		present, err := p.nodes.Controller(ctx, p.Address())
		if err != nil {
			return err
		}
		outcome := client.Outcome{State: client.Paid, Earlier: true}
		if !present.Equal(holders) {
			outcome, err = p.Amend(ctx, client.Change{Controller: &holders, End: c.End})
		} else { // a repeat
			err = p.endGrants(ctx, c.End)
		}
		if err != nil {
			return err
		}
		return c.reportDone(outcome, fmt.Sprintf("The account is controlled by %s.", client.DescribeKeyholders(holders)))
	})
}

// endGrants ends all that still stand by one order, which may so be one proposal.
func (p *payer) endGrants(ctx context.Context, names []string) error {
	var standing []string
	for _, name := range names {
		_, _, err := p.nodes.Grant(ctx, p.Address(), name)
		if err == nil {
			standing = append(standing, name)
		} else if errors.Is(err, client.ErrNoGrant) {
			_, err = p.EndGrant(ctx, name) // it fails for one that was never made
		}
		if err != nil {
			return err
		}
	}
	if standing == nil {
		return nil
	}
	_, err := p.Amend(ctx, client.Change{End: standing})
	return err
}

// reportDone prints the final outcome of an order that is no single payment.
func (f *walletFlags) reportDone(o client.Outcome, words string) error {
	if f.JSON {
		return printJSON(map[string]any{"status": chain.StatusFinal, "order": o.Key, "state": o.State, "earlier": o.Earlier})
	}
	_, err := fmt.Printf("%s\n%s\n", statusWords[chain.StatusFinal].label, plainText(words))
	return err
}

type walletGrantListCommand struct {
	Names   []string      `arg:"" optional:"" sep:"none" help:"Show only these, and fail if one does not exist. The ledger keeps no names, so others are shown by their keys."`
	Account *keys.Address `placeholder:"ADDRESS" help:"The account, if not the wallet's own."`
	walletFlags
	chainFlags
}

type shownKeyholders struct {
	Need    int      `json:"need"`
	Signers []string `json:"signers"`
}

func showKeyholders(k tx.Keyholders) shownKeyholders {
	shown := shownKeyholders{Need: k.Need}
	for _, holder := range k.Keys {
		shown.Signers = append(shown.Signers, client.FormatKeyholder(holder))
	}
	return shown
}

type shownGrant struct {
	Name string `json:"name"`
	shownKeyholders
	Payee  chain.Key `json:"payee,omitzero"`
	Amount uint64    `json:"amount,string"`
	// Period is 0 for a hold, and Left is 0 after the grant's End.
	Period uint64 `json:"period"`
	Left   uint64 `json:"left,string"`
	End    uint64 `json:"end"`
}

func (c *walletGrantListCommand) Run(ctx context.Context) error {
	account, err := c.address(c.Account)
	if err != nil {
		return err
	}
	return c.use(ctx, false, func(ctx context.Context, nodes *client.Client) error {
		view, err := nodes.Records(ctx, account)
		if err != nil {
			return err
		}
		return c.print(view)
	})
}

func (c *walletGrantListCommand) print(view *tx.View) error {
	settings, noSettings := view.Settings()
	grants, noGrants := view.Grants()
	reserved, err := view.Reserved()
	if err = errors.Join(noSettings, noGrants, err); err != nil {
		return err
	}
	controller := settings.Controller
	if controller.Keys == nil {
		controller = tx.OneKey(view.Address)
	}
	if c.Names == nil {
		for _, key := range slices.SortedFunc(maps.Keys(grants), chain.OrderKey.Compare) {
			c.Names = append(c.Names, client.GrantName(key))
		}
	}
	shown, rows := []shownGrant{}, newTable()
	rows.add("controller", client.DescribeKeyholders(controller))
	rows.add("balance", number(view.Account.Balance))
	rows.add("reserved", number(reserved))
	for _, name := range c.Names {
		g, exists := grants[client.GrantKey(view.Address, name)]
		if !exists {
			return fmt.Errorf("%w: %q has been ended, or was never made", client.ErrNoGrant, name)
		}
		rows.add(name, client.DescribeGranted(g, view.Second))
		shown = append(shown, shownGrant{name, showKeyholders(g.Keyholders), g.Payee, g.Amount, g.Period, g.Left(view.Second), g.End})
	}
	if !c.JSON {
		return rows.Flush()
	}
	return printJSON(map[string]any{"controller": showKeyholders(controller), "balance": decimal(view.Account.Balance), "reserved": decimal(reserved), "grants": shown})
}
