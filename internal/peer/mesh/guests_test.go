package mesh

import (
	"net"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/keys"
)

// A relabeller makes each connection seem to come from the address that is set.
type relabeller struct {
	net.Listener
	address atomic.Value
}

type relabelled struct {
	*net.TCPConn
	remote net.Addr
}

func (c relabelled) RemoteAddr() net.Addr { return c.remote }

func (l *relabeller) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return relabelled{conn.(*net.TCPConn), &net.TCPAddr{IP: net.ParseIP(l.address.Load().(string))}}, nil
}

func TestOneSiteCannotKeepEveryGuestsPlace(t *testing.T) {
	t.Parallel()
	listener := &relabeller{Listener: listen(t, "127.0.0.1:0")}
	host := startNode(t, keys.Generate(), guests(2), func(c *Config) { c.Listener = listener })
	host.want()
	join := func(address string) *testNode {
		guest := startNode(t, keys.Generate())
		listener.address.Store(address)
		guest.want(host)
		return guest
	}
	host.expect(Up, join("2001:db8:1:1::1"))
	newest := join("2001:db8:1:2::1")
	host.expect(Up, newest)
	other := join("192.0.2.1")
	host.expect(Down, newest)
	host.expect(Up, other)
}
