package fallback

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

const largeOrphan = 20_000

// readFirstOfThree leaves the node with two large orphans asked for.
func (r *rig) readFirstOfThree() (headers []chain.BatchHeader) {
	r.SetMaxBatch(largestBatch)
	headers, _ = r.partWith(3, largeOrphan, false)
	r.sendHeaders(1, headers)
	r.receiveFor(2*time.Second, offerOf(headers))
	r.supply(1, headers[:1])
	r.expectFed(headers[:1], "at first")
	r.Fed(0)
	r.receiveFor(2*time.Second, offerOf(headers))
	return headers
}

// receiveFor has the holder send 1 Mbit/s, and end no message but its reports.
func (r *rig) receiveFor(d time.Duration, offer wire.Report) {
	for range d / time.Second {
		r.report(1, offer)
		r.cfg.Peers.Arriving(viewtest.Key(1), 125_000)
		r.Idle(1)
	}
}

func TestAnOrphanThatIsStillArrivingIsAwaited(t *testing.T) {
	r := newRig(t)
	headers := r.readFirstOfThree()
	for range 3 {
		if r.receiveFor(holeWait, offerOf(headers)); r.HasFedAll() {
			t.Fatal("it counts as silence")
		}
	}
	if r.Idle(18); !r.HasFedAll() {
		t.Error("it is still awaited after its holder has fallen silent")
	}
}

func TestAnOrphanThatIsStillArrivingIsNoHole(t *testing.T) {
	r := newRig(t)
	headers := r.readFirstOfThree()
	if !r.sendBatch(viewtest.Key(1), headers[2], nil) {
		t.Fatal("the last was not asked for")
	}
	r.receiveFor(3*holeWait, offerOf(headers))
	r.expectFed(nil, "while the second was arriving")
	r.sendBatch(viewtest.Key(1), headers[1], nil)
	r.expectFed(headers[1:], "once it had come")
}

func TestBytesThatMakeNoOrphanAreNotAwaitedForEver(t *testing.T) {
	r := newRig(t)
	headers := r.readFirstOfThree()
	if r.receiveFor(peers.SlowestTransfer(largeOrphan*chain.EntrySize)+holeWait, offerOf(headers)); !r.HasFedAll() {
		t.Error("a liar keeps the node waiting")
	}
}
