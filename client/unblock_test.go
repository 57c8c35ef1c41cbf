package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestShortCallsFillAGapThatOneOfThemLeft(t *testing.T) {
	tell(t, "none is as long as a node's turn", func(s story) {
		s.losesOrder(invoice(1))
		w := s.wallet()
		for range 6 {
			_, _ = w.Pay(s.within(time.Second), Order{To: payee, Amount: 2}, Final) // too short to end
		}
		s.hasPaid(1, 2, 2, 2, 2, 2, 2)
	})
}

func TestACancelSaysAtOnceWhatItWaitsBehind(t *testing.T) {
	tell(t, "and only once", func(s story) {
		s.losesOrder(invoice(1))
		s.losesOrder(invoice(2))
		var said []string
		w, began := s.wallet(), time.Now()
		w.Waiting = func(why error) { said = append(said, fmt.Sprint(time.Since(began).Round(time.Second), ": ", why)) }
		_, err := w.Cancel(s.soon(), invoice(2).Key)
		if err == nil || len(said) != 1 || !strings.HasPrefix(said[0], `3s: the cancel waits behind the order "invoice 1"`) {
			s.Errorf("it said %q, and ended with %v", said, err)
		}
	})
}

func TestNoCallClosesTheGapBelowACancelledOrderThatAResetOwes(t *testing.T) {
	for name, want := range map[string]Firmness{"the book saw it commit": Committed, "only the nodes did": Final} {
		tell(t, name, func(s story) {
			s.with(func() { s.unanchored = true })
			s.commits(s.wallet(), Order{Key: "first", To: payee, Amount: 1, Expiry: 10 * time.Second})
			_, _ = s.wallet().Pay(s.soon(), invoice(2), want) // nothing becomes final
			time.Sleep(15 * time.Second)
			s.with(func() { s.reset(false); s.unanchored = false })
			_, cancelling := s.wallet().Cancel(s.soon(), invoice(2).Key)
			_, paying := s.wallet().Pay(s.soon(), invoice(3), Final)
			for _, err := range []error{cancelling, paying} {
				if err == nil || !strings.Contains(err.Error(), "a reset has undone") {
					s.Fatalf("got %v", err)
				}
			}
			s.hasPaid()
			must.Get(s.wallet().Pay(s.within(time.Hour), invoice(3), Final))
			s.fails(s.wallet(), invoice(2), ErrCancelled)
			s.hasPaid(3)
		})
	}
}
