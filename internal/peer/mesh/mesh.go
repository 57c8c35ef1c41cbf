// Package mesh owns the links between nodes: one TLS connection a pair, with each
// end known by its Ed25519 key. It dials, admits, frames and queues, and it may
// lose messages. What they mean is the replica's business.
package mesh

import (
	"cmp"
	"context"
	"crypto"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

// Config is what a mesh is built from.
type Config struct {
	// Key is Ed25519. It signs only in handshakes, and may wait for another process.
	Key crypto.Signer
	// Displaces says that a signer has moved Key here from another process, whose links must give way.
	Displaces bool
	ChainID   chain.Hash
	// MaxBatch is the most entries of a batch at genesis, which sets the largest message until AllowBatches does.
	MaxBatch int
	// Listener is TCP, or nil for a node that only dials. The mesh closes it.
	Listener net.Listener
	// Guests is the most links to keep with peers that Connect did not name.
	Guests int
	// DialFrom stands in for the listener's address when there is none. It may be nil.
	DialFrom net.Addr
	// Congestion names the TCP algorithm to ask Linux for, or is empty for the system's.
	Congestion string
	Log        *slog.Logger

	// protocol lets a test stand in for another build.
	protocol release.Protocol
}

// A Mesh is one node's links. Its methods are safe for concurrent use, and only Close blocks.
type Mesh struct {
	config     Config
	own        atomic.Pointer[identity]
	boot       bootID
	maxMessage atomic.Int64

	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	accepting sync.Once

	inbox            inbox
	lobby            lobby
	bulkQueued       atomic.Int64
	counters         counters
	toldInUse        atomic.Pointer[time.Time]
	toldOtherRelease atomic.Pointer[time.Time]

	firstDials, redials *rate.Limiter

	mu     sync.Mutex
	links  map[chain.Key]*link
	wanted map[chain.Key]*dialer
	// moved has the second address of each peer that has one.
	moved map[chain.Key]string
	// holding says that writers are not woken until Release. held has the links that wait for that.
	holding bool
	held    []*link
	// required is the version of the protocol that is on.
	required release.Protocol
}

// Start returns a mesh with no links. It admits nobody until the first Connect,
// since it could not tell validators from guests.
func Start(config Config) (*Mesh, error) {
	config.protocol = cmp.Or(config.protocol, release.Newest())
	m := &Mesh{
		config:     config,
		inbox:      inbox{ready: make(chan struct{}, 1)},
		firstDials: rate.NewLimiter(firstDialsPerSecond, dialBurst), redials: rate.NewLimiter(redialsPerSecond, dialBurst),
		links: map[chain.Key]*link{}, wanted: map[chain.Key]*dialer{},
	}
	if err := m.assume(config.Key, config.Displaces); err != nil {
		return nil, err
	}
	m.AllowBatches(config.MaxBatch)
	m.boot = bootID(rand.Uint64() | 1) // zero is no process
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.running.Go(m.watch)
	return m, nil
}

// Close ends every link and waits for the mesh's goroutines.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	for _, l := range m.links {
		m.unlink(l)
	}
	m.mu.Unlock()
	if m.config.Listener != nil {
		m.config.Listener.Close()
	}
	m.running.Wait()
}

// Send queues a message for one peer. It is lost if there is no link or the queue is full.
func (m *Mesh) Send(to chain.Key, message *wire.Message) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.links[to]; l != nil {
		l.send(message, newParcel(message))
	}
}

// SendAll queues a message for those of some peers that are linked. It is encoded once.
func (m *Mesh) SendAll(to []chain.Key, message *wire.Message) {
	p := newParcel(message)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range to {
		if l := m.links[key]; l != nil {
			l.send(message, p)
		}
	}
}

// Broadcast queues a message for every linked peer, guests too. It is encoded once.
func (m *Mesh) Broadcast(message *wire.Message) {
	p := newParcel(message)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.links {
		l.send(message, p)
	}
}

// Hold keeps back what is sent until Release, so that all of it for one peer can share a write and a packet.
func (m *Mesh) Hold() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.holding = true
}

// Release sends what was held.
func (m *Mesh) Release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.held {
		l.held = false
		signal(l.outbox.filled)
	}
	clear(m.held)
	m.holding, m.held = false, m.held[:0]
}

// wakeWriter has a link write what it has queued, now or at Release. The caller holds m.mu.
func (m *Mesh) wakeWriter(l *link) {
	switch {
	case !m.holding:
		signal(l.outbox.filled)
	case !l.held:
		l.held, m.held = true, append(m.held, l)
	}
}

type counters struct {
	bytesSent, bytesReceived, sent, received, overflowed, malformed, opened, refused atomic.Uint64
}

// Stats counts links now, and traffic since Start.
type Stats struct {
	// Wanted leaves out a peer that has neither an address nor a link, since it may be hidden and never come.
	Wanted, Links, Guests int
	// The bytes are those of the sockets, so they include TLS but not TCP.
	BytesSent, BytesReceived       uint64
	MessagesSent, MessagesReceived uint64
	// Overflowed messages were lost to a full queue. Malformed ones each ended a link.
	Overflowed, Malformed      uint64
	LinksOpened, GuestsRefused uint64
}

// Stats returns the mesh's counts.
func (m *Mesh) Stats() Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	c, wanted := &m.counters, 0
	for key, d := range m.wanted {
		if d.address != "" || m.links[key] != nil {
			wanted++
		}
	}
	return Stats{
		Wanted: wanted, Links: len(m.links), Guests: m.guests(),
		BytesSent: c.bytesSent.Load(), BytesReceived: c.bytesReceived.Load(),
		MessagesSent: c.sent.Load(), MessagesReceived: c.received.Load(),
		Overflowed: c.overflowed.Load(), Malformed: c.malformed.Load(),
		LinksOpened: c.opened.Load(), GuestsRefused: c.refused.Load(),
	}
}

// A meteredConn counts the bytes that cross a socket.
type meteredConn struct {
	net.Conn
	counters *counters
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.counters.bytesReceived.Add(uint64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.counters.bytesSent.Add(uint64(n))
	return n, err
}
