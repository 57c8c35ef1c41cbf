package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// mostAnswers is more than any chain of doubts should need.
const mostAnswers = 16

// enter types a command, and follows the wallet's advice until it runs.
func (c *clerk) enter(cmd command) {
	if cmd.single {
		c.payOne(cmd)
		return
	}
	for range mostAnswers {
		payroll := cmd.Payroll
		payroll.PayDuplicates = cmd.duplicates != ""
		p, err := c.process(nil).Preview(c.soon(), payroll)
		if err == nil && cmd.duplicates == Skip && len(p.UnpaidDuplicates) > 0 {
			payroll.Orders = without(payroll.Orders, p.UnpaidDuplicates)
			p, err = c.process(nil).Preview(c.soon(), payroll)
		}
		if err != nil {
			c.Fatal(err)
		}
		c.Logf("%q of month %d: %s repeated %q %q, held %q %t, cancelled %q: %v", cmd.Name, cmd.month, listed(payroll.Orders),
			cmd.IfRepeated, cmd.OtherDebts, cmd.IfHeld, cmd.Accept != "", cmd.IfCancelled, p.Err())
		switch {
		case len(p.Duplicates) > 0 && cmd.duplicates == "":
			cmd.duplicates = map[bool]Choice{true: PayAnyway, false: Skip}[rowsOf(cmd.Orders, twins) > 0]
		case p.Err() == nil:
			c.run(cmd, payroll)
			return
		case !c.answer(&cmd, p):
			return
		}
	}
}

func without(orders []Order, rows []int) (left []Order) {
	for i, o := range orders {
		if !slices.Contains(rows, i) {
			left = append(left, o)
		}
	}
	return left
}

// rule answers for each candidate that the preview lists, since the clerk knows which month each was for.
// It reports whether the answers stand, so that the list can be accepted.
func (c *clerk) rule(cmd *command, p *Preview) bool {
	before := fmt.Sprint(cmd.IfRepeated, cmd.IfHeld, cmd.OtherDebts)
	answer := func(choice *Choice, name string, month int) {
		switch {
		case month == cmd.month:
			// A name that was last month's in a lost book may be this month's in the next.
			*choice, cmd.OtherDebts = Skip, slices.DeleteFunc(slices.Clone(cmd.OtherDebts), func(other string) bool { return other == name })
		case !slices.Contains(cmd.OtherDebts, name):
			*choice, cmd.OtherDebts = cmp.Or(*choice, PayAnyway), append(slices.Clone(cmd.OtherDebts), name)
		}
	}
	shown := p.Others
	for _, pair := range p.Pairs {
		shown = append(shown, pair.Candidate)
	}
	for _, name := range p.RepeatedUnder {
		answer(&cmd.IfRepeated, name, c.monthOf[name])
	}
	for _, candidate := range shown {
		if candidate.State == "" {
			answer(&cmd.IfHeld, candidate.Name, c.monthPaidBy(candidate))
		}
	}
	return before == fmt.Sprint(cmd.IfRepeated, cmd.IfHeld, cmd.OtherDebts)
}

// answer changes a command as its refusal advises, going only by what that shows. It returns false for a past month's sheet that would need a new name.
func (c *clerk) answer(cmd *command, p *Preview) bool {
	late := cmd.month < c.month()
	switch err := p.Err(); {
	case errors.Is(err, ErrPayrollReused) && c.monthOf[cmd.Name] == cmd.month:
		cmd.IfRepeated = Skip
	case errors.Is(err, ErrPayrollChanged), errors.Is(err, ErrPayrollReused):
		if late {
			return false
		}
		old := cmd.Name
		c.cancel(old, true)
		*cmd = command{Payroll: Payroll{Name: c.newName("sheet"), Orders: cmd.Orders}, month: cmd.month}
		if errors.Is(err, ErrPayrollChanged) && c.monthOf[old] == cmd.month { // the advice for a correction
			cmd.IfRepeated = Skip
		}
	case errors.Is(err, ErrHeld) && p.Unseen && !c.archive:
		c.archive = true
	case errors.Is(err, ErrPayrollRepeated), errors.Is(err, ErrHeld), errors.Is(err, ErrNotAccepted):
		if c.rule(cmd, p) {
			cmd.Accept = p.Token
		}
	case errors.Is(err, ErrNoOrder): // Its rows have since been taken out, or the book is another.
		cmd.OtherDebts = nil
	case errors.Is(err, ErrSkipSent):
		c.cancel(cmd.Name, true)
	case errors.Is(err, ErrSkipUnpaid):
		c.cancel(p.unpaidToSkip.Key, true)
	case errors.Is(err, ErrUnfinished):
		c.cancel(p.unfinished, true)
	case errors.Is(err, ErrCancelled):
		cmd.IfCancelled = []Choice{PayAnyway, Skip}[c.draw.IntN(2)]
		if c.calm {
			cmd.IfCancelled = PayAnyway
		}
	default:
		c.Fatalf("STUCK: there is no advice for: %v", err)
	}
	return true
}

