package intake

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func from(source Source) Client { return Client{Source: source, Weight: 1} }

func TestSourcesAreAddressesSitesOrWhomAProxyNames(t *testing.T) {
	if SourceAt("[2001:db8:1:2::1]:80") != SourceAt("[2001:db8:1:ffff::9]:81") || SourceAt("[2001:db8:1::1]:80") == SourceAt("[2001:db8:2::1]:80") ||
		SourceAt("[::ffff:192.0.2.1]:80") != SourceAt("192.0.2.1:81") || SourceAt("192.0.2.1:80") == SourceAt("192.0.2.2:80") {
		t.Error("addresses are grouped wrongly")
	}
	proxies := must.Get(ParseProxies([]string{" 10.0.0.0/8", "192.0.2.9"}))
	for _, c := range []struct{ peer, header, want string }{
		{"192.0.2.1", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1", "203.0.113.7, 198.51.100.1", "198.51.100.1"},
		{"10.0.0.1", "203.0.113.7,198.51.100.1:443, 192.0.2.9", "198.51.100.1"},
		{"10.0.0.1", "[2001:db8::1]", "2001:db8::1"},
		{"10.0.0.1", "198.51.100.1, unknown", "10.0.0.1"},
		{"10.0.0.1", "", "10.0.0.1"},
	} {
		if got := proxies.client(parseAddress(c.peer), http.Header{"X-Forwarded-For": {c.header}}); got.String() != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
	if _, err := ParseProxies([]string{"proxy.example"}); err == nil {
		t.Error("a host's name was taken")
	}
}

func TestOneSourceMayHaveAllOfAQuotaUntilOthersWantSome(t *testing.T) {
	b := NewQuota(90, "things")
	grab := func(source Source) {
		for range 200 {
			_, _ = b.Take(from(source), 1)
		}
	}
	for i, source := range []Source{"a", "b", "c"} {
		grab(source)
		grab("a")
		if got := b.shares[source].used; got != int64(90/(i+1)) || b.Used() != 90 {
			t.Fatalf("%s has %d of %d", source, got, b.Used())
		}
	}
}

func TestSourcesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1)
		turns.TryEnter()
		var served []Source
		gone, leave := context.WithCancel(t.Context())
		for _, source := range []Source{"a", "a", "a", "gone", "b", "b"} {
			ctx := map[bool]context.Context{true: gone, false: t.Context()}[source == "gone"]
			go func() {
				if turns.Enter(ctx, from(source)) == nil {
					served = append(served, source)
					turns.Leave()
				}
			}()
			synctest.Wait()
		}
		leave()
		synctest.Wait()
		turns.Leave()
		synctest.Wait()
		if !slices.Equal(served, []Source{"a", "b", "a", "b", "a"}) || turns.Busy() {
			t.Errorf("served %v", served)
		}
	})
}

func TestAHeavierSourceGetsMoreTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, heavy, served := NewTurns(1), Client{Source: "H", Weight: 3}, ""
		turns.TryEnter()
		for _, client := range slices.Concat(slices.Repeat([]Client{from("a")}, 4), slices.Repeat([]Client{heavy}, 7)) {
			go func() {
				must.Do(turns.Enter(t.Context(), client))
				served += string(client.Source)
				turns.Leave()
			}()
			synctest.Wait()
		}
		turns.Leave()
		if synctest.Wait(); served != "aHHHaHHHaHa" {
			t.Errorf("served %s", served)
		}
	})
}

// A relabeller gives each connection the next address, so that one machine can be many sources.
type relabeller struct {
	net.Listener
	addresses chan string
}

type relabelled struct {
	net.Conn
	remote net.Addr
}

func (c relabelled) RemoteAddr() net.Addr { return c.remote }

func (l relabeller) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return relabelled{conn, &net.TCPAddr{IP: net.ParseIP(<-l.addresses)}}, nil
}

func TestSilentConnectionsShutOutNeitherOthersNorProbes(t *testing.T) {
	listener := relabeller{must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan string)}
	server := &Server{Connections: 8, Log: slog.New(slog.DiscardHandler)}
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		served <- server.Serve(ctx, listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}()
	dial := func(address string) net.Conn {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		listener.addresses <- address
		return conn
	}
	var idle []net.Conn
	for range 8 + spareConnections + 20 {
		idle = append(idle, dial("192.0.2.1"))
	}
	for _, c := range []struct{ address, path, want string }{
		{"192.0.2.1", "/v1/status", "429"}, {"192.0.2.1", "/healthz", "200"}, {"192.0.2.1", "/metrics", "200"}, {"192.0.2.2", "/v1/status", "200"},
	} {
		conn := dial(c.address)
		must.Get(io.WriteString(conn, "GET "+c.path+" HTTP/1.0\r\n\r\n"))
		if got := string(must.Get(io.ReadAll(conn))); !strings.HasPrefix(got, "HTTP/1.0 "+c.want) {
			t.Errorf("%+v got %q", c, got)
		}
		conn.Close()
	}
	if got := server.Refusals()["connections"]; got != spareConnections+20+4 {
		t.Errorf("%d refusals were counted", got)
	}
	for _, conn := range idle {
		conn.Close()
	}
	stop()
	must.Do(<-served)
}

