package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

// rewriting is a gateway that keeps a node's headers and replaces its body.
type rewriting struct {
	chainID chain.Hash
	body    string
}

func (g rewriting) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	answer.Header().Set(api.CoverageHeader, api.Coverage{ChainID: g.chainID}.String())
	_, err := answer.WriteString(g.body)
	return answer.Result(), err
}

func TestAGatewaysBodyIsNoEmptyAccount(t *testing.T) {
	for _, body := range []string{`{}`, `null`, `{"message": "ok"}`} {
		synctest.Test(t, func(t *testing.T) {
			c := must.Get(New(Config{Genesis: anchortest.New(1, 1, time.Hour).Genesis, Anchor: undialable, Nodes: []string{"a", "b"}}))
			c.nodes.HTTP.Transport = rewriting{c.ChainID(), body}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if account, err := c.Account(ctx, chain.Key{1}); err == nil {
				t.Errorf("%s passed for %+v", body, account)
			}
		})
	}
}
