package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Only what can never change is in capitals.
var stateWords = map[client.State]string{
	client.Unpaid:    "not paid so far: if it was sent, it may pay",
	client.Open:      "open: some rows have paid, and the rest are reserved",
	client.Paid:      "PAID",
	client.Dropped:   "DROPPED",
	client.Cancelled: "CANCELLED",
	refused:          "REFUSED: its ID belongs to another order",
	unseen:           "not looked up: it may have paid, or may yet",
}

// These stand for a lookup's errors.
const refused, unseen client.State = "refused", "unknown"

// shownOrder is an order in JSON.
type shownOrder struct {
	ID     string       `json:"key"`
	State  client.State `json:"state"`
	Placed time.Time    `json:"placed,omitzero"`
	// Transfer is a single order's, if that is known. Rows counts a payroll's, and Reserved is what those that are unpaid hold.
	*tx.Transfer
	Rows     int    `json:"rows,omitempty"`
	Reserved uint64 `json:"reserved,string,omitempty"`
	shownRows
}

func hasEnded(state client.State) bool {
	return state == client.Paid || state == client.Cancelled || state == client.Dropped || state == refused
}

// closeNote is for a command that has printed the state of another's order.
func (p *payer) closeNote(n *note, o shownOrder) error {
	if !hasEnded(o.State) {
		return nil
	}
	return p.record.close(n, o.State == client.Paid || o.PaidRows > 0)
}

type walletShowCommand struct {
	ID     string        `arg:"" help:"The order's ID, a request's link, or the payroll's name."`
	Placed *moment       `placeholder:"TIME" help:"The date that the order was given with --placed."`
	Grant  string        `placeholder:"NAME" help:"The grant that it was signed under."`
	Payee  *keys.Address `placeholder:"ADDRESS" help:"For a pull or a capture, the grant's payee, if that is not the key's address."`
	accountFlags
}

func (c *walletShowCommand) Run(ctx context.Context) error {
	who := signerFlags{Grant: c.Grant, accountFlags: c.accountFlags, payee: chain.Key(given(c.Payee))}
	return who.usePayer(ctx, false, func(ctx context.Context, p *payer) error {
		n, noted, err := p.noteOf(c.ID, c.Placed)
		if err != nil {
			return err
		}
		outcome, err := p.look(ctx, n)
		if err != nil {
			return err
		}
		shown, err := p.describe(ctx, n, outcome, nil)
		if err != nil {
			return err
		}
		if transfers := show(outcome).Transfers; len(transfers) == 1 {
			shown.Transfer = &transfers[0]
		}
		if err := c.printOrders([]shownOrder{shown}, shown); err != nil || !noted {
			return err
		}
		return p.closeNote(n, shown)
	})
}

type walletPendingCommand struct{ accountFlags }

func (c *walletPendingCommand) Run(ctx context.Context) error {
	return c.usePayer(ctx, false, func(ctx context.Context, p *payer) error {
		notes, err := p.record.unfinished()
		if err != nil {
			return err
		}
		orders, stale := p.lookAll(ctx, notes)
		if stale != nil {
			fmt.Fprintf(os.Stderr, "The list may be out of date: %v\n", printable(stale))
		}
		others := p.record.elsewhere()
		for _, n := range others {
			fmt.Fprintf(os.Stderr, "This key has also sent %q, with%s. To look it up, add that --account.\n", n.ID, plainText(n.Who))
		}
		if len(orders)+len(others) == 0 && !c.JSON {
			_, err = fmt.Println("No orders are pending.")
		} else {
			err = c.printOrders(orders, orders)
		}
		for i := 0; i < len(notes) && err == nil; i++ {
			err = p.closeNote(notes[i], orders[i])
		}
		return err
	})
}

// lookAll returns the notes' orders, and then the payrolls that other devices have left open.
func (p *payer) lookAll(ctx context.Context, notes []*note) ([]shownOrder, error) {
	orders := make([]shownOrder, len(notes))
	var holds map[chain.OrderKey]tx.Hold
	var looking errgroup.Group
	looking.SetLimit(16)
	looking.Go(func() error {
		view, err := p.nodes.Records(ctx, p.Address())
		if err == nil {
			holds, err = view.Holds()
		} else if refusal, _ := errors.AsType[*client.Refusal](err); refusal != nil && refusal.Code == api.CodeUnknownSender {
			return nil
		}
		return err
	})
	for i, n := range notes {
		looking.Go(func() error {
			outcome, err := p.look(ctx, n)
			orders[i], err = p.describe(ctx, n, outcome, err)
			return err
		})
	}
	err := looking.Wait()
	for i := range orders {
		key := chain.Order{Payer: p.Address(), ID: orders[i].ID}.Key()
		orders[i].Reserved = uint64(holds[key])
		delete(holds, key)
	}
	for _, key := range slices.SortedFunc(maps.Keys(holds), chain.OrderKey.Compare) {
		orders = append(orders, shownOrder{ID: client.GrantName(key), State: client.Open, Reserved: uint64(holds[key])})
	}
	return orders, err
}

func (f *walletFlags) printOrders(orders []shownOrder, asJSON any) error {
	if f.JSON {
		return printJSON(asJSON)
	}
	rows := newTable()
	for _, o := range orders {
		var what string
		_, isKey := client.KeyIn(o.ID)
		switch {
		case o.Transfer != nil:
			what = fmt.Sprintf("%s to %s, with reference %s", number(o.Amount), o.To, reference(o.Reference))
		case o.Rows > 0:
			what = "a payroll of " + counted(o.Rows, "row")
		case isKey && o.Reserved > 0:
			what = fmt.Sprintf("a payroll from another device, which holds %s", number(o.Reserved))
		case o.State == client.Unpaid && o.Placed.IsZero() && client.DateOfID(o.ID).IsZero():
			what = "if the order had a --placed, give that"
		}
		rows.add(o.operands(), o.words(), what)
	}
	return rows.Flush()
}
