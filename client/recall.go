package client

import (
	"context"
	"slices"

	"harbor.example/kestrel/chain"
)

// Another book may pay an order while this one's payment for it is in no block. That payment is then recalled:
// it is raced by a void, as in a cancel, but its order only lapses, and so is held when it is next asked for.

// recall comes before the payments of some orders are sent again. It goes by what it can learn in a moment, since
// one node must be enough to see an order through. It reports whether it has learned all that it needs.
func (w *Wallet) recall(ctx context.Context, which func(*Entry) bool) (done bool, err error) {
	var v view
	exposed := func(b *book) []*Entry {
		return slices.DeleteFunc(b.liveEntries(), func(e *Entry) bool {
			return !e.recallable() || e.Payment.Nonce < max(v.Committed.Nonce, b.Floor) || !which(e)
		})
	}
	looking, cancel := context.WithTimeout(ctx, min(3*w.client.patience, w.client.longestStay(ctx)))
	defer cancel()
	for _, compares := range []bool{false, true} { // most turn out to be in a block, and need no comparison
		var entries []*Entry
		if err := w.shelf.use(ctx, func(b *book) { entries = exposed(b) }); err != nil || len(entries) == 0 {
			return err == nil, err
		}
		if seen, err := w.survey(looking, compares); err == nil {
			v = seen
		}
	}
	now := chain.TimeOf(w.client.now())
	return v.compared, w.shelf.use(ctx, func(b *book) {
		met := b.recentStrangers(now)
		for _, e := range exposed(b) {
			// Of two payments with one nonce only one pays.
			rivalled := slices.ContainsFunc(b.unproven[e.Payment.Nonce], func(p chain.Payment) bool { return termsOf(&p) == e.debt() })
			if met.after(e.debt(), e.Ruled) && !rivalled {
				recalled := *b.move(e, moveCancel, nil, nil)
				recalled.Recalled = true
				b.write(page{Orders: []*Entry{&recalled}})
			}
		}
	})
}

func (e *Entry) recallable() bool {
	return (e.State == Sent || e.State == Signed) && e.Receipt == nil && !e.keyless()
}

// recentStrangers returns those that may have been signed since a payment that has yet to expire.
func (b *book) recentStrangers(now chain.Time) latest {
	found := newLatest()
	for t, equals := range b.strangers {
		for _, s := range equals {
			if !s.Unrelated && !s.Payment.ExpiredAt(now.Add(-chain.MaxExpiry)) {
				found.add(&Candidate{To: t.to, Amount: t.amount, Reference: t.reference, number: s.Number})
			}
		}
	}
	return found
}

// toRecall returns the keys of the errand's own orders that need a recall. A payroll's preview has compared its rows already.
func (e *errand) toRecall(tasks []*task) map[string]bool {
	keys := map[string]bool{}
	for _, t := range tasks {
		if e.payroll == "" && t.entry.recallable() && t.order.IfHeld != PayAnyway {
			keys[t.entry.Key] = true
		}
	}
	return keys
}

// recallOwn comes before each post, until one recall is done. The node must answer first,
// or a recall that failed for want of a network would let the post through when that is back.
func (e *errand) recallOwn(ctx context.Context, node string) error {
	if err := e.client.call(ctx, node+"/v1/accounts/"+e.key.Public().String(), 0, nil, new(struct{})); err != nil {
		return err
	}
	done, err := e.recall(ctx, func(entry *Entry) bool { return e.uncompared[entry.Key] })
	if done && err == nil {
		e.uncompared = nil
	}
	return err
}
