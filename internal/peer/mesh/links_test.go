package mesh

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestSimultaneousDialsOpenEachLinkOnce(t *testing.T) {
	t.Parallel()
	nodes := make([]*testNode, 12)
	for i := range nodes {
		nodes[i] = startNode(t, keys.Generate(), guests(0))
	}
	for _, n := range nodes {
		go n.want(nodes...)
	}
	for _, n := range nodes {
		eventually(t, "a full mesh", func() bool { return n.Stats().Links == len(nodes)-1 })
	}
	time.Sleep(300 * time.Millisecond) // the losing dials finish
	for _, n := range nodes {
		n.Broadcast(numbered(7))
	}
	for _, n := range nodes {
		seen := map[Kind]int{}
		for seen[Received] < len(nodes)-1 {
			seen[n.next().Kind]++
		}
		if seen[Up] != len(nodes)-1 || seen[Down] != 0 {
			t.Fatalf("%d links came up and %d went down", seen[Up], seen[Down])
		}
	}
}

func TestRestartedPeerReplacesItsDeadLink(t *testing.T) {
	slow.Test(t)
	eitherOrder(t, func(t *testing.T, keyA, keyB *keys.Private) {
		a, old := startNode(t, keyA), startNode(t, keyB)
		c := newCable(t, a.address())
		a.want()
		old.wantThrough(c, a)
		a.expect(Up, old)
		c.cuts.Add(1)
		old.Close()

		b := startNode(t, keyB)
		b.want(a)
		a.expect(Down, old)
		a.expect(Up, b)
		b.expect(Up, a)
		exchange(a, b)
		a.expectLog(errReplaced.Error())
		if b.logged.has(errDuplicate.Error()) {
			t.Fatal("the restarted peer was first refused")
		}
	})
}

func TestSilentLinkIsDroppedAndRedialed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, b := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	c := newCable(t, a.address())
	a.want()
	b.wantThrough(c, a)
	a.expect(Up, b)
	b.expect(Up, a)
	c.cuts.Add(1)
	a.expect(Down, b)
	b.expect(Down, a)
	b.expectLog(errSilent.Error())
	c.cuts.Add(1)
	a.expect(Up, b)
	b.expect(Up, a)
	exchange(a, b)
}

func TestIdleLinkStaysUp(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, b := linkedPair(t)
	time.Sleep((silentTicks + 3) * tick)
	exchange(a, b)
}

func TestChangedAddressNeedsNoRestart(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	b.want()
	mute := listen(t, "127.0.0.1:0")
	a.Connect([]chain.Validator{{Key: b.key(), Address: mute.Addr().String()}})
	a.want(b)
	a.expect(Up, b)
	b.expect(Up, a)

	a.Connect([]chain.Validator{{Key: b.key(), Address: mute.Addr().String()}})
	exchange(a, b)
}

func TestWrongKeyAtAnAddressIsRefused(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	b.want()
	a.Connect([]chain.Validator{{Key: keys.Generate().Public(), Address: b.address()}})
	a.expectLog("a different node answered: " + b.key().String())
	if opened := a.Stats().LinksOpened + b.Stats().LinksOpened; opened != 0 {
		t.Fatalf("%d links opened", opened)
	}
}

func TestOtherChainIsRefused(t *testing.T) {
	eitherOrder(t, func(t *testing.T, keyA, keyB *keys.Private) {
		a, b := startNode(t, keyA), startNode(t, keyB, func(c *Config) { c.ChainID = chain.Hash{2} })
		b.want()
		a.want(b)
		a.expectLog("the genesis files differ")
		if opened := a.Stats().LinksOpened + b.Stats().LinksOpened; opened != 0 {
			t.Fatalf("%d links opened", opened)
		}
	})
}

func TestDialsComeFromTheListenIP(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	t.Parallel()
	a := startNode(t, keys.Generate(), func(c *Config) { c.Listener = listen(t, "127.0.0.9:0") })
	b := startNode(t, keys.Generate())
	b.want()
	a.want(b)
	b.expect(Up, a)
	if from := b.linkTo(a.key()).conn.RemoteAddr().(*net.TCPAddr).IP.String(); from != "127.0.0.9" {
		t.Fatalf("dialed from %s", from)
	}
	if source := a.sourceFor("192.0.2.1:7201"); source != nil {
		t.Fatalf("would dial another machine from %s", source)
	}
}

func TestGuestsCannotCrowdOutWantedPeers(t *testing.T) {
	eitherOrder(t, func(t *testing.T, hostKey, lateKey *keys.Private) {
		host, guest := startNode(t, hostKey, guests(1)), startNode(t, keys.Generate())
		late, validator := startNode(t, lateKey), startNode(t, keys.Generate())
		host.Connect([]chain.Validator{{Key: validator.key()}})
		guest.want(host)
		host.expect(Up, guest)
		guest.expect(Up, host)

		late.want(host)
		late.expectLog("the peer has " + errFull.Error())
		validator.want(host)
		host.expect(Up, validator)
		host.Broadcast(numbered(1))
		guest.expect(Received, host)
		if s := host.Stats(); s.Links != 2 || s.Guests != 1 || s.GuestsRefused == 0 || late.Stats().LinksOpened != 0 {
			t.Fatalf("%+v", s)
		}
	})
}

func TestALinkEndsOnceItsDialerHasNoUseForIt(t *testing.T) {
	t.Parallel()
	host, follower := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	host.want()
	follower.want(host)
	host.expect(Up, follower)
	follower.want()
	host.expect(Down, follower)
}

func TestReleasedPeerStaysIfThereIsRoom(t *testing.T) {
	t.Parallel()
	host := startNode(t, keys.Generate(), guests(1))
	a, b := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	host.Connect([]chain.Validator{{Key: a.key()}, {Key: b.key()}})
	a.want(host)
	b.want(host)
	host.next()
	host.next()
	a.expect(Up, host)

	host.Connect([]chain.Validator{{Key: b.key()}})
	exchange(host, a)
	host.want()
	host.expect(Down, b)
	exchange(host, a)
}

func TestStalledHandshakesDoNotKeepPeersOut(t *testing.T) {
	t.Parallel()
	host, peer := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	host.want()
	var first net.Conn
	for range lobbySize + 8 {
		conn, err := net.Dial("tcp", host.address())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if first == nil {
			first = conn
		}
	}
	if _, err := first.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the oldest stalled connection: %v", err)
	}
	peer.want(host)
	host.expect(Up, peer)
}

type fakeConn struct {
	net.Conn
	ip     byte
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.ip)} }
func (c *fakeConn) Close() error         { c.closed = true; return nil }

func TestFullLobbyEvictsFromTheBusiestSource(t *testing.T) {
	var l lobby
	quiet, firstNoisy := &fakeConn{ip: 1}, &fakeConn{ip: 2}
	l.enter(quiet)
	l.enter(firstNoisy)
	for range 2 * lobbySize {
		l.enter(&fakeConn{ip: 2})
	}
	if quiet.closed || !firstNoisy.closed || len(l.waiting) != lobbySize {
		t.Fatalf("quiet closed %t, noisy closed %t, %d waiting", quiet.closed, firstNoisy.closed, len(l.waiting))
	}
}

func TestOtherProtocolsAreTurnedAway(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	conn, err := net.Dial("tcp", a.address())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "GET /v1/status HTTP/1.1\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	a.expectLog("does not look like a TLS handshake")
	exchange(a, b)
}