// remember keeps a command to be repeated. Its answers go with it only if the wallet has acted on them.
func (c *clerk) remember(cmd command, begun bool) {
	if !begun {
		cmd = command{Payroll: Payroll{Name: cmd.Name, Source: cmd.Source, Orders: cmd.Orders}, month: cmd.month, single: cmd.single}
	}
	c.typed = append(slices.DeleteFunc(c.typed, func(old *command) bool { return old.Name == cmd.Name }), &cmd)
	c.archive = c.calm
}

func (c *clerk) run(cmd command, payroll Payroll) {
	if cmd.IfCancelled == PayAnyway {
		delete(c.calledOff, cmd.Name)
	}
	w, ctx := c.start(&cmd)
	rows, err := w.PayMany(ctx, payroll, Final)
	c.recovers()
	c.Log("  ran:", err)
	c.monthOf[cmd.Name] = cmd.month
	c.remember(cmd, rows != nil)
	var calledPaid []Order
	for i, row := range rows {
		if row.Receipt.Status.Paid() {
			calledPaid = append(calledPaid, payroll.Orders[i])
		} else if err == nil && row.State != Cancelled && row.State != Dropped && row.State != Lapsed {
			c.Fatalf("NOT AT ALL: a row is left %s", row.State)
		}
	}
	c.judge(&cmd, payroll.Orders, calledPaid)
}

// judge holds a command to its word, and to the cancels before it.
func (c *clerk) judge(cmd *command, asked, calledPaid []Order) {
	for _, o := range calledPaid {
		if len(c.paid(cmd.month, o.Amount)) < rowsOf(calledPaid, o.Amount) {
			c.Fatalf("NOT AT ALL: %d is called paid", o.Amount)
		}
	}
	asked = slices.Clone(asked)
	for _, row := range c.calledOff[cmd.Name] {
		if i := slices.IndexFunc(asked, func(o Order) bool { return o.terms() == row }); i >= 0 {
			asked = slices.Delete(asked, i, i+1)
		}
	}
	var paid []Order
	c.with(func() {
		for nonce := range c.users {
			if b, i := c.user(uint64(nonce)); b.paid[i] && b.payments[i].To == payee && c.signedBy[b.payments[i].ID(c.ID)] == cmd {
				paid = append(paid, Order{Amount: b.payments[i].Amount})
			}
		}
	})
	for _, o := range paid {
		if rowsOf(paid, o.Amount) > rowsOf(asked, o.Amount) {
			c.Fatalf("UNASKED: it paid %d", o.Amount)
		}
	}
}

// mayAsk reports whether a debt can have a new ID, which the wallet compares with no other order. It must have no
// other ID, and no payment that has paid or may yet, unless that was made under this very ID and the book has lost it.
func (c *clerk) mayAsk(cmd *command) bool {
	o := cmd.Orders[0]
	others := slices.ContainsFunc(c.typed, func(old *command) bool {
		return old.single && old.Name != cmd.Name && old.month == cmd.month && old.Orders[0].Amount == o.Amount
	})
	known := map[chain.Hash]bool{}
	for _, e := range c.orders() {
		if e.Payment != nil {
			known[e.Payment.ID(c.ID)] = true
			c.with(func() { c.posted[e.Payment.ID(c.ID)] = *e.Payment }) // it may have stopped before the first post
		}
	}
	c.with(func() {
		for id, p := range c.posted {
			by := c.signedBy[id]
			if p.Amount != o.Amount || by.month != cmd.month || (by.Name == cmd.Name && !known[id]) {
				continue
			}
			status, _, _ := c.fate(p)
			others = others || status.Paid() || (status == chain.StatusPending && !p.ExpiredAt(c.head().batch.Time))
		}
	})
	return !others
}

func (c *clerk) payOne(cmd command) {
	if c.order(cmd.Name) == nil && !c.mayAsk(&cmd) {
		return
	}
	order := cmd.Orders[0]
	order.Key = cmd.Name
	for range 3 {
		c.Logf("pays %q: %s held %q", cmd.Name, listed(cmd.Orders), order.IfHeld)
		w, ctx := c.start(&cmd)
		sawAll := c.archive
		outcome, err := w.Pay(ctx, order, Final)
		c.recovers()
		c.Log("  ran:", outcome.State, err)
		c.remember(cmd, false)
		if outcome.Receipt.Status.Paid() {
			c.judge(&cmd, cmd.Orders, cmd.Orders)
		}
		if !errors.Is(err, ErrHeld) {
			return
		}
		c.archive = true
		if held, listsSome := errors.AsType[*HeldError](err); listsSome && sawAll {
			c.answerHeld(&order, cmd.month, held.Like)
		}
	}
}

// answerHeld skips an order for a listed payment of its month, and pays it if there is none.
func (c *clerk) answerHeld(order *Order, month int, like []Candidate) {
	order.IfHeld, order.Accept = PayAnyway, ""
	for _, candidate := range like {
		if c.monthPaidBy(candidate) == month {
			order.IfHeld, order.Accept = Skip, candidate.Name
		}
	}
}

// monthPaidBy is for a payment that the book lacks.
func (c *clerk) monthPaidBy(unknown Candidate) (month int) {
	c.with(func() { month = c.signedBy[unknown.stranger.Payment.ID(c.ID)].month })
	return month
}
