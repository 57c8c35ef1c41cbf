package pool

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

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
