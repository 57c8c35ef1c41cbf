package client

import (
	"context"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// Another book may pay an order while this one's payment for it is in no block. That payment is then recalled:
// it is raced by a void, as in a cancel, but its order only lapses, and so is held when it is next asked for.

// recall comes before the payments of some orders are sent to a node again, and they must not be if it fails. One node must be enough
// to see an order through, so if the witnesses can't be compared with in a moment, that one is. It reports whether it holds for any node.
func (w *Wallet) recall(ctx context.Context, node string, which func(*Entry) bool) (done bool, err error) {
	var v view
	exposed := func(b *book) []*Entry {
		return slices.DeleteFunc(b.liveEntries(), func(e *Entry) bool {
			return !e.recallable() || e.Payment.Nonce < max(v.Committed.Nonce, b.Floor) || !which(e)
		})
	}
	noneExposed := func() (none bool, err error) {
		err = w.shelf.use(ctx, func(b *book) { none = len(exposed(b)) == 0 })
		return none, err
	}
	looking, cancel := context.WithTimeout(ctx, min(3*w.client.patience, w.client.longestStay(ctx)))
	defer cancel()
	for _, compares := range []bool{false, true} { // most turn out to be in a block, and need no comparison
		if safe, err := noneExposed(); safe || err != nil {
			return safe, err
		}
		if seen, err := w.survey(looking, compares); err == nil {
			v = seen
		}
	}
	if !v.compared {
		if v, err = w.compareAt(ctx, node); err != nil {
			v.Committed = v.Final // a post for a nonce that is anchored only fetches its proof
			if safe, _ := noneExposed(); !safe {
				return false, fmt.Errorf("it can't show whether another book has paid the order: %w", plain(err))
			}
		}
	}
	now := chain.TimeOf(w.client.now())
	return v.compared, w.shelf.use(ctx, func(b *book) {
		met := b.recentStrangers(now)
		for _, e := range exposed(b) {
			// Of two payments with one nonce only one pays.
			rivalled := slices.ContainsFunc(b.unproven[e.Payment.Nonce], func(p chain.Payment) bool { return termsOf(&p) == e.debt() })
			if (met.after(e.debt(), e.Ruled) || v.unseen > max(b.Compared, e.RuledUnseen)) && !rivalled {
				recalled := *b.move(e, moveCancel, nil, nil)
				recalled.Recalled = true
				b.write(page{Orders: []*Entry{&recalled}})
			}
		}
	})
}

// compareAt shows the book what one node has, which must be up to date. The book keeps only what is signed or proven.
// It returns that node's view, even with an error.
func (w *Wallet) compareAt(ctx context.Context, node string) (v view, err error) {
	alone := &Wallet{client: w.client.Each()[node], key: w.key, shelf: w.shelf}
	ctx, cancel := context.WithTimeout(ctx, w.client.longestStay(ctx))
	defer cancel()
	known := w.client.floorNow(ctx)
	var said api.Account
	covers, err := w.client.ask(ctx, node+"/v1/accounts/"+w.key.Public().String(), 0, nil, &said)
	if err != nil {
		return v, err
	}
	v = view{Account: Account{said.Committed.Account, said.Final.Account}, at: position{covers.Fork, said.Committed.Height}, finalHeight: said.Final.Height}
	if err := known.check(covers); err != nil {
		return v, err
	}
	_, err = alone.compare(ctx, &v, new(view))
	return v, err
}

func (e *Entry) recallable() bool {
	return (e.State == Sent || e.State == Signed) && !e.keyless()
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

// recallOwn comes before each post, until one recall holds for any node. The node must answer first, so that one that is down costs no recall.
func (e *errand) recallOwn(ctx context.Context, node string) error {
	var said api.Account
	covers, err := e.client.ask(ctx, node+"/v1/accounts/"+e.key.Public().String(), 0, nil, &said)
	// A post changes nothing at a node that has committed the payment.
	exposed := func(t *task) bool {
		return e.uncompared[t.entry.Key] && (t.entry.Certified == nil || t.entry.Certified.Fork != covers.Fork || t.entry.Payment.Nonce >= said.Committed.Nonce)
	}
	if err != nil || !slices.ContainsFunc(e.active, exposed) {
		return err
	}
	done, err := e.recall(ctx, node, func(entry *Entry) bool { return e.uncompared[entry.Key] })
	if done && err == nil {
		for key := range e.uncompared {
			e.attended.Store(key, nil)
		}
		e.uncompared = nil
	}
	return err
}
