package live

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/wait"
)

// Path is where a member takes links from the others. They share the API's port, so an anchor that has always been
// alone can gain members with no new setting and no restart.
const Path = "/v1/members/link"

const (
	upgradeName = "kestrel-members"
	knockHeader = "Kestrel-Member"
	nameHeader  = "Kestrel-Member-Name"
	// processHeader tells two processes of one name apart.
	processHeader = "Kestrel-Member-Process"
	// A link carries the group's messages one way, or calls that are forwarded to the leader.
	messagesProtocol = "kestrel-group"
	callsProtocol    = "kestrel-calls"
	handshakeTimeout = 5 * time.Second
	findTimeout      = 3 * time.Second
)

// Dial opens a link for forwarded calls, over mutual TLS, to the member at a URL.
func (l *links) Dial(ctx context.Context, name, url string) (net.Conn, error) {
	return l.connect(ctx, address{name, url}, callsProtocol, false)
}

// find checks that a member runs at a URL. A voter that is moved to a wrong one is lost, and the quorum may be with it.
func (l *links) find(ctx context.Context, name, url string, onlySelf bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, findTimeout, errors.New("it does not answer"))
	defer cancel()
	conn, err := l.connect(ctx, address{name, url}, messagesProtocol, onlySelf)
	// It may only just have been started.
	for errors.Is(err, syscall.ECONNREFUSED) && wait.For(ctx, redialEvery) == nil {
		conn, err = l.connect(ctx, address{name, url}, messagesProtocol, onlySelf)
	}
	if errors.Is(err, errNotSelf) {
		return errNotSelf
	} else if err != nil {
		return fmt.Errorf("start %s first, or check its URL, since the leader can't reach it: %s", name, err.Error())
	}
	conn.Close()
	return nil
}

// connect hangs up on any other member, since all have the same certificate.
func (l *links) connect(ctx context.Context, to address, protocol string, onlySelf bool) (net.Conn, error) {
	request, err := http.NewRequest(http.MethodGet, to.url+Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeName}, knockHeader: l.passes.knocks()}
	conn, err := l.dialer.DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	link := conn
	answer, err := upgrade(conn, request)
	if err == nil {
		link, err = l.secure(conn, answer.Values(knockHeader), protocol)
	}
	if found := answer.Get(nameHeader); err == nil && found != to.name {
		err = fmt.Errorf("the member there is %.40s, not %s", found, to.name)
	}
	if err == nil && onlySelf && answer.Get(processHeader) != l.process {
		err = errNotSelf
	}
	if !keep() {
		err = context.Cause(ctx)
	}
	if err != nil {
		link.Close()
		return nil, fmt.Errorf("link to %s: %w", to.url, err)
	}
	return link, nil
}

var errNotSelf = errors.New("another process answers there, and no other member could give it the log; make that home under a new name, and replace this member by it")

var errOtherKey = errors.New("it has another genesis file or another key; if the anchor's key has been replaced, both homes need the new one in their folder keys")

// secure uses the credentials that the other member has chosen. It returns a connection to close even if it fails.
func (l *links) secure(conn net.Conn, chosen []string, protocol string) (net.Conn, error) {
	pass := l.passes.among(chosen)
	if pass == nil {
		return conn, errOtherKey
	}
	config := pass.tls.Clone()
	config.NextProtos = l.offers(protocol)
	secure := tls.Client(pass.bind(conn), config)
	return secure, secure.Handshake()
}

// upgrade reads past nothing of TLS, since the client speaks first there.
func upgrade(conn net.Conn, request *http.Request) (http.Header, error) {
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, 16<<10)), request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusSwitchingProtocols:
		return response.Header, nil
	case http.StatusUnauthorized:
		return nil, errOtherKey
	}
	return nil, fmt.Errorf("it answers %s, so it is not an anchor of this release, or is behind a proxy", response.Status)
}

// ServeHTTP takes a link from another member.
func (l *links) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	pass := l.passes.among(r.Header.Values(knockHeader))
	if pass == nil {
		api.Refuse(api.CodeUnauthorized, "only the members of this chain's anchor may link here").Send(w, http.StatusUnauthorized)
		return
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		api.Refuse(api.CodeInternal, "%v", err).Send(w, http.StatusInternalServerError)
		return
	}
	conn = pass.bind(conn)
	config := pass.tls.Clone()
	config.NextProtos = slices.Concat(l.offers(messagesProtocol), l.offers(callsProtocol))
	secure := tls.Server(conn, config)
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout)) // a closed connection fails the next call too
	_, err = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: %s\r\n%s: %s\r\n\r\n",
		upgradeName, nameHeader, l.name, processHeader, l.process, knockHeader, pass.knock)
	if err != nil || secure.HandshakeContext(l.open) != nil || conn.SetDeadline(time.Time{}) != nil {
		conn.Close()
		return
	}
	if slices.Contains(l.offers(callsProtocol), secure.ConnectionState().NegotiatedProtocol) {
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
