package live

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// bulkBytes and more go by a second link, so that no heartbeat waits behind them.
	bulkBytes = 32 << 10
	// The queues drop what does not fit, and the group sends it again.
	smallQueue, bulkQueue = 1024, 16
	dialTimeout           = time.Second
	redialEvery           = 100 * time.Millisecond
)

// links carries a member's messages.
type links struct {
	passes *passes
	versions
	name, process string
	log           *slog.Logger
	dialer        *dial.Dialer
	receive       func(group.Message)
	forwarded     *handover

	open    context.Context
	stop    context.CancelFunc
	senders sync.WaitGroup
	// routes belongs to the member's goroutine.
	routes map[address]route
}

// An address has the name too, since another member may come to answer at a URL.
type address struct{ name, url string }

type route struct{ small, bulk *lane }

func newLinks(p *passes, cfg *group.Config, receive func(group.Message)) *links {
	l := &links{
		passes: p, versions: versionsOf(cfg), name: cfg.Name, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), dialer: &dial.Dialer{Timeout: dialTimeout},
		process: rand.Text(), receive: receive, routes: map[address]route{},
	}
	l.open, l.stop = context.WithCancel(context.Background())
	l.forwarded = newHandover(l.open)
	return l
}

// DialFrom has a member that listens on one IP address dial from it too, as a firewall would expect. Call it before Run.
func (l *links) DialFrom(listening net.Addr) {
	if tcp, ok := listening.(*net.TCPAddr); ok && !tcp.IP.IsUnspecified() {
		l.dialer.From = &net.TCPAddr{IP: tcp.IP, Zone: tcp.Zone}
	}
}

func (l *links) close() {
	l.stop()
	l.senders.Wait()
}

func (l *links) send(msg group.Message) {
	if msg.URL == "" {
		return
	}
	to := address{msg.To, msg.URL}
	r, open := l.routes[to]
	if !open {
		r.bulk = l.openLane(to, bulkQueue, nil)
		r.small = l.openLane(to, smallQueue, r.bulk)
		l.routes[to] = r
	}
	if msg.Unanswered {
		offer(r.small.doubts, time.Now())
		offer(r.bulk.doubts, time.Now())
	}
	data, frames := codec.Encode(&msg), r.small.frames
	if len(data) >= bulkBytes {
		frames = r.bulk.frames
	}
	offer(frames, append(must.Get(binary.Append(nil, binary.BigEndian, frameHead{l.on(), uint32(len(data))})), data...))
}

func offer[T any](queue chan<- T, item T) {
	select {
	case queue <- item:
	default:
	}
}

func (l *links) readMessages(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(l.open, func() { conn.Close() })()
	for reader := bufio.NewReader(conn); ; {
		var head frameHead
		if binary.Read(reader, binary.BigEndian, &head) != nil || !l.understands(head.Protocol) {
			return
		}
		data, err := io.ReadAll(io.LimitReader(reader, int64(head.Size)))
		var msg group.Message
		if err != nil || codec.Decode(data, &msg) != nil {
			return
		}
		l.receive(msg)
	}
}
