package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A note is all that a command knows of a single order. This file sends, finds and cancels one, whichever command made it.

func (n *note) setTransfers(transfers []tx.Transfer) {
	if len(transfers) == 1 {
		n.Transfer = &transfers[0]
	} else {
		n.Transfers = transfers
	}
}

// order leaves a payroll's date out, since that is no part of its name.
func (n *note) order() client.Order {
	order := client.Order{Key: n.ID, Placed: n.Placed, Transfers: n.Transfers}
	if n.Rows != nil {
		order.Placed = time.Time{}
	} else if n.Transfer != nil {
		order.Transfers = []tx.Transfer{*n.Transfer}
	}
	return order
}

// A delivery is how a command sends its order, and reports that.
type delivery struct {
	*note
	// isUntold says that the command has no ID of its caller's, and keeps a note of its own.
	isUntold bool
	place    func() (client.Outcome, error)
	report   func(shownOutcome) error
	// underWay, if set, is called once the chain has answered.
	underWay func()
}

// deliver names the order before it leaves, so that even a run that is killed leaves the way to find out.
func (p *payer) deliver(d delivery) error {
	isNew, sent := d.ID == "", false
	if d.ID, d.Space, d.Grant = client.PlainID(d.ID), p.access.Payee, p.access.Grant; d.underWay == nil {
		d.underWay = func() {}
	}
	p.Sending = func(t *tx.Signed) {
		if d.underWay(); !d.isUntold && !sent {
			_ = p.record.write(new(*d.note)) // the caller has the ID, so the note is only a help
		}
		sent = true
		fmt.Fprintf(os.Stderr, "Sending transaction %s, as order %q.\n", t.ID(), d.ID)
	}
	outcome, err := d.place()
	switch d.underWay(); {
	case err != nil && isNew && !sent:
		return errors.Join(fmt.Errorf("nothing was sent: %w", err), p.record.forget(d.ID, d.Placed))
	case isOver(err) && (sent || !errors.Is(err, client.ErrKeyReused)): // or else the note is that of the ID's true order
		return errors.Join(err, p.record.forget(d.ID, d.Placed))
	case err != nil:
		return adviseOnOrder(err, d.note, p.record.who, sent)
	}
	signal.Ignore(syscall.SIGPIPE) // a reader that has seen enough must not leave the order untold
	if err = d.report(showPaid(outcome, p.Address(), d.order().Transfers)); errors.Is(err, errUnwritten) {
		return err
	} else if outcome.Receipt.Status.Paid() {
		_ = p.record.keep(*d.note, singleNotes, singlesKept) // it is only a help
	}
	return errors.Join(err, p.record.forget(d.ID, d.Placed))
}

func showPaid(o client.Outcome, payer chain.Key, transfers []tx.Transfer) shownOutcome {
	if o.Earlier && o.Receipt.Status.Paid() {
		fmt.Fprintln(os.Stderr, "An earlier run made this payment, and it was not made again.")
	}
	shown := show(o)
	shown.Payer, shown.Transfers = &payer, transfers
	return shown
}

func adviseOnOrder(err error, n *note, who string, sent bool) error {
	date := placedFlag(n.Placed)
	same, otherwise := "the same command with "+shellFlag("--id", n.ID)+date, "Without it"
	if n.Name != "" { // its link has the ID
		same, otherwise = "the same command", "In any other way"
	}
	switch {
	case errors.Is(err, client.ErrNeedsArchive):
		return fmt.Errorf("%w\nRun %s, and with an archive in --node. Don't pay it in another way", err, same)
	case sent:
		return fmt.Errorf("%w\nThe payment may still pay. To go on waiting, run %s, which pays at most once.\n"+
			"%s, you could pay a second time. To stop it, run: kestrel wallet cancel%s%s %s", err, same, otherwise, who, date, shellOperand(n.ID))
	}
	return err
}

