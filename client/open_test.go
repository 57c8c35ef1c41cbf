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
	tell(t, "if it is repeated without its padding", func(s story) {
		s.signsAsGiven(new(invoice(1).as("a ")).entry())
		s.lets(1)
		s.oughtToHaveGot(invoice(1).as("a"), 1)
	})
}

func TestOpenAnIDPaysAgainWithAnotherDate(t *testing.T) {
	tell(t, "from a book that lacks it", func(s story) {
		s.pays(s.bookless(), s.dated(1))
		s.passes(time.Minute)
		s.oughtToHaveGot(s.dated(1), 1)
	})
}

func TestOpenASaltMatchesByChance(t *testing.T) {
	tell(t, "for one ID in two million", func(s story) {
		s.paysByNonce(1)
		var old chain.Payment
		s.with(func() { old = s.posted[0] })
		order := invoice(1).as("new")
		for n := 0; book.ReleasedSalt(&old, order.Key) != old.Expires; n++ {
			order.Key = fmt.Sprint("new ", n)
		}
		s.oughtToHaveGot(heldAnyway(order), 1, 1)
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
