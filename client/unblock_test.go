package client

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
