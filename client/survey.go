package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"harbor.example/kestrel/chain"
)

// A view is the wallet's account on the chain, as of a survey.
type view struct {
	Account
	exists bool
	// at is where the chain had the committed figures, and finalHeight where it had the final ones.
	at          position
	finalHeight chain.Height
	// unproven says why some orders may be open only because no node gave their proofs.
	unproven error
	// compared says that the book has met every payment of the key from unseen on. No node has the one before.
	compared bool
	unseen   uint64
	// silent are the nodes that never said whether they have that one.
	silent []string
	// unheard are the nodes that gave no list of waiting payments, if the book is unsure until some time.
	unheard     []string
	unsureUntil chain.Time
	// waitedOut says that some node was silent for all the time that it was given.
	waitedOut bool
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

// survey brings the book up to date with the chain as it is now. It sends nothing.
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
	var failure error
	err = retry(ctx, func() error {
		if v, failure = w.surveyOnce(ctx, compare); errors.Is(failure, errStale) {
			return failure
		}
		return nil
	})
	if err != nil {
		return v, err
	} else if failure != nil {
		return v, failure
	}
	if s.number, s.latest = number, v; compare {
		s.lastCompared = v
	}
	return v, nil
}

func (w *Wallet) surveyOnce(ctx context.Context, compare bool) (view, error) {
	committed, final, err := w.client.account(ctx, w.key.Public())
	if err != nil {
		return view{}, fmt.Errorf("read the wallet's account: %w", err)
	}
	w.finalNonce.Store(final.figure.Nonce)
	v := view{
		Account: Account{committed.figure, final.figure}, exists: committed.exists || committed.figure != chain.Account{},
		at: committed.at, finalHeight: final.at.height, compared: compare,
	}
	if err := w.settle(ctx, &v); err != nil || !compare {
		return v, err
	}
	unheard, err := w.compare(ctx, &v, &w.surveys.lastCompared)
	if err == nil {
		err = w.passUnheard(ctx, &v, unheard)
	}
	if err != nil {
		return v, fmt.Errorf("compare the book with the account's payments: %w", err)
	}
	return v, nil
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

// unshown says why some payments are unseen.
func (v *view) unshown() string {
	if v.silent != nil {
		return "no node shows that far back; an archive would, but " + strings.Join(v.silent, " and ") + " gave no answer"
	}
	return "no node shows that far back; an archive would"
}
