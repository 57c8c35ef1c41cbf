package client

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
)

func TestAWalletClosesTheGapBeforeARevokedPayment(t *testing.T) {
	tell(t, "of two nonces", func(s story) {
		s.paysByNonce(1)
		s.with(func() {
			s.revoked = chain.Payment{To: payee, Amount: 2, Nonce: 3, Expires: book.Seconds(s.now().Add(time.Hour))}
			s.revoked.Sign(s.id, s.payer)
			s.pool = append(s.pool, s.revoked)
		})
		s.pays(s.wallet(), invoice(3))
		s.hasPaid(1, 2, 3)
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
