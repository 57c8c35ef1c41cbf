package live

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wait"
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
	name      string
	log       *slog.Logger
	dialer    *dial.Dialer
	receive   func(group.Message)
	forwarded *handover

	open    context.Context
	stop    context.CancelFunc
	senders sync.WaitGroup
	// lanes belongs to the member's goroutine.
	lanes map[lane]chan []byte
}

type lane struct {
	url  string
	bulk bool
}

func newLinks(p *passes, cfg *group.Config, receive func(group.Message)) *links {
	l := &links{
		passes: p, versions: versionsOf(cfg), name: cfg.Name, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), dialer: &dial.Dialer{Timeout: dialTimeout},
		receive: receive, lanes: map[lane]chan []byte{},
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
	data := codec.Encode(&msg)
	to := lane{msg.URL, len(data) >= bulkBytes}
	frames := l.lanes[to]
	if frames == nil {
		size := smallQueue
		if to.bulk {
			size = bulkQueue
		}
		frames = make(chan []byte, size)
		l.lanes[to] = frames
		l.senders.Go(func() { l.keepSending(to.url, frames) })
	}
	select {
	case frames <- append(must.Get(binary.Append(nil, binary.BigEndian, frameHead{l.on(), uint32(len(data))})), data...):
	default:
	}
}

// keepSending dials only when there is something to send, so a member that has left is let be.
func (l *links) keepSending(url string, frames chan []byte) {
	// The first failures are those of any start, when the others are not up yet.
	began, complain := time.Now(), rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case <-l.open.Done():
			return
		case first := <-frames:
			if conn, _, err := l.connect(l.open, url, messagesProtocol); err == nil {
				l.writeMessages(conn, first, frames)
			} else if time.Since(began) > handshakeTimeout && l.open.Err() == nil {
				complain.Do(func() { l.log.Warn("can't reach another member", "url", url, "error", err) })
			}
		}
		_ = wait.For(l.open, redialEvery)
		for len(frames) > 0 {
			<-frames
		}
	}
}

func (l *links) writeMessages(conn net.Conn, frame []byte, frames chan []byte) {
	defer conn.Close()
	defer context.AfterFunc(l.open, func() { conn.Close() })()
	for {
		if _, err := conn.Write(frame); err != nil {
			return
		}
		select {
		case frame = <-frames:
		case <-l.open.Done():
			return
		}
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
