package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func TestALoneNodeCannotHideASponsorsFeeAndAnEqualDeposit(t *testing.T) {
	tell(t, "from a page", func(w *world) {
		sponsor := keys.Generate()
		w.pays(w.device(), Order{Key: newID(w.clock()), To: sponsor.Public(), Amount: 5})
		w.pays(w.device(), Order{Key: newID(w.clock()), To: sponsor.Public(), Amount: 2})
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
		if page, err := c.History(w.within(time.Minute), Query{Account: sponsor.Public(), FinalOnly: true}); err == nil && len(page.Outcomes) != 2 {
			w.Errorf("it lists %d of 2 deposits", len(page.Outcomes))
		}
	})
}
