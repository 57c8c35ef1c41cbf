package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/lab/openbug"
)

// oughtToHaveGot is hasGot for an open bug, after a last try to pay an order.
func (s story) oughtToHaveGot(order Order, want ...uint64) {
	s.Helper()
	_, _ = s.wallet().Pay(s.soon(), order, Final)
	s.with(s.replay)
	time.Sleep(3 * time.Second)
	var wrong error
	s.with(func() {
		if got := s.paidTo(order.To, len(s.blocks)-1); !slices.Equal(got, want) {
			wrong = fmt.Errorf("the payee got %v, want %v", got, want)
		}
	})
	openbug.Expect(s, wrong)
}

func TestOpenAnOrderThatTheLastReleasePaidWithPaddingIsNotGuessed(t *testing.T) {
	tell(t, "if that padding is unusual", func(s story) {
		s.signsAsGiven(new(invoice(1).as("\u2003a")).entry())
		s.lets(1)
		s.oughtToHaveGot(invoice(1).as("a"), 1)
	})
}

func TestOpenAnIDPaysAgainWithAnotherDate(t *testing.T) {
	tell(t, "that is as far off as a recurring debt's", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		s.passes(time.Hour)
		s.oughtToHaveGot(s.dated(1), 1)
	})
}

func TestOpenAnAliasThatIsOnItsWayPaysToo(t *testing.T) {
	tell(t, "since no node lists it", func(s story) {
		s.losesOrder(s.dated(1))
		s.losesBook()
		s.oughtToHaveGot(s.dated(1), 1)
	})
}

func TestOpenASaltMatchesByChance(t *testing.T) {
	tell(t, "for one ID in two million", func(s story) {
		s.paysByNonce(1)
		s.oughtToHaveGot(heldAnyway(s.withTheSaltOf(invoice(1))), 1, 1)
	})
}

// withTheSaltOf returns an order with another ID, for which a released wallet's first payment would have had the same bytes.
func (s story) withTheSaltOf(order Order) Order {
	first := &chain.Payment{From: s.payer.Public()}
	salt := book.ReleasedSalt(first, order.Key)
	for n := 0; ; n++ {
		if order.Key = fmt.Sprint("new ", n); book.ReleasedSalt(first, order.Key) == salt {
			return order
		}
	}
}

// To a wallet, each of these is the run of an open test. Here its answer is the right one.
func TestTheTwinsOfAWalletsLimits(t *testing.T) {
	tell(t, "an ID whose salt matches has truly paid", func(s story) {
		order := s.withTheSaltOf(invoice(1))
		s.with(func() { s.paidByNonce(order.Key, payee, 1) })
		s.pays(s.wallet(), heldAnyway(order))
		s.hasPaid(1)
	})
	tell(t, "a debt recurs under one ID", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		s.passes(time.Hour)
		s.pays(s.wallet(), s.dated(1))
		s.hasPaid(1, 1)
	})
	tell(t, "a row is like a pruned payment for another debt", func(s story) {
		s.pays(s.bookless(), invoice(1))
		s.prune()
		s.runs(s.wallet(), payrollOf("a", 1), nil)
		s.hasPaid(1, 1)
	})
}

func TestOpenAKilledCommandBlocksUndatedOrders(t *testing.T) {
	tell(t, "once its payment is forgotten", func(s story) {
		s.losesOrder(invoice(1))
		s.lets(1)
		s.passes(week)
		s.prune()
		s.oughtToHaveGot(invoice(2), 1, 2)
	})
}
