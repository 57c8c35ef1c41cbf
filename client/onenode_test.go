package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/must"
)

// An idleCluster has no payments. Its nodes are frozen, or drip, if their names say so.
type idleCluster struct{ *toyChain }

func (c idleCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Host, "frozen") {
		<-r.Context().Done()
		return nil, errLost
	}
	w := httptest.NewRecorder()
	w.Header().Set(api.CoverageHeader, api.Coverage{ChainID: c.id, FirstHeight: 1}.String())
	must.Get(w.WriteString(`{"handovers": [], "from_height": 1, "next": "` + api.EndOf(c.genesis.Header().Tip).String() + `"}`))
	answer := w.Result()
	if r.URL.Host == "dripping" {
		answer.Body = io.NopCloser(drip{r.Context()})
	}
	return answer, nil
}

type drip struct{ context.Context }

func (d drip) Read(into []byte) (int, error) {
	nodes.Pause(d, 300*time.Millisecond)
	return copy(into, " "), d.Err()
}

func (s story) idleClient(nodes ...string) *Client {
	s.with(func() { s.stalled, s.unanchored, s.final = true, true, 0 })
	c := s.client(nodes...)
	c.nodes.HTTP.Transport = idleCluster{s.toyChain}
	return c
}

func TestOneWorkingNodeServesShortCallsWithTheDefaultWitnesses(t *testing.T) {
	tell(t, "past two frozen nodes", func(s story) {
		c, err := s.idleClient("frozen1", "frozen2", "working"), errors.New("not asked yet")
		for calls := 0; calls < 20 && err != nil; calls++ {
			_, err = c.History(s.within(2*c.nodes.Patience-c.nodes.Patience/10), Query{})
		}
		must.Pass(s, err)
	})
	tell(t, "past one that drips", func(s story) {
		c := s.idleClient("dripping", "working")
		_, err := c.History(s.within(9*c.nodes.Patience), Query{})
		must.Pass(s, err)
	})
}
