// Package proxy owns network faults between local processes. Each node is
// reached through a TCP proxy, which tells the caller by its source address and
// can hold up or delay either direction of a link, or slow a node's line.
package proxy

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	chunkBytes = 64 << 10
	// maxChunks bounds what is in flight one way. Past it the sender feels backpressure.
	maxChunks = 256
)

// A Link is one direction between two nodes, named by their indexes.
type Link struct{ From, To int }

// A Condition is what is wrong with a link.
type Condition struct {
	// Cut holds everything back, even a close. As with TCP across a real
	// partition, it all arrives after the heal unless an end has given up.
	Cut   bool
	Delay time.Duration
}

// A Route is how one node is reached.
type Route struct {
	// Listen is the address that the node advertises. The node dials from the same IP.
	Listen netip.AddrPort
	// Target is where the node really listens. One with none only dials, and gets no proxy.
	Target netip.AddrPort
}

// A Network is the proxies of one cluster.
type Network struct {
	nodeAt map[netip.Addr]int
	lines  []line
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	mu         sync.Mutex
	conditions map[Link]Condition
	changed    chan struct{} // closed and replaced at every change
}

// Listen starts a proxy for each node.
func Listen(routes []Route) (*Network, error) {
	n := &Network{nodeAt: map[netip.Addr]int{}, lines: make([]line, len(routes)), conditions: map[Link]Condition{}, changed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	for i, route := range routes {
		n.nodeAt[route.Listen.Addr()] = i
	}
	for i, route := range routes {
		if !route.Target.IsValid() {
			continue
		}
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(route.Listen))
		if err != nil {
			n.Close()
			return nil, err
		}
		n.wg.Go(func() { <-n.ctx.Done(); listener.Close() })
		n.wg.Go(func() { n.accept(listener, i, route.Target) })
	}
	return n, nil
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.wg.Wait()
}

// Change edits the conditions of all links at one instant.
func (n *Network) Change(edit func(map[Link]Condition)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit(n.conditions)
	close(n.changed)
	n.changed = make(chan struct{})
}

// Condition returns a link's present condition.
func (n *Network) Condition(link Link) Condition {
	condition, _ := n.watch(link)
	return condition
}

func (n *Network) watch(link Link) (Condition, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.conditions[link], n.changed
}

func (n *Network) accept(listener *net.TCPListener, node int, target netip.AddrPort) {
	for {
		caller, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		n.wg.Go(func() { n.join(caller, node, target) })
	}
}

func (n *Network) join(caller *net.TCPConn, node int, target netip.AddrPort) {
	defer caller.Close()
	source := caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	from, known := n.nodeAt[source]
	if !known {
		return // it would slip past every partition
	}
	// The node still sees who is calling, since it may limit connections by address.
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))}
	callee, err := dialer.DialContext(n.ctx, "tcp", target.String())
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	n.wg.Go(func() { n.pump(ctx, Link{from, node}, caller, callee); cancel() })
	n.wg.Go(func() { n.pump(ctx, Link{node, from}, callee, caller); cancel() })
	<-ctx.Done()
	callee.Close()
}

// A chunk with no data is the end of the stream.
type chunk struct {
	data []byte
	sent time.Time
}

func (n *Network) pump(ctx context.Context, link Link, from, to net.Conn) {
	chunks := make(chan chunk, maxChunks)
	n.wg.Go(func() { n.read(ctx, link, from, chunks) })
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-chunks:
			if !n.awaitArrival(ctx, link, c.sent) || len(c.data) == 0 {
				return
			}
			if _, err := to.Write(c.data); err != nil {
				return
			}
		}
	}
}

func (n *Network) read(ctx context.Context, link Link, from net.Conn, chunks chan<- chunk) {
	buf := make([]byte, chunkBytes)
	for {
		size := n.readPaced(ctx, link, from, buf)
		select {
		case chunks <- chunk{bytes.Clone(buf[:size]), time.Now()}:
		case <-ctx.Done():
			return
		}
		if size == 0 {
			return
		}
	}
}

// awaitArrival waits until the link delivers what was sent at the given time.
func (n *Network) awaitArrival(ctx context.Context, link Link, sent time.Time) bool {
	for {
		condition, changed := n.watch(link)
		var due <-chan time.Time
		if !condition.Cut {
			wait := time.Until(sent.Add(condition.Delay))
			if wait <= 0 {
				return true
			}
			due = time.After(wait)
		}
		select {
		case <-due:
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
