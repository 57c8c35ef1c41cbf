package intake

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/apikey"
)

// farewell is how long a client that has lost its place has to read why.
const farewell = 250 * time.Millisecond

const relayHeader = "Kestrel-Client"

// A Client is the other end of one request.
type Client struct {
	Source Source
	// Weight is how much of a limit the source is due, beside others'.
	Weight float64
	// link is nil for a request that came through no Server.
	link *link
}

// A link is one connection to a Server, or one stream of a connection that speaks HTTP/2.
type link struct {
	server *Server
	conn   *headerConn
	cancel context.CancelCauseFunc
	source Source
	// proxy says that the other end is trusted, and spare that the connection is past the limit.
	proxy, spare, stream bool
	hold                 *Hold
	// key is that of the present request, or nil.
	key *apikey.Key
	// idle is its place among the server's idle links, whose lock guards it.
	idle *list.Element
}

func (l *link) keyed() Client {
	return Client{Source("the key " + l.key.Name), float64(l.key.Share), l}
}

type linkKey struct{}

// ClientOf returns who sent a request.
func ClientOf(r *http.Request) Client {
	l, _ := r.Context().Value(linkKey{}).(*link)
	switch {
	case l == nil:
		return Client{Source: SourceAt(r.RemoteAddr), Weight: 1}
	case l.server.Relayed:
		weight, source, _ := strings.Cut(r.Header.Get(relayHeader), " ")
		share, _ := strconv.ParseFloat(weight, 64) // only Relay writes it
		return Client{Source(source), max(share, 1), l}
	case l.key != nil:
		return l.keyed()
	case l.proxy:
		return Client{sourceOf(l.server.Proxies.client(parseAddress(r.RemoteAddr), r.Header)), 1, l}
	}
	return Client{l.source, 1, l}
}

// IsFileless reports that the call has one of the Server's further places, and so keeps no connection out however long it lasts.
func (c Client) IsFileless() bool {
	return c.link != nil && c.link.hold.quota == c.link.server.fileless
}

// Relay names the client in a request that is passed to a server with Relayed.
func (c Client) Relay(header http.Header) {
	header.Set(relayHeader, fmt.Sprintf("%g %s", c.Weight, c.Source))
}

// Refuse counts that a client has met a limit, and returns the error to tell it.
func (c Client) Refuse(limit, format string, args ...any) error {
	if c.link != nil {
		c.link.server.noteRefusal(limit, c.Source)
	}
	return api.Refuse(api.CodeOverloaded, format, args...)
}

// evict ends whatever the client's connection is doing, be it reading, waiting or writing.
func (c Client) evict(why error) {
	l := c.link
	if l == nil {
		return
	}
	if l.cancel(why); !l.stream {
		_ = l.conn.SetReadDeadline(time.Now()) // it fails only if the connection is closed already
		time.AfterFunc(farewell, func() { l.conn.Close() })
	}
}

// Explain returns why a request lost its place to another source, if it did, and otherwise err.
func Explain(w http.ResponseWriter, r *http.Request, err error) error {
	if eviction, evicted := errors.AsType[*api.Error](context.Cause(r.Context())); evicted {
		w.Header().Set("Connection", "close")
		return eviction
	}
	return err
}
