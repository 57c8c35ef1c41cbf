package client

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

func (s story) hasRevoked(nonce uint64) {
	s.with(func() {
		s.revoked = chain.Payment{To: payee, Amount: 2, Nonce: nonce, Expires: book.Seconds(s.now().Add(time.Hour))}
		s.revoked.Sign(s.id, s.payer)
		s.pool = append(s.pool, s.revoked)
	})
}

func TestAWalletClosesTheGapBeforeARevokedPayment(t *testing.T) {
	tell(t, "of 100 nonces", func(s story) {
		s.paysByNonce(1)
		s.hasRevoked(101)
		s.pays(s.wallet(), invoice(3))
		s.hasPaid(1, 2, 3)
	})
	tell(t, "at nonce 0", func(s story) {
		s.hasRevoked(1)
		s.pays(s.wallet(), s.dated(3))
		s.hasPaid(2, 3)
	})
	tell(t, "at nonce 0, for a payroll", func(s story) {
		s.hasRevoked(1)
		s.refuses(payrollOf("wages", 3, 4), "run the payroll again") // the revoked payment might have been one of its rows
		s.runs(s.wallet(), payrollOf("wages", 3, 4), nil)
		s.hasPaid(2, 3, 4)
	})
	tell(t, "but not on one node's word", func(s story) {
		s.paysByNonce(1)
		w := s.wallet()
		s.with(func() { s.gapper = "a" })
		s.pays(w, invoice(2))
		if slices.ContainsFunc(s.posted, func(p chain.Payment) bool { return p.IsVoid() }) {
			s.Error("it has signed a void")
		}
	})
}
