package keeper

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

var errEndless = errors.New("its list of the key's payments does not end")

// Compare gives the book the key's nonce payments, as far as a node has them. Nothing follows them but orders, so it is done once.
func (k *Keeper) Compare(ctx context.Context, node string, s book.Sight) error {
	lacks := func(b *book.Book) bool { return b.NeedsNonces(s.Account) }
	for _, fill := range []func() error{
		func() error { return k.PassCheckpoint(ctx) },
		func() error { return k.readHistory(ctx, node, 0, true) },
		func() error { return k.PassFormerForks(ctx) },
	} {
		if lacking, err := k.Holds(ctx, lacks); err != nil || !lacking {
			return err
		} else if err := fill(); err != nil {
			return err
		}
	}
	return nil
}

// readHistory proves the key's payments that a node lists and the book lacks. It saves as it goes, so a call that is cut short is not wasted.
func (k *Keeper) readHistory(ctx context.Context, node string, since uint64, onlyNonces bool) error {
	for cursor, end := "", time.Now().Add(k.nodes.LongestStay(ctx)); time.Now().Before(end); {
		page, err := k.sentPage(ctx, node, sentQuery{since: since}, cursor)
		if err != nil {
			return err
		}
		var unknown []api.AccountPayment
		if err := k.Save(ctx, func(b *book.Book) { unknown = b.UnknownAmong(&page, onlyNonces) }); err != nil {
			return err
		}
		proofs, err := k.prove(ctx, node, unknown)
		if err := errors.Join(err, k.Learn(ctx, proofs...)); err != nil || !page.More {
			return err
		}
		if cursor = page.Next; len(proofs) > 0 {
			end = time.Now().Add(k.nodes.LongestStay(ctx))
		}
	}
	return errEndless
}

// A sentQuery asks for a payer's anchored payments from one second until just before another. Either may be 0.
type sentQuery struct {
	since, until uint64
	// final is a block that the node must have anchored.
	final       chain.Height
	newestFirst bool
}

// sentPage returns a node's word of those payments.
func (k *Keeper) sentPage(ctx context.Context, node string, q sentQuery, cursor string) (page api.AccountHistory, err error) {
	values := url.Values{"sent": {"true"}, "status": {"final"}, "limit": {fmt.Sprint(api.MaxPayments)}, "cursor": {cursor}}
	values.Set("version", fmt.Sprint(api.HistoryVersion))
	if q.newestFirst {
		values.Set("order", "newest")
	}
	for name, second := range map[string]uint64{"since": q.since, "until": q.until} {
		if second != 0 {
			values.Set(name, book.Dated(chain.Time(1000*second)))
		}
	}
	k.nodes.Deepest(node, func() (covers api.Coverage, oldest bool) {
		page = api.AccountHistory{}
		covers, err = k.nodes.Ask(ctx, node+"/v1/accounts/"+k.payer.String()+"/payments?"+values.Encode(), 0, nil, &page)
		if err == nil && covers.FinalHeight < q.final {
			err = nodes.Floor{Final: q.final}.Check(covers)
		}
		return covers, err == nil && cursor == ""
	})
	return page, nodes.Plain(err)
}
