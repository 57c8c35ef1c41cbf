package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
)

// privateNetworksVariable lists more networks that no stranger can read, such as a VPN's with public addresses.
const privateNetworksVariable = "KESTREL_PRIVATE_NETWORKS"

// ErrInClear fails a call before anything is sent.
var ErrInClear = errors.New("a token, key or password is never sent in clear to a public address")

// sharedSpace is not routed on the internet. Overlay networks and clusters use it.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// A Guard is a transport that sends a secret in clear only straight to a private address.
type Guard struct {
	*http.Transport
	private *http.Transport
}

// GuardSecrets takes a transport that has a DialContext.
func GuardSecrets(usual *http.Transport) *Guard {
	private := usual.Clone()
	private.Proxy, private.DialContext = nil, privately(usual.DialContext)
	return &Guard{usual, private}
}

func (g *Guard) CloseIdleConnections() {
	g.Transport.CloseIdleConnections()
	g.private.CloseIdleConnections()
}

func (g *Guard) RoundTrip(request *http.Request) (*http.Response, error) {
	if !showsSecret(request) {
		return g.Transport.RoundTrip(request)
	}
	response, err := g.private.RoundTrip(request)
	if err != nil && g.Proxy != nil {
		if proxy, _ := g.Proxy(request); proxy != nil {
			err = fmt.Errorf("%w; a call with a secret goes through the proxy only by https://", err)
		}
	}
	return response, err
}

// showsSecret sees one in the URL too, since http.Client has moved that to the header.
func showsSecret(request *http.Request) bool {
	return request.URL.Scheme != "https" && request.Header.Get("Authorization") != ""
}

type ownMachine struct{}

// ToOwnMachine lets a call take a secret to any of this machine's addresses. It is not for a URL that a user gave,
// which must fail here as it would elsewhere.
func ToOwnMachine(ctx context.Context) context.Context {
	return context.WithValue(ctx, ownMachine{}, true)
}

// privately judges the address that was reached, since a name may stand for any.
func privately(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ip := ipOf(conn.RemoteAddr())
		if ctx.Value(ownMachine{}) != nil && (ip == ipOf(conn.LocalAddr()) || isOwn(ip)) {
			return conn, nil
		}
		if err := checkPrivate(ip); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
}

var ownAddresses = net.InterfaceAddrs

// isOwn is for a machine's second address, which a call reaches from its first.
func isOwn(ip netip.Addr) bool {
	own, _ := ownAddresses() // with none, the call is refused
	return slices.ContainsFunc(own, func(network net.Addr) bool { return strings.HasPrefix(network.String(), ip.String()+"/") })
}

func ipOf(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }

// IsPrivate reports whether an address is of a network that no stranger can read.
func IsPrivate(ip netip.Addr) bool { return checkPrivate(ip) == nil }

func checkPrivate(ip netip.Addr) error {
	if ip.IsLoopback() || ip.IsPrivate() || ip.IsLinkLocalUnicast() || sharedSpace.Contains(ip) {
		return nil
	}
	for _, text := range strings.Fields(strings.ReplaceAll(os.Getenv(privateNetworksVariable), ",", " ")) {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("%w, and %s has %q; want networks such as 198.51.100.0/24", ErrInClear, privateNetworksVariable, text)
		}
		if network.Contains(ip) {
			return nil
		}
	}
	return fmt.Errorf("%w; use an https:// URL, or name the network of %s in %s if it is private", ErrInClear, ip, privateNetworksVariable)
}