// noteOf returns the note of an order that a user has named by its ID, or by its request's link or ID.
// If there is none, it returns a new one. It refuses a date that differs from the note's.
func (p *payer) noteOf(id string, placed *moment) (_ *note, noted bool, _ error) {
	id = client.PlainID(id)
	if r, err := client.ParseRequestAsRead(id); err == nil {
		order, _ := r.Order() // it is sound
		id = order.Key
	} else if strings.HasPrefix(strings.ToLower(id), "kestrel:") && strings.Contains(id, "?") {
		return nil, false, printable(err)
	}
	all, err := p.record.unfinished()
	notes := slices.DeleteFunc(slices.Clone(all), func(n *note) bool { return n.ID != id })
	for _, n := range notes {
		if (placed == nil && len(notes) == 1) || n.Placed.Unix() == given(placed).Unix() || n.Rows != nil || !client.DateOfID(id).IsZero() {
			return n, true, nil
		}
	}
	for _, n := range p.record.elsewhere() {
		if n.ID == id || n.Name == id {
			return nil, false, fmt.Errorf("this key has sent %q from another account; add --account %s, and to cancel it, the --grant that it had", n.ID, keys.FormatAddress(n.Payer))
		}
	}
	if len(notes) > 0 {
		sent := "no date"
		if !notes[0].Placed.IsZero() {
			sent = "the date " + notes[0].Placed.Format(time.RFC3339)
		}
		return nil, false, fmt.Errorf("this wallet has sent %q with %s; give that, or add --no-record if you mean another order", notes[0].ID, sent)
	} else if err == nil && placed == nil {
		if n, err := p.noteBeyondID(id, all); n != nil || err != nil {
			return n, true, err
		}
	}
	return &note{ID: id, Placed: given(placed).Time}, false, err
}

// noteBeyondID returns one that says more than the ledger can: which request has an ID, or what the key has paid under a grant.
func (p *payer) noteBeyondID(id string, unfinished []*note) (found *note, _ error) {
	paid, _ := p.record.notes(singleNotes) // they are only a help
	for _, n := range slices.Concat(paid, unfinished) {
		isGrantees := n.ID == id && n.isLasting() && (n.Space != chain.Key{} || n.Grant != "" && n.Key == p.record.key)
		if n.Name == "" && n.ID == id && !isGrantees {
			return nil, nil
		} else if n.Name != id && !isGrantees {
			continue
		} else if found != nil && found.ID != n.ID {
			return nil, fmt.Errorf("this wallet has paid several requests with the ID %q; give the link of the one that you mean", id)
		}
		found = n
	}
	return found, nil
}

// look asks the ledger about a note's order. If the note is new, it finds the order's space.
func (p *payer) look(ctx context.Context, n *note) (client.Outcome, error) {
	if n.path != "" {
		return p.lookIn(ctx, n, n.Space)
	} else if isOpen, err := p.namesOpenOrder(ctx, n); isOpen || err != nil {
		return client.Outcome{Key: n.ID, State: client.Open}, err
	}
	if p.access.Grant != "" {
		if g, _, err := p.nodes.Grant(ctx, p.Address(), p.access.Grant); err == nil {
			return p.lookIn(ctx, n, g.Payee)
		} else if !errors.Is(err, client.ErrNoGrant) {
			return client.Outcome{}, err
		}
	}
	payee := p.access.Payee
	if n.isLasting() && p.record.key != p.Address() {
		payee = cmp.Or(payee, p.record.key)
	}
	if payee != (chain.Key{}) {
		if outcome, err := p.lookIn(ctx, n, payee); err != nil || outcome.State != client.Unpaid {
			return outcome, err
		}
	}
	outcome, err := p.lookIn(ctx, n, chain.Key{})
	if err == nil && outcome.State != client.Unpaid {
		err = p.checkNoMerchant(ctx, n)
	} else if err == nil && n.isLasting() {
		err = p.checkNoGrant(ctx, *n)
	}
	return outcome, err
}

var errGrantsName = errors.New("that is the name of a grant, which 'kestrel wallet grant' lists and ends")

