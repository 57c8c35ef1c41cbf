package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// mostVoids bounds the fees that a resume spends unasked. A conversion ends any number of nonce payments for one.
const mostVoids = 100

func isUnderWay(e *book.Entry) bool { return e.Former != nil && e.State != Signed }

// resumeFormer ends, by nonce, the payments and cancels that a released wallet left open. It converts no key.
func (w *Wallet) resumeFormer(ctx context.Context) error {
	for {
		if open, err := w.keeper.Holds(ctx, func(b *book.Book) bool { return b.OpenEntries(isUnderWay) != nil }); err != nil || !open {
			return err
		}
		s, err := w.seeNonces(ctx)
		if err != nil || s.Account.Converted() {
			return err
		}
		payments, err := keeper.Consult(ctx, w.keeper, func(b *book.Book) ([]*chain.Payment, error) { return w.planNonces(b, s) })
		if err != nil {
			return err
		}
		if len(payments) > 0 {
			w.glanced.Store(&chain.Account{Nonce: s.Account.Nonce + 1}) // even a new key is about to have paid by nonce
		}
		if overtaken, err := w.settleNonces(ctx, payments); err != nil || !overtaken {
			return err
		}
	}
}

// seeNonces gives the book every nonce payment that has committed, once they are final.
func (w *Wallet) seeNonces(ctx context.Context) (s book.Sight, err error) {
	account, err := w.client.Account(ctx, w.payer)
	if err != nil {
		return s, err
	}
	err = w.client.nodes.Persist(ctx, func(node string) (err error) {
		if s, err = w.keeper.SeeAccount(ctx, node); err != nil {
			return err
		} else if s.Account.Sent() < account.Committed.Sent() {
			return errors.New("the key's latest payments are not final there yet")
		}
		return w.keeper.Compare(ctx, node, s)
	})
	return s, err
}

// planNonces returns the open payments, with a void for each nonce that is free below one of them, or whose order must not pay.
func (w *Wallet) planNonces(b *book.Book, s book.Sight) (payments []*chain.Payment, err error) {
	now, wanted, end := w.client.nodes.Now(), map[uint64]*chain.Payment{}, s.Account.Nonce
	var expired []*chain.Payment
	for _, e := range b.OpenEntries(func(e *book.Entry) bool { return isUnderWay(e) && e.Former.Nonce >= s.Account.Nonce }) {
		if e.Former.Expiry() < s.Second {
			expired = append(expired, e.Former)
			continue
		}
		if end = max(end, e.Former.Nonce+1); e.State == Sent && !b.Overtaken(e, s.Account) {
			wanted[e.Former.Nonce] = e.Former
		}
	}
	for _, p := range expired {
		b.DropFormer(p)
	}
	if voids := end - s.Account.Nonce - uint64(len(wanted)); voids > mostVoids {
		return nil, fmt.Errorf("ending the earlier wallet's orders by nonce would cost %d fees; repeat or cancel them, which converts the key for one", voids)
	}
	for nonce := s.Account.Nonce; nonce < end; nonce++ {
		if wanted[nonce] == nil {
			wanted[nonce] = w.signed(chain.Payment{From: w.payer, To: w.payer, Nonce: nonce, Expires: book.Seconds(now.Add(chain.OrderLife))})
		}
		payments = append(payments, wanted[nonce])
	}
	return payments, nil
}

// settleNonces stops once one of the payments has not got its nonce, since the plan is then out of date.
func (w *Wallet) settleNonces(ctx context.Context, payments []*chain.Payment) (overtaken bool, err error) {
	var lost atomic.Bool
	for some := range slices.Chunk(payments, nodes.CallsAtOnce) {
		settling, ctx := errgroup.WithContext(ctx)
		for _, p := range some {
			settling.Go(func() error {
				outcome, err := w.Settle(ctx, p, Final)
				if err == nil && outcome.Receipt.Batch.IsZero() {
					lost.Store(true)
					return context.Canceled // the others may be waiting for its nonce
				}
				return nodes.Plain(err)
			})
		}
		if err := settling.Wait(); lost.Load() {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
