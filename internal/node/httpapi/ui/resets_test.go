package ui_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi/ui"
)

// openAfterMissedResets shows the page of a stand-in node, which gives some more answers by their paths.
func openAfterMissedResets(t *testing.T, answers map[string]any) tab {
	chromium := findChromium(t)
	missed := api.PastReset{Reset: api.Reset{Fork: 1, FirstDiscarded: 5, LastDiscarded: 16, Payments: 123}, Partial: true}
	overview := map[string]any{"node": "", "chain_id": "", "warnings": []any{}, "stake_by_fork": struct{}{},
		"checkpoint": map[string]int{"fork": 0, "height": 4}, "fork": 1, "first_height": 1, "final_height": 4, "height": 4,
		"pending_payments": 0, "unanchored_payments": 0, "total_stake": 1, "validators": 1, "peers": 0, "last_reset": missed}
	routes := http.NewServeMux()
	routes.Handle("/", ui.Handler())
	routes.HandleFunc("/v1/", func(w http.ResponseWriter, _ *http.Request) {
		api.Refuse(api.CodeNotFound, "not here").Send(w, http.StatusNotFound)
	})
	answers["/v1/overview"], answers["/v1/resets"] = overview, api.Resets{Resets: slices.Repeat([]api.PastReset{missed}, 7)}
	for path, answer := range answers {
		routes.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	node := httptest.NewServer(routes)
	t.Cleanup(node.Close)
	return openTab(t, chromium, node.URL)
}

// A real carry ends too soon after the reset is announced for the page to be sure of seeing this.
func TestARevertedPaymentIsShownAsOneThatMayStillPay(t *testing.T) {
	slow.Test(t)
	row := api.AccountPayment{Payment: chain.Payment{To: chain.Key{1}, Amount: 700}, Receipt: chain.Receipt{ID: chain.Hash{2}, Status: chain.StatusReverted}}
	payment, account := "/v1/payments/"+row.Receipt.ID.String(), "/v1/accounts/"+row.Payment.To.String()
	page := openAfterMissedResets(t, map[string]any{
		payment: row.Receipt, payment + "/details": row, account: api.Account{}, account + "/postings": api.Postings{Postings: []api.AccountPosting{}},
		"/ui/reserved/" + row.Payment.To.String(): "0",
		account + "/payments":                     api.AccountHistory{Payments: []api.AccountPayment{}, Reverted: []api.AccountPayment{row}},
	})
	page.lookUp(row.Receipt.ID.String())
	page.see("#found .reverted", "reverted")
	page.see("#found dl", "Amount700")
	page.lookUp(row.Payment.To.String())
	page.see("#found tr", "reverted700 may still pay")
}

func TestAMissedResetStaysInItsCard(t *testing.T) {
	slow.Test(t)
	page := openAfterMissedResets(t, map[string]any{})
	page.see("#resets tr", "before .*at least 12at least 123")
	page.see("#resets", "the last 6 of the 7")
	for _, width := range []int{1280, 900, 390} {
		got := page.MustSetViewport(width, 860, 1, false).MustEval(`() => document.documentElement.scrollWidth`).Int()
		if got > width {
			t.Errorf("the page is %d wide in a window of %d", got, width)
		}
	}
}
