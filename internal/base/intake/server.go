package intake

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/api"
)

const (
	// spareConnections past the limit each get one answer: to a probe, or else why they are refused.
	spareConnections = 256
	// proxyWeight keeps a proxy's connections, which carry many clients, from being the first to go.
	proxyWeight  = 64
	shutdownWait = 2 * time.Second
	// logRefusalsEvery keeps a flood from filling the log.
	logRefusalsEvery = 10 * time.Second
)

// probes are answered even when a server has all the connections that it may.
var probes = []string{"/healthz", "/readyz", "/metrics"}

// A Door is what an operator has set up for a server's clients.
type Door struct {
	Proxies Proxies
	Gate    Gate
	// Secure is nil, or else from ListenTLS. Its clients share every limit with the plain listener's.
	Secure net.Listener
}

// Close frees the address of a door that may not have been served.
func (d Door) Close() {
	if d.Secure != nil {
		d.Secure.Close()
	}
}

// A Server is the loop of an HTTP API.
type Server struct {
	Door
	Connections int
	// Fileless are further places, which only calls over HTTP/2 can take, since those need no open file.
	Fileless int
	// Relayed says that only trusted servers can reach the listener, and that they name each client with Relay.
	Relayed bool
	// OperatorPaths are the patterns of the calls that the Gate may keep private. KeylessPaths have a guard of their own.
	OperatorPaths, KeylessPaths []string
	// EndsDoubt, if set, picks the calls that a Gate in doubt lets pass, since its Registry can learn nothing without them.
	EndsDoubt func(*http.Request) bool
	// A zero WriteTimeout leaves that deadline to the handler.
	ReadTimeout, WriteTimeout time.Duration
	// Refuse, if set, answers a request past the limit of connections, in place of a plain 429.
	Refuse func(http.ResponseWriter, *http.Request, *api.Error)
	Log    *slog.Logger

	open, spare, fileless *Quota
	links                 sync.Map // from net.Conn to *link
	idle                  idleLinks
	mu                    sync.Mutex
	refusals              map[string]uint64
	logged                map[string]time.Time
}

// Serve answers on listener until ctx ends, and then returns nil. Requests' contexts end with it.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	s.open, s.spare = NewQuota(int64(s.Connections), "connections"), NewQuota(spareConnections, "spare connections")
	s.spare.revolving, s.fileless = true, NewQuota(int64(s.Fileless), "calls over HTTP/2")
	server := &http.Server{
		Handler:           s.guard(handler),
		ReadHeaderTimeout: 5 * time.Second,
		ReadTimeout:       s.ReadTimeout,
		WriteTimeout:      s.WriteTimeout,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    mostDecoded,
		Protocols:         protocols(),
		HTTP2:             &http2,
		ErrorLog:          slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return s.admit(ctx, conn.(*headerConn))
		},
		ConnState: s.follow,
	}
	failed := make(chan error, 2)
	go func() { failed <- server.Serve(headerListener{listener}) }()
	if s.Secure != nil {
		go func() { failed <- server.Serve(headerListener{s.Secure}) }()
	}
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), shutdownWait)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close() // cuts off the clients that are too slow to finish
	}
	return nil
}

func (s *Server) admit(ctx context.Context, conn *headerConn) context.Context {
	address := parseAddress(conn.RemoteAddr().String())
	l := &link{server: s, conn: conn, source: sourceOf(address), proxy: s.Proxies.trust(address)}
	s.links.Store(conn, l)
	return s.enter(ctx, l)
}

// enter seats a new link, and returns the context of its calls.
func (s *Server) enter(ctx context.Context, l *link) context.Context {
	ctx, l.cancel = context.WithCancelCause(ctx)
	client := Client{l.source, 1, l}
	if l.proxy {
		client.Weight = proxyWeight
	}
	if !s.fitsFileless(l) && s.open.Used() >= s.open.limit {
		s.idle.closeStalest()
	}
	s.seat(l, client)
	return context.WithValue(ctx, linkKey{}, l)
}

func (s *Server) fitsFileless(l *link) bool { return l.stream && s.fileless.Used() < s.fileless.limit }

// seat gives a link a place in a client's share, or else a spare one.
func (s *Server) seat(l *link, client Client) {
	if s.fitsFileless(l) {
		if hold, err := s.fileless.Take(client, 1); err == nil {
			l.hold, l.spare = hold, false
			return
		}
	}
	hold, err := s.open.Take(client, 1)
	if l.spare = err != nil; l.spare {
		hold, _ = s.spare.Take(client, 1) // a revolving quota refuses nobody
	}
	l.hold = hold
}

func (s *Server) follow(conn net.Conn, state http.ConnState) {
	value, _ := s.links.Load(conn) // admit comes before any state
	l := value.(*link)
	s.idle.remove(l)
	switch state {
	case http.StateIdle:
		l.conn.awaitHeader()
		s.idle.add(l)
	case http.StateActive:
		l.conn.inCall.Store(true)
	case http.StateClosed, http.StateHijacked:
		s.links.Delete(conn)
		l.hold.Release()
		l.cancel(nil)
	case http.StateNew:
	}
}

func (s *Server) guard(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		l := r.Context().Value(linkKey{}).(*link)
		l.hold.touch()
		if l.spare {
			w.Header().Set("Connection", "close")
		}
		if r.ProtoMajor == 2 {
			var end func()
			r, end = s.openStream(w, r, l)
			defer end()
			l = r.Context().Value(linkKey{}).(*link)
		}
		if fields, size := measureHeader(r); l.conn.cut.Load() || fields > mostHeaders || size > mostHeaderBytes {
			if r.ProtoMajor == 1 {
				w.Header().Set("Connection", "close")
			}
			status := api.StatusOf[api.CodeTooLarge]
			if size > mostHeaderBytes {
				status = http.StatusRequestHeaderFieldsTooLarge
			}
			api.Refuse(api.CodeTooLarge, "the request's header has over %d fields or %d KiB", mostHeaders, mostHeaderBytes>>10).Send(w, status)
			return
		}
		if !s.pass(w, r, l) {
			return
		}
		if !l.spare || slices.Contains(probes, r.URL.Path) {
			handler.ServeHTTP(w, withoutTrailer(r))
			return
		}
		w.Header().Set("Access-Control-Allow-Origin", "*") // a browser may read this, whatever the call
		refusal := api.Refuse(api.CodeOverloaded, "this server is at its limit of %d connections", s.Connections)
		if s.Refuse == nil {
			refusal.Send(w, http.StatusTooManyRequests)
			return
		}
		s.Refuse(w, r, refusal)
	}
}

// Refusals counts, for each limit, the calls and connections that it has refused or ended.
func (s *Server) Refusals() map[string]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.refusals)
}

func (s *Server) noteRefusal(limit string, source Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusals == nil {
		s.refusals, s.logged = map[string]uint64{}, map[string]time.Time{}
	}
	s.refusals[limit]++
	if time.Since(s.logged[limit]) >= logRefusalsEvery {
		s.logged[limit] = time.Now()
		// Logging can block, and the caller may hold a quota's lock.
		go s.Log.Warn("a client met a limit of the API", "limit", limit, "source", source, "refusals", s.refusals[limit])
	}
}
