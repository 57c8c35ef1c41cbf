package fallback

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

// partOnALoan leaves the node with only the last two of five parted batches.
func (r *rig) partOnALoan(knowsHeaders bool) (headers []chain.BatchHeader) {
	r.EndCarry()
	r.in.Final = r.Head
	headers, cert := r.Run(5, 1)
	if knowsHeaders {
		r.Learn(headers, false)
	}
	r.Learn(headers[3:], true)
	r.keep(cert)
	r.Settle()
	return headers
}

func (r *rig) expectFed(want []chain.BatchHeader, when string) {
	r.t.Helper()
	if !slices.EqualFunc(r.feed, want, func(b chain.Batch, h chain.BatchHeader) bool { return b.Header == h }) {
		r.t.Fatalf("%s it fed %d batches, want %d in order", when, len(r.feed), len(want))
	}
	r.feed = nil
}

func TestStoredBatchesPassAHoleThatNobodyFills(t *testing.T) {
	for _, knowsHeaders := range []bool{false, true} {
		for _, liar := range []bool{false, true} {
			r := newRig(t)
			headers := r.partOnALoan(knowsHeaders)
			offer := wire.Report{Serves: wire.Span{From: headers[0].Seq, To: headers[2].Seq}}
			pass := func(seconds int) {
				for range seconds {
					if liar {
						r.report(12, offer)
					}
					r.Idle(1)
				}
			}
			pass(5)
			r.Wait(time.Minute) // a halt
			pass(5)
			r.expectFed(nil, "while the hole may be filled")
			if !r.Keeper.KeepsOrphans() {
				t.Fatal("what it has yet to feed may be pruned")
			}
			pass(7)
			r.expectFed(headers[3:], "after the wait")
			if !r.Keeper.KeepsOrphans() {
				t.Fatal("what it is reading may be pruned")
			}
			r.Fed(0)
			pass(1)
			r.in.Final = r.Head
			if pass(40); r.Keeper.KeepsOrphans() {
				t.Fatal("it keeps pruning from going on")
			}

		}
	}
}

// Nobody need fetch an empty batch, but it waits for the rest of the hole like any other.
func TestStoredBatchesPassAHoleThatEndsInAnEmptyBatch(t *testing.T) {
	r := newRig(t)
	r.EndCarry()
	headers, cert := r.Run(12, 1)
	headers[10].Count = 0
	headers[11].Parent = headers[10].ID()
	cert.Header.Tip = headers[11].Ref()
	r.Learn(headers, false)
	r.Learn(headers[11:], true)
	r.keep(cert)
	for range holeWait/time.Second + 2 {
		r.report(12, wire.Report{Serves: wire.Span{From: headers[0].Seq, To: headers[10].Seq}})
		r.Idle(1)
	}
	r.expectFed(headers[11:], "after the wait")
}

func TestAHoleIsFilledInOrderWhenItsHolderReturns(t *testing.T) {
	r := newRig(t)
	headers := r.partOnALoan(true)
	r.Idle(20)
	r.expectFed(headers[3:], "after the wait")
	r.Fed(0)
	r.Idle(40)
	for range 2 {
		r.report(1, wire.Report{Serves: wire.Span{From: headers[0].Seq, To: headers[2].Seq}})
		r.Wait(retryBatch)
	}
	r.sendBatch(viewtest.Key(1), headers[1], nil)
	r.sendBatch(viewtest.Key(1), headers[0], nil)
	r.expectFed(headers[:2], "once the holder was back")
}

// A status can be asked for between the end of a reading and the next Step, which learns what is owed.
func TestOrphansAreKeptUntilAReadingsResultIsKnown(t *testing.T) {
	r := newRig(t)
	r.EndCarry()
	r.in.Final = r.Head
	headers, cert := r.Run(1, 1)
	r.Learn(headers, true)
	r.keep(cert)
	r.step()
	r.expectFed(headers, "at once")
	if r.Fed(1); !r.Keeper.KeepsOrphans() {
		t.Error("their holder may stop")
	}
}

func TestTheFallbacksQueueExpires(t *testing.T) {
	r := newRig(t)
	r.partOnALoan(true)
	r.in.Level = false
	if r.Wait(orphan.Life - time.Second); !r.Keeper.KeepsOrphans() || len(r.book.Holders()) != 1 {
		t.Fatal("it gave the orphans up early")
	}
	if r.Wait(2 * time.Second); r.Keeper.KeepsOrphans() || len(r.queue)+len(r.book.Holders()) > 0 {
		t.Fatal("it keeps expired orphans")
	}
}

// Another certificate's batch has long been lacked, so the queue has been starved for nearly the whole wait.
func TestAHoleThatIsFoundLateGetsItsWholeWait(t *testing.T) {
	r := newRig(t)
	lost, _ := r.part(1, false)
	r.sendHeaders(1, lost)
	r.Idle(13)
	headers, cert := r.Run(3, 2)
	r.Learn(headers, false)
	r.keep(cert)
	goOn := func(seconds int) {
		for range seconds {
			r.report(2, offerOf(headers[1:]))
			r.Idle(1)
			r.supply(2, headers)
		}
	}
	goOn(15)
	r.expectFed(nil, "while the hole may be filled")
	goOn(3)
	r.expectFed(headers[1:], "after the wait")
}

func TestAHoleThatIsFirstOfferedLateGetsItsWholeWait(t *testing.T) {
	r := newRig(t)
	headers := r.partOnALoan(true)
	r.Idle(13)
	offerFor := func(seconds int) {
		for range seconds {
			r.report(1, offerOf(headers))
			r.Idle(1)
		}
	}
	offerFor(15)
	r.expectFed(nil, "while its holder may be sending")
	offerFor(3)
	r.expectFed(headers[3:], "after the wait")
}
