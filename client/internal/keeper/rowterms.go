package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// A record names no terms, and two rows can share a key. So a row counts as paid only once its payment is proven, or the book knows what was signed.

// secondsAtOnce hides the round trips of their pages.
const secondsAtOnce = 8

var errUnshown = errors.New("it does not list some of the payroll's payments")

// learnTerms gives the book the terms on which a payroll's keys were paid.
func (k *Keeper) learnTerms(ctx context.Context, name string, placed uint64) error {
	var records []chain.OrderRecord
	if err := k.Save(ctx, func(b *book.Book) { records = b.PaidOnUnknownTerms(name, placed) }); err != nil || len(records) == 0 {
		return err
	}
	proven, err := k.proveTerms(ctx, records)
	return errors.Join(err, k.Save(ctx, func(b *book.Book) { b.LearnTerms(proven) }))
}

// proveTerms finds the payments behind some of a payer's records. The terms are zero for one that the nodes have pruned.
// With an error, it returns those that it has proven.
func (k *Keeper) proveTerms(ctx context.Context, records []chain.OrderRecord) (map[chain.OrderRecord]book.Terms, error) {
	bySecond := map[uint64]*termsSearch{}
	for _, r := range records {
		if bySecond[r.Second] == nil {
			bySecond[r.Second] = &termsSearch{Keeper: k, second: r.Second, wanted: map[chain.OrderKey]bool{}, found: map[chain.OrderKey]book.Terms{}}
		}
		bySecond[r.Second].wanted[r.Key] = true
	}
	known := k.trust.ProvenFloor()
	err := k.nodes.Persist(ctx, func(node string) error {
		var searches errgroup.Group
		searches.SetLimit(secondsAtOnce)
		for _, s := range bySecond {
			q := sentQuery{since: s.second, until: s.second + 1, final: known.Final}
			if backwards := q; s.left() > 2*api.MaxPayments {
				backwards.newestFirst = true
				searches.Go(func() error { return s.read(ctx, node, backwards) })
			}
			searches.Go(func() error { return s.read(ctx, node, q) })
		}
		err := searches.Wait()
		for _, s := range bySecond {
			if err == nil && len(s.wanted) > 0 {
				return nodes.Pruned{Cause: errUnshown}
			}
		}
		return err
	})
	if errors.Is(err, errUnshown) {
		err = nil
	}
	proven := make(map[chain.OrderRecord]book.Terms, len(records))
	for _, r := range records {
		if t, found := bySecond[r.Second].found[r.Key]; found || err == nil {
			proven[r] = t
		}
	}
	return proven, err
}

// A termsSearch looks for some keys among a payer's payments of one second.
type termsSearch struct {
	*Keeper
	second uint64

	mu     sync.Mutex
	wanted map[chain.OrderKey]bool
	found  map[chain.OrderKey]book.Terms
}

// read proves those that a node lists. Two may run at once, from the two ends of the list, and both stop where they meet.
func (s *termsSearch) read(ctx context.Context, node string, q sentQuery) error {
	for cursor, end := "", time.Now().Add(s.nodes.LongestStay(ctx)); s.left() > 0; {
		if time.Now().After(end) {
			return errEndless
		}
		page, err := s.sentPage(ctx, node, q, cursor)
		if err != nil {
			return err
		}
		proofs, err := s.prove(ctx, node, s.wantedAmong(page.Payments))
		if s.take(proofs) {
			end = time.Now().Add(s.nodes.LongestStay(ctx))
		}
		if cursor = page.Next; err != nil || !page.More {
			return err
		}
	}
	return nil
}

func (s *termsSearch) left() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.wanted)
}

func (s *termsSearch) wantedAmong(rows []api.AccountPayment) []api.AccountPayment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(rows, func(row api.AccountPayment) bool {
		return row.Payment.From != s.payer || row.Payment.Kind() != chain.KindOrder || !s.wanted[row.Payment.OrderKey()]
	})
}

// take reports whether any proof was of use.
func (s *termsSearch) take(proofs []book.Proof) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.wanted)
	for _, o := range proofs {
		if key := o.Payment.OrderKey(); o.Receipt.Time.Seconds() == s.second {
			delete(s.wanted, key)
			s.found[key] = book.TermsOf(o.Payment)
		}
	}
	return len(s.wanted) < before
}
