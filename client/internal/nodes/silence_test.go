package nodes

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A slowLink takes 25 s over each answer, and is never silent for long.
type slowLink struct{ chainID chain.Hash }

func (l slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	body, sender := io.Pipe()
	go func() {
		for i := 0; i < 100 && r.Context().Err() == nil; i++ {
			time.Sleep(time.Second / 4)
			_, _ = sender.Write([]byte(" "))
		}
		_ = sender.CloseWithError(context.Cause(r.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body, Header: http.Header{api.CoverageHeader: {api.Coverage{ChainID: l.chainID}.String()}}}, nil
}

func TestALongAnswerGetsMoreTimeOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(chain.Genesis)
		s := New(g, []string{"http://slow.invalid"}, 1, time.Second, &http.Client{Transport: slowLink{g.ChainID()}})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		if _, err := Persist(ctx, s, func(ctx context.Context, turn *Turn) (bool, error) {
			return true, s.Call(ctx, turn.Node, 0, nil, &RawAnswer{Most: 1000, Stay: turn.Stay})
		}); err != nil {
			t.Error(err)
		}
	})
}
