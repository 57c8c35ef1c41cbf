package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

// To the ledger, an ID with another date or other padding is another order. Only a wallet can catch such a slip, before it signs.

// refuseRecentAlias is for an order that will be posted with no sight. It asks each node at most once, since such a one must need no history.
func (e *errand) refuseRecentAlias(ctx context.Context) (refusal error) {
	if e.unchecked = e.needsCheck(); e.unchecked {
		_ = e.client.nodes.Sweep(ctx, func(node string) (err error) {
			refusal, err = e.refuseAliasAt(ctx, node)
			return err
		})
	}
	return refusal
}

// noteAliasOfCancelled runs once the void has won, since a cancel is a race, and an order that was refused as an alias needs one too.
func (e *errand) noteAliasOfCancelled(ctx context.Context) (refusal error) {
	if e.entry.State != Cancelled || book.MadeDate(e.entry.Key) != 0 || isBookKey(e.entry.Key) {
		return nil
	}
	_ = e.client.nodes.Sweep(ctx, func(node string) (err error) {
		refusal, err = e.refuseAliasAt(ctx, node)
		return err
	})
	if refusal == nil {
		return nil
	}
	e.paidAs = strings.TrimPrefix(refusal.Error(), ErrKeyReused.Error()+": ")
	return fmt.Errorf("%w. Its ID has paid, and as that payment, %s", ErrPaidOtherwise, e.paidAs)
}

func (e *errand) needsCheck() bool {
	entry := e.entry
	posts := e.aim == toPay || (e.aim == toResend && !e.expired(entry.Since))
	return posts && entry.ClearUntil() != 0 && entry.Receipt == nil && entry.State != Cancelling && entry.State != Unverified && book.MadeDate(entry.Key) == 0
}

// refuseAliasAt fails if another node should be asked.
func (e *errand) refuseAliasAt(ctx context.Context, node string) (refusal, err error) {
	asked := time.Now()
	recent, pruned, unlisted := e.latestLike(ctx, node)
	took := time.Since(asked)
	if refusal, err = e.refuseListedAlias(ctx, node, recent); refusal == nil {
		err = cmp.Or(unlisted, err)
	}
	e.unchecked = e.unchecked && err != nil
	if err == nil && refusal == nil && pruned {
		refusal = e.refuseAliasKeptByOthers(ctx, node, took)
	}
	if err != nil || refusal != nil || !pruned || e.entry.Placed == 0 {
		return refusal, err
	}
	r, err := e.client.getOrder(ctx, node, e.payer, chain.Order{Payer: e.payer, ID: e.entry.Key}.Key(), 0)
	if err == nil && r.Outcome == chain.OrderPaid && r.entered == nil {
		return nil, errors.New("it has pruned the ID's payment")
	}
	return nil, err
}

// latestLike adds, for an undated order, what has paid since the sight that it was signed from. A cancel may have no terms to go by.
func (e *errand) latestLike(ctx context.Context, node string) (recent []api.AccountPayment, pruned bool, err error) {
	if e.aim == toCancel && (!e.entry.HasTerms() || e.entry.Placed == 0) {
		return e.keeper.Latest(ctx, node)
	}
	recent, pruned, err = e.keeper.LatestLike(ctx, node, e.entry.Terms())
	if err != nil || e.entry.Placed != 0 {
		return recent, pruned, err
	}
	since, err := e.keeper.PaidSince(ctx, node, e.entry.Since)
	return append(recent, since...), pruned, err
}

func (e *errand) refuseListedAlias(ctx context.Context, node string, recent []api.AccountPayment) (refusal, err error) {
	if len(recent) == 0 && (e.aim != toCancel || e.entry.Placed != 0) { // an undated cancel has put the key's records in the book
		return nil, nil
	}
	return e.refuseAlias(ctx, node, recent, book.Seconds(e.client.nodes.Now()))
}

// refuseAliasKeptByOthers waits for each list only a little longer than the pruner's took, since on an old chain every node has pruned a quiet account's.
func (e *errand) refuseAliasKeptByOthers(ctx context.Context, pruner string, took time.Duration) error {
	others := e.client.nodes
	for _, node := range slices.DeleteFunc(others.Seconds(pruner), others.Hangs) {
		asked := time.Now()
		briefly, cancel := context.WithTimeout(ctx, others.Patience/2+3*took)
		recent, pruned, unlisted := e.latestLike(briefly, node)
		if cancel(); unlisted != nil {
			others.NoteFailure(node, asked)
		}
		if refusal, err := e.refuseListedAlias(ctx, node, recent); refusal != nil || (cmp.Or(unlisted, err) == nil && !pruned) {
			return refusal
		}
	}
	return nil
}

