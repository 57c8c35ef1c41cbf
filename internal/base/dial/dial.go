// Package dial owns how Kestrel's programs reach one another: looking up names, opening connections,
// noticing that one has died, and the settings of every HTTP client. See journal/real-networks.md.
package dial

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"time"
)

// headStart is how long one address, or one look-up, is waited for before the next best is tried beside it.
const headStart = 250 * time.Millisecond

// A Dialer opens TCP connections. It remembers what names meant, so keep it between dials. It is safe for concurrent use.
type Dialer struct {
	// Timeout is for each address. It leaves out the look-up, since a resolver waits 5 s before it asks its second server.
	Timeout time.Duration
	// From is the address to dial from, if any. It is left out for a host of the other IP family.
	From *net.TCPAddr
	// Tune sets a new socket's options. A caller that gives it must notice dead connections by itself.
	Tune func(fd uintptr)

	names names
}

// DialContext connects to the first of a host's addresses to answer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := d.names.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return race(ctx, addresses, func(ctx context.Context, ip net.IPAddr) (net.Conn, error) {
		return d.socketFor(ip).DialContext(ctx, network, net.JoinHostPort(ip.String(), port))
	})
}

func (d *Dialer) socketFor(to net.IPAddr) *net.Dialer {
	socket := &net.Dialer{Timeout: d.Timeout, KeepAliveConfig: keepAlive, Control: EndIfUnanswered}
	if d.Tune != nil {
		socket = &net.Dialer{Timeout: d.Timeout, KeepAlive: -1}
		socket.Control = func(_, _ string, raw syscall.RawConn) error { return raw.Control(d.Tune) }
	}
	if d.From != nil && (d.From.IP.To4() == nil) == (to.IP.To4() == nil) {
		socket.LocalAddr = d.From
	}
	return socket
}

// race gives each address a head start on the next. Package net does that only between the two IP families,
// and within one spends at least 2 s on each address, so a short timeout never gets past a dead first one.
func race(ctx context.Context, addresses []net.IPAddr, connect func(context.Context, net.IPAddr) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes, ended := make(chan outcome), make(chan struct{})
	defer close(ended)
	try := func(ip net.IPAddr) {
		conn, err := connect(ctx, ip)
		select {
		case outcomes <- outcome{conn, err}:
		case <-ended:
			if err == nil {
				conn.Close()
			}
		}
	}
	var firstErr error
	for started, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if started < len(addresses) {
			go try(addresses[started])
			started, next = started+1, time.After(headStart)
		}
		select {
		case <-next:
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			failed, firstErr = failed+1, cmp.Or(firstErr, o.err)
		}
	}
	return nil, firstErr
}
