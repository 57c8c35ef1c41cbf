package fallback

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

// An overflow has a holder serve far more open payments beyond a hole than a node reserves.
type overflow struct {
	*rig
	hole, beyond []chain.BatchHeader
}

func newOverflow(t *testing.T) *overflow {
	r := newRig(t)
	r.openInEach = mostReserved / 10
	r.limitCredit(0)
	headers, _ := r.part(200, false)
	r.sendHeaders(1, headers)
	return &overflow{r, headers[:100], headers[100:]}
}

func offerOf(headers []chain.BatchHeader) wire.Report {
	return wire.Report{Serves: wire.Span{From: headers[0].Seq, To: headers[len(headers)-1].Seq}}
}

func (o *overflow) goOn() {
	o.report(1, offerOf(o.beyond))
	o.Wait(lookEvery)
	o.Commit(o.Head.Tip)
	asks := slices.Clone(o.asks)
	o.supply(1, o.beyond)
	o.asks = append(o.asks, slices.DeleteFunc(asks, func(a peers.Ask) bool { return a.To == viewtest.Key(1) })...)
}

func TestNoRivalEntersPastAllThatIsReserved(t *testing.T) {
	for name, liar := range map[string]func(o *overflow, waited time.Duration){
		"nobody offers the hole": func(*overflow, time.Duration) {},
		"a liar offers it":       func(o *overflow, _ time.Duration) { o.report(12, offerOf(o.hole)) },
		"a liar drips it": func(o *overflow, waited time.Duration) {
			o.report(12, offerOf(o.hole))
			if waited%(5*time.Second) == 0 {
				o.supply(12, o.hole)
			}
			if o.reading == feeding {
				o.Fed(1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			o, waited := newOverflow(t), time.Duration(0)
			for ; !slices.ContainsFunc(o.feed, func(b chain.Batch) bool { return b.Header == o.beyond[0] }); waited += lookEvery {
				liar(o, waited)
				o.goOn()
				if !o.Demands().Only || waited > 2*holeWait {
					t.Fatalf("after %s it demands %+v, with %d batches reserved", waited, o.Demands(), len(o.reserves))
				}
			}
			if waited < holeWait {
				t.Errorf("it waited only %s for the hole", waited)
			}
		})
	}
}

func TestNothingPassesAHoleThatIsBeingFilledWhileCreditLasts(t *testing.T) {
	o := newOverflow(t)
	o.limitCredit(time.Minute)
	for o.in.Early < mostReserved {
		o.goOn()
	}
	for waited := time.Duration(0); waited < 3*holeWait; waited += lookEvery {
		o.report(12, offerOf(o.hole))
		if waited%(3*time.Second) == 0 {
			o.supply(12, o.hole)
		}
		if o.reading == feeding {
			o.Fed(1)
		}
		o.goOn()
		if passed := slices.ContainsFunc(o.feed, func(b chain.Batch) bool { return b.Header == o.beyond[0] }); passed || !o.Demands().Only {
			t.Fatalf("after %s it demands %+v, and has passed the hole: %t", waited, o.Demands(), passed)
		}
	}
}

func TestOnlySoMuchIsReadAheadOfAHole(t *testing.T) {
	o := newOverflow(t)
	for range 100 {
		o.goOn()
	}
	if o.in.Early != mostReserved || o.Fetcher.arrived > len(o.reserves)+firstWindow {
		t.Errorf("%d payments are reserved, of %d batches that came", o.in.Early, o.Fetcher.arrived)
	}
}

func TestAReservedPaymentBuysItsTimeOnlyOnce(t *testing.T) {
	const payments = 40_000
	h := hold{own: holdBack, reserved: payments}
	if !h.lasts() || h.advance(time.Minute) != 2*time.Second || h.lasts() {
		t.Fatalf("the payments did not buy just 2 s: %+v", h)
	}
	h.reserved = 0
	h.earn(worth(payments))
	if h.lasts() || h.advanced != 0 {
		t.Errorf("once they have paid, the hold is %+v", h)
	}
}

// The holder keeps up, and an open payment may be in its last batch.
func TestNoRivalEntersWhileSettledPaymentsAreRead(t *testing.T) {
	const each = 5000
	for _, hole := range []int{0, 1} {
		r := newRig(t)
		r.openInEach = 0
		headers, _ := r.partWith(300, each, false)
		r.sendHeaders(1, headers)
		for r.Fetcher.arrived < 150 {
			r.report(1, offerOf(headers[hole:]))
			r.Wait(lookEvery)
			if !r.Demands().Only {
				t.Fatalf("with a hole of %d, a rival could enter after %d batches", hole, r.Fetcher.arrived)
			}
			r.supply(1, headers)
			if r.reading == feeding {
				r.Fed(0)
			}
		}
	}
}