// refuseUndatedAlias is for an order that a sight of all the key's records leaves open.
func (e *errand) refuseUndatedAlias(ctx context.Context, node string, s book.Sight) (refusal, err error) {
	if e.aim < toSign || e.entry.Placed != 0 || e.entry.Payroll != "" || (e.entry.State != Recorded && e.entry.State != Lapsed) {
		return nil, nil
	}
	if refusal, err := e.refuseStump(ctx, node); refusal != nil || err != nil {
		return refusal, err
	}
	recent, err := e.keeper.PaidSince(ctx, node, s.Second)
	if err != nil {
		return nil, err
	}
	return e.refuseAlias(ctx, node, recent, s.Second)
}

// refuseStump refuses what is left of a made-up ID, if an equal order with that ID's date has paid. Such an order is dated a little before it is signed.
func (e *errand) refuseStump(ctx context.Context, node string) (refusal, err error) {
	date := book.StumpDate(e.entry.Key)
	if date == 0 {
		return nil, nil
	}
	paid, err := e.keeper.PaidAfter(ctx, node, time.Unix(int64(date), 0).Add(nodes.ClockSlack-time.Second))
	i := slices.IndexFunc(paid, func(row api.AccountPayment) bool {
		p := &row.Payment
		return p.Since() == date && book.TermsOf(p) == e.entry.Terms() && p.OrderKey() != e.entry.Order(e.payer).Key()
	})
	if i < 0 {
		return nil, err
	} else if _, err := e.client.proveEntered(ctx, node, []*chain.Payment{&paid[i].Payment}, Committed); err != nil {
		return nil, nodes.Plain(err)
	}
	return mistyped(e.entry.Key), nil
}

// refuseAlias looks among some payments that a node lists, and among the book's records. No node can make such a payment up.
func (e *errand) refuseAlias(ctx context.Context, node string, recent []api.AccountPayment, now uint64) (refusal, err error) {
	var sinces []uint64
	listed, recorded := map[chain.OrderKey]*api.AccountPayment{}, map[chain.Order]bool{}
	for _, row := range recent {
		sinces, listed[row.Payment.OrderKey()] = append(sinces, row.Payment.Since()), &row
	}
	suspects, err := keeper.Consult(ctx, e.keeper, func(b *book.Book) ([]chain.Order, error) {
		return slices.DeleteFunc(b.Aliases(e.entry, sinces, now), func(alias chain.Order) bool {
			key := alias.Key()
			if r, found := b.First(key, alias.Placed); found && r.Outcome == chain.OrderPaid {
				recorded[alias] = true
			}
			return listed[key] == nil && !recorded[alias]
		}), nil
	})
	for _, alias := range suspects {
		r, err := e.client.getOrder(ctx, node, e.payer, alias.Key(), alias.Placed)
		key := e.entry.Order(e.payer).Key()
		if row := listed[alias.Key()]; err != nil && row != nil && listed[key] == nil && !book.IsForward(&row.Payment) && e.client.trust.Signed(&row.Payment) {
			return e.entry.PaidAs(alias), nil // no commit can be proved while the anchor is down
		} else if err != nil {
			return nil, err
		}
		paid := recorded[alias] || e.isComingBack(listed[alias.Key()])
		if r.entered != nil {
			paid = r.entered.Receipt.Status.Paid() && !book.IsForward(r.entered.Payment)
		}
		if !paid {
			continue
		}
		if e.aim == toCancel {
			return e.entry.PaidAs(alias), nil
		}
		// If the order has ended under its own name too, its repeat must say so.
		own, err := e.client.getOrder(ctx, node, e.payer, key, e.entry.Placed)
		if err != nil || own.entered != nil || e.isComingBack(listed[key]) {
			return nil, err
		}
		return e.entry.PaidAs(alias), nil
	}
	return nil, err
}

// isComingBack reports whether a listed payment is one that a reset has reverted. Such a one has no proof but its signature.
func (e *errand) isComingBack(row *api.AccountPayment) bool {
	return row != nil && row.Receipt.Status == chain.StatusReverted && e.client.trust.Signed(&row.Payment)
}
