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

	"harbor.example/kestrel/internal/base/wait"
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
	// Loss is the share of packets that must be sent again.
	Loss float64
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
	distances  map[Link]time.Duration
	changed    chan struct{} // closed and replaced at every change
}

// Listen starts a proxy for each node.
func Listen(routes []Route) (*Network, error) {
	n := &Network{nodeAt: map[netip.Addr]int{}, lines: make([]line, len(routes)),
		conditions: map[Link]Condition{}, distances: map[Link]time.Duration{}, changed: make(chan struct{})}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	for i, route := range routes {
		n.nodeAt[route.Listen.Addr()] = i
	}
	for i, route := range routes {
		if !route.Target.IsValid() {
			continue
		}
		err := n.listen(route, func(source netip.Addr) (Link, bool) {
			from, known := n.nodeAt[source]
			return Link{from, i}, known
		})
		if err != nil {
			n.Close()
			return nil, err
		}
	}
	return n, nil
}

// OpenDoor starts one more proxy, whose callers are all on one link, whatever their addresses.
func (n *Network) OpenDoor(link Link, route Route) error {
	return n.listen(route, func(netip.Addr) (Link, bool) { return link, true })
}

// Separate sets how long data takes each way between two nodes, before any Condition adds to it.
func (n *Network) Separate(a, b int, oneWay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.distances[Link{a, b}], n.distances[Link{b, a}] = oneWay, oneWay
}

func (n *Network) distance(link Link) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.distances[link]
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

// A linkFinder tells which link a caller is on, by its address.
type linkFinder func(source netip.Addr) (link Link, known bool)

func (n *Network) listen(route Route, find linkFinder) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(route.Listen))
	if err != nil {
		return err
	}
	n.wg.Go(func() { <-n.ctx.Done(); listener.Close() })
	n.wg.Go(func() {
		for {
			caller, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			n.wg.Go(func() { n.join(caller, find, route.Target) })
		}
	})
	return nil
}

func (n *Network) join(caller *net.TCPConn, find linkFinder, target netip.AddrPort) {
	defer caller.Close()
	source := caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	link, known := find(source)
	if !known {
		return // it would slip past every partition
	}
	if wait.For(n.ctx, 2*n.distance(link)) != nil { // TCP's handshake
		return
	}
	// The node still sees who is calling, since it may limit connections by address.
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))}
	callee, err := dialer.DialContext(n.ctx, "tcp", target.String())
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	n.wg.Go(func() { n.pump(ctx, link, caller, callee); cancel() })
	n.wg.Go(func() { n.pump(ctx, Link{link.To, link.From}, callee, caller); cancel() })
	<-ctx.Done()
	callee.Close()
}

// A chunk with no data is the end of the stream.
type chunk struct {
	data []byte
	// due is when it arrives if nothing is wrong with the link.
	due time.Time
}

func (n *Network) pump(ctx context.Context, link Link, from, to net.Conn) {
	chunks := make(chan chunk, maxChunks)
	n.wg.Go(func() { n.read(ctx, link, from, chunks) })
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-chunks:
			if !n.awaitArrival(ctx, link, c.due) || len(c.data) == 0 {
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
		case chunks <- chunk{bytes.Clone(buf[:size]), time.Now().Add(n.travelTime(link, size))}:
		case <-ctx.Done():
			return
		}
		if size == 0 {
			return
		}
	}
}

// awaitArrival waits until the link delivers what is due at the given time.
func (n *Network) awaitArrival(ctx context.Context, link Link, due time.Time) bool {
	for {
		condition, changed := n.watch(link)
		var arrived <-chan time.Time
		if !condition.Cut {
			left := time.Until(due.Add(condition.Delay))
			if left <= 0 {
				return true
			}
			arrived = time.After(left)
		}
		select {
		case <-arrived:
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
