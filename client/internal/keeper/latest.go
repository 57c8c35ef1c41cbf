package keeper

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// likesTried keeps what each dated order reads to a few kilobytes.
const likesTried = 10

// PaidSince returns a node's word of the payer's latest single orders that have paid from a second on. They need not be anchored, and a reset may have reverted them.
func (k *Keeper) PaidSince(ctx context.Context, node string, second uint64) ([]api.AccountPayment, error) {
	paid, _, err := k.listPaid(ctx, node, k.payer, fmt.Sprintf("order=newest&sent=true&limit=%d&since=%s", book.SincesTried, book.Dated(chain.Time(1000*second))))
	return paid, err
}

// PaidAfter returns the first of them from a time on.
func (k *Keeper) PaidAfter(ctx context.Context, node string, at time.Time) ([]api.AccountPayment, error) {
	paid, _, err := k.listPaid(ctx, node, k.payer, fmt.Sprintf("sent=true&limit=%d&since=%s", book.SincesTried, book.Dated(chain.TimeOf(at))))
	return paid, err
}

// Latest returns them whatever their age.
func (k *Keeper) Latest(ctx context.Context, node string) (paid []api.AccountPayment, pruned bool, err error) {
	paid, page, err := k.listPaid(ctx, node, k.payer, fmt.Sprint("order=newest&sent=true&limit=", book.SincesTried))
	return paid, !page.More && page.FromHeight > 1, err
}

// LatestLike returns those with some payee and amount. The list of a busy payer is soon full, and its payee's may not be.
func (k *Keeper) LatestLike(ctx context.Context, node string, t book.Terms) (like []api.AccountPayment, pruned bool, err error) {
	paid, page, err := k.listPaid(ctx, node, k.payer, fmt.Sprint("order=newest&sent=true&limit=", likesTried))
	if page.More {
		var received []api.AccountPayment
		received, page, err = k.listPaid(ctx, node, t.To, fmt.Sprint("order=newest&limit=", likesTried))
		paid = append(paid, received...)
	}
	return slices.DeleteFunc(paid, func(row api.AccountPayment) bool { return book.TermsOf(&row.Payment).Bare() != t.Bare() }), !page.More && page.FromHeight > 1, err
}

// listPaid gives a stale node's list with an error, since that shows what has paid, but not that nothing else has.
func (k *Keeper) listPaid(ctx context.Context, node string, account chain.Key, query string) (paid []api.AccountPayment, page api.AccountHistory, err error) {
	url := fmt.Sprintf("%s/v1/accounts/%s/payments?version=%d&status=committed&%s", node, account, api.HistoryVersion, query)
	known := k.trust.ProvenFloor()
	covers, err := k.nodes.AskOnce(ctx, url, 0, nil, &page)
	if nodes.Lacks(err) {
		return nil, api.AccountHistory{}, nil
	} else if err != nil {
		return nil, api.AccountHistory{}, nodes.Plain(err)
	}
	for _, row := range slices.Concat(page.Payments, page.Reverted) {
		p, status := &row.Payment, row.Receipt.Status
		if p.From == k.payer && p.Kind() == chain.KindOrder && !p.OrderKey().InSeries() && (status.Paid() || status == chain.StatusReverted) {
			paid = append(paid, row)
		}
	}
	return paid, page, known.Check(covers)
}
