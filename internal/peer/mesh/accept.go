package mesh

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/wait"
)

// lobbySize is the most inbound handshakes at once.
const lobbySize = 512

func (m *Mesh) accept() {
	for {
		conn, err := m.config.Listener.Accept()
		if m.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			if err == nil {
				conn.Close()
			}
			return
		}
		if err != nil {
			m.config.Log.Warn("can't accept peer links", "cause", err)
			_ = wait.For(m.ctx, lastRetry)
			continue
		}
		m.lobby.enter(conn)
		m.running.Go(func() {
			defer m.lobby.leave(conn)
			if err := m.open(conn, nil, time.Now()); err != nil {
				m.config.Log.Debug("inbound link not opened", "address", conn.RemoteAddr().String(), "cause", err)
			}
		})
	}
}

// A lobby holds inbound connections whose peers are not yet known. When it is
// full the busiest source loses its oldest, so one host can't fill it for the
// rest. Many hosts could, but this node's own dials never pass through it.
type lobby struct {
	mu      sync.Mutex
	waiting []visitor // oldest first
}

type visitor struct {
	conn   net.Conn
	source intake.Source
}

func (l *lobby) enter(conn net.Conn) {
	source := intake.SourceAt(conn.RemoteAddr().String())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, visitor{conn, source})
	if len(l.waiting) <= lobbySize {
		return
	}
	counts, most := map[intake.Source]int{}, 0
	for _, v := range l.waiting {
		counts[v.source]++
		most = max(most, counts[v.source])
	}
	i := slices.IndexFunc(l.waiting, func(v visitor) bool { return counts[v.source] == most })
	l.waiting[i].conn.Close()
	l.waiting = slices.Delete(l.waiting, i, i+1)
}

func (l *lobby) leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(v visitor) bool { return v.conn == conn })
}
