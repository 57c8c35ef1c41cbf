package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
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
	tell(t, "once a busy table has forgotten its stamp", func(w *world) {
		w.pays(w.device(), w.dated(7))
		w.crowd()
		w.pays(w.device(), w.dated(7))
		w.oughtToHavePaidOnce()
	}, smallTable)
}

func TestOpenAnEarlierReleasesDatedOrderTakesNoID(t *testing.T) {
	tell(t, "with another date", func(w *world) {
		w.enters(w.plain(w.dated(7)))
		w.pays(w.device(), w.dated(7))
		w.oughtToHavePaidOnce()
	})
	tell(t, "with padding", func(w *world) {
		order := w.dated(7)
		w.enters(w.plain(order.as(order.Key + " ")))
		w.pays(w.device(), order.as(order.Key+" "))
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

func TestOpenALoneNodeCanHideASponsorsFeeAndAnEqualDeposit(t *testing.T) {
	tell(t, "from a page", func(w *world) {
		sponsor := keys.Generate()
		w.pays(w.device(), Order{To: sponsor.Public(), Amount: 5})
		w.pays(w.device(), Order{To: sponsor.Public(), Amount: 2})
		envelope := txtest.Payer{Chain: w.truth.ChainID, Signer: payer}.Envelope("sponsored", w.account().Second)
		envelope.Sponsor = &tx.Authority{Account: sponsor.Public()}
		must.Get(w.client().Submit(w.soon(), txtest.Sign(envelope, tx.PayrollSteps(payrollOf("", 7).Rows), payer, sponsor)[0], Final))
		w.set(func(f *faults) { f.down = true }, "b")
		w.set(func(f *faults) {
			f.lie = func(r *http.Request, answer *httptest.ResponseRecorder) {
				if strings.HasSuffix(r.URL.Path, "/body") { // or the batches would show it
					answer.Body.Reset()
				}
				rewrite(answer, func(fields map[string]json.RawMessage) {
					delete(fields, "postings")
					if rows := []api.AccountPayment{}; json.Unmarshal(fields["payments"], &rows) == nil {
						fields["payments"] = must.Get(json.Marshal(slices.DeleteFunc(rows, func(row api.AccountPayment) bool { return row.Payment.Amount == 2 })))
					}
				})
			}
		}, "a")
		c := w.client("a", "b")
		var wrong error
		if page, err := c.History(w.within(time.Minute), Query{Account: sponsor.Public(), FinalOnly: true}); err == nil && len(page.Outcomes) != 2 {
			wrong = fmt.Errorf("it lists %d of 2 deposits", len(page.Outcomes))
		}
		openbug.Expect(w.T, wrong)
	})
}
