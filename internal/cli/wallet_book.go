package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// bookFlags are those of the commands that use the wallet's book of orders.
type bookFlags struct {
	Record string `type:"path" env:"KESTREL_RECORD" placeholder:"DIR" help:"Where the wallet keeps its book of orders (default: wallet-record, beside the key file)."`
	walletFlags
	chainFlags
}

// An onlooker stands for the key in a command that signs nothing, which so needs no passphrase.
type onlooker chain.Key

func (o onlooker) Public() chain.Key             { return chain.Key(o) }
func (onlooker) Sign(chain.Hash) chain.Signature { panic("this command signs nothing") }

func (f *bookFlags) useWallet(ctx context.Context, signs bool, run func(context.Context, *client.Client, *client.Wallet) error) error {
	address, err := f.public()
	var key chain.Signer = onlooker(address)
	if err == nil && signs {
		key, err = f.key()
	}
	if err != nil {
		return err
	}
	keyPath, err := filepath.EvalSymlinks(f.Key) // every link to a key leads to one book
	if err != nil {
		return err
	}
	return f.use(ctx, signs, func(ctx context.Context, nodes *client.Client) error {
		wallet, err := nodes.OpenWallet(key, cmp.Or(f.Record, filepath.Join(filepath.Dir(keyPath), "wallet-record")))
		if err != nil {
			return fmt.Errorf("%w; name another with --record", err)
		}
		return run(ctx, nodes, wallet)
	})
}

func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n).String() + " " + noun
}

var stateWords = map[client.State]string{
	client.Recorded:   "not sent",
	client.Held:       "held: it may have been paid from elsewhere",
	client.Lapsed:     "not paid: it expired or was replaced",
	client.Signed:     "signed, not sent",
	client.Sent:       "sent: it may pay",
	client.Cancelling: "being cancelled: it may pay",
	client.Paid:       "PAID, so not cancelled",
	client.Dropped:    "DROPPED",
	client.Cancelled:  "CANCELLED",
}

type walletPendingCommand struct {
	Wait bool   `help:"First see through the orders that may have been sent, until they are final or dropped."`
	Name string `help:"List each row of this payroll."`
	bookFlags
}

func (c *walletPendingCommand) Run(ctx context.Context) error {
	if c.Wait && c.Name != "" {
		return errors.New("--wait would send the rows of every payroll, so it takes no --name; to go on with one, run it again")
	}
	return c.useWallet(ctx, c.Wait, func(online context.Context, _ *client.Client, wallet *client.Wallet) (err error) {
		if c.Wait {
			_, err = wallet.Resume(online, client.Final)
		} else if err := wallet.Refresh(online); err != nil {
			fmt.Fprintf(os.Stderr, "The list may be out of date: %v\n", printable(err))
		}
		pending, unread := wallet.Pending(ctx)
		if unread != nil {
			return unread
		}
		return errors.Join(c.print(pending), err)
	})
}

func (c *walletPendingCommand) print(all []client.Entry) error {
	pending := []client.Entry{}
	for _, e := range all {
		if c.Name == "" || e.In(c.Name) {
			pending = append(pending, e)
		}
	}
	if c.JSON {
		return printJSON(pending)
	} else if len(pending) == 0 {
		_, err := fmt.Println("No orders are pending.")
		return err
	}
	type group struct{ payroll, state string }
	var groups []group
	sizes, rows := map[group]int{}, newTable()
	rows.add("order", "to", "amount", "reference", "state")
	for _, e := range pending {
		g := group{e.Payroll, stateWords[e.State]}
		if e.State == client.Sent && e.Receipt != nil && (!e.NonceUsed || e.Receipt.Status != chain.StatusReverted) {
			g.state = statusWords[e.Receipt.Status].label
		} else if e.NonceUsed {
			g.state = "paid or replaced: these nodes can't show which, but an archive can"
		}
		if e.Payroll == "" || c.Name != "" {
			rows.add(e.Key, e.To, number(e.Amount), e.Reference, g.state)
			continue
		}
		if sizes[g] == 0 {
			groups = append(groups, g)
		}
		sizes[g]++
	}
	for _, g := range groups {
		rows.add(fmt.Sprintf("%s of the payroll %q", counted(sizes[g], "row"), g.payroll), "", "", "", g.state)
	}
	return rows.Flush()
}

