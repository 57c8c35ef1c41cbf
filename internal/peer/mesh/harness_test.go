package mesh

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

// patience only bounds a test that is failing.
const patience = 30 * time.Second

type testNode struct {
	*Mesh
	t       *testing.T
	logged  *logBuffer
	pending []Event
	arrived int
}

type logBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBuffer) has(text string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Contains(b.text.String(), text)
}

func listen(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// orderedKeys returns keys in rising order, so that a test can choose which end decides.
func orderedKeys() (low, high *keys.Private) {
	low, high = keys.Generate(), keys.Generate()
	if low.Public().Compare(high.Public()) > 0 {
		return high, low
	}
	return low, high
}

// eitherOrder runs a test with a's key below b's, and above it.
func eitherOrder(t *testing.T, test func(t *testing.T, a, b *keys.Private)) {
	t.Parallel()
	low, high := orderedKeys()
	t.Run("a decides", func(t *testing.T) { t.Parallel(); test(t, low, high) })
	t.Run("b decides", func(t *testing.T) { t.Parallel(); test(t, high, low) })
}

func startNode(t *testing.T, key *keys.Private, change ...func(*Config)) *testNode {
	n := &testNode{t: t, logged: &logBuffer{}}
	config := Config{Key: Identity(key), ChainID: chain.Hash{1}, MaxBatch: 100_000, Guests: 4, Listener: listen(t, "127.0.0.1:0"),
		Log: slog.New(slog.NewTextHandler(n.logged, &slog.HandlerOptions{Level: slog.LevelDebug}))}
	for _, f := range change {
		f(&config)
	}
	var err error
	if n.Mesh, err = Start(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func guests(limit int) func(*Config) { return func(c *Config) { c.Guests = limit } }

func (n *testNode) address() string { return n.config.Listener.Addr().String() }

func (n *testNode) want(peers ...*testNode) {
	var list []chain.Validator
	for _, p := range peers {
		list = append(list, chain.Validator{Key: p.key(), Address: p.address()})
	}
	n.Connect(list)
}

func (n *testNode) next() Event {
	n.t.Helper()
	for timeout := time.After(patience); len(n.pending) == 0; {
		select {
		case <-n.Ready():
			n.Drain(func(e Event) {
				if n.arrived += e.Bytes; e.Kind != Arriving {
					n.pending = append(n.pending, e)
				}
			})
		case <-timeout:
			n.t.Fatal("no event")
		}
	}
	e := n.pending[0]
	n.pending = n.pending[1:]
	return e
}

func (n *testNode) expect(kind Kind, peer *testNode) *wire.Message {
	n.t.Helper()
	e := n.next()
	if e.Kind != kind || e.Peer != peer.key() {
		n.t.Fatalf("got event %d from %s, want %d from %s", e.Kind, e.Peer, kind, peer.key())
	}
	return e.Message
}

func (n *testNode) expectLog(text string) {
	n.t.Helper()
	eventually(n.t, "a log line with "+text, func() bool { return n.logged.has(text) })
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw " + what)
		}
	}
}

func linkedPair(t *testing.T) (a, b *testNode) {
	a, b = startNode(t, keys.Generate()), startNode(t, keys.Generate())
	a.want(b)
	b.want(a)
	a.expect(Up, b)
	b.expect(Up, a)
	return a, b
}

func numbered(n int) *wire.Message {
	return &wire.Message{Status: &wire.Status{Height: chain.Height(n)}}
}

func bulky(size int) *wire.Message {
	return &wire.Message{Batch: &chain.Batch{Body: bytes.Repeat([]byte("0123456"), size/7)}}
}

// exchange proves that a link works both ways, and that nothing else has happened to it.
func exchange(a, b *testNode) {
	a.t.Helper()
	a.Send(b.key(), numbered(1))
	b.expect(Received, a)
	b.Send(a.key(), numbered(2))
	a.expect(Received, b)
}

// A cable forwards connections. Once cut, it swallows bytes and closes, as a partition does.
type cable struct {
	net.Listener
	cuts atomic.Int64 // odd while cut
}

func newCable(t *testing.T, to string) *cable {
	c := &cable{Listener: listen(t, "127.0.0.1:0")}
	go func() {
		for near, err := c.Accept(); err == nil; near, err = c.Accept() {
			era := c.cuts.Load()
			far, err := net.Dial("tcp", to)
			if err != nil || era%2 == 1 {
				near.Close()
			}
			if err == nil {
				go c.pump(era, near, far)
				go c.pump(era, far, near)
			}
		}
	}()
	return c
}

func (c *cable) pump(era int64, from, to net.Conn) {
	defer from.Close()
	buffer := make([]byte, 4096)
	for {
		n, err := from.Read(buffer)
		if c.cuts.Load() != era {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		if _, failure := to.Write(buffer[:n]); err != nil || failure != nil {
			to.Close()
			return
		}
	}
}

func (n *testNode) wantThrough(c *cable, peer *testNode) {
	n.Connect([]chain.Validator{{Key: peer.key(), Address: c.Addr().String()}})
}

func (m *Mesh) key() chain.Key { return m.own.Load().key }
