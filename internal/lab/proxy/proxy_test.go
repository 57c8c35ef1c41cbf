package proxy

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// link returns both ends of a connection from node 0 to node 1, through the proxy.
func link(t *testing.T) (network *Network, caller, callee net.Conn) {
	if runtime.GOOS != "linux" {
		t.Skip("needs many loopback addresses")
	}
	listener := must.Get(net.Listen("tcp", "127.0.9.2:0"))
	defer listener.Close()
	target := listener.Addr().(*net.TCPAddr).AddrPort()
	routes := []Route{{Listen: freePort("127.0.9.1")}, {Listen: freePort("127.0.9.2"), Target: target}}
	network = must.Get(Listen(routes))
	t.Cleanup(network.Close)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.9.1")}}
	caller = must.Get(dialer.Dial("tcp", routes[1].Listen.String()))
	callee = must.Get(listener.Accept())
	t.Cleanup(func() { caller.Close(); callee.Close() })
	return network, caller, callee
}

func freePort(ip string) netip.AddrPort {
	listener := must.Get(net.Listen("tcp", ip+":0"))
	defer listener.Close()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func receive(conn net.Conn, wait time.Duration) (string, error) {
	_ = conn.SetReadDeadline(time.Now().Add(wait))
	buf := make([]byte, 16)
	n, err := conn.Read(buf)
	return string(buf[:n]), err
}

func TestOneWayCutHoldsDataAndCloseUntilHealed(t *testing.T) {
	network, caller, callee := link(t)
	network.Change(func(links map[Link]Condition) { links[Link{0, 1}] = Condition{Cut: true} })
	must.Get(caller.Write([]byte("held")))
	must.Get(callee.Write([]byte("passes")))
	if got, err := receive(caller, 10*time.Second); got != "passes" {
		t.Fatalf("the open direction gave %q, %v", got, err)
	}
	caller.Close()
	if got, err := receive(callee, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the cut direction gave %q, %v", got, err)
	}
	network.Change(func(links map[Link]Condition) { clear(links) })
	if got, err := receive(callee, 10*time.Second); got != "held" {
		t.Fatalf("after the heal got %q, %v", got, err)
	}
	if _, err := receive(callee, 10*time.Second); !errors.Is(err, io.EOF) {
		t.Fatalf("the close did not arrive: %v", err)
	}
}

func TestDelay(t *testing.T) {
	const delay = 80 * time.Millisecond
	network, caller, callee := link(t)
	network.Change(func(links map[Link]Condition) { links[Link{1, 0}] = Condition{Delay: delay} })
	sent := time.Now()
	must.Get(callee.Write([]byte("late")))
	if got, err := receive(caller, 10*time.Second); got != "late" || time.Since(sent) < delay {
		t.Fatalf("got %q, %v after %s", got, err, time.Since(sent))
	}
}

func TestAThrottledLineTakesItsTime(t *testing.T) {
	network, caller, callee := link(t)
	const size, takes = 500_000, 200 * time.Millisecond
	network.Throttle(1, 8*size/takes.Seconds())
	began := time.Now()
	go func() { _, _ = caller.Write(make([]byte, size)) }()
	must.Get(io.ReadFull(callee, make([]byte, size)))
	if took := time.Since(began); took < takes*3/4 {
		t.Errorf("it took only %s", took)
	}
}

func TestADoorKeepsItsLinksDistanceThroughAHeal(t *testing.T) {
	const oneWay = 30 * time.Millisecond
	network, _, _ := link(t)
	network.Separate(1, 0, oneWay)
	network.Change(func(links map[Link]Condition) { clear(links) })
	listener := must.Get(net.Listen("tcp", "127.0.9.2:0"))
	defer listener.Close()
	door := Route{Listen: freePort("127.0.9.3"), Target: listener.Addr().(*net.TCPAddr).AddrPort()}
	must.Pass(t, network.OpenDoor(Link{0, 1}, door))
	began := time.Now()
	caller := must.Get(net.Dial("tcp", door.Listen.String()))
	defer caller.Close()
	must.Get(caller.Write([]byte("ping")))
	callee := must.Get(listener.Accept())
	defer callee.Close()
	must.Get(io.CopyN(callee, callee, 4))
	if got, err := receive(caller, 10*time.Second); got != "ping" || time.Since(began) < 4*oneWay {
		t.Fatalf("a handshake and an echo gave %q, %v after %s", got, err, time.Since(began))
	}
}
