package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/cores"
)

// A teller is what all of a wallet's calls share: the key, and making it ready to take orders.
type teller struct {
	// Converting, if set, is called before the wallet converts a key that has paid by nonce. Programs that know no orders can't pay from it afterwards.
	Converting func()

	client *Client
	payer  chain.Key
	shelf  *book.Shelf
	keeper *keeper.Keeper
	key    chain.Signer
	// glanced is nil until some node has said that the account exists. It is only a hint.
	glanced       atomic.Pointer[chain.Account]
	toldOfConvert atomic.Bool
	boundCancels  atomic.Bool
}

func (t *teller) signed(p chain.Payment) *chain.Payment {
	p.Sign(t.client.ChainID(), t.key)
	return &p
}

func (t *teller) signAll(payments []*chain.Payment) {
	cores.Split(len(payments), func(from, to int) {
		for _, p := range payments[from:to] {
			p.Sign(t.client.ChainID(), t.key)
		}
	})
}

// glance asks all nodes at once, the first time. That sets the clock, passes over nodes that are frozen, and refuses a key with no account.
func (t *teller) glance(ctx context.Context) error {
	if t.glanced.Load() != nil {
		return nil
	}
	var verdict error
	err := nodes.Retry(ctx, func() (silence error) {
		silence, verdict = t.glanceOnce(ctx)
		return silence
	})
	return cmp.Or(err, verdict)
}

// glanceOnce returns the nodes' failures as silence if none has answered. Asking all again lets one that comes back be enough.
func (t *teller) glanceOnce(ctx context.Context) (silence, verdict error) {
	type answer struct {
		node string
		api.Account
		err error
	}
	c, heard := t.client, map[string]bool{}
	inTurn := c.nodes.InTurn()
	var account *chain.Account
	var failed nodes.Failures
	answered := false
	for a := range nodes.AskAll(c.nodes, c.nodes.Grace(), func() bool { return account != nil }, func(node string) answer {
		a := answer{node: node}
		a.err = c.nodes.Call(ctx, node+"/v1/accounts/"+t.payer.String(), 0, nil, &a.Account)
		return a
	}) {
		if a.err == nil || nodes.Refused(a.err) {
			answered = true
		} else {
			failed.Add(a.node, a.err)
		}
		if a.err == nil && a.Committed.Exists {
			if heard[a.node] = true; account == nil || account.TakesOrders() {
				account = &a.Committed.Account
			}
		}
		if heard[inTurn[0]] && len(heard) >= c.nodes.Witnesses {
			break
		}
	}
	if !answered {
		return failed, nil
	} else if account == nil {
		agreed, _, err := c.account(ctx, t.payer)
		if err != nil {
			return nil, err
		} else if !agreed.exists {
			return nil, api.Refuse(api.CodeUnknownSender, "the wallet %s has no account, since nobody has paid it", t.payer)
		}
		account, heard[agreed.node] = &agreed.figure, true
	}
	c.nodes.PassOver(inTurn[:slices.IndexFunc(inTurn, func(node string) bool { return heard[node] })])
	t.glanced.Store(account)
	return nil, nil
}

// recently is a second that no node takes for the future.
func (t *teller) recently() uint64 { return book.Seconds(t.client.nodes.Now().Add(-nodes.ClockSlack)) }

// expired reports whether the nodes' clocks have passed the last second of a payment that is signed from since.
func (t *teller) expired(since uint64) bool {
	return book.Seconds(t.client.nodes.Now().Add(-chain.OrderLife)) > since
}

// awaitDate lets no future date be signed. It waits out what may be the difference between two clocks.
func (t *teller) awaitDate(ctx context.Context, date uint64) error {
	if date > book.Seconds(t.client.nodes.Now().Add(nodes.ClockSlack)) {
		t.client.nodes.HearClocks(ctx) // their last readings have not aged while this machine slept
	}
	now := t.client.nodes.Now()
	if date > book.Seconds(now.Add(nodes.ClockSlack)) {
		return fmt.Errorf("%w: it is dated %s, and by the nodes' clocks, or this machine's if too few of them answer, it is %s", ErrFuture, book.Dated(chain.Time(1000*date)), book.Dated(chain.TimeOf(now)))
	} else if date > book.Seconds(now) {
		nodes.Pause(ctx, time.Unix(int64(date), 0).Sub(now))
	}
	return context.Cause(ctx)
}

