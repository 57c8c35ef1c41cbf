package pool

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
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

func TestOpenALiarLetsAnOrderInBeforeItsConversionIsFinal(t *testing.T) {
	r := newOrderRig(t, roomy)
	conversion, order := r.convertAndOrder()
	var wrong error
	if r.Commit(conversion, order).Len() == 2 {
		wrong = errors.New("a reset can revoke both, and the conversion expires first")
	}
	openbug.Expect(t, wrong)
}
