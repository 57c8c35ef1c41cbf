package mesh

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/wait"
)

// Silence is counted in ticks and not by the clock, so that a process waking
// from a pause does not blame its peers.
const (
	tick        = 500 * time.Millisecond
	pingTicks   = 4
	silentTicks = 10
	stuckTicks  = 40
	// Most links of a large set are idle, since votes go by way of collectors, so they are pinged less often.
	// Patience comes at a smaller size, because the two ends may know different sets.
	largeSet, patientSet = 256, 192
	largeSetSlowdown     = 6
)

// All guests together may have guestMessages of the longest messages unfinished. Where that
// would pass guestBytes they get no more, except that one message always fits.
const (
	guestMessages = 3
	guestBytes    = 48 << 20
)

var (
	errHungUp   = errors.New("the peer closed it")
	errSilent   = errors.New("the peer has been silent for too long")
	errStuck    = errors.New("the peer has read nothing for 20 s")
	errHoarding = errors.New("guests have too much in unfinished messages, and this one has most")
)

// A link is an open connection to a known peer, with a goroutine for each direction.
type link struct {
	mesh   *Mesh
	conn   *tls.Conn
	socket *joiningConn
	peer   chain.Key
	boot   bootID
	// hasLink says that the peer still heard this process by another link, when it said hello.
	hasLink bool
	// own is this end. succeeds is as in an identity, of the other end.
	own      *identity
	succeeds bool
	opened   time.Time
	closed   chan struct{}
	// protocol is the latest version that both ends speak.
	protocol release.Protocol

	outbox outbox
	share  share
	// held says that it is among the mesh's held links. The mesh's lock guards it.
	held bool

	ticksUnheard, ticksUnwritten atomic.Int32
	// unfinished is the bytes that have arrived of messages that have not ended.
	unfinished atomic.Int64
	// paused means that this node has stopped reading, so silence proves nothing.
	paused atomic.Bool
}

func newLink(m *Mesh, conn *tls.Conn, socket *joiningConn, peer chain.Key) *link {
	return &link{mesh: m, conn: conn, socket: socket, peer: peer, closed: make(chan struct{}), protocol: m.agreedOn(conn),
		outbox: outbox{filled: make(chan struct{}, 1)}, share: share{drained: make(chan struct{}, 1)}}
}

// watch does every link's timing on one timer, which keeps deadlines off the path of a message.
func (m *Mesh) watch() {
	for wait.For(m.ctx, tick) == nil {
		m.mu.Lock()
		pingAfter, dropAfter := int32(pingTicks), int32(silentTicks)
		if len(m.wanted) >= largeSet {
			pingAfter *= largeSetSlowdown
		}
		if len(m.wanted) >= patientSet {
			dropAfter *= largeSetSlowdown
		}
		for _, l := range m.links {
			switch unwritten := l.ticksUnwritten.Add(1); {
			case !l.paused.Load() && l.ticksUnheard.Add(1) > dropAfter:
				m.dropLocked(l, errSilent)
			case unwritten > stuckTicks:
				m.dropLocked(l, errStuck)
			case unwritten >= pingAfter && unwritten%pingTicks == 0:
				l.enqueue(ping)
			}
		}
		m.evictHoarders()
		m.mu.Unlock()
	}
}

// evictHoarders bounds the memory that guests hold by never ending their
// messages. Those that hold most go first. The caller holds m.mu.
func (m *Mesh) evictHoarders() {
	for {
		var hoarder *link
		var total, most int64
		for key, l := range m.links {
			if held := l.unfinished.Load(); held > 0 && m.wanted[key] == nil {
				total += held
				if held > most {
					hoarder, most = l, held
				}
			}
		}
		if longest := int64(m.longest()); total <= max(longest, min(guestMessages*longest, guestBytes)) {
			return
		}
		m.dropLocked(hoarder, errHoarding)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
