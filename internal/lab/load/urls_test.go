package load

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"harbor.example/kestrel/internal/base/dial"
)

type publicConn struct{ net.Conn }

func (publicConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(203, 0, 113, 1)} }

func TestTheLoadSendsNoKeyInClearToAPublicAddress(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	client := clientOver(&http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return publicConn{conn}, err
	}})
	defer client.Close()
	if _, err := client.Status(t.Context(), "http://ops:key@"+server.Listener.Addr().String()); !errors.Is(err, dial.ErrInClear) {
		t.Errorf("got %v", err)
	}
}
