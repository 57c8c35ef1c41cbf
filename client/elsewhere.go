package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// Another device may have paid a row's debt under another name. Only the key's history shows that.

// otherDevice stands for the name of a payroll that the book lacks.
const otherDevice = "(paid from another device)"

// paidAlike returns the key's recent payments for orders with the payee and amount of a row, oldest first.
// The error is ErrUncompared if a node that is silent may keep more than the others.
func (w *Wallet) paidAlike(ctx context.Context, payroll *Payroll, account chain.Account) (alike []api.AccountPayment, err error) {
	knowsAll, err := w.keeper.Holds(ctx, func(b *book.Book) bool { return b.HasMadeAll(account) })
	if err != nil {
		return nil, err
	} else if knowsAll { // unless it has counted a later payment of its own
		now, err := w.client.Account(ctx, w.payer)
		if err != nil || now.Committed.Sent() == account.Sent() {
			return nil, err
		}
		account = now.Committed
	}
	rows := make(map[book.Terms]bool, len(payroll.Orders))
	for i := range payroll.Orders {
		rows[payroll.Orders[i].terms().Bare()] = true
	}
	known := w.client.trust.FloorNow(ctx)
	err = w.client.nodes.Persist(ctx, func(node string) error {
		found, whole, err := w.keeper.RecentlyPaid(ctx, node, known, account.Sent(), func(p api.AccountPayment) bool {
			return p.Payment.Kind() == chain.KindOrder && rows[book.TermsOf(&p.Payment).Bare()]
		})
		if err == nil {
			_, err = w.client.proveEntered(ctx, node, onePerSeries(found), Committed)
		}
		if err == nil && len(found) >= len(alike) {
			alike = found
		}
		if err == nil && !whole {
			return nodes.Pruned{Cause: ErrUncompared}
		}
		return err
	})
	if errors.Is(err, ErrUncompared) && !errors.Is(err, nodes.ErrSilent) {
		err = nil
	}
	slices.SortStableFunc(alike, func(a, b api.AccountPayment) int { return cmp.Compare(a.Receipt.Time, b.Receipt.Time) })
	return alike, err
}

// onePerSeries picks the payments to prove, so that no node can make a doubt up. Each single order is a series to itself.
func onePerSeries(listed []api.AccountPayment) (payments []*chain.Payment) {
	seen := map[uint32]bool{}
	for i := range listed {
		if key := listed[i].Payment.OrderKey(); !seen[key.Series] || !key.InSeries() {
			payments, seen[key.Series] = append(payments, &listed[i].Payment), true
		}
	}
	return payments
}

// findPaidElsewhere is findRepeated for the payments that the book has no order for. Another
// payroll's rows count only against one whose name nobody chose, and only until a run has answered for them.
func (p *Preview) findPaidElsewhere(b *book.Book, alike []api.AccountPayment) {
	if len(alike) == 0 {
		return
	}
	byTerms, owned := map[book.Terms][]api.AccountPayment{}, map[chain.OrderKey]bool{}
	for _, paid := range alike {
		bare := book.TermsOf(&paid.Payment).Bare()
		byTerms[bare] = append(byTerms[bare], paid)
	}
	for _, e := range b.Entries(func(e *book.Entry) bool { return byTerms[e.Terms().Bare()] != nil }) {
		owned[e.Order(b.Payer).Key()] = true
	}
	own, compared := map[uint32]bool{}, b.Payrolls[p.payroll.Name].Compared
	for round := range p.round + 1 {
		own[book.Series(b.Payer, p.payroll.Name, book.Seconds(p.payroll.Placed), round).Key().Series] = true
	}
	p.compared = alike[len(alike)-1].Receipt.Time
	repeats, copies := map[book.Terms]bool{}, 0
	for i, e := range p.entries {
		t := e.Terms()
		if _, asked := repeats[t]; e.Owed() && !asked && byTerms[t.Bare()] != nil {
			row := p.findPaidByHand(t, byTerms[t.Bare()], owned)
			repeats[t] = p.payroll.Source != "" && row != nil && row.Receipt.Time > compared && !owned[row.Payment.OrderKey()] && !own[row.Payment.OrderKey().Series]
		}
		if e.Owed() && repeats[t] {
			p.Repeated, copies = append(p.Repeated, i), copies+1
		}
	}
	if copies > 0 {
		slices.Sort(p.Repeated)
		p.Repeated, p.RepeatedUnder, p.RepeatedIn[otherDevice] = slices.Compact(p.Repeated), append(p.RepeatedUnder, otherDevice), copies
	}
}

// findPaidByHand lists the single orders' payments that are like a row, back to the last like row of a payroll, which it returns.
func (p *Preview) findPaidByHand(t book.Terms, alike []api.AccountPayment, owned map[chain.OrderKey]bool) *api.AccountPayment {
	for _, paid := range slices.Backward(alike) {
		switch key := paid.Payment.OrderKey(); {
		case !t.Like(paid.Payment.Reference):
		case key.InSeries():
			return &paid
		case !owned[key] && !slices.ContainsFunc(p.payroll.Besides, func(id string) bool { return names(id, &paid) }):
			p.ByHand, owned[key] = append(p.ByHand, paid.Receipt.ID.String()), true
		}
	}
	return nil
}

// names reports whether an ID is that of a payment, or of its order. A dated order's first payment is signed from its date.
func names(id string, paid *api.AccountPayment) bool {
	p := &paid.Payment
	return id == paid.Receipt.ID.String() || slices.ContainsFunc([]uint64{book.MadeDate(id), p.Since()}, func(placed uint64) bool {
		return chain.Order{Payer: p.From, ID: id, Placed: placed}.Key() == p.OrderKey()
	})
}
