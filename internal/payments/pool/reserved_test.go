package pool

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

func (r *rig) wrongs(payments ...chain.Payment) bool {
	batch := &chain.Batch{}
	for i := range payments {
		batch.Body = chain.AppendEntry(batch.Body, &payments[i], chain.Paid)
	}
	wrongs, _ := r.CompareWithOwed(batch)
	return wrongs
}

func TestANonceThatAnOwedPaymentWaitsForGoesToNoRival(t *testing.T) {
	owed := pay(1, 1)
	for name, keep := range map[string]func(*rig){
		"behind a nonce": func(r *rig) { r.Reinclude(0, []chain.Payment{owed}) },
		"behind a hole":  func(r *rig) { r.Reserve(0, chain.Hash{1}, []chain.Payment{owed}, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, roomy)
			keep(r)
			posted := []chain.Payment{pay(1, 0), rival(owed), pay(2, 0)}
			if !r.wrongs(posted...) || r.wrongs(pay(1, 0), owed) || r.wrongs(pay(2, 0)) {
				t.Error("a voter must refuse the rival, and nothing else")
			}
			lineup := r.NewLineup(0, 10, usualRation)
			lineup.Add(ledger.Lot{Payments: posted})
			expect(t, lineup.Take(), pay(1, 0), pay(2, 0))
			r.hand(0, posted...)
			expect(t, r.cut(0, 10), pay(1, 0), pay(2, 0))
		})
	}
}

func TestAReservedPaymentEntersOnlyOnceItIsReleased(t *testing.T) {
	r := newRig(t, roomy)
	r.block(0, pay(1, 0))
	r.Reserve(0, chain.Hash{1}, []chain.Payment{pay(2, 0)}, nil)
	if open := r.Reserve(0, chain.Hash{2}, run(1, 0, 2), nil); open != 1 || r.OwedEarly() != 2 || r.Owed() != 0 {
		t.Fatalf("%d are open, %d early and %d ready", open, r.OwedEarly(), r.Owed())
	}
	released, _ := r.Release(chain.Hash{1})
	r.Reinclude(0, released)
	owed, _, _ := r.Select(0, 10, 0, usualRation, nil)
	expect(t, owed, pay(2, 0))
}

func TestARivalIsSpreadOnceTheReservationEnds(t *testing.T) {
	r := newRig(t, roomy)
	r.Reserve(0, chain.Hash{1}, []chain.Payment{pay(1, 0)}, nil)
	r.hand(0, rival(pay(1, 0)))
	expect(t, r.cut(0, 10))
	r.ForgetEarly(0)
	r.block(0)
	expect(t, r.cut(0, 10), rival(pay(1, 0)))
}

func TestNothingPassesAnOrderOrStopThatWaitsForAHole(t *testing.T) {
	r := newOrderRig(t, roomy)
	row, stop := r.rows("payroll", 1, 5)[0], r.Signed(r.Order(0, "payroll", "0").Stop(0))
	byNonce, byOrder := r.Pay(4, 1, 5, 0), r.PayOrder(r.Order(4, "", "first"), 5)
	for name, c := range map[string]struct{ revoked, passing chain.Payment }{
		"a stop": {row, stop}, "a row": {stop, row}, "a first order": {byNonce, byOrder}, "a first nonce": {byOrder, byNonce},
	} {
		r.pool = New(r.ChainID, r.Store, roomy, time.Second)
		r.pool.Reserve(r.Now, chain.Hash{1}, []chain.Payment{c.revoked}, nil)
		if wrongs, _ := r.pool.CompareWithOwed(must.Get(r.Store.Build(r.Head().Tip, r.Now, []chain.Payment{c.passing}, roomy))); !wrongs {
			t.Errorf("a voter lets %s pass", name)
		}
		must.Do(r.Store.MoveTo(r.Head().Tip))
		other := r.PayOrder(r.Order(6, "", "other"), 5)
		_, selected, _ := r.pool.Select(r.Now, roomy, roomy, usualRation, []ledger.Lot{r.lot(c.passing, other)})
		expect(t, selected, other)
		r.hand(c.passing, other)
		expect(t, r.cut(roomy, 1), other)
	}
}

// It reserves as much as a node ever does, in the batches of a calm day.
func BenchmarkReserve(b *testing.B) {
	const batches, each = 133, 3000
	r, payments := newRig(b, roomy), make([]chain.Payment, batches*each)
	for i := range payments {
		payments[i] = pay(i, 0)
	}
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			r.ForgetEarly(0)
			for i := range batches {
				r.Reserve(0, chain.Hash{byte(i)}, payments[i*each:][:each], nil)
			}
		}
	})
	b.Run("block", func(b *testing.B) {
		for b.Loop() {
			r.block(0)
		}
	})
}
