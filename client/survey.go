package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const (
	// lookBack is the most nonces that a book is compared over. It is one payroll's worth.
	lookBack = MaxPayroll
	// lookupsPerSave lets a long comparison go on where it was cut short.
	lookupsPerSave = 1000
)

// A view is the wallet's account on the chain, as of a survey.
type view struct {
	Account
	exists bool
	fork   chain.Fork
	// compared says that the book has met every payment of the key from unseen on. No node has the one before.
	compared bool
	unseen   uint64
	// met is the copy of the book that did so.
	met *book
}

// surveys lets calls at once share one look at the chain.
type surveys struct {
	turn  chan struct{}
	begun atomic.Uint64
	// The turn covers the rest. number is the count of the survey that gave latest, and lastCompared is the newest that compared.
	number               uint64
	latest, lastCompared view
}

// survey brings the book up to date with the chain as it is now. It sends nothing that could still pay.
func (w *Wallet) survey(ctx context.Context, compare bool) (v view, err error) {
	s := &w.surveys
	before := s.begun.Load()
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return v, context.Cause(ctx)
	}
	if s.number > before && (s.latest.compared || !compare) {
		return s.latest, nil
	}
	number := s.begun.Add(1)
	if v, err = w.readAccount(ctx); err != nil {
		return v, fmt.Errorf("read the wallet's account: %w", err)
	}
	if err := w.settleDecided(ctx); err != nil {
		return v, err
	}
	if compare {
		v.unseen, err = w.compare(ctx, &v, &s.lastCompared)
		if err != nil {
			return v, fmt.Errorf("compare the book with the account's payments: %w", err)
		}
		v.compared = true
		s.lastCompared = v
	}
	s.number, s.latest = number, v
	return v, nil
}

func (w *Wallet) readAccount(ctx context.Context) (view, error) {
	committed, final, err := w.client.account(ctx, w.key.Public())
	if err == nil {
		w.finalNonce.Store(final.figure.Nonce)
	}
	return view{Account: Account{committed.figure, final.figure}, exists: committed.exists || committed.figure != chain.Account{}, fork: committed.at.fork}, err
}

// decided reports whether posting a payment can do nothing but fetch its proof.
func (w *Wallet) decided(b *book, p *chain.Payment, now chain.Time) bool {
	return w.nonceUsed(b, p) || p.ExpiredAt(now.Add(-clockSlack)) // a clock that is only this fast is not set right
}

func (w *Wallet) nonceUsed(b *book, p *chain.Payment) bool {
	return p.Nonce < max(b.Floor, w.finalNonce.Load())
}

// settleDecided proves what it can of the payments that other calls left open, while nodes still keep them.
func (w *Wallet) settleDecided(ctx context.Context) error {
	if err := w.passCheckpoint(ctx); err != nil {
		return err
	}
	var decided []posting
	now := chain.TimeOf(w.client.now())
	err := w.shelf.use(ctx, func(b *book) {
		for _, e := range b.liveEntries() {
			if w.decided(b, e.Payment, now) {
				decided = append(decided, posting{e.Payment, Final})
			}
		}
		for nonce, void := range b.gaps {
			if void != nil && nonce >= b.Floor && w.decided(b, void, now) {
				decided = append(decided, posting{void, Final})
			}
		}
	})
	if err != nil || len(decided) == 0 {
		return err
	}
	slices.SortFunc(decided, func(a, b posting) int { return byNonce(a.payment, b.payment) })
	var proofs []proof
	_ = w.client.sweep(ctx, func(node string) error { // what is not proven stays open
		// A node that has pruned the newest has pruned them all, so it is spared the rest.
		a, err := w.client.attempt(ctx, node, decided[len(decided)-1:], 1)
		proofs = a.proofs
		if err == nil && a.refusal == nil && len(decided) > 1 {
			a, err = w.client.attempt(ctx, node, decided[max(0, len(decided)-window):len(decided)-1], window)
			proofs = append(proofs, a.proofs...)
		}
		if len(proofs) > 0 {
			return nil
		}
		return cmp.Or(err, a.refusal)
	})
	return w.learn(ctx, proofs)
}

