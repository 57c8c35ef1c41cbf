package ui_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/node/httpapi/ui"
)

func TestAMissedResetStaysInItsCard(t *testing.T) {
	chromium := findChromium(t)
	missed := api.PastReset{Reset: api.Reset{Fork: 1, FirstDiscarded: 5, LastDiscarded: 16, Payments: 123}, Partial: true}
	overview := map[string]any{"node": "", "chain_id": "", "warnings": []any{}, "stake_by_fork": struct{}{},
		"checkpoint": map[string]int{"height": 4}, "fork": 1, "first_height": 1, "final_height": 4, "height": 4,
		"pending_payments": 0, "unanchored_payments": 0, "total_stake": 1, "validators": 1, "peers": 0, "last_reset": missed}
	routes := http.NewServeMux()
	routes.Handle("/", ui.Handler())
	for path, answer := range map[string]any{"/v1/overview": overview, "/v1/resets": api.Resets{Resets: slices.Repeat([]api.PastReset{missed}, 7)}} {
		routes.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	node := httptest.NewServer(routes)
	defer node.Close()
	page := openTab(t, chromium, node.URL)
	page.see("#resets tr", "before .*at least 12at least 123")
	page.see("#resets", "the last 6 of the 7")
	for _, width := range []int{1280, 900, 390} {
		got := page.MustSetViewport(width, 860, 1, false).MustEval(`() => document.documentElement.scrollWidth`).Int()
		if got > width {
			t.Errorf("the page is %d wide in a window of %d", got, width)
		}
	}
}
