package proxy

import (
	"context"
	"net"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

const (
	// A slow line takes a few packets from each of its links in turn, and leaves the rest with their senders.
	pacedBytes = 8 << 10
	// pacedBuffered is two of loopback's packets, below which TCP stalls.
	pacedBuffered = 128 << 10
	// lineSlack lets a line make up for timers that fire late.
	lineSlack = 5 * time.Millisecond
)

// A line is what all of one node's links share. The network's lock guards it.
type line struct {
	// perByte is zero for a line with no limit.
	perByte float64
	// sending and receiving are when each direction is next free.
	sending, receiving time.Time
}

// Throttle limits what a node sends, and what it receives, to so many bits a second.
func (n *Network) Throttle(node int, bitsPerSecond float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lines[node].perByte = 8 * float64(time.Second) / bitsPerSecond
}

// readPaced reads what the lines at both ends have had the time for. It returns 0 at the end of the stream.
func (n *Network) readPaced(ctx context.Context, link Link, from net.Conn, buf []byte) int {
	n.mu.Lock()
	out, in := &n.lines[link.From], &n.lines[link.To]
	paced := out.perByte > 0 || in.perByte > 0
	n.mu.Unlock()
	if paced {
		_ = from.(*net.TCPConn).SetReadBuffer(pacedBuffered) // it fails only once closed, which the read finds out
		buf = buf[:pacedBytes]
	}
	size, _ := from.Read(buf) // TCP returns data or an error, never both
	if paced {
		_ = wait.For(ctx, max(n.reserve(&out.sending, &out.perByte, size), n.reserve(&in.receiving, &in.perByte, size)))
	}
	return size
}

// reserve returns how long it is until a direction has carried some more bytes.
func (n *Network) reserve(free *time.Time, perByte *float64, size int) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if earliest := time.Now().Add(-lineSlack); free.Before(earliest) {
		*free = earliest
	}
	*free = free.Add(time.Duration(*perByte * float64(size)))
	return time.Until(*free)
}
