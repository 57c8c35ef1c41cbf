package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestAnIDThatPaidWithADateIsRefusedWithout(t *testing.T) {
	tell(t, "by a book that lacks it", func(s story) {
		daily := invoice(2)
		daily.Placed = s.clock().Truncate(24 * time.Hour).Add(-week)
		s.pays(s.bookless(), s.dated(1))
		s.pays(s.bookless(), daily)
		for range 2 {
			s.fails(s.wallet(), invoice(1), ErrKeyReused)
			s.fails(s.wallet(), invoice(2), ErrKeyReused)
			s.pays(s.wallet(), daily)
			s.prune()
		}
		s.hasPaid(1, 2)
	})
	tell(t, "though it converted the key", func(s story) {
		s.paysByNonce(9)
		s.passes(time.Hour)
		order := s.dated(1)
		s.passes(15 * time.Minute)
		s.pays(s.bookless(), order)
		s.fails(s.wallet(), invoice(1), ErrKeyReused)
		s.hasPaid(1, 9)
	})
	tell(t, "though it is only committed", func(s story) {
		s.passes(time.Hour)
		s.with(func() { s.unanchored = true })
		s.commits(s.bookless(), s.dated(1))
		s.fails(s.wallet(), invoice(1), ErrKeyReused)
		s.hasPaid(1)
	})
	tell(t, "though the book has let it lapse", func(s story) {
		s.lapses(invoice(1))
		s.pays(s.bookless(), s.dated(1))
		s.fails(s.wallet(), invoice(1), ErrKeyReused)
		s.hasPaid(1)
	})
	tell(t, "though the last release paid it in NFD", func(s story) {
		s.signsAsGiven(new(s.dated(1).as(decomposed)).entry())
		s.lets(1)
		s.fails(s.wallet(), invoice(1).as(composed), ErrKeyReused)
		s.hasPaid(1)
	})
	tell(t, "but not if it failed or was cancelled", func(s story) {
		cancelled := s.dated(1)
		_, _ = s.bookless().CancelOrder(s.soon(), cancelled)
		_, _ = s.bookless().Pay(s.soon(), s.dated(2*s.balance).as(invoice(2).Key), Final)
		s.pays(s.wallet(), invoice(1))
		s.pays(s.wallet(), invoice(2))
	})
}

func TestARepeatThatIsDatedByTheClockIsRefused(t *testing.T) {
	bothKinds(t, "by a book that lacks it", func(s story, order func(uint64) Order) {
		s.pays(s.bookless(), order(1))
		s.passes(time.Minute)
		s.fails(s.wallet(), s.dated(1), ErrKeyReused)
		s.pays(s.wallet(), order(1))
		s.hasPaid(1)
	})
	tell(t, "though the first order converted the key", func(s story) {
		s.paysByNonce(9)
		first := s.dated(1)
		s.passes(time.Minute)
		s.pays(s.bookless(), first)
		s.fails(s.wallet(), s.dated(1), ErrKeyReused)
	})
	tell(t, "though the first node has pruned its undated payment", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.prune()
		s.fails(s.archived(), s.dated(1), ErrKeyReused)
	})
	bothKinds(t, "and so is an order whose first try was lost", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		s.pays(s.bookless(), s.dated(1))
		s.fails(s.wallet(), order(1), ErrKeyReused)
	})
	tell(t, "unless it has paid too", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		second := s.dated(1)
		s.signsAsGiven(second.entry())
		s.lets(1)
		s.pays(s.wallet(), second)
	})
}

func TestAnIDThatTheLastReleasePaidWithPaddingIsRefusedWithout(t *testing.T) {
	for _, padded := range []string{"a ", " a", "  a ", "a\u00a0", fmt.Sprintf("%-32s", "a")} {
		bothKinds(t, fmt.Sprintf("%+q", padded), func(s story, order func(uint64) Order) {
			s.signsAsGiven(new(order(1).as(padded)).entry())
			s.lets(1)
			s.fails(s.wallet(), order(1).as("a"), ErrKeyReused)
			s.fails(s.wallet(), order(1).as(" a  "), ErrKeyReused)
			s.pays(s.wallet(), order(1).as(padded))
			s.fails(s.bookless(), order(1).as("a"), ErrKeyReused)
			s.hasPaid(1)
		})
	}
}

