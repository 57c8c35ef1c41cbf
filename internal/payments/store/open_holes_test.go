package store_test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// The hole has only a stranger's payment. The order waits for it until its own last call, which is after its payee's payment has expired.
func TestOpenAnOrderBehindAHoleStarvesItsPayeesPayment(t *testing.T) {
	t.Parallel()
	f := startFork(t)
	wage, rent := f.order(0, "wage", 1, 1000), f.pay(1, 2, balance+900, 0)
	rent.Expires = f.Now.Add(6 * time.Minute).Seconds()
	rent = f.Signed(rent)
	f.owe(paid(f.pay(5, 6, 1, 0)))
	f.owe(paid(wage), paid(rent))
	f.missing[1] = true
	for range 80 {
		f.replay(1)
		f.skip(4 * time.Second)
	}
	delete(f.missing, 1)
	f.replay(3)
	f.want(pays, wage)
	var wrong error
	if got := f.outcomeOf(rent); got != pays {
		wrong = fmt.Errorf("the payee's payment %s", got)
	}
	openbug.Expect(t, wrong)
}