// passCheckpoint settles the committed orders that the anchor has passed since.
func (w *Wallet) passCheckpoint(ctx context.Context) error {
	waiting := false
	err := w.shelf.use(ctx, func(b *book) {
		waiting = slices.ContainsFunc(b.liveEntries(), func(e *Entry) bool { return e.Certified != nil })
	})
	if err != nil || !waiting {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, w.client.grace())
	defer cancel()
	if terms, err := w.client.freshTerms(brief, 0); err == nil { // payments must go on while the anchor is down
		return w.shelf.use(ctx, func(b *book) { b.learnCheckpoint(Certified{terms.Fork, terms.Checkpoint.Height}, w.client.ChainID()) })
	}
	return nil
}

// compare shows the book each payment of its key that it may not know, newest first.
// It stops at one that no node has, and returns the nonce after that, or else 0.
func (w *Wallet) compare(ctx context.Context, v, last *view) (unseen uint64, err error) {
	var unknown []uint64
	err = w.shelf.use(ctx, func(b *book) {
		v.met = b
		for next := v.Committed.Nonce; next > b.Compared && unseen == 0; next-- {
			nonce := next - 1
			// Only a reset changes a block, so a nonce that is not anchored is looked up once for each fork.
			met := last.met == b && last.fork == v.fork && nonce < last.Committed.Nonce
			certified := slices.ContainsFunc(b.holders(nonce), func(e *Entry) bool { return e.Certified != nil && e.Certified.Fork == v.fork })
			switch {
			case b.knows(nonce) || certified || (met && nonce >= v.Final.Nonce):
			case len(unknown) == lookBack:
				unseen = next
			default:
				unknown = append(unknown, nonce)
			}
		}
	})
	if err != nil {
		return 0, err
	}
	for nonces := range slices.Chunk(unknown, lookupsPerSave) {
		users, err := w.lookUp(ctx, nonces, v.Final.Nonce)
		if err != nil {
			return 0, err
		}
		err = w.shelf.use(ctx, func(b *book) {
			for _, user := range slices.Backward(users) {
				if user != nil {
					b.meet(*user, user.Payment.Nonce < v.Final.Nonce)
				}
			}
		})
		if err != nil {
			return 0, err
		}
		if lost := slices.Index(users, nil); lost >= 0 {
			return nonces[lost] + 1, nil
		}
	}
	return unseen, nil
}

// lookUp returns the payment that used each nonce, or nil if that is anchored and the nodes no longer keep it.
func (w *Wallet) lookUp(ctx context.Context, nonces []uint64, final uint64) ([]*stranger, error) {
	c, users := w.client, make([]*stranger, len(nonces))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(callsAtOnce)
	for i, nonce := range nonces {
		lookups.Go(func() error {
			return retry(ctx, func() error {
				lacking := 0
				err := c.sweep(ctx, func(node string) error {
					said, err := c.userAt(ctx, node, w.key.Public(), nonce)
					if err == nil {
						users[i] = &stranger{said.Payment, said.Receipt.Time}
					} else if lacks(err) || hasCode(err, api.CodeNonceUsed) {
						lacking++
					}
					return err
				})
				if err != nil && nonce < final && lacking >= c.witnesses {
					return nil
				}
				return plain(err)
			})
		})
	}
	return users, lookups.Wait()
}

// learn saves proofs, even if the call has ended meanwhile.
func (w *Wallet) learn(ctx context.Context, proofs []proof) error {
	if len(proofs) == 0 {
		return nil
	}
	return w.lastUse(ctx, func(b *book) {
		for i := range proofs {
			b.learn(proofs[i].payment, &proofs[i].Outcome, w.client.ChainID())
		}
	})
}

// lastUse uses the book for what is worth saving after a call's context has ended.
func (w *Wallet) lastUse(ctx context.Context, f func(*book)) error {
	late, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		pause(late, w.client.patience)
		cancel()
	})
	defer stop()
	return w.shelf.use(late, f)
}