// checkSince refuses a second that book.since gave, unless a payment that is signed from it can enter.
func (t *teller) checkSince(since uint64) error {
	switch {
	case since == 0:
		return errors.New("it has no anchored block from after the key's conversion yet")
	case t.expired(since):
		return fmt.Errorf("its last anchored block is of %s, which is too long ago to sign from; a new order with a date needs none", book.Dated(chain.Time(1000*since)))
	}
	return nil
}

// seeConverted is see, once the key takes orders. A conversion enters only at the nonce that was proven, so it
// overtakes no payment. It must be final before any order is signed, or a last nonce payment could pay the same debt.
func (t *teller) seeConverted(ctx context.Context, node string, see func() (book.Sight, error)) (book.Sight, error) {
	s, err := see()
	if err == nil && s.Account.Converted() {
		t.glanced.Store(&s.Account)
	}
	if err != nil || s.Account.TakesOrders() {
		return s, err
	}
	if err := t.checkSince(s.Second); err != nil {
		return s, err
	}
	if t.Converting != nil && !t.toldOfConvert.Swap(true) {
		t.Converting()
	}
	conversion := t.signed(chain.Conversion(t.payer, s.Account.Nonce, s.Second))
	r, err := t.client.postOrder(ctx, node, conversion, Final, t.client.nodes.Patience)
	switch {
	case err != nil:
		return s, nodes.Plain(err)
	case r.waitsFor(chain.ReasonRevokedGap):
		return s, cmp.Or(t.client.closeGap(ctx, node, conversion, t.key), errRevokedFirst)
	case r.waitsFor(chain.ReasonRevokedFirst):
		return s, errRevokedFirst
	case r.entered != nil:
		if err := t.keeper.Learn(ctx, r.entered.forBook()); err != nil {
			return s, err
		}
	}
	if s, err = see(); err == nil && !s.Account.TakesOrders() {
		return s, errors.New("the key's conversion is not final yet; it can't enter while another program goes on paying by nonce")
	} else if err == nil {
		t.glanced.Store(&s.Account)
	}
	return s, err
}

// postFinal posts a payment in its shortest form, and waits a while for it to be final. With no error, a sight of
// its key is worth taking. There is no proof if the node says that the payment can't enter.
func (t *teller) postFinal(ctx context.Context, node string, p *chain.Payment, pace *nodes.Pace) (*Outcome, error) {
	answers, err := t.client.nodes.PostAll(ctx, node, []*chain.Payment{p})
	if err == nil && answers[0].Error != nil {
		err = answers[0].Error
	}
	if nodes.HasCode(err, api.CodeOrderClosed) || nodes.HasCode(err, api.CodeExpired) || nodes.HasCode(err, api.CodeNeedsConversion) || nodes.Lacks(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer pace.Waited(time.Now())
	if err := t.client.hearFirm(ctx, node, p.ID(t.client.ChainID()), Final, pace.Hold); err != nil && !nodes.Lacks(err) {
		if account := t.glanced.Load(); account != nil && account.Nonce == 0 {
			if r, err := t.client.postOrder(ctx, node, p, Final, 0); err == nil && r.waitsFor(chain.ReasonNeedsConversion) {
				return nil, nil
			}
			err = cmp.Or(t.client.closeGap(ctx, node, p, t.key), err)
		}
		return nil, nodes.Holding{Cause: nodes.Plain(err)}
	}
	if proofs, _ := t.client.proveEntered(ctx, node, []*chain.Payment{p}, Final); len(proofs) > 0 { // if not, the sight decides
		return proofs[0], t.keeper.Learn(ctx, proofs[0].forBook())
	}
	return nil, nil
}
