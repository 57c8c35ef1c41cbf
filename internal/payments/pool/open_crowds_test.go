package pool

import (
	"errors"
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

// Its paying orders earn room for overdrafts at every owner, and the overdrafts can use only one's.
func TestOpenARichPayersOverdraftsAllWaitAtOneOwner(t *testing.T) {
	r, routes := newOrderRig(t, roomy), routesSeen{seen: map[chain.Key]bool{}}
	r.submit(r.rows("too large", 20, 2*historytest.Balance)...)
	r.pool.HandOver(r.Now, ToOwners, roomy, &routes)
	var wrong error
	if len(routes.seen) == 1 {
		wrong = errors.New("20 overdrafts took one route")
	}
	openbug.Expect(t, wrong)
}

func TestOpenAccountsBehindGapsKeepOutOthersPaymentsThatComeOutOfOrder(t *testing.T) {
	r := newRig(t, DefaultLimit(1))
	for nonce := range uint64(40) {
		for sender := range 1000 {
			_ = r.post(0, pay(10+sender, 1+nonce)) // the last are refused
		}
	}
	r.submit(0, pay(1, 0))
	openbug.Expect(t, r.post(0, pay(1, 50)))
}

func TestOpenOnePayersFeeSlowsAnOwnersOtherSenders(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.hand(r.rows("never meant", 500, 5)...)
	r.cut(roomy, 1)
	r.block(r.Signed(r.Order(0, "never meant", "").Stop(0)))
	for i := range 500 {
		r.hand(r.PayOrder(r.Order(2, "", fmt.Sprint(i)), 5))
	}
	var wrong error
	if cut := len(r.cut(roomy, 1)); cut < 500 {
		wrong = fmt.Errorf("it spreads %d of another sender's 500", cut)
	}
	openbug.Expect(t, wrong)
}
