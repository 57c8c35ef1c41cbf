package intake

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// pipes is a listener in memory, so that no timeout depends on the machine's speed.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	conn, open := <-p
	if !open {
		return nil, net.ErrClosed
	}
	return relabelled{conn, p.Addr()}, nil
}

func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP("192.0.2.1")} }

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A request with this many fields is refused, but only once they end.
func TestOpenHeadersThatNeverEndAreHeldUncharged(t *testing.T) {
	const connections, fields, tolerable = 100, 20 * mostHeaders, 64 << 10
	request := []byte("POST / HTTP/1.1\r\nHost: node\r\n")
	for i := range fields {
		request = fmt.Appendf(request, "x%x:\r\n", i)
	}
	synctest.Test(t, func(t *testing.T) {
		listener, served := make(pipes), make(chan error)
		server := &Server{Connections: connections, Log: slog.New(slog.DiscardHandler)}
		ctx, stop := context.WithCancel(t.Context())
		go func() { served <- server.Serve(ctx, listener, http.NotFoundHandler()) }()

		before := liveHeap()
		for range connections {
			near, far := net.Pipe()
			defer near.Close()
			listener <- far
			_, _ = near.Write(request) // a server that refused it would close the pipe
		}
		synctest.Wait()
		var wrong error
		if each := (liveHeap() - before) / connections; each > tolerable && len(server.Refusals()) == 0 {
			wrong = fmt.Errorf("each of one source's %d connections holds %d bytes for the %d that it sent", connections, each, len(request))
		}
		openbug.Expect(t, wrong)
		stop()
		must.Do(<-served)
	})
}
