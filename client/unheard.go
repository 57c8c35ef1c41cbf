package client

import (
	"context"
	"fmt"
	"math"
	"strings"

	"harbor.example/kestrel/chain"
)

// A book that is new, or that meets a payment which it lacks, may not be the key's only one, and the other may have left
// more at a single node. It is unsure from then on, until it has heard every node, or until whatever was signed by then has expired.

// ErrHeldUnheard is settled by a node's answer, by leaving that node out, or by time.
var ErrHeldUnheard = fmt.Errorf("%w: another book may have used the key", ErrHeld)

// undated is book.unsureUntil until a survey has learned the time.
const undated = chain.Time(math.MaxInt64)

func (b *book) becomeUnsure() { b.write(page{UnsureUntil: new(undated)}) }

func (b *book) dateUnsure(now chain.Time) {
	if b.unsureUntil == undated {
		b.write(page{UnsureUntil: new(now.Add(chain.MaxExpiry + clockSlack))})
	}
}

// surveyAll compares, and gives a node that failed at once a second chance: one lost answer is no reason to hold an order.
func (w *Wallet) surveyAll(ctx context.Context) (view, error) {
	v, err := w.survey(ctx, true)
	if err != nil || v.unheard == nil || v.waitedOut {
		return v, err
	}
	pause(ctx, w.client.patience)
	return w.survey(ctx, true)
}

// passUnheard ends a comparison in which some nodes, or none, gave no list of waiting payments.
func (w *Wallet) passUnheard(ctx context.Context, v *view, silent []string) error {
	var until chain.Time
	now := chain.TimeOf(w.client.now())
	err := w.shelf.use(ctx, func(b *book) {
		if silent == nil && b.unsureUntil != 0 {
			b.write(page{UnsureUntil: new(chain.Time)})
		}
		b.dateUnsure(now)
		until = b.unsureUntil
	})
	if err != nil || until == 0 {
		return err
	}
	if now > until { // a clock may be fast, so the ledger must say so too
		if at, err := w.client.anchoredAccount(ctx, w.key.Public()); err == nil && at.time > until && at.Nonce <= v.Committed.Nonce {
			return w.shelf.use(ctx, func(b *book) {
				if b.unsureUntil == until {
					b.write(page{UnsureUntil: new(chain.Time)})
				}
			})
		}
	}
	v.unheard, v.unsureUntil = silent, until
	return nil
}

func (v *view) errUnheard() error {
	return fmt.Errorf("%w, and its payment could wait at %s, which gave no answer; "+
		"ask again once it answers or after %s, or leave it out of the nodes if the key is new or that node is gone", ErrHeldUnheard, strings.Join(v.unheard, " or "), dated(v.unsureUntil))
}