func TestNoPathGoesPastTheCheckOfDates(t *testing.T) {
	isRefused := func(s story, err error) {
		if !errors.Is(err, ErrKeyReused) {
			s.Errorf("got %v", err)
		}
	}
	bothKinds(t, "not a resume", func(s story, order func(uint64) Order) {
		s.losesOrder(order(1))
		s.pays(s.bookless(), s.dated(1))
		_, err := s.wallet().Resume(s.soon(), Final)
		isRefused(s, err)
		s.passes(time.Hour)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet(), Lapsed)
		s.hasPaid(1)
	})
	tell(t, "not the repeat of an undated order that has paid under a midnight", func(s story) {
		s.passes(time.Hour)
		s.losesOrder(invoice(1))
		daily := invoice(1)
		daily.Placed = s.clock().Truncate(24 * time.Hour)
		s.pays(s.bookless(), daily)
		s.fails(s.wallet(), invoice(1), ErrKeyReused)
	})
	tell(t, "not a first node that is cut off", func(s story) {
		s.passes(time.Hour)
		s.with(func() { s.unanchored = true })
		s.commits(s.bookless(), s.dated(1))
		time.Sleep(5 * time.Second)
		s.with(func() { s.cutOff = "a" })
		s.fails(s.wallet(), s.dated(1), ErrKeyReused)
		s.fails(s.wallet(), invoice(1), ErrKeyReused)
		s.hasPaid(1)
	})
	tell(t, "not nodes that are all cut off", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.with(func() { s.stale = true })
		s.fails(s.wallet(), s.dated(1), ErrKeyReused)
	})
	tell(t, "not a slow link", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		s.prune()
		s.with(func() { s.slow = map[string]time.Duration{"a": 2 * time.Second, "archive": 2 * time.Second} })
		s.fails(s.open("", "a", "archive"), s.dated(1), ErrKeyReused)
	})
	tell(t, "not a payer whose list is full", func(s story) {
		other := Order{To: neighbour.Public(), Amount: 7}
		busy := func() {
			for range 7 {
				s.pays(s.bookless(), other)
			}
		}
		busy()
		s.pays(s.bookless(), s.dated(1))
		s.prune()
		busy()
		s.fails(s.archived(), s.dated(1), ErrKeyReused)
	})
	tell(t, "not an anchor that is down", func(s story) {
		s.passes(time.Hour)
		s.with(func() { s.unanchored = true })
		s.commits(s.bookless(), invoice(1))
		s.with(func() { s.anchorDown = true })
		s.fails(s.wallet(), s.dated(1), ErrKeyReused)
		s.hasPaid(1)
	})
	for ms := 5; ms < 100; ms += 10 { // each call takes 10
		tell(t, "not an outage that ends just after a check", func(s story) {
			w := s.wallet()
			s.pays(w, s.dated(2))
			s.pays(s.bookless(), invoice(1))
			s.with(func() { s.down = true })
			time.AfterFunc(time.Duration(ms)*time.Millisecond, func() { s.with(func() { s.down = false }) })
			s.fails(w, s.dated(1), ErrKeyReused)
		})
	}
	tell(t, "not an outage that ends during the call", func(s story) {
		w := s.wallet()
		s.pays(w, s.dated(2))
		s.pays(s.bookless(), invoice(1))
		s.with(func() { s.down = true })
		time.AfterFunc(5*time.Second, func() { s.with(func() { s.down = false }) })
		s.fails(w, s.dated(1), ErrKeyReused)
		s.hasPaid(1, 2)
	})
	tell(t, "not a first node that has pruned a near date", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		s.prune()
		s.fails(s.archived(), s.dated(1), ErrKeyReused)
		s.hasPaid(1)
	})
}

func TestACancelSaysThatItsIDHasPaidWithAnotherDate(t *testing.T) {
	misses := func(s story, cancel func() (Outcome, error)) {
		for range 2 {
			if o, err := cancel(); !errors.Is(err, ErrPaidOtherwise) || o.State != Cancelled || o.PaidAs == "" {
				s.Fatalf("got %+v, %v", o, err)
			}
		}
	}
	elsewhere := func(s story, order Order) func() (Outcome, error) {
		return func() (Outcome, error) { return s.wallet().CancelOrder(s.soon(), order) }
	}
	bothKinds(t, "on a device that has neither", func(s story, order func(uint64) Order) {
		s.pays(s.bookless(), order(1))
		s.passes(time.Minute)
		misses(s, elsewhere(s, s.dated(1)))
		must.Get(s.wallet().CancelOrder(s.soon(), s.dated(2)))
		s.hasPaid(1)
	})
	tell(t, "with the date left out, though the nodes have pruned the payment", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		misses(s, elsewhere(s, invoice(1)))
		s.pays(s.bookless(), s.dated(2))
		s.prune()
		misses(s, elsewhere(s, invoice(2)))
		must.Get(s.wallet().CancelOrder(s.soon(), invoice(3)))
	})
	bothKinds(t, "and still ends the order that was sent", func(s story, order func(uint64) Order) {
		lost := order(1)
		s.losesOrder(lost)
		s.pays(s.bookless(), s.dated(1))
		misses(s, func() (Outcome, error) {
			outcomes, err := s.wallet().Cancel(s.soon(), lost.Key)
			return outcomes[0], err
		})
		s.pendingIs(s.wallet())
		s.hasPaid(1)
	})
}
