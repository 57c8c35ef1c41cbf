package live

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/internal/base/wait"
)

// probation is how long a new connection has to bring an echo.
const probation = 2 * time.Second

// A lane takes frames to one member, over one connection after another.
type lane struct {
	*links
	to     address
	frames chan []byte
	// doubts has a time at which the member's echo was missing.
	doubts chan time.Time
	// bulk is set on the small lane, which carries the echoes. Its new link ends all doubt, though the bulk lane's may have
	// died with the old one while on probation. So it tells that lane by replaced.
	bulk     *lane
	replaced chan struct{}

	opened   time.Time
	complain rate.Sometimes
}

func (l *links) openLane(to address, queue int, bulk *lane) *lane {
	way := &lane{
		links: l, to: to, frames: make(chan []byte, queue), doubts: make(chan time.Time, 1),
		opened: time.Now(), complain: rate.Sometimes{Interval: time.Minute},
		replaced: make(chan struct{}, 1), bulk: bulk,
	}
	l.senders.Go(way.keepSending)
	return way
}

// keepSending dials only when there is something to send, so a member that has left is let be.
func (l *lane) keepSending() {
	for {
		select {
		case <-l.open.Done():
			return
		case first := <-l.frames:
			for conn := l.dial(l.open); conn != nil; first = nil {
				conn = l.use(conn, first)
			}
		}
		_ = wait.For(l.open, redialEvery)
		for len(l.frames) > 0 {
			select { // a writer that is on its way out may take one too
			case <-l.frames:
			default:
			}
		}
	}
}

// dial returns nil if it fails.
func (l *lane) dial(ctx context.Context) net.Conn {
	conn, err := l.connect(ctx, l.to, messagesProtocol, false)
	// The first failures are those of any start, when the others are not up yet.
	if err != nil && time.Since(l.opened) > handshakeTimeout && ctx.Err() == nil {
		l.complain.Do(func() { l.log.Warn("can't reach another member", "url", l.to.url, "error", err) })
	}
	return conn
}

// use writes to a connection until that fails, or until it has a successor, which it returns. A write shows nothing,
// since the kernel resends ever more rarely. The successor is made first, so a link that is only slow loses no frame.
func (l *lane) use(conn net.Conn, first []byte) net.Conn {
	inUse, retire := context.WithCancel(l.open)
	defer retire()
	l.senders.Go(func() {
		defer conn.Close()
		defer retire()
		l.write(inUse, conn, first)
	})
	for began := time.Now(); ; {
		select {
		case <-inUse.Done():
			return nil
		case doubted := <-l.doubts:
			if doubted.Sub(began) < probation {
				continue
			}
		case <-l.replaced:
		}
		if next := l.dial(inUse); next != nil {
			if l.bulk != nil {
				offer(l.bulk.replaced, struct{}{})
			}
			return next
		}
	}
}

func (l *lane) write(inUse context.Context, conn net.Conn, frame []byte) {
	defer context.AfterFunc(l.open, func() { conn.Close() })()
	for {
		if _, err := conn.Write(frame); err != nil || inUse.Err() != nil {
			return
		}
		select {
		case frame = <-l.frames:
		case <-inUse.Done():
			return
		}
	}
}
