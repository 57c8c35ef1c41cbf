package remote

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
)

func TestASilentTLSServerDoesNotKeepAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		c := NewClient("https://anchor.test", chain.Key{})
		c.http.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return near, nil }
		go func() { _, _ = c.Status(t.Context()) }()
		_ = far.SetDeadline(time.Now().Add(time.Hour))
		if _, err := io.Copy(io.Discard, far); err != nil {
			t.Errorf("the client never hung up: %v", err)
		}
	})
}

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