// checkNoGrant keeps a user from taking the state of an unpaid ID for that of the grant with its name.
func (p *payer) checkNoGrant(ctx context.Context, n note) error {
	change, err := p.lookIn(ctx, &n, tx.ControllersSpace)
	if err == nil && change.State == client.Paid {
		return fmt.Errorf("no payment has paid under %q so far; %w", n.ID, errGrantsName)
	}
	return err
}

// namesOpenOrder reports that a user has given the key by which the command pending lists another device's order.
func (p *payer) namesOpenOrder(ctx context.Context, n *note) (bool, error) {
	key, isKey := client.KeyIn(n.ID)
	if !isKey {
		return false, nil
	}
	view, err := p.nodes.Records(ctx, p.Address(), key)
	if err != nil {
		return false, err
	}
	record, err := view.Order(key)
	if err == nil && record.State != tx.Unknown && record.State != tx.Open {
		err = fmt.Errorf("the order %s is open no more: it is %s", n.ID, record.State)
	}
	return record.State == tx.Open, err
}

func (n *note) isLasting() bool { return n.Placed.IsZero() && client.DateOfID(n.ID).IsZero() }

func (p *payer) lookIn(ctx context.Context, n *note, space chain.Key) (client.Outcome, error) {
	n.Space = space
	outcome, err := p.nodes.WalletAt(client.Access{Account: p.Address(), Grant: n.Grant, Payee: space}).Show(ctx, n.order())
	return outcome, adviseOnTerms(err)
}

func adviseOnTerms(err error) error {
	if errors.Is(err, client.ErrNeedsTerms) {
		return fmt.Errorf("%w.\nRepeat the pull or the capture, which compares them and pays nothing more", err)
	}
	return err
}

var errOwnOrder = errors.New("the account has used the ID for an order of its own")

// checkNoMerchant keeps a merchant from taking the account's own order for a pull with the same ID. The customer can end any
// grant, so it takes every key for a merchant's that can't sign the account's own orders.
func (p *payer) checkNoMerchant(ctx context.Context, n *note) error {
	key, namesGrant := p.record.key, p.access.Grant != "" || p.access.Payee != chain.Key{}
	if !namesGrant && (key == chain.Key{} || key == p.Address() || p.signsWithOthers) {
		return nil
	} else if !namesGrant {
		view, err := p.nodes.Records(ctx, p.Address())
		if err != nil || signsOwnOrders(view, keyholderOf(key)) {
			return err
		}
	}
	return fmt.Errorf("%w, which says nothing of a pull or a capture under %q.\nTo look that order up, give --account and no --grant, --payee or key, as with --key none", errOwnOrder, n.ID)
}

// signsOwnOrders takes a view that Records has checked.
func signsOwnOrders(view *tx.View, key tx.Keyholder) bool {
	settings, _ := view.Settings()
	grants, _ := view.Grants()
	for _, g := range grants {
		if g.Payee == (chain.Key{}) && slices.Contains(g.Keyholders.Keys, key) {
			return true
		}
	}
	return slices.Contains(settings.Controller.Keys, key)
}

// cancelOrder signs in the order's space, since in any other it would stop nothing.
func (p *payer) cancelOrder(ctx context.Context, n *note) (client.Outcome, error) {
	if isOpen, err := p.namesOpenOrder(ctx, n); err != nil {
		return client.Outcome{}, err
	} else if key, _ := client.KeyIn(n.ID); isOpen {
		return p.CancelOpen(ctx, key)
	} else if n.path == "" && (n.isLasting() || p.access.Grant != "") {
		switch _, err := p.look(ctx, n); {
		case errors.Is(err, errGrantsName):
			fmt.Fprintf(os.Stderr, "This cancels only a payment under %q: %v.\n", n.ID, errGrantsName)
		case err != nil && (n.Space != chain.Key{} || errors.Is(err, errOwnOrder) || ctx.Err() != nil): // the cancel reports any other
			return client.Outcome{}, err
		}
	}
	outcome, err := p.walletIn(n.Space).CancelOrder(ctx, n.order())
	return outcome, adviseOnTerms(err)
}
