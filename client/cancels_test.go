package client

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
)

func TestAnOrderThatOverdrewByNonceIsEndedForEveryDevice(t *testing.T) {
	order := invoice(1_500_000)
	for _, state := range []State{Dropped, Sent} {
		for name, end := range map[string]func(story){
			"by its cancel":       func(s story) { must.Get(s.wallet().Cancel(s.soon(), order.Key)) },
			"by the next payment": func(s story) { s.pays(s.wallet(), Order{Key: "next", To: neighbour.Public(), Amount: 1}) },
		} {
			tell(t, name+", if it was left "+string(state), func(s story) {
				s.inherits(s.leftOpen(state, order.Amount, 0, chain.OrderLife))
				s.lets(order.Amount)
				end(s)
				end(s)
				s.hasEntered(chain.KindVoid, 1)
				s.isRefunded()
				s.fails(s.bookless(), order, ErrCancelled)
			})
		}
	}
}

func TestARowsUnfinishedCancelRestsOnNoEarlierStop(t *testing.T) {
	p := payrollOf("a", 1)
	for name, look := range map[string]func(story){
		"in a refresh": func(s story) { must.Pass(s, s.wallet().Refresh(s.soon())) },
		"in a run":     func(s story) { _, _ = s.wallet().PayMany(s.soon(), p.but(skipping), Final) },
	} {
		tell(t, name, func(s story) {
			s.loses(p)
			s.cancels(s.bookless(), "a")
			s.losesElsewhere(p.but(uncancelled))
			s.with(func() { s.down = true })
			_, _ = s.wallet().Cancel(s.soon(), must.Get(s.wallet().Rows(s.soon(), "a"))[0].Key)
			s.with(func() { s.down = false })
			look(s)
			must.Get(s.wallet().Resume(s.soon(), Final))
			s.pendingIs(s.wallet())
			s.hasPaid()
		})
	}
}

func TestACancelledDuplicateDoesNotPassForTheRowThatIsLeft(t *testing.T) {
	for twin := range 2 {
		tell(t, "though neither was signed", func(s story) {
			s.unheard(func() { _, _ = s.wallet().PayMany(s.soon(), payrollOf("a", 1, 1), Final) })
			must.Get(s.wallet().Cancel(s.soon(), book.NewRow("a", 0, book.Terms{To: payee, Amount: 1}, twin).Key))
			must.Get(s.wallet().PayMany(s.soon(), payrollOf("a", 1).but(skipping), Final))
			s.hasPaid(1)
			s.runs(s.bookless(), payrollOf("a", 1), nil)
			s.hasPaid(1)
		})
	}
}
