package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/must"
)

// An uplink carries posts slowly, to nodes that allow each 15 s.
type uplink struct {
	*toyChain
	bytesPerSecond int64
}

func (u uplink) RoundTrip(r *http.Request) (*http.Response, error) {
	const allowed = 15 * time.Second
	takes := time.Duration(r.ContentLength) * time.Second / time.Duration(u.bytesPerSecond)
	if nodes.Pause(r.Context(), min(takes, allowed)); takes <= allowed || r.Context().Err() != nil {
		return u.toyChain.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	w.Header().Set(api.CoverageHeader, api.Coverage{ChainID: u.id}.String())
	api.Refuse(api.CodeBadRequest, "the body took too long").Send(w, http.StatusBadRequest)
	return w.Result(), nil
}

func TestPostsShrinkToWhatTheUplinkCarries(t *testing.T) {
	for name, rate := range map[string]int64{"320 kbit": 40_000, "64 kbit": 8000} {
		tell(t, name, func(s story) {
			c, ctx := s.client(), s.within(3*time.Minute)
			var rows []*chain.Payment
			for nonce := range uint64(4200) {
				rows = append(rows, &chain.Payment{Nonce: nonce})
			}
			post := func(node string) error { _, err := c.nodes.PostAll(ctx, node, rows); return err }
			c.nodes.HTTP.Transport = uplink{s.toyChain, rate}
			must.Pass(s, nodes.Retry(ctx, func() error { return c.nodes.Sweep(ctx, post) }))
			if len(s.posted) != len(rows) {
				s.Errorf("the nodes saw %d", len(s.posted))
			}
		})
	}
}
