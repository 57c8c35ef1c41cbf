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
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// bookFlags are those of the commands that use the wallet's book of orders.
type bookFlags struct {
	Record   string `type:"path" env:"KESTREL_RECORD" placeholder:"DIR" help:"Where the wallet keeps its book of orders (default: wallet-record, beside the key file)."`
	NoRecord bool   `env:"KESTREL_NO_RECORD" help:"Keep no book, as a worker whose orders all have --placed."`
	// dated says that the command needs no book, and so goes on if its usual folder can't be made.
	dated bool
	// dir is the book's folder, once that is open.
	dir string
	walletFlags
	chainFlags
}

// A moment is a time as a user typed it.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) (err error) {
	if m.Time, err = time.Parse(time.RFC3339, strings.TrimSpace(string(text))); err != nil || m.Unix() <= 0 {
		return fmt.Errorf("%q is not a time such as 2027-01-31T09:00:00Z", text)
	}
	return nil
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
	dir := cmp.Or(f.Record, filepath.Join(filepath.Dir(keyPath), "wallet-record"))
	return f.use(ctx, signs, func(ctx context.Context, nodes *client.Client) error {
		wallet := nodes.Wallet(key)
		if !f.NoRecord {
			if opened, err := nodes.OpenWallet(key, dir); err == nil {
				wallet, f.dir = opened, dir
			} else if !f.dated || f.Record != "" {
				return fmt.Errorf("%w; name another with --record", err)
			}
		}
		wallet.Converting = func() {
			fmt.Fprintln(os.Stderr, "This key has paid by nonce, so it is first converted to orders, for one fee. Older wallets can't pay from it afterwards.")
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
	client.Unverified: "paid, on terms that only an archive can show",
	client.Lapsed:     "not paid: its payment can enter no more",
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
			var ended []client.Outcome
			if ended, err = wallet.Resume(online, client.Final); slices.ContainsFunc(ended, isWithdrawn) {
				fmt.Fprintln(os.Stderr, "A withdrawal is now final. To have it paid out, run 'kestrel wallet claim' with the address that it was to.")
			}
		} else {
			err = wallet.Refresh(online)
		}
		pending, unread := wallet.Pending(ctx)
		if unread != nil {
			return unread
		}
		// That an order may pay stays true, but that it has not paid needs a present proof.
		unproven := err != nil && slices.ContainsFunc(pending, func(e client.Entry) bool { return e.State == client.Lapsed })
		if err != nil && !c.Wait && !unproven {
			fmt.Fprintf(os.Stderr, "The list may be out of date: %v\n", printable(err))
			err = nil
		}
		return errors.Join(c.print(pending, unproven), err)
	})
}

func isWithdrawn(o client.Outcome) bool {
	return o.State == client.Paid && o.Payment != nil && o.Payment.To.IsExit()
}

func (c *walletPendingCommand) print(all []client.Entry, unproven bool) error {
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
		if e.State == client.Sent && e.Receipt != nil {
			g.state = statusWords[e.Receipt.Status].label
		} else if e.State == client.Lapsed && unproven {
			g.state = "its payment can enter no more, but another may have paid it"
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

type walletWaiveCommand struct{ bookFlags }

func (c *walletWaiveCommand) Run(ctx context.Context) error {
	return c.useWallet(ctx, false, func(ctx context.Context, _ *client.Client, wallet *client.Wallet) error {
		waived, err := wallet.WaiveUnseen(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return printJSON(map[string]uint64{"waived": waived})
		}
		_, err = fmt.Printf("Waived %s that no node shows. An order that one of them has paid, or any nonce payment that the book has no order for, would pay again.\n", counted(int(waived), "past payment"))
		return err
	})
}
