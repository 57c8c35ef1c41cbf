package httpapi

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestOnlyPublicCallsAnswerPreflights(t *testing.T) {
	n := newTestNode(t)
	loading := Loading(n.server.Genesis, nil, nil)
	for path, public := range map[string]bool{"/v1/payments": true, "/v1/events": true, "/v1/status": true, "/metrics": false, "/v1/overview": false} {
		for _, handler := range []http.Handler{n.mux, loading} {
			request, got := httptest.NewRequest(http.MethodOptions, path, nil), httptest.NewRecorder()
			request.Header.Set("Origin", "https://wallet.example")
			request.Header.Set("Access-Control-Request-Method", "POST")
			handler.ServeHTTP(got, request)
			if (got.Code == http.StatusNoContent) != public || (got.Header().Get("Access-Control-Allow-Origin") == "*") != public {
				t.Errorf("%s got %d %v", path, got.Code, got.Header())
			}
		}
	}
	if got := n.do(http.MethodPost, "/v1/payments", []byte("{")); got.header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("a page can't read a refusal: %v", got.header)
	}
}

func TestAnEventSourceSurvivesARestart(t *testing.T) {
	n := newTestNode(t)
	for event, handler := range map[string]http.Handler{"unavailable": Loading(n.server.Genesis, nil, nil), "gap": n.mux} {
		server := httptest.NewServer(handler)
		defer server.Close()
		request := must.Get(http.NewRequest(http.MethodGet, server.URL+"/v1/events", nil))
		request.Header.Set("Accept", eventsType)
		request.Header.Set("Last-Event-ID", "from-before-the-restart")
		response, err := server.Client().Do(request)
		must.Do(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != eventsType || response.Header.Get("X-Accel-Buffering") != "no" {
			t.Fatalf("got %d %v", response.StatusCode, response.Header)
		}
		lines := bufio.NewScanner(response.Body)
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "event:") {
		}
		if lines.Text() != "event: "+event {
			t.Errorf("got %q, want the event %s", lines.Text(), event)
		}
	}
}
