package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// sign holds, adopts or signs each active order that has no payment, and makes a further move with those that it signs.
func (e *errand) sign(ctx context.Context, then move) error {
	unsigned := slices.DeleteFunc(slices.Clone(e.active), func(t *task) bool { return !t.entry.State.unsigned() })
	if e.view == nil {
		if err := e.prepare(ctx, unsigned[0].order.Nonce, then == moveSend); err != nil {
			return err
		}
	}
	now := e.client.now()
	return e.shelf.use(ctx, func(b *book) {
		var hasCandidate func(*Entry) bool
		if e.payroll != "" {
			hasCandidate = b.newCandidates(e.payroll, unsigned, e.client.ChainID())
		}
		nonce := e.view.Committed.Nonce
		for _, t := range unsigned {
			if !t.reread(b) {
				continue
			}
			decision, match := moveSign, (*suspect)(nil)
			if e.payroll != "" && (hasCandidate(t.entry) || e.view.unseen > max(b.Compared, t.entry.RuledUnseen)) {
				t.entry, t.err = b.move(t.entry, moveHold, nil, nil), fmt.Errorf("%w: a like order or payment has come since the payroll began", ErrHeld)
				continue
			} else if e.payroll != "" && e.view.unheard != nil {
				t.entry, t.err = b.move(t.entry, moveHold, nil, nil), e.view.errUnheard()
				continue
			} else if e.payroll == "" && e.compares {
				decision, match = b.judge(t.entry, &t.order, e.view, e.client.ChainID())
				if decision != moveHold {
					t.entry = b.rule(t.entry, e.view)
				}
			}
			switch decision {
			case moveHold:
				t.entry = b.hold(t.entry, &t.order, match, e.client.ChainID())
				t.err = b.held(t.entry, &t.order, match, e.view, e.client.ChainID())
			case moveAdopt:
				t.entry, t.signatures = b.adopt(t.entry, match), 0
				b.claimGaps(e.view.Committed.Nonce, match.Payment.Nonce)
			default:
				nonce = b.freeNonce(nonce)
				t.entry = b.move(b.move(t.entry, moveSign, e.payment(t, nonce, now), nil), then, nil, nil)
				t.signatures++
			}
		}
	})
}

// reread reports whether the order is still as unsigned as it was before the survey.
// Another call may have signed for it since, and only a later survey can show why that payment lapsed.
func (t *task) reread(b *book) bool {
	before, now := t.entry, b.orders[t.entry.Key]
	if now == nil {
		t.err = ErrNoOrder
		return false
	}
	t.entry = now
	return now.State.unsigned() && (now.Payment == nil || same(now.Payment, before.Payment))
}

func (w *Wallet) payment(t *task, nonce uint64, now time.Time) *chain.Payment {
	// A payroll's row may stand for an order with another reference.
	p := &chain.Payment{From: w.key.Public(), To: t.order.To, Amount: t.order.Amount, Reference: t.entry.Reference, Nonce: *cmp.Or(t.order.Nonce, &nonce)}
	p.Expires = t.order.expiry(now)
	p.Expires = saltedFor(p, t.entry.Key)
	p.Sign(w.client.ChainID(), w.key)
	return p
}

// prepare sets the view. An order that names its nonce needs none, unless it is to be sent and the book has a stopped payroll.
func (e *errand) prepare(ctx context.Context, nonce *uint64, sending bool) error {
	if nonce == nil || (sending && e.stoppedPayroll(ctx, 0, math.MaxUint64) != nil) {
		return e.look(ctx, sending)
	}
	e.view = new(view)
	return nil
}

// look surveys the chain. Before sending, it gives what stands in the way a moment to pass.
func (e *errand) look(ctx context.Context, sending bool) error {
	for began := time.Now(); ; pause(ctx, e.client.grace()) {
		var v view
		var err error
		if e.compares {
			v, err = e.surveyAll(ctx)
		} else {
			v, err = e.survey(ctx, false)
		}
		if err != nil {
			return err
		}
		if sending {
			err = e.obstacle(ctx, &v)
		}
		if err == nil {
			e.view = &v
			return nil
		}
		if time.Since(began) >= e.client.patience {
			return err
		}
	}
}

// obstacle says why nothing should be signed now. Only at this point is a refusal the end of an order.
func (e *errand) obstacle(ctx context.Context, v *view) error {
	if !v.exists {
		return api.Refuse(api.CodeUnknownSender, "%s has no account, since it has never been paid", e.key.Public())
	}
	return e.stoppedPayroll(ctx, v.Committed.Nonce, math.MaxUint64)
}
