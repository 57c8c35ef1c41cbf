package intake

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"harbor.example/kestrel/internal/base/must"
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

// servePipes serves calls that read their bodies, and then wait if their path says so. dial sends a request, and never reads.
func servePipes(t *testing.T, connections int) (dial func(request string) net.Conn) {
	listener, served := make(pipes), make(chan error)
	server := &Server{Connections: connections, Log: slog.New(slog.DiscardHandler)}
	handler := func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err == nil && r.URL.Path == "/wait" {
			<-r.Context().Done()
		}
	}
	go func() { served <- server.Serve(t.Context(), listener, http.HandlerFunc(handler)) }()
	t.Cleanup(func() { must.Do(<-served) })
	return func(request string) net.Conn {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		listener <- far
		go func() { _, _ = io.WriteString(near, request) }() // the server may stop reading
		return near
	}
}

func numbered(format string, count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

func TestNoFormOfHeaderHoldsMuchMemory(t *testing.T) {
	const connections = 100
	const get, chunked = "GET / HTTP/1.1\r\nHost: node\r\n", "POST /wait HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n"
	for name, request := range map[string]string{
		"fields that never end":    get + numbered("x%x:\r\n", 2000),
		"a field that never ends":  get + "x: " + strings.Repeat("a", mostDecoded-1000),
		"behind another request":   get + "\r\n" + get + numbered("%x:\n", 800),
		"fields after the body":    chunked + "\r\n0\r\n" + numbered("%x:\n", 800) + "\r\n\r\n",
		"fields that are declared": chunked + "Trailer: " + numbered("%x,", 3000) + "\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dial, before := servePipes(t, connections), liveHeap()
				for range connections {
					conn := dial(request)
					go func() { _, _ = io.Copy(io.Discard, conn) }()
				}
				synctest.Wait()
				if each := (liveHeap() - before) / connections; each > connectionBytes {
					t.Errorf("each connection holds %d bytes for the %d that it sent", each, len(request))
				}
			})
		})
	}
}

func TestOnlyAHeadersOwnLinesCountAgainstIt(t *testing.T) {
	post := func(fields int) string {
		const lines = 5000
		return fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n%s\r\n%s",
			lines, numbered("a-rather-long-name-%d: value\r\n", fields-1), strings.Repeat("\n", lines))
	}
	synctest.Test(t, func(t *testing.T) {
		answers := bufio.NewReader(servePipes(t, 1)(post(1) + post(mostHeaders) + post(mostHeaders) + post(3*mostHeaders)))
		for i, want := range []int{http.StatusOK, http.StatusOK, http.StatusOK, http.StatusRequestEntityTooLarge} {
			answer, err := http.ReadResponse(answers, nil)
			must.Do(err)
			if answer.StatusCode != want {
				t.Errorf("request %d got %s", i, answer.Status)
			}
			answer.Body.Close()
		}
	})
}
