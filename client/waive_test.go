package client

import (
	"errors"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func (s story) waives(w *Wallet, want uint64) {
	s.Helper()
	if waived, err := w.WaiveUnseen(s.within(time.Minute)); err != nil || waived != want {
		s.Errorf("it waived %d, %v; want %d", waived, err, want)
	}
}

// lapses leaves the book with an order whose payment has expired unsent.
func (s story) lapses(order Order) {
	s.Helper()
	s.losesOrder(order)
	s.passes(chain.OrderLife)
	must.Pass(s, s.wallet().Refresh(s.soon()))
	s.pendingIs(s.wallet(), Lapsed)
}

func TestAWaiverGivesUpOnlyWhatNoNodeShows(t *testing.T) {
	tell(t, "and not what is paid while it runs", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.with(func() { s.slow = map[string]time.Duration{"far": 2 * time.Second} })
		var waiving sync.WaitGroup
		waiving.Go(func() { s.waives(s.open(s.dir, "far"), 0) })
		for _, amount := range upTo(10) {
			s.pays(s.bookless(), invoice(amount))
		}
		waiving.Wait()
		for _, amount := range upTo(10) {
			s.pays(s.wallet(), invoice(amount))
		}
		s.hasPaid(upTo(10)...)
	})
	tell(t, "nor what the table still has, in however many parts", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.passes(week)
		for _, amount := range upTo(5)[1:] {
			s.pays(s.bookless(), invoice(amount))
		}
		s.prune()
		s.with(func() { s.mostRecords = 2 })
		s.waives(s.wallet(), 1)
		s.fails(s.wallet(), invoice(2), ErrNeedsArchive)
		s.passes(week)
		s.pays(s.wallet(), invoice(6))
		s.hasPaid(upTo(6)...)
	})
	tell(t, "nor a new key's nonce payments that come after it", func(s story) {
		s.waives(s.wallet(), 0)
		s.paysByNonce(1)
		s.pays(s.wallet(), invoice(1))
		s.hasPaid(1)
	})
	bothKinds(t, "nor a lapsed order of the book", func(s story, order func(uint64) Order) {
		s.lapses(order(1))
		s.pays(s.bookless(), order(1))
		s.passes(week)
		s.prune()
		s.waives(s.wallet(), 1)
		s.fails(s.wallet(), order(1), ErrNeedsArchive)
		if err := s.wallet().Refresh(s.soon()); !errors.Is(err, ErrNeedsArchive) {
			s.Errorf("the refresh gave %v", err)
		}
		s.pays(s.archived(), order(1))
		s.hasPaid(1)
	})
	tell(t, "nor a cancelled row of the book", func(s story) {
		s.loses(payrollOf("a", 1))
		s.cancels(s.wallet(), "a")
		s.runs(s.bookless(), payrollOf("a", 1).but(uncancelled), nil)
		s.passes(week)
		s.prune()
		must.Get(s.wallet().WaiveUnseen(s.soon()))
		s.runs(s.wallet(), payrollOf("a", 1).but(uncancelled), ErrNeedsArchive)
		s.runs(s.archived(), payrollOf("a", 1).but(uncancelled), nil)
		s.hasPaid(1)
	})
}
