package mesh

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	// dialTimeout is short so that a partition of any length sees a SYN each
	// second, where the kernel alone would back off to a minute.
	dialTimeout = 2 * time.Second
	firstRetry  = 50 * time.Millisecond
	lastRetry   = time.Second
	// fullRetry spares a validator that has said it has no room.
	fullRetry = 5 * time.Second
	// complainAfter keeps the log quiet while a cluster starts.
	complainAfter = 5 * time.Second

	// All dials take turns, so that their cost does not grow with the peers that are down or starting. Redials
	// queue apart, where dead peers hold up no first dial. A peer that comes back dials in without waiting for one.
	firstDialsPerSecond = 200
	redialsPerSecond    = 100
	// dialBurst lets a set of the default size link at once.
	dialBurst = 200
)

// A dialer keeps trying one wanted peer.
type dialer struct {
	address string
	stop    context.CancelFunc
	// boot is the process whose envelope came at heard.
	boot  bootID
	heard time.Time
}

func (m *Mesh) startDialer(peer chain.Key, address string) *dialer {
	ctx, stop := context.WithCancel(m.ctx)
	if address != "" {
		m.running.Go(func() { m.keepLinked(ctx, peer, address) })
	}
	return &dialer{address: address, stop: stop}
}

// AlsoAt gives some peers a second address, in place of the last list. One that Connect gave no address is still not dialled.
func (m *Mesh) AlsoAt(addresses map[chain.Key]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.moved = addresses
}

// nextAddress takes turns between a peer's two, since the word of a move may be old or false.
func (m *Mesh) nextAddress(peer chain.Key, registered, failed string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if moved := m.moved[peer]; moved != "" && moved != failed {
		return moved
	}
	return registered
}

func (m *Mesh) keepLinked(ctx context.Context, peer chain.Key, registered string) {
	retry, lost, complained := firstRetry, time.Now(), false
	turns, failed := m.firstDials, ""
	var dialed *link
	defer func() { m.hangUp(dialed) }()
	for ctx.Err() == nil {
		if l := m.linkTo(peer); l != nil {
			select {
			case <-l.closed:
			case <-ctx.Done():
				return
			}
			// A link that ends at once is a failure too, and must not be retried in a spin.
			if time.Since(l.opened) > lastRetry {
				retry, turns = firstRetry, m.firstDials
			}
			lost, complained = time.Now(), false
			_ = wait.For(ctx, wait.Jitter(retry))
			continue
		}
		// The peer may have dialed in while this node waited for its turn.
		if turns.Wait(ctx) != nil || m.linkTo(peer) != nil {
			continue
		}
		began, gap := time.Now(), wait.Jitter(retry)
		retry, turns = min(2*retry, lastRetry), m.redials
		address := m.nextAddress(peer, registered, failed)
		err := m.dial(ctx, peer, address)
		if err == nil {
			dialed = m.linkTo(peer)
			continue
		}
		failed = address
		if errors.Is(err, errFull) {
			gap = wait.Jitter(fullRetry)
		}
		// By then the peer has given up on a process that this one has only replaced.
		if errors.Is(err, errKeyInUse) && time.Since(lost) > complainAfter {
			m.toldInUse.Store(&began)
		}
		m.noteRelease(err)
		level := slog.LevelDebug
		if !complained && time.Since(lost) > complainAfter && ctx.Err() == nil && m.linkTo(peer) == nil {
			level, complained = slog.LevelWarn, true
		}
		m.config.Log.Log(ctx, level, "can't reach peer; still trying", "peer", peer, "address", address, "cause", err)
		_ = wait.For(ctx, gap-time.Since(began))
	}
}

// hangUp ends a link that this node opened, unless it is still wanted. It would take a guest's place at the peer for good.
func (m *Mesh) hangUp(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l != nil && (m.wanted[l.peer] == nil || m.wanted[l.peer].address == "") {
		m.dropLocked(l, errNoLongerDialed)
	}
}

func (m *Mesh) dial(ctx context.Context, peer chain.Key, address string) error {
	began, sockets := time.Now(), dial.Dialer{Timeout: dialTimeout, From: m.sourceFor(address), Tune: tuneDial}
	conn, err := sockets.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return m.open(conn, &peer, began)
}

// sourceFor returns the listen IP if there is just one, so that a firewall sees one address a node.
func (m *Mesh) sourceFor(address string) *net.TCPAddr {
	from := m.config.DialFrom
	if m.config.Listener != nil {
		from = m.config.Listener.Addr()
	}
	local, ok := from.(*net.TCPAddr)
	if !ok || local.IP == nil || local.IP.IsUnspecified() {
		return nil
	}
	host, _, _ := net.SplitHostPort(address)
	if local.IP.IsLoopback() && !net.ParseIP(host).IsLoopback() {
		return nil // nothing else can be reached from loopback
	}
	return &net.TCPAddr{IP: local.IP, Zone: local.Zone}
}
