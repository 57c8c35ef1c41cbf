package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

func TestOpenAPayrollReservesNoFees(t *testing.T) {
	tell(t, "and another order takes the balance", func(w *world) {
		p := wages("wages", 2500, 5)
		w.begins(p, 1)
		w.pays(w.device(), Order{Key: newID(w.clock()), To: w.truth.Wallets[2].Public(), Amount: w.account().Account.Balance - 1})
		_, wrong := w.device().PayPayroll(w.within(3*time.Minute), p)
		if wrong != nil && !errors.Is(wrong, ErrFunds) {
			w.Fatal(wrong)
		}
		openbug.Expect(w.T, wrong)
	})
}

// The second correction was sent by another device, and has yet to enter.
func TestOpenARepeatedCorrectionSucceedsThoughALaterOneIsOnItsWay(t *testing.T) {
	tell(t, "which then pays", func(w *world) {
		first := payrollOf("wages", 1, 2)
		w.runs(w.device(), payrollOf("wages", 1), nil)
		w.runs(w.device(), must.Get(w.device().Rest(w.soon(), first)), nil)
		w.begins(must.Get(w.device().Rest(w.soon(), payrollOf("wages/rest", 1, 2, 3))), 0)
		rest, err := w.device().Rest(w.soon(), first)
		if err == nil {
			_, err = w.device().PayPayroll(w.soon(), rest)
		}
		var wrong error
		if got := w.got(); err == nil && len(got) > len(first.Rows) {
			wrong = fmt.Errorf("a sheet of %d rows was called paid, and then %d had paid", len(first.Rows), len(got))
		}
		openbug.Expect(w.T, wrong)
	})
}
