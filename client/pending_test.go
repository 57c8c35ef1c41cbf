package client

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/sharedlog"
)

func TestALapsedOrderIsLookedUpAgain(t *testing.T) {
	bothKinds(t, "once another worker has paid it", func(s story, order func(uint64) Order) {
		s.lapses(order(1))
		s.pays(s.bookless(), order(1))
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.pendingIs(s.wallet())
	})
	bothKinds(t, "and is not called unpaid without the anchor's present checkpoint", func(s story, order func(uint64) Order) {
		s.lapses(order(1))
		s.with(func() { s.anchorDown = true })
		if err := s.wallet().Refresh(s.soon()); err == nil {
			s.Error("any old proof was enough")
		}
	})
	bothKinds(t, "and while that payment is not final", func(s story, order func(uint64) Order) {
		s.lapses(order(1))
		s.with(func() { s.unanchored = true })
		s.commits(s.bookless(), order(1))
		must.Pass(s, s.wallet().Refresh(s.soon()))
		s.pendingIs(s.wallet(), Sent)
	})
}

// leftOpen is an invoice that a wallet signed by nonce, and that no node got.
func (s story) leftOpen(state State, amount, nonce uint64, life time.Duration) *book.Entry {
	o := invoice(amount)
	p := chain.Payment{From: s.payer.Public(), To: o.To, Amount: amount, Nonce: nonce, Expires: book.Seconds(s.clock().Add(life))}
	p.Expires = book.ReleasedSalt(&p, o.Key)
	p.Sign(s.id, s.payer)
	s.with(func() { s.see(p) })
	return &book.Entry{Key: o.Key, State: state, To: o.To, Amount: amount, Number: nonce + 1, Payment: &p}
}

// inherits returns a wallet beside that wallet's book. It may not convert the key.
func (s story) inherits(orders ...*book.Entry) *Wallet {
	file := sharedlog.New[map[string]any](filepath.Join(s.dir, fmt.Sprintf("%.16s-%.16s.book", s.payer.Public().String(), s.id.String())))
	defer must.Get(file.Lock(s.soon()))()
	must.Pass(s, file.Replace([]map[string]any{{"orders": orders}}))
	w := s.wallet()
	w.Converting = func() { s.Error("it converted the key") }
	return w
}

func TestAResumeFinishesOrdersByNonce(t *testing.T) {
	resumes := func(s story, w *Wallet, left ...State) {
		s.Helper()
		if _, err := w.Resume(s.soon(), Final); err != nil {
			s.Error(err)
		}
		s.pendingIs(w, left...)
	}
	for name, unanchored := range map[string]bool{"final": false, "not yet final": true} {
		tell(t, "but not one that another device has paid, which is "+name, func(s story) {
			w := s.inherits(s.leftOpen(Sent, 1, 0, chain.OrderLife), s.leftOpen(Sent, 2, 1, chain.OrderLife), s.leftOpen(Sent, 3, 2, chain.OrderLife))
			s.with(func() { s.unanchored = unanchored })
			s.paysByNonce(2)
			time.AfterFunc(5*time.Second, func() { s.with(func() { s.unanchored = false }) })
			resumes(s, w, Lapsed)
			s.hasPaid(2, 3)
		})
	}
	tell(t, "nor one that it may have paid under another ID", func(s story) {
		w := s.inherits(s.leftOpen(Sent, 1, 0, chain.OrderLife), s.leftOpen(Sent, 2, 1, chain.OrderLife))
		s.with(func() { s.paidByNonce("by hand", payee, 2) })
		if _, err := w.Resume(s.soon(), Final); !errors.Is(err, ErrHeld) {
			s.Errorf("got %v", err)
		}
		s.hasPaid(2)
	})
	tell(t, "nor such a row, which is then not called unpaid", func(s story) {
		row := s.leftOpen(Sent, 2, 1, chain.OrderLife)
		row.Payroll = "a"
		w := s.inherits(s.leftOpen(Sent, 1, 0, chain.OrderLife), row)
		s.with(func() { s.paidByNonce("by hand", payee, 2) })
		if _, err := w.Resume(s.soon(), Final); !errors.Is(err, ErrHeld) {
			s.Errorf("got %v", err)
		}
		s.hasPaid(2)
	})
	tell(t, "and their cancels", func(s story) {
		s.paysByNonce(9)
		resumes(s, s.inherits(s.leftOpen(Cancelling, 1, 1, chain.OrderLife), s.leftOpen(Sent, 2, 2, chain.OrderLife)))
		s.fails(s.wallet(), invoice(1), ErrCancelled)
		s.paysByNonce(8)
		s.hasPaid(2, 8, 9)
	})
	tell(t, "but not a cancel that this wallet was asked for, which must bind other devices", func(s story) {
		s.paysByNonce(9)
		w := s.inherits(s.leftOpen(Cancelling, 1, 1, chain.OrderLife))
		s.with(func() { s.down = true })
		s.cancelEnds(invoice(1), Cancelling)
		s.with(func() { s.down = false })
		if _, err := w.Resume(s.soon(), Final); err == nil {
			s.Error("the resume did not say that the cancel is unfinished")
		}
		s.pendingIs(w, Cancelling)
	})
	tell(t, "behind one that has expired", func(s story) {
		w := s.inherits(s.leftOpen(Sent, 1, 0, 10*time.Second), s.leftOpen(Sent, 2, 1, chain.OrderLife), s.leftOpen(Sent, 3, 2, 10*time.Second))
		s.passes(time.Minute)
		resumes(s, w, Lapsed, Lapsed)
		s.hasPaid(2)
	})
}

func TestASaltAmongManyEqualPaymentsMayBeChance(t *testing.T) {
	tell(t, "so its order is held", func(s story) {
		s.with(func() {
			for i := range 30 {
				s.paidByNonce(fmt.Sprint("week ", i), payee, 1)
			}
		})
		time.Sleep(2 * time.Second)
		skipped := orderOf("week 3", 1)
		s.fails(s.wallet(), skipped, ErrHeld)
		if skipped.IfHeld = Skip; s.pays(s.wallet(), skipped).Payment.Nonce != 3 {
			s.Error("a skip did not take the payment with the order's salt")
		}
		if s.pays(s.wallet(), heldAnyway(orderOf("week 4", 1))).Earlier {
			s.Error("an old payment passed for a debt that its payer called new")
		}
	})
}
