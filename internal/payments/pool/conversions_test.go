package pool

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

// convertAndOrder pays by nonce, and signs the key's conversion and an order that needs it.
func (r *orderRig) convertAndOrder() (conversion, order chain.Payment) {
	byNonce := r.Pay(4, 1, 5, 0)
	r.block(byNonce)
	conversion = r.Signed(chain.Conversion(byNonce.From, 1, r.Now.Seconds()))
	r.Now = r.Now.Add(time.Second)
	return conversion, r.PayOrder(r.Order(4, "", "first"), 5)
}

func TestAnOrderWaitsUntilItsKeysConversionIsFinal(t *testing.T) {
	r := newOrderRig(t, roomy)
	conversion, order := r.convertAndOrder()
	expect(t, r.pool.linedUp(r.Now, conversion, order), conversion)
	r.block(conversion)
	r.hand(order)
	r.block()
	expect(t, r.pool.linedUp(r.Now, order))
	expect(t, r.cut(roomy, 1))
	r.Finalize(r.Head().Height)
	r.block()
	expect(t, r.pool.linedUp(r.Now, order), order)
	expect(t, r.cut(roomy, 1), order)
}

// A hostile owner's run would otherwise fail every honest proposer's turn.
func TestNoRunBringsAnOrderInBeforeItsConversionIsFinal(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.Store.RequireFinalConversions(true)
	conversion, order := r.convertAndOrder()
	run := []chain.Payment{conversion, order}
	if batch := r.Commit(run...); batch.Len() != 1 || r.Store.NeedsOpenConversion(batch.Header.Ref(), chain.BatchRef{}) {
		t.Fatalf("a draft takes %d of the two, or voters refuse it", batch.Len())
	}
	if r.pool.BarsRun(run[:1]) || !r.pool.BarsRun(run[1:]) {
		t.Error("only the order's run should wait")
	}
	if r.Finalize(r.Head().Height); r.pool.BarsRun(run) {
		t.Error("the run waits though the conversion is final")
	}
}
