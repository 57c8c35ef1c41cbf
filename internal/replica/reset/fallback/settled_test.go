package fallback

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

func TestAHolderReportsWhatItHasDeleted(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(6, true)
	r.in.Settled = map[chain.Hash]chain.BatchHeader{}
	for _, i := range []int{1, 2, 4} {
		r.in.Settled[headers[i].ID()] = headers[i]
		delete(r.Known, headers[i].ID())
	}
	r.Settle()
	want := []wire.Gap{{From: headers[4].Seq, Top: headers[4].ID()}, {From: headers[1].Seq, Top: headers[2].ID()}}
	if got := r.Offer.Gaps(); !slices.Equal(got, want) {
		t.Errorf("it reports the gaps %v, want %v", got, want)
	}
	if !slices.Contains(r.Offer.Headers(headers[5].ID()), headers[0]) {
		t.Error("its headers stop at a gap")
	}
}

func TestABatchPassesTheOrphansThatItsHolderHasDeleted(t *testing.T) {
	for liar, limit := range map[bool]time.Duration{false: holeWait + 2*time.Second, true: holeWait + 3*time.Second} {
		r := newRig(t)
		headers, all := r.part(40, false)
		r.sendHeaders(1, headers)
		honest := wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}}
		for passed := time.Duration(0); passed < limit; passed += time.Second {
			if r.report(1, honest); liar {
				r.report(12, all)
			}
			r.Idle(1)
			if r.supply(1, headers); len(r.feed) > 0 && passed < holeWait-2*time.Second {
				t.Fatalf("one peer's word let a batch pass after %s", passed)
			}
		}
		r.expectFed(headers[39:], "after the wait")
	}
}

func TestNoRivalEntersWhileDeletedOrphansAreAwaited(t *testing.T) {
	for _, liar := range []bool{false, true} {
		r := newRig(t)
		headers, all := r.part(40, false)
		r.Wait(time.Minute)
		r.sendHeaders(1, headers)
		honest := wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}}
		for waited := time.Duration(0); len(r.reserves) == 0; waited += lookEvery {
			if r.report(1, honest); liar {
				r.report(12, all)
			}
			if !r.Demands().Only {
				t.Fatalf("with a liar %t, a rival could enter after %s", liar, waited)
			}
			r.Wait(lookEvery)
			r.Commit(r.Head.Tip)
			r.supply(1, headers)
		}
		if r.Wait(lookEvery); r.reserves[0].Header != headers[39] || !r.Demands().Guards {
			t.Errorf("with a liar %t, it has reserved batch %d, and demands %+v", liar, r.reserves[0].Header.Seq, r.Demands())
		}
	}
}

func TestALiarsGapDoesNotShortenTheWaitForASilentHolder(t *testing.T) {
	r := newRig(t)
	headers, all := r.part(40, false)
	r.Wait(time.Minute)
	r.sendHeaders(1, headers)
	r.report(1, all)
	for range holeWait/time.Second - 2 {
		r.report(12, wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}})
		r.Idle(1)
		r.supply(12, headers[39:])
	}
	if len(r.reserves) == 0 || len(r.feed) > 0 {
		t.Errorf("it has reserved %d batches and fed %d, though only the last has come", len(r.reserves), len(r.feed))
	}
}

// A holder's span also covers the numbers of another fork's orphans, which it never sends.
func TestAnotherForksMissingOrphansHoldUpNoHolder(t *testing.T) {
	r := newRig(t)
	missing, offer := r.part(40, false)
	r.sendHeaders(1, missing)
	for _, b := range r.queue {
		b.fork++
	}
	held, cert := r.Run(40, 2)
	r.Learn(held, false)
	r.keep(cert)
	for range 2 {
		r.report(1, offer)
		r.Wait(time.Second)
	}
	if !slices.ContainsFunc(r.asked(wire.WantOrphan), func(a peers.Ask) bool { return a.Want.ID == held[0].ID() }) {
		t.Error("it asks only for the batches that nobody has")
	}
}

func TestAGapSaysNothingOfOtherOrphansWithItsNumbers(t *testing.T) {
	r := newRig(t)
	deleted, offer := r.part(40, false)
	r.Wait(time.Minute)
	r.sendHeaders(1, deleted)
	others, cert := r.Run(40, 2)
	r.Learn(others, false)
	r.keep(cert)
	offer.Gaps = []wire.Gap{{Top: deleted[38].ID(), From: deleted[0].Seq}}
	for range 5 {
		r.report(1, offer)
		r.Wait(time.Second)
	}
	asked := map[chain.Hash]bool{}
	for _, ask := range r.asked(wire.WantOrphan) {
		asked[ask.Want.ID] = true
	}
	if asked[deleted[0].ID()] || !asked[others[0].ID()] {
		t.Errorf("it asked for the deleted batch: %t, and for the other: %t", asked[deleted[0].ID()], asked[others[0].ID()])
	}
}

func TestALaterCarryLetsNoRivalInBehindOrphansThatWereDeletedBeforeIt(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(40, false)
	r.Learn(headers, false)
	r.Wait(time.Minute)
	r.Checkpoint.Fork = 1
	r.View.Fork = 2
	r.book.Open()
	r.Open()
	r.Head, _ = r.ForkBlock(2)
	r.Settle()
	r.EndCarry()
	offer.Gaps = []wire.Gap{{Top: headers[38].ID(), From: headers[0].Seq}}
	for range 3 {
		r.Now = r.Now.Add(time.Second)
		if r.report(1, offer); !r.Demands().Only {
			t.Fatal("a rival could enter")
		}
	}
	if r.supply(1, headers); len(r.reserves) != 1 || r.reserves[0].Header != headers[39] {
		t.Errorf("it has reserved %d batches", len(r.reserves))
	}
}

// The holder has pruned the carried batches before its orphans, and can't tell them from a hole.
func TestARestartedHolderReservesItsOrphansAtOnce(t *testing.T) {
	r := newRig(t)
	r.EndCarry()
	headers, cert := r.Run(6, 1)
	r.Learn(headers[3:], true)
	r.in.Oldest = headers[5].Seq
	r.keep(cert)
	r.Settle()
	if r.Settle(); len(r.reserves) != 3 || !r.Demands().Guards || r.Offer.Serves().To != headers[5].Seq {
		t.Errorf("it has reserved %d batches, demands %+v and serves %v", len(r.reserves), r.Demands(), r.Offer.Serves())
	}
	r.Idle(int(holeWait/time.Second) + 1)
	r.expectFed(headers[3:5], "after the wait")
}

// A node that voted on a loan stores batches whose parents it never had. Those may bring the money that they spend.
func TestAHolderOfLaterOrphansWaitsForAPeerWithTheEarlier(t *testing.T) {
	r := newRig(t)
	r.EndCarry()
	headers, cert := r.Run(6, 1)
	r.Learn(headers[3:], true)
	r.in.Oldest = headers[5].Seq
	r.keep(cert)
	r.Settle()
	if r.Idle(3); len(r.feed) > 0 {
		t.Error("the later orphans passed the earlier")
	}
}
