package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// rereadEvery is how long a wallet goes by its own count of nonces, and so how long
// a payment that was lost or expired unnoticed can hold up those after it.
const rereadEvery = 30 * time.Second

// ByNonce returns the proven outcome of whichever payment has used a sender's nonce in a block.
// It returns ErrUnknown if every node says that none has, or that it lacks that history.
func (c *Client) ByNonce(ctx context.Context, sender chain.Key, nonce uint64) (outcome Outcome, err error) {
	err = retry(ctx, func() error {
		return c.sweep(ctx, func(node string) error {
			p, err := c.userAt(ctx, node, sender, nonce)
			if err == nil {
				outcome, err = c.prove(ctx, node, p.ID(c.ChainID()))
			}
			if err == nil && outcome.Receipt.Batch.IsZero() {
				return errors.New("it names a payment that did not use the nonce")
			}
			return err
		})
	})
	if errors.Is(err, errRefused) && lacks(err) {
		err = fmt.Errorf("%w (%w)", ErrUnknown, err)
	}
	return outcome, err
}

// userAt returns the payment that one node says has used a nonce. Only its signature is checked.
func (c *Client) userAt(ctx context.Context, node string, sender chain.Key, nonce uint64) (*chain.Payment, error) {
	var said api.AccountPayment
	if err := c.call(ctx, fmt.Sprintf("%s/v1/accounts/%s/nonces/%d", node, sender, nonce), 0, nil, &said); err != nil {
		return nil, err
	}
	p := &said.Payment
	if p.From != sender || p.Nonce != nonce || len(c.checker.Verifier.Forged([]chain.Claim{p.Claim(c.ChainID())})) > 0 {
		return nil, errors.New("it names a payment that the sender did not sign with that nonce")
	}
	return p, nil
}

// earlierTry returns another payment on the same terms that is proven to have used p's nonce.
// It only saves waiting until that one is anchored, so it asks each node once.
func (c *Client) earlierTry(ctx context.Context, p *chain.Payment) (earlier *chain.Payment, ok bool) {
	_ = c.sweep(ctx, func(node string) (err error) {
		if earlier, err = c.userAt(ctx, node, p.From, p.Nonce); err != nil || *earlier == *p || termsOf(earlier) != termsOf(p) {
			return err
		}
		outcome, err := c.prove(ctx, node, earlier.ID(c.ChainID()))
		ok = err == nil && !outcome.Receipt.Batch.IsZero()
		return err
	})
	return earlier, ok
}

// reread brings the record up to date with the chain, unless that was done a moment ago.
// It holds the record only between calls to nodes, so that a slow node can't stall other processes.
func (w *Wallet) reread(ctx context.Context) error {
	select {
	case w.reading <- struct{}{}:
		defer func() { <-w.reading }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	recent := false
	if err := w.record.use(ctx, func() error { recent = time.Since(w.readAt) < rereadEvery; return nil }); err != nil || recent {
		return err
	}
	account, err := w.client.Account(ctx, w.key.Public())
	if err != nil {
		return err
	}
	var open []claim
	if err := w.record.use(ctx, func() error { open = w.record.from(account.Committed.Nonce); return nil }); err != nil {
		return err
	}
	changes := w.client.resend(ctx, open)
	return w.record.use(ctx, func() error {
		w.committed, w.readAt, w.record.next = account.Committed.Nonce, time.Now(), 0
		if floor := w.record.passed(account.Final.Nonce); floor > 0 {
			changes = append(changes, change{Floor: floor})
		}
		return w.record.save(changes...)
	})
}

// resend sends again the payments that later ones would wait for, since their own process may have died. It releases
// those that have expired outside any block, which takes both the clock and as many nodes as any refusal does: a
// reset may have reverted an expired payment and will carry it, and one node may lie or not know of that.
func (c *Client) resend(ctx context.Context, open []claim) (releases []change) {
	var payments []*chain.Payment
	// wanted counts, for each payment that the clock calls expired, the nodes that have yet to agree.
	wanted := map[int]int{}
	for i, now := 0, chain.TimeOf(time.Now()); i < len(open) && len(payments) < api.MaxPayments; i++ {
		expired := open[i].Payment.ExpiredAt(now)
		if expired {
			wanted[len(payments)] = c.witnesses
		}
		if expired || open[i].Sent {
			payments = append(payments, &open[i].Payment)
		}
	}
	if len(payments) == 0 {
		return nil
	}
	_ = c.sweep(ctx, func(node string) error { // if too few nodes answer, all stay claimed
		answers, err := c.postAll(ctx, node, payments)
		for i, answer := range answers {
			if wanted[i] > 0 && (answer.Reason == chain.ReasonExpired || (answer.Error != nil && answer.Error.Code == api.CodeExpired)) {
				if wanted[i]--; wanted[i] == 0 {
					delete(wanted, i)
					releases = append(releases, change{Release: payments[i]})
				}
			}
		}
		if err == nil && len(wanted) > 0 {
			return errors.New("too few nodes have called a payment expired")
		}
		return err
	})
	return releases
}