func TestIdleConnectionsGiveWayStalestFirstAndBusyOnesStay(t *testing.T) {
	listener := relabeller{must.Get(Listen("tcp", "127.0.0.1:0")), make(chan string)}
	server := &Server{Connections: 4, Log: slog.New(slog.DiscardHandler)}
	ctx, stop := context.WithCancel(t.Context())
	served, entered, release := make(chan error), make(chan bool), make(chan bool)
	go func() {
		served <- server.Serve(ctx, listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/wait" {
				entered <- true
				<-release
			}
		}))
	}()
	ask := func(wallet int, path string) *bufio.Reader {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		listener.addresses <- fmt.Sprint("192.0.2.", wallet)
		must.Get(io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n"))
		return bufio.NewReader(conn)
	}
	wantOK := func(from *bufio.Reader) {
		t.Helper()
		if line, _ := from.ReadString('\n'); !strings.Contains(line, "200") {
			t.Fatalf("got %q", line)
		}
	}
	idle := func() int {
		server.idle.mu.Lock()
		defer server.idle.mu.Unlock()
		return server.idle.links.Len()
	}
	busy := ask(0, "/wait")
	<-entered
	var wallets []*bufio.Reader
	for i := range 20 {
		wallets = append(wallets, ask(1+i, "/"))
		wantOK(wallets[i])
		for idle() < min(i+1, 3) {
			time.Sleep(time.Millisecond)
		}
		if i >= 3 {
			_, _ = io.ReadAll(wallets[i-3]) // it returns only because the stalest was closed
		}
	}
	close(release)
	wantOK(busy)
	if got := server.Refusals(); len(got) > 0 {
		t.Errorf("counted %v", got)
	}
	stop()
	must.Do(<-served)
}

func TestConnectionsLeaveFilesForTheNode(t *testing.T) {
	for files, want := range map[uint64]int{1024: 512, 20_000: 15_904, 65_536: 60_000, math.MaxUint64: 60_000} {
		if got := affordable(60_000, files, 8<<30); got != want {
			t.Errorf("with %d files: %d connections, want %d", files, got, want)
		}
	}
}

func TestConnectionsLeaveMemoryForTheNode(t *testing.T) {
	for memory, want := range map[uint64]int{1 << 30: 8192, 2 << 30: 16_384, 8 << 30: 60_000} {
		if got := affordable(60_000, math.MaxUint64, memory); got != want {
			t.Errorf("with %d bytes: %d connections, want %d", memory, got, want)
		}
	}
}

func TestAContainerLowersTheMemoryOnlyIfItHasALimit(t *testing.T) {
	limit := func(bytes uint64, err error) func() (uint64, error) {
		return func() (uint64, error) { return bytes, err }
	}
	machine := limit(8<<30, nil)
	small, large, unset := leastMemory(machine, limit(1<<30, nil)), leastMemory(machine, limit(16<<30, nil)), leastMemory(machine, limit(0, io.EOF))
	if small != 1<<30 || large != 8<<30 || unset != 8<<30 {
		t.Errorf("of 8 GiB, a container of 1 GiB has %d bytes, one of 16 GiB %d, and one with no limit %d", small, large, unset)
	}
}

func TestAQuotaIsSharedByWeight(t *testing.T) {
	q := NewQuota(70, "things")
	for i := range 70 {
		must.Get(q.Take(from(Source(rune('a'+i))), 1))
	}
	if _, err := q.Take(from("light"), 10); err == nil {
		t.Error("a source took ten times what its equals have")
	}
	if _, err := q.Take(Client{Source: "heavy", Weight: 100}, 10); err != nil || q.Used() != 70 {
		t.Errorf("a heavy source got %v, with %d used", err, q.Used())
	}
}

func TestARequestWithVeryManyHeadersIsNotHeld(t *testing.T) {
	for fields, want := range map[int]int{mostHeaders: http.StatusNotFound, mostHeaders + 1: http.StatusRequestEntityTooLarge} {
		ctx := context.WithValue(t.Context(), linkKey{}, &link{conn: &headerConn{}, hold: &Hold{quota: NewQuota(1, "connections")}})
		request, got := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), httptest.NewRecorder()
		for i := range fields {
			request.Header.Set(fmt.Sprint("x", i), "")
		}
		if new(Server).guard(http.NotFoundHandler())(got, request); got.Code != want {
			t.Errorf("%d fields got %d", fields, got.Code)
		}
	}
}