type walletCancelCommand struct {
	Orders []string `arg:"" optional:"" sep:"none" help:"The orders' IDs, as 'wallet pending' lists them."`
	Name   string   `help:"Cancel the rows of this payroll that have not paid, with any orders that are given too."`
	bookFlags
}

// cancelTally sums up a cancel. Open orders may still pay.
type cancelTally struct {
	Cancelled int                     `json:"cancelled"`
	Paid      int                     `json:"paid"`
	Open      int                     `json:"open"`
	Orders    map[string]client.State `json:"orders"`
}

func (c *walletCancelCommand) Run(ctx context.Context) error {
	if len(c.Orders) == 0 && c.Name == "" {
		return errors.New("give orders' IDs, a payroll's --name, or both; 'kestrel wallet pending' lists them")
	}
	return c.useWallet(ctx, true, func(ctx context.Context, _ *client.Client, wallet *client.Wallet) error {
		keys, replaced, err := c.keys(ctx, wallet)
		if err != nil {
			return err
		}
		wallet.Waiting = func(why error) { fmt.Fprintf(os.Stderr, "Still waiting: %v.\n", printable(why)) }
		outcomes, err := wallet.Cancel(ctx, keys...)
		if outcomes == nil {
			return err
		}
		t := cancelTally{Orders: map[string]client.State{}}
		for _, o := range outcomes {
			t.Orders[o.Key] = o.State
			if replaced[o.Key] {
				continue
			}
			switch o.State {
			case client.Paid:
				t.Paid++
			case client.Cancelling:
				t.Open++
			default:
				t.Cancelled++
			}
		}
		err = errors.Join(c.print(t, outcomes), err)
		if t.Open > 0 {
			return fmt.Errorf("%w\n%s may still pay; run the same command again", adviseUnfinished(err), counted(t.Open, "order"))
		} else if t.Paid > 0 {
			return fmt.Errorf("too late for %s, which paid", counted(t.Paid, "order"))
		}
		return err
	})
}

// keys returns the orders to cancel, and which of them no longer stand for a row.
func (c *walletCancelCommand) keys(ctx context.Context, wallet *client.Wallet) (keys []string, replaced map[string]bool, err error) {
	for _, id := range c.Orders {
		keys = append(keys, strings.TrimSpace(id))
	}
	if c.Name == "" {
		return keys, nil, nil
	}
	rows, err := wallet.Rows(ctx, c.Name) // also those that have paid, since the result counts them
	replaced = map[string]bool{}
	for _, e := range rows {
		if !slices.Contains(keys[:len(c.Orders)], e.Key) {
			keys = append(keys, e.Key)
		}
		replaced[e.Key] = !e.StandsIn(c.Name)
	}
	if err == nil && rows == nil {
		err = fmt.Errorf("the book has no payroll %q; see 'kestrel wallet pending'", c.Name)
	}
	return keys, replaced, err
}

func (c *walletCancelCommand) print(t cancelTally, outcomes []client.Outcome) error {
	if c.JSON {
		return printJSON(t)
	}
	rows := newTable()
	for _, o := range outcomes[:len(c.Orders)] {
		rows.add(o.Key, stateWords[o.State])
	}
	if c.Name != "" {
		rows.add("CANCELLED", number(t.Cancelled))
		rows.add("PAID before the cancel", number(t.Paid))
		rows.add("may still pay", number(t.Open))
	}
	return rows.Flush()
}

type walletWaiveCommand struct{ bookFlags }

func (c *walletWaiveCommand) Run(ctx context.Context) error {
	return c.useWallet(ctx, false, func(ctx context.Context, _ *client.Client, wallet *client.Wallet) error {
		waived, err := wallet.WaiveUnseen(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return printJSON(map[string]uint64{"waived": waived})
		}
		_, err = fmt.Printf("Waived %s that no node shows. An order that one of them has paid would pay again.\n", counted(int(waived), "past payment"))
		return err
	})
}
