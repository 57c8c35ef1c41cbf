package mesh

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
)

// crossingWindow is how long after a link opens another from the same process
// is taken for the other half of a simultaneous dial. A later one shows that
// the peer has given up on the first.
const crossingWindow = 2 * time.Second

var (
	errDuplicate      = errors.New("already linked")
	errFull           = errors.New("no room for another guest")
	errUnwanted       = errors.New("no longer wanted, and no room for another guest")
	errNoLongerDialed = errors.New("no longer needed")
	errDisplaced      = errors.New("its address had the most guests, and another needed room")
	errReplaced       = errors.New("the peer opened a new link")
)

// Connect names the peers to keep links to, in place of the last list. Of two
// addresses for one key the later counts. A peer with none must dial in.
func (m *Mesh) Connect(peers []chain.Validator) {
	addresses := make(map[chain.Key]string, len(peers))
	for _, p := range peers {
		addresses[p.Key] = p.Address
	}
	delete(addresses, m.own.Load().key)

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	var released []*link
	for key, d := range m.wanted {
		address, still := addresses[key]
		if still && address == d.address {
			continue
		}
		d.stop()
		delete(m.wanted, key)
		if l := m.links[key]; l != nil && !still {
			released = append(released, l)
		}
	}
	for key, address := range addresses {
		if m.wanted[key] == nil {
			m.wanted[key] = m.startDialer(key, address)
		}
	}
	for _, l := range released[:min(len(released), max(m.guests()-m.config.Guests, 0))] {
		m.dropLocked(l, errUnwanted)
	}
	if m.config.Listener != nil {
		m.accepting.Do(func() { m.running.Go(m.accept) })
	}
}

// guests counts the links to peers that are not wanted. The caller holds m.mu.
func (m *Mesh) guests() (n int) {
	for key := range m.links {
		if m.wanted[key] == nil {
			n++
		}
	}
	return n
}

// roomFor reports whether a link fits the guest limit, and which guest must go if any. A source that
// has fewer guests takes the place of the newest from the source that has most. The caller holds m.mu.
func (m *Mesh) roomFor(l *link) (displaced *link, fits bool) {
	if m.wanted[l.peer] != nil || m.links[l.peer] != nil || m.guests() < m.config.Guests {
		return nil, true
	}
	bySource := map[intake.Source][]*link{}
	for key, guest := range m.links {
		if m.wanted[key] == nil {
			bySource[guest.source()] = append(bySource[guest.source()], guest)
		}
	}
	most := len(bySource[l.source()]) + 1
	for _, guests := range bySource {
		if len(guests) > most {
			most, displaced = len(guests), slices.MaxFunc(guests, func(a, b *link) int { return a.opened.Compare(b.opened) })
		}
	}
	return displaced, displaced != nil
}

func (l *link) source() intake.Source { return intake.SourceAt(l.conn.RemoteAddr().String()) }

// install makes l the link to its peer. Only the end with the lower key may
// refuse a duplicate, so the two ends never each keep a different connection.
func (m *Mesh) install(l *link, began time.Time) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.ctx.Err(); err != nil {
		return err
	}
	if l.own != m.own.Load() {
		return errTookOver
	}
	if !l.succeeds && m.runningAs(l.peer).excludes(l.boot) {
		return errSecondProcess
	}
	displaced, fits := m.roomFor(l)
	if !fits {
		m.counters.refused.Add(1)
		return errFull
	}
	if displaced != nil {
		m.counters.refused.Add(1)
		m.dropLocked(displaced, errDisplaced)
	}
	if old := m.links[l.peer]; old != nil {
		if m.decides(l.peer) && old.boot == l.boot && (l.hasLink || began.Sub(old.opened) < crossingWindow) {
			return errDuplicate
		}
		m.dropLocked(old, errReplaced)
	}
	l.opened = time.Now()
	m.links[l.peer] = l
	m.counters.opened.Add(1)
	m.inbox.announce(l, Up)
	return nil
}

func (m *Mesh) decides(peer chain.Key) bool { return m.own.Load().key.Compare(peer) < 0 }

// drop ends a link, unless that has been done.
func (m *Mesh) drop(l *link, why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropLocked(l, why)
}

func (m *Mesh) dropLocked(l *link, why error) {
	if m.links[l.peer] != l {
		return
	}
	level := slog.LevelDebug
	if errors.Is(why, errMalformed) {
		m.counters.malformed.Add(1)
		level = slog.LevelWarn
	} else if m.wanted[l.peer] != nil {
		level = slog.LevelInfo
	}
	m.unlink(l)
	// Logging can block, and the caller holds the lock that Send needs.
	m.running.Go(func() {
		m.config.Log.Log(m.ctx, level, "peer link dropped", "peer", l.peer, "address", l.conn.RemoteAddr().String(), "cause", why)
	})
}

func (m *Mesh) unlink(l *link) {
	delete(m.links, l.peer)
	m.inbox.announce(l, Down)
	close(l.closed)
	// Closing the TLS layer would first try to write to a peer that may be gone.
	l.conn.NetConn().Close()
}

func (m *Mesh) linkTo(peer chain.Key) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.links[peer]
}
