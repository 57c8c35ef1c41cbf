package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

func TestErrorsHoldNoSecretOfAURL(t *testing.T) {
	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	url := strings.Replace(site.URL, "//", "//me:secret@", 1) + "/secret"
	c := must.Get(New(Config{Genesis: anchortest.New(1, 1, time.Hour).Genesis, Anchor: url, Nodes: []string{url}}))
	defer c.Close()
	_, malformed := CleanURL(url + "?key=secret")
	for _, err := range []error{malformed, c.nodes.Sweep(t.Context(), func(node string) error { return c.nodes.Call(t.Context(), node, 0, nil, nil) })} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v", err)
		}
	}
}
