package remote

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
)

func TestErrorsHoldNoPartOfTheURLButItsHost(t *testing.T) {
	gateway := httptest.NewServer(http.NotFoundHandler())
	c := NewClient(strings.Replace(gateway.URL, "//", "//secret:secret@", 1)+"/secret", chain.Key{})
	_, refused := c.Status(t.Context())
	gateway.Close()
	_, unreachable := c.Status(t.Context())
	for _, err := range []error{refused, unreachable} {
		if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), gateway.URL) {
			t.Errorf("got %v", err)
		}
	}
}

// drip gives one byte at each pause.
type drip struct {
	io.Reader
	ctx   context.Context
	pause time.Duration
}

func (d drip) Read(buf []byte) (int, error) {
	if err := wait.For(d.ctx, d.pause); err != nil {
		return 0, context.Cause(d.ctx)
	}
	return d.Reader.Read(buf[:1])
}

func (d drip) RoundTrip(r *http.Request) (*http.Response, error) {
	d.ctx = r.Context()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(d)}, nil
}

func TestAPageMayTakeLongButNotFallSilent(t *testing.T) {
	for pause, want := range map[time.Duration]error{9 * time.Second: nil, 11 * time.Second: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			c := NewClient("http://anchor.test", chain.Key{})
			c.members.http.Transport = drip{Reader: strings.NewReader(`{"entries": []}`), pause: pause}
			if _, err := c.Summary(t.Context(), Holding{}); !errors.Is(err, want) {
				t.Errorf("a byte every %s gave %v", pause, err)
			}
		})
	}
}
