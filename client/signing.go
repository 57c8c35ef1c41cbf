package client

import (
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
	if e.view == nil && unsigned[0].order.Nonce != nil {
		e.view = new(view)
	} else if e.view == nil {
		if err := e.look(ctx, then == moveSend); err != nil {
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
			decision, match := moveSign, (*stranger)(nil)
			if e.payroll != "" && (hasCandidate(t.entry) || e.view.unseen > max(b.Compared, t.entry.RuledUnseen)) {
				t.entry, t.err = b.move(t.entry, moveHold, nil, nil), fmt.Errorf("%w: a like order or payment has come since the payroll began", ErrHeld)
				continue
			} else if e.payroll == "" && e.compares {
				decision, match = b.judge(t.entry.debt(), t.order.IfHeld, e.view)
			}
			switch decision {
			case moveHold:
				t.entry, t.err = b.move(t.entry, moveHold, nil, nil), e.held(b, t.entry.debt(), match)
			case moveAdopt:
				t.entry, t.signatures = b.adopt(t.entry, match), 0
				b.claimGaps(e.view.Committed.Nonce, match.Payment.Nonce)
			default:
				nonce = b.freeNonce(nonce)
				t.order.Reference = t.entry.Reference // a payroll's row may stand for an order with another
				t.entry = b.move(b.move(t.entry, moveSign, e.payment(&t.order, nonce, now), nil), then, nil, nil)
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

// held also names what is older than the match, whose date alone would make an older order seem unpaid.
func (e *errand) held(b *book, t terms, match *stranger) error {
	if match == nil {
		return fmt.Errorf("%w: the book lacks the payment with nonce %d, and %s", ErrHeld, e.view.unseen-1, e.view.unshown())
	}
	err := fmt.Errorf("%w: the book lacks payment %s of %s, which has the same payee and amount, and the reference %d",
		ErrHeld, match.Payment.ID(e.client.ChainID()), dated(match.Time), match.Payment.Reference)
	if older := b.alike(t); len(older) > 1 {
		noun := map[bool]string{true: "payment", false: "payments"}[len(older) == 2]
		err = fmt.Errorf("%w; it also lacks %d older %s like it, from %s on, and a skip takes the newest", err, len(older)-1, noun, dated(older[0].Time))
	}
	if e.view.unseen > b.Compared {
		err = fmt.Errorf("%w; it also lacks older payments that no node shows, and an archive would", err)
	}
	return err
}

func (w *Wallet) payment(o *Order, nonce uint64, now time.Time) *chain.Payment {
	if o.Nonce != nil {
		nonce = *o.Nonce
	}
	p := &chain.Payment{To: o.To, Amount: o.Amount, Reference: o.Reference, Nonce: nonce, Expires: o.expires(now)}
	p.Sign(w.client.ChainID(), w.key)
	return p
}

// look surveys the chain. Before sending, it gives what stands in the way a moment to pass.
func (e *errand) look(ctx context.Context, sending bool) error {
	for began := time.Now(); ; pause(ctx, e.client.grace()) {
		v, err := e.survey(ctx, e.compares)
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
