package dial

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// httpTimeout ends a dial before the kernel has backed off to one SYN a minute.
	httpTimeout = 5 * time.Second
	// handshakeTimeout is needed since net/http does not end a handshake with its request.
	handshakeTimeout = 15 * time.Second
	idlePerHost      = 64
	// idleFor is less than the time after which servers and balancers close an idle connection.
	idleFor = 30 * time.Second
)

// HTTP returns a client for the API of a node or of the anchor. It limits no call's time, so give each a context that does.
func HTTP() *http.Client { return httpOver((&Dialer{Timeout: httpTimeout}).DialContext) }

// Trust makes a client from HTTP believe only these authorities, or the system's if roots is nil. It must come before any call.
func Trust(client *http.Client, roots *x509.CertPool) {
	client.Transport.(*transport).TLSClientConfig = &tls.Config{RootCAs: roots}
}

func httpOver(dial dialFunc) *http.Client {
	// A call that is given up closes its HTTP/1 connection. Over HTTP/2 the next call would take the same dead one.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	usual := &http.Transport{
		Proxy: proxyFor, DialContext: dial, TLSHandshakeTimeout: handshakeTimeout, Protocols: &protocols,
		MaxIdleConnsPerHost: idlePerHost, IdleConnTimeout: idleFor,
	}
	return &http.Client{
		Transport: &transport{Guard: GuardSecrets(usual)},
		// A server must not be able to send its clients anywhere else.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// proxyFor follows HTTP_PROXY, HTTPS_PROXY and NO_PROXY. Like loopback, 0.0.0.0 is this machine, and would be another at the proxy.
func proxyFor(request *http.Request) (*url.URL, error) {
	if net.ParseIP(request.URL.Hostname()).IsUnspecified() {
		return nil, nil
	}
	return http.ProxyFromEnvironment(request)
}

type transport struct {
	*Guard
	paces sync.Map // from a server to its *pace, once its gateway has refused a call
	// verified leads from a host to its *acquaintance. It is nil without OutlastExpiry.
	verified *sync.Map
}

// serverOf leaves out the route. One gateway may have a path for each of many servers, and one's trouble must not slow the rest.
func serverOf(u *url.URL) string {
	route := strings.LastIndex(u.Path, "/v1/")
	if route < 0 {
		route = max(strings.LastIndex(u.Path, "/"), 0)
	}
	return u.Host + u.Path[:route]
}

// RoundTrip keeps to the rate that a gateway allows. A call that gets the gateway's 429 has not reached the server, so it is sent again.
func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	for server := serverOf(request.URL); ; {
		known, isPaced := t.paces.Load(server)
		if isPaced {
			if err := known.(*pace).await(request.Context()); err != nil {
				if request.Body != nil {
					request.Body.Close()
				}
				return nil, err
			}
		}
		sent := time.Now()
		response, err := t.send(request)
		if err != nil || !isGatewaysLimit(response) {
			if isPaced && err == nil && response.StatusCode < http.StatusInternalServerError {
				known.(*pace).noteServed()
			}
			return response, err
		}
		known, _ = t.paces.LoadOrStore(server, newPace())
		known.(*pace).noteRefused(sent, response)
		again, canRepeat := rewound(request)
		if response.StatusCode != http.StatusTooManyRequests || !canRepeat {
			return response, nil
		}
		response.Body.Close()
		request = again
	}
}

func rewound(request *http.Request) (again *http.Request, ok bool) {
	if request.GetBody == nil {
		return request, request.Body == nil
	}
	body, err := request.GetBody()
	again = request.Clone(request.Context())
	again.Body = body
	return again, err == nil
}

// send drops the idle connections when a kept one stays silent until its call's time is up.
// What killed it has likely killed them all, and each would cost another call its whole patience.
func (t *transport) send(request *http.Request) (*http.Response, error) {
	var reused atomic.Bool
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { reused.Store(got.Reused) }})
	response, err := t.roundTrip(request.WithContext(ctx))
	if err != nil && reused.Load() && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		t.CloseIdleConnections()
	}
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		err = fmt.Errorf("%w; to trust a private authority, name its PEM file in SSL_CERT_FILE", err)
	}
	return response, err
}
