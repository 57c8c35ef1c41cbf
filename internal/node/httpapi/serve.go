package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
)

const (
	readTimeout  = 15 * time.Second
	writeTimeout = 30 * time.Second
	// spareConnections past the limit are told why they are refused. Any more are just closed.
	spareConnections = 256
	shutdownWait     = 2 * time.Second
)

type overLimit struct{}

// Serve answers on listener until ctx ends, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, limits Limits, log *slog.Logger) error {
	limit := int64(limits.withDefaults().Connections)
	var open atomic.Int64
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Context().Value(overLimit{}) == nil {
				handler.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Connection", "close")
			(&call{w: w, r: r}).fail(api.Refuse(api.CodeOverloaded, "this node is at its limit of %d connections", limit))
		}),
		ReadHeaderTimeout: 5 * time.Second,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			count := open.Add(1)
			if count > limit+spareConnections {
				_ = conn.Close()
			}
			if count > limit {
				return context.WithValue(ctx, overLimit{}, true)
			}
			return ctx
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				open.Add(-1)
			}
		},
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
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
