package live

import (
	"bufio"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"harbor.example/kestrel/api"
)

// Path is where a member takes links from the others. They share the API's port, so an anchor that has always been
// alone can gain members with no new setting and no restart.
const Path = "/v1/members/link"

const (
	upgradeName = "kestrel-members"
	knockHeader = "Kestrel-Member"
	// A link carries the group's messages one way, or calls that are forwarded to the leader.
	messagesProtocol = "kestrel-group/1"
	callsProtocol    = "kestrel-calls/1"
	handshakeTimeout = 5 * time.Second
)

// Dial opens a link for forwarded calls, over mutual TLS, to the member at a URL.
func (l *links) Dial(ctx context.Context, url string) (net.Conn, error) {
	return l.connect(ctx, url, callsProtocol)
}

func (l *links) connect(ctx context.Context, url, protocol string) (net.Conn, error) {
	request, err := http.NewRequest(http.MethodGet, url+Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeName}, knockHeader: {l.knock}}
	conn, err := l.dialer.DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	config := l.tls.Clone()
	config.NextProtos = []string{protocol}
	secure := tls.Client(conn, config)
	if err = upgrade(conn, request); err == nil {
		err = secure.Handshake()
	}
	if !keep() {
		return nil, fmt.Errorf("link to %s: %w", url, context.Cause(ctx))
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("link to %s: %w", url, err)
	}
	return secure, nil
}

// upgrade reads past nothing of TLS, since the client speaks first there.
func upgrade(conn net.Conn, request *http.Request) error {
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, 16<<10)), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusSwitchingProtocols:
		return nil
	case http.StatusUnauthorized:
		return errors.New("it has another genesis file or another key")
	}
	return fmt.Errorf("it answers %s, so it is not an anchor of this release, or is behind a proxy", response.Status)
}

// ServeHTTP takes a link from another member.
func (l *links) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get(knockHeader)), []byte(l.knock)) != 1 {
		api.Refuse(api.CodeUnauthorized, "only the members of this chain's anchor may link here").Send(w, http.StatusUnauthorized)
		return
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		api.Refuse(api.CodeInternal, "%v", err).Send(w, http.StatusInternalServerError)
		return
	}
	secure := tls.Server(conn, l.tls)
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // a closed connection fails the next call too
	_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+upgradeName+"\r\n\r\n")
	if err != nil || secure.HandshakeContext(l.open) != nil || conn.SetDeadline(time.Time{}) != nil {
		conn.Close()
		return
	}
	if secure.ConnectionState().NegotiatedProtocol == callsProtocol {
		l.forwarded.hand(secure)
	} else {
		l.readMessages(secure)
	}
}

// Forwarded yields the links that other members have opened with Dial.
func (l *links) Forwarded() net.Listener { return l.forwarded }

// A handover is a listener for connections that were accepted elsewhere.
type handover struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func newHandover(ctx context.Context) *handover {
	h := &handover{conns: make(chan net.Conn)}
	h.open, h.close = context.WithCancel(ctx)
	return h
}

// hand hides the type of a connection, since an HTTP server would hang up on TLS with a protocol that it does not know.
func (h *handover) hand(conn net.Conn) {
	select {
	case h.conns <- struct{ net.Conn }{conn}:
	case <-h.open.Done():
		conn.Close()
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.open.Done():
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error { h.close(); return nil }

func (h *handover) Addr() net.Addr { return &net.TCPAddr{} }
