package fallback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

const floodCredit = 10 * time.Second

// A flood has a holder serve orphans in which no payment will pay a fee.
type flood struct {
	*rig
	headers []chain.BatchHeader
	// pooled are the orphans whose payments are blocked in the pool.
	pooled []chain.Hash
	read   map[chain.Hash]int
}

func newFlood(t *testing.T, orphans, each int) *flood {
	f := &flood{rig: newRig(t), read: map[chain.Hash]int{}}
	f.limitCredit(floodCredit)
	f.SetMaxBatch(each)
	f.headers, _ = f.partWith(orphans, uint32(each), false)
	f.sendHeaders(1, f.headers)
	return f
}

func (f *flood) supplyFor(served []chain.BatchHeader) {
	f.report(1, offerOf(served))
	f.Idle(1)
	f.supply(1, served)
}

// block plays a second in which all that is read proves to be blocked.
func (f *flood) block(served []chain.BatchHeader) {
	f.supplyFor(served)
	if len(f.feed) > 0 {
		for _, b := range f.feed {
			f.pooled = append(f.pooled, b.Header.ID())
			f.read[b.Header.ID()]++
		}
		f.Fed(len(f.feed) * largestBatch)
		f.feed, f.in.Blocked = nil, len(f.pooled)*largestBatch
	}
	f.Settle()
	if kept := mostBlocked / largestBatch; f.work.Shelve {
		f.Shelved(f.pooled[kept:], mostBlocked)
		f.pooled, f.in.Blocked = f.pooled[:kept], mostBlocked
	}
}

// Anyone can sign payments from keys with no account, and a hostile old set can certify any number of those.
func TestPaymentsThatCanNeverEnterBuyNoTimeAndFillNoMemory(t *testing.T) {
	f, held := newFlood(t, 1000, largestBatch), time.Duration(0)
	limit := holdBack + floodCredit
	for second := range 120 {
		f.block(f.headers)
		if f.in.Blocked > mostBlocked {
			t.Fatalf("after %d s it keeps %d that can't enter", second, f.in.Blocked)
		}
		if f.Demands().Only {
			held += time.Second
		}
	}
	if len(f.read) < 100 || held > limit {
		t.Errorf("it read %d orphans, and held other payments back for %s", len(f.read), held)
	}
}

func TestPaymentsThatFailLeaveBatchesToOthers(t *testing.T) {
	f, free := newFlood(t, 400, viewtest.MaxBatch), 0
	for range 120 {
		f.supplyFor(f.headers)
		if len(f.feed) > 0 {
			f.feed, f.in.Owed = nil, f.in.Owed+2*viewtest.MaxBatch
			f.Fed(2 * viewtest.MaxBatch)
		}
		if f.Settle(); !f.Demands().Active {
			free++
		}
		f.include(min(f.in.Owed, viewtest.MaxBatch), 0)
	}
	if free < 30 || f.Fetcher.arrived < 30 {
		t.Errorf("%d batches of 120 were left to others, and %d orphans were fetched", free, f.Fetcher.arrived)
	}
}

func TestShelvedOrphansAreReadAgain(t *testing.T) {
	const soon = 12
	for name, c := range map[string]struct {
		freed, holeFills bool
		seconds, want    int
	}{
		"not at once":                {false, false, soon, 1},
		"in time":                    {false, false, int(shelfWait/time.Second) + soon, 2},
		"once many others are freed": {true, false, soon, 2},
		"once the hole is filled":    {false, true, soon, 2},
	} {
		f := newFlood(t, 8, viewtest.MaxBatch)
		served, last := f.headers[1:], f.headers[7].ID()
		for range 60 {
			if f.read[last] == 0 {
				f.block(served)
			}
		}
		if c.freed {
			f.pooled, f.in.Blocked = nil, 0
		}
		if c.holeFills {
			served = f.headers
		}
		for range c.seconds {
			f.block(served)
		}
		if f.read[last] != c.want {
			t.Errorf("%s: the last orphan was read %d times", name, f.read[last])
		}
	}
}

// A peer that restarts may have no link to a holder.
func TestAFetchedOrphanIsServedWhileItsPaymentIsBlocked(t *testing.T) {
	r := newRig(t)
	headers, offer := r.partWith(10, largestBatch, false)
	r.sendHeaders(1, headers)
	r.open, r.in.Blocked = headers[1].ID(), 1
	for range 60 {
		r.report(1, offer)
		r.Idle(1)
		if r.supply(1, headers); r.reading == feeding {
			r.Fed(0)
		}
	}
	gaps := []wire.Gap{{Top: headers[5].ID(), From: headers[2].Seq}}
	if r.Offer.Body(r.open) == nil || r.Offer.Serves() != offerOf(headers[1:]).Serves || !slices.Equal(r.Offer.Gaps(), gaps) {
		t.Fatalf("it serves %v, but for %v", r.Offer.Serves(), r.Offer.Gaps())
	}
	r.in.Blocked = 0
	if r.Idle(1); r.Offer.Body(r.open) != nil || r.Offer.Serves() != (wire.Span{}) {
		t.Error("it serves them once nothing is owed")
	}
}

// heldByFullBatches plays two minutes of a full batch a second, of which so many payments pay.
func (f *flood) heldByFullBatches(paid int) (held time.Duration) {
	for range 120 {
		f.supplyFor(f.headers)
		f.include(min(f.in.Owed, f.full), paid)
		if count := len(f.feed) * int(f.headers[0].Count); count > 0 {
			f.feed, f.in.Owed = nil, f.in.Owed+count
			f.Fed(count)
		}
		f.Settle()
		if f.Demands().Only {
			held += time.Second
		}
	}
	return held
}

func TestOpenSmallFullBatchesProlongTheHold(t *testing.T) {
	f := newFlood(t, 400, viewtest.MaxBatch)
	var wrong error
	if held := f.heldByFullBatches(f.full); held > floodCredit+35*time.Second {
		wrong = fmt.Errorf("other payments were held back for %s", held)
	}
	openbug.Expect(t, wrong)
}

func TestOneFeeInEachFullBatchDoesNotProlongTheHold(t *testing.T) {
	if held := newFlood(t, 400, largestBatch).heldByFullBatches(1); held > holdBack+floodCredit+time.Second {
		t.Errorf("other payments were held back for %s", held)
	}
}

// One orphan fills many batches once max_batch has been lowered, and all of them take longer than the old fork did.
func TestLargeOrphansKeepTheHoldInSmallBatches(t *testing.T) {
	f := newFlood(t, 20, 20*viewtest.MaxBatch)
	f.SetMaxBatch(viewtest.MaxBatch)
	if held := f.heldByFullBatches(f.full); held < 2*time.Minute {
		t.Errorf("other payments were held back for only %s", held)
	}
}

func TestOrphansWhoseHolderHasGoneGetAHolesWaitBeforeAllCountAsFed(t *testing.T) {
	f := newFlood(t, 8, 1)
	for range 3 {
		f.block(f.headers[:2])
	}
	if f.Idle(8); f.read[f.headers[0].ID()] == 0 || f.HasFedAll() {
		t.Error("none was read, or the rest are given up after 8 s")
	}
	if f.Idle(10); !f.HasFedAll() {
		t.Error("the rest are still awaited")
	}
}
