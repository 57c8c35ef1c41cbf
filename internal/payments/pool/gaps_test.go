package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

// The rent is just covered until the void's fee is paid. The wage waits behind a gap of its own.
func TestTheFeeThatClosesAGapFailsNoPaymentAheadOfItsMoney(t *testing.T) {
	r := newOrderRig(t, roomy)
	wage, rent := r.lasting(4, 0, 1000, 1), r.lasting(0, 2, historytest.Balance-1, 1)
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(wage, rent)})
	r.pool.NoteAllRead(true)
	paid := map[chain.Payment]bool{}
	for _, from := range []chain.Key{rent.From, wage.From} {
		if r.propose(roomy, paid, r.lot(r.Signed(chain.NonceVoid(from, 0, r.Now.Add(chain.OrderLife).Seconds())))) {
			t.Error("a voter refuses its own batch")
		}
	}
	if r.propose(roomy, paid); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}

// The balance covers all that is owed, until the void's fee is paid.
func TestTheFeeThatClosesAGapLetsNoFailedOrderTakeAnothersMoney(t *testing.T) {
	r := newOrderRig(t, roomy)
	failed, rent := r.PayOrder(r.Order(0, "", "car"), 500), r.PayOrder(r.Order(0, "", "rent"), historytest.Balance-503)
	conversion := r.Signed(chain.Conversion(rent.From, 1, rent.Since()-1))
	r.pool.Reinclude(r.Now, Orphan{Lot: r.lot(conversion, failed, rent), Failed: Failures{failed.Signature: true}})
	r.pool.NoteAllRead(true)
	r.block()
	r.block(r.Signed(chain.NonceVoid(rent.From, 0, r.Now.Add(chain.OrderLife).Seconds())))
	if paid := r.proposeFor(5); !paid[rent] {
		t.Error("the payment that had paid has failed")
	}
}
