package client

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

func (w *world) oughtToHavePaidOnce() {
	var wrong error
	if got := w.got(); len(got) != 1 {
		wrong = fmt.Errorf("the payee has got %d payments for one debt", len(got))
	}
	openbug.Expect(w.T, wrong)
}

// TestAnIDHasOneDate has the twins of these.
func TestOpenAnIDPaysAgainWithAnotherDate(t *testing.T) {
	tell(t, "a day later", func(w *world) {
		w.pays(w.device(), w.dated(7))
		w.passes(day)
		w.pays(w.device(), w.dated(7))
		w.oughtToHavePaidOnce()
	})
	tell(t, "once a busy table has forgotten its stamp, and the nodes its payment", func(w *world) {
		w.pays(w.device(), w.dated(7))
		w.crowd()
		w.with(w.prune)
		w.pays(w.device("a", "b"), w.dated(7))
		w.oughtToHavePaidOnce()
	}, smallTable)
}

func TestOpenAnEarlierReleasesDatedOrderTakesNoID(t *testing.T) {
	tell(t, "with a distant date, if it was signed long after its own", func(w *world) {
		w.enters(w.plain(invoice(7).on(w.clock().Add(-time.Hour - time.Second))))
		w.pays(w.device(), w.dated(7))
		w.oughtToHavePaidOnce()
	})
	tell(t, "with odd padding", func(w *world) {
		order := w.dated(7)
		w.enters(w.plain(order.as("   " + order.Key)))
		w.pays(w.device(), order.as("   "+order.Key))
		w.oughtToHavePaidOnce()
	})
}

func TestOpenADebtWithTwoNamesPaysTwice(t *testing.T) {
	tell(t, "by hand, and then as a row", func(w *world) {
		w.pays(w.device(), invoice(7))
		w.runs(w.device(), payrollOf("wages", 7), nil)
		w.oughtToHavePaidOnce()
	})
}
