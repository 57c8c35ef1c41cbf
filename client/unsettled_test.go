package client

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// revokes has an order commit, and a reset discard its block.
func (s story) revokes(order Order) {
	s.with(func() { s.unanchored = true })
	s.commits(s.wallet(), order)
	s.with(func() { s.reset(false); s.unanchored = false })
}

func (s story) cancelEnds(order Order, want State) {
	s.Helper()
	if outcomes, err := s.wallet().Cancel(s.soon(), order.Key); outcomes[0].State != want || (err == nil) != want.Closed() {
		s.Fatalf("the cancel gave %s, %v; want %s", outcomes[0].State, err, want)
	}
}

func TestAnOrderThatIsLeftUnsettled(t *testing.T) {
	tell(t, "is listed as reverted once a reset has revoked it", func(s story) {
		s.revokes(s.dated(1))
		must.Pass(s, s.wallet().Refresh(s.soon()))
		if pending := must.Get(s.wallet().Pending(s.soon())); len(pending) != 1 || pending[0].Receipt.Status != chain.StatusReverted {
			s.Errorf("the pending orders are %+v", pending)
		}
	})
	tell(t, "stays open while a reset has undone its account, and its cancel wins once that is back", func(s story) {
		order := s.dated(1)
		s.revokes(order)
		s.with(func() { s.unopened = true })
		s.cancelEnds(order, Cancelling)
		s.with(func() { s.unopened = false })
		s.fails(s.wallet(), order, ErrCancelled)
		s.hasPaid()
	})
	tell(t, "lapses once its payment has expired, if a reset has undone its account", func(s story) {
		order := s.dated(1)
		s.revokes(order)
		s.with(func() { s.unopened = true })
		s.cancelEnds(order, Cancelling)
		s.passes(chain.OrderLife)
		must.Get(s.wallet().Resume(s.soon(), Final))
		s.pendingIs(s.wallet(), Lapsed)
		s.cancelEnds(order, Lapsed)
	})
	tell(t, "does not pay after a halt that its void has not outlived", func(s story) {
		order := s.dated(1)
		s.losesOrder(order)
		s.unheard(func() { s.cancelEnds(order, Cancelling) })
		s.with(func() {
			if payment, void := s.posted[0], s.posted[len(s.posted)-1]; void.Kind() != chain.KindVoid || void.Expiry() < payment.Expiry() {
				s.Errorf("the cancel posted %+v against %+v", void, payment)
			}
		})
		s.passes(chain.OrderLife)
		s.hasPaid()
		s.cancelEnds(order, Cancelled)
	})
	tell(t, "is not sent by a cancel or a refresh, though the nodes' clocks are ahead", func(s story) {
		s.with(func() { s.ahead = 45 * time.Second })
		s.losesOrder(invoice(1))
		s.loses(payrollOf("a", 2))
		s.cancelEnds(invoice(1), Cancelled)
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.passes(chain.OrderLife)
		s.hasPaid()
	})
}
