package reset

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// partOnALoan leaves the node with only the last two of five parted batches.
func (r *rig) partOnALoan(knowsHeaders bool) (headers []chain.BatchHeader) {
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	r.in.Final = r.in.Head
	headers, cert := r.run(5, 1)
	if knowsHeaders {
		r.learn(headers, false)
	}
	r.learn(headers[3:], true)
	r.Keep(cert)
	r.step()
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
					r.idle(1)
				}
			}
			pass(5)
			r.wait(time.Minute) // a halt
			pass(5)
			r.expectFed(nil, "while the hole may be filled")
			if !r.KeepsOrphans() {
				t.Fatal("what it has yet to feed may be pruned")
			}
			pass(7)
			r.expectFed(headers[3:], "after the wait")
			if !r.KeepsOrphans() {
				t.Fatal("what it is reading may be pruned")
			}
			r.Fed(0)
			pass(1)
			r.in.Final = r.in.Head
			if pass(40); r.KeepsOrphans() {
				t.Fatal("it keeps pruning from going on")
			}

		}
	}
}

// Nobody need fetch an empty batch, but it waits for the rest of the hole like any other.
func TestStoredBatchesPassAHoleThatEndsInAnEmptyBatch(t *testing.T) {
	r := newRig(t)
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	headers, cert := r.run(12, 1)
	headers[10].Count = 0
	headers[11].Parent = headers[10].ID()
	cert.Header.Tip = headers[11].Ref()
	r.learn(headers, false)
	r.learn(headers[11:], true)
	r.Keep(cert)
	for range holeWait/time.Second + 2 {
		r.report(12, wire.Report{Serves: wire.Span{From: headers[0].Seq, To: headers[10].Seq}})
		r.idle(1)
	}
	r.expectFed(headers[11:], "after the wait")
}

func TestAHoleIsFilledInOrderWhenItsHolderReturns(t *testing.T) {
	r := newRig(t)
	headers := r.partOnALoan(true)
	r.idle(20)
	r.expectFed(headers[3:], "after the wait")
	r.Fed(0)
	r.idle(40)
	for range 2 {
		r.report(1, wire.Report{Serves: wire.Span{From: headers[0].Seq, To: headers[2].Seq}})
		r.wait(retryBatch)
	}
	r.sendBatch(key(1), headers[1], nil)
	r.sendBatch(key(1), headers[0], nil)
	r.expectFed(headers[:2], "once the holder was back")
}

func TestTheFallbacksQueueExpires(t *testing.T) {
	r := newRig(t)
	r.partOnALoan(true)
	r.in.Level = false
	if r.wait(orphanLife - time.Second); !r.KeepsOrphans() || len(r.Holders()) != 1 {
		t.Fatal("it gave the orphans up early")
	}
	if r.wait(2 * time.Second); r.KeepsOrphans() || len(r.fallback.queue)+len(r.Holders()) > 0 {
		t.Fatal("it keeps expired orphans")
	}
}

func TestEveryOrphanGetsATurnInACrowdedReport(t *testing.T) {
	const forks = 40
	r := newRig(t)
	r.Open(forks, r.in.Now)
	r.in.Head = chain.Header{Fork: forks, Height: 12, Tip: r.base.Tip}
	for fork := range chain.Fork(forks) {
		_, cert := r.run(2, chain.Time(fork))
		cert.Header.Fork, cert.Header.Cursor, cert.Header.SetCursor = fork, newCursor, newCursor
		r.Keep(cert)
	}
	listed := map[chain.Fork]bool{}
	for range 3 {
		r.wait(reportTurn)
		for _, cert := range r.Report(false, false).Orphans {
			listed[cert.Header.Fork] = true
		}
	}
	if len(listed) != forks {
		t.Errorf("it listed %d of %d", len(listed), forks)
	}
}
