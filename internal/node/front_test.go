package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestNoProxyMayKeepAnAnswer(t *testing.T) {
	silent := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	f := &front{loading: silent}
	for range 2 {
		answer := httptest.NewRecorder()
		f.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz", nil))
		if got := answer.Header().Get("Cache-Control"); got != "no-store" {
			t.Errorf("Cache-Control is %q", got)
		}
		f.opened.Store(&opened{api: silent, stepped: time.Now})
	}
}
