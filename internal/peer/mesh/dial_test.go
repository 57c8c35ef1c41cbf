package mesh

import (
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// deadPeers share an address that hangs up on every dial, and counts them.
func deadPeers(t *testing.T, count int) (peers []chain.Validator, dials *atomic.Int64) {
	listener := listen(t, "127.0.0.1:0")
	dials = new(atomic.Int64)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			dials.Add(1)
			conn.Close()
		}
	}()
	for range count {
		peers = append(peers, chain.Validator{Key: keys.Generate().Public(), Address: listener.Addr().String()})
	}
	return peers, dials
}

func TestDialsDoNotGrowWithThePeersThatAreDown(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dead, dials := deadPeers(t, 600)
	n := startNode(t, keys.Generate())
	began := time.Now()
	n.Connect(dead)
	eventually(t, "1,000 dials", func() bool { return dials.Load() > 1000 })
	most := 2*dialBurst + time.Since(began).Seconds()*(firstDialsPerSecond+redialsPerSecond)
	if most < 1000 {
		t.Fatalf("1,000 dials came in %s, which allows %.0f", time.Since(began), most)
	}
}

func TestDeadPeersHoldUpNoFirstDial(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, b := startNode(t, keys.Generate()), startNode(t, keys.Generate())
	// An hour of redials is queued.
	for range time.Hour / time.Second * redialsPerSecond / dialBurst {
		a.redials.ReserveN(time.Now(), dialBurst)
	}
	b.want()
	a.want(b)
	a.expect(Up, b)
	b.expect(Up, a)

	time.Sleep(lastRetry)
	b.drop(b.linkTo(a.key()), errSilent)
	a.expect(Down, b)
	a.expect(Up, b)
}

func TestAPeerIsFoundAtEitherOfItsAddresses(t *testing.T) {
	t.Parallel()
	for _, hasMoved := range []bool{true, false} {
		a, b, other := startNode(t, keys.Generate()), startNode(t, keys.Generate()), startNode(t, keys.Generate())
		b.want()
		other.want()
		registered, moved := other.address(), b.address()
		if !hasMoved {
			registered, moved = moved, registered
		}
		a.Connect([]chain.Validator{{Key: b.key(), Address: registered}})
		a.AlsoAt(map[chain.Key]string{b.key(): moved})
		a.expect(Up, b)
	}
}
