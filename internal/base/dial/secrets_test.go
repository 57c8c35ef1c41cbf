package dial

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

type farConn struct {
	net.Conn
	far net.Addr
}

func (c farConn) RemoteAddr() net.Addr { return c.far }

func (c farConn) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(ownAddress)} }

const ownAddress, secondAddress = "203.0.113.9", "203.0.113.10"

// Every address leads to one server on loopback.
func TestASecretGoesInClearOnlyStraightToAPrivateAddress(t *testing.T) {
	t.Setenv("KESTREL_PRIVATE_NETWORKS", " 198.51.100.0/24, 2001:db8:1::/48")
	ownAddresses = func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.ParseIP(secondAddress), Mask: net.CIDRMask(24, 32)}}, nil
	}
	defer func() { ownAddresses = net.InterfaceAddrs }()
	var heard, proxied atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		heard.Store(true)
		proxied.Store(r.URL.IsAbs())
	}))
	defer server.Close()
	client := httpOver(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
		return farConn{conn, must.Get(net.ResolveTCPAddr(network, address))}, err
	})
	defer client.CloseIdleConnections()
	client.Transport.(*transport).Proxy = http.ProxyURL(must.Get(url.Parse("http://10.0.0.9:3128")))

	for host, private := range map[string]bool{
		"127.0.0.1": true, "10.1.2.3": true, "100.64.0.7": true, "[fd00::1]": true, "198.51.100.7": true, "[2001:db8:1::1]": true,
		ownAddress: true, secondAddress: true, "203.0.113.1": false, "[2001:db8::1]": false, "[::ffff:203.0.113.1]": false,
	} {
		for _, secret := range []string{"", "in the URL", "in a header"} {
			request := must.Get(http.NewRequestWithContext(ToOwnMachine(t.Context()), http.MethodGet, "http://"+host+":7100/", nil))
			switch secret {
			case "in the URL":
				request.URL.User = url.UserPassword("shop", "secret")
			case "in a header":
				request.Header.Set("Authorization", "Bearer secret")
			}
			heard.Store(false)
			response, err := client.Do(request)
			if err == nil {
				response.Body.Close()
			}
			switch allowed := private || secret == ""; {
			case heard.Load() != allowed || (err == nil) != allowed || (err != nil && !strings.Contains(err.Error(), "https://")):
				t.Errorf("%s with a secret %q: heard %v, with the error %v", host, secret, heard.Load(), err)
			case allowed && proxied.Load() != (secret == ""):
				t.Errorf("%s with a secret %q: through the proxy: %v", host, secret, proxied.Load())
			}
		}
	}
}
