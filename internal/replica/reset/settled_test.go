package reset

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestAHolderReportsWhatItHasDeleted(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(6, true)
	r.in.Settled = map[chain.Hash]chain.BatchHeader{}
	for _, i := range []int{1, 2, 4} {
		r.in.Settled[headers[i].ID()] = headers[i]
		delete(r.batches, headers[i].ID())
	}
	r.step()
	want := []wire.Gap{{From: headers[4].Seq, Top: headers[4].ID()}, {From: headers[1].Seq, Top: headers[2].ID()}}
	if got := r.Report(false, false).Gaps; !slices.Equal(got, want) {
		t.Errorf("it reports the gaps %v, want %v", got, want)
	}
	if !slices.Contains(r.Headers(headers[5].ID()), headers[0]) {
		t.Error("its headers stop at a gap")
	}
}

// supply has a peer send the batches that it has been asked for.
func (r *rig) supply(from byte, headers []chain.BatchHeader) {
	for _, ask := range r.asked(wire.WantOrphan) {
		if i := slices.IndexFunc(headers, func(h chain.BatchHeader) bool { return h.ID() == ask.Want.ID }); i >= 0 && ask.To == key(from) {
			r.sendBatch(ask.To, headers[i], nil)
		}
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
			r.idle(1)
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
		r.wait(time.Minute)
		r.sendHeaders(1, headers)
		honest := wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}}
		for waited := time.Duration(0); len(r.reserves) == 0; waited += lookEvery {
			if r.report(1, honest); liar {
				r.report(12, all)
			}
			if !r.Fallback().Only {
				t.Fatalf("with a liar %t, a rival could enter after %s", liar, waited)
			}
			r.wait(lookEvery)
			r.commit(r.in.Head.Tip)
			r.supply(1, headers)
		}
		if r.wait(lookEvery); r.reserves[0].Header != headers[39] || !r.Fallback().Guards {
			t.Errorf("with a liar %t, it has reserved batch %d, and demands %+v", liar, r.reserves[0].Header.Seq, r.Fallback())
		}
	}
}

func TestALiarsGapDoesNotShortenTheWaitForASilentHolder(t *testing.T) {
	r := newRig(t)
	headers, all := r.part(40, false)
	r.wait(time.Minute)
	r.sendHeaders(1, headers)
	r.report(1, all)
	for range holeWait/time.Second - 2 {
		r.report(12, wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}})
		r.idle(1)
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
	for _, b := range r.fallback.queue {
		b.fork++
	}
	held, cert := r.run(40, 2)
	r.learn(held, false)
	r.Keep(cert)
	for range 2 {
		r.report(1, offer)
		r.wait(time.Second)
	}
	if !slices.ContainsFunc(r.asked(wire.WantOrphan), func(a Ask) bool { return a.Want.ID == held[0].ID() }) {
		t.Error("it asks only for the batches that nobody has")
	}
}

func TestAGapSaysNothingOfOtherOrphansWithItsNumbers(t *testing.T) {
	r := newRig(t)
	deleted, offer := r.part(40, false)
	r.wait(time.Minute)
	r.sendHeaders(1, deleted)
	others, cert := r.run(40, 2)
	r.learn(others, false)
	r.Keep(cert)
	offer.Gaps = []wire.Gap{{Top: deleted[38].ID(), From: deleted[0].Seq}}
	for range 5 {
		r.report(1, offer)
		r.wait(time.Second)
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
	r.learn(headers, false)
	r.wait(time.Minute)
	r.base.Fork = 1
	r.Open(2, r.in.Now)
	r.in.Head, _ = r.ForkBlock(2)
	r.step()
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	offer.Fork, offer.Gaps = 2, []wire.Gap{{Top: headers[38].ID(), From: headers[0].Seq}}
	for range 3 {
		r.in.Now = r.in.Now.Add(time.Second)
		must.Pass(t, r.OnReport(key(1), &offer, r.in.Now))
		if r.step(); !r.Fallback().Only {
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
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	headers, cert := r.run(6, 1)
	r.learn(headers[3:], true)
	r.in.Oldest = headers[5].Seq
	r.Keep(cert)
	r.step()
	if r.step(); len(r.reserves) != 3 || !r.Fallback().Guards || r.Report(false, false).Serves.To != headers[5].Seq {
		t.Errorf("it has reserved %d batches, demands %+v and serves %v", len(r.reserves), r.Fallback(), r.Report(false, false).Serves)
	}
	r.idle(int(holeWait/time.Second) + 1)
	r.expectFed(headers[3:5], "after the wait")
}

// A node that voted on a loan stores batches whose parents it never had. Those may bring the money that they spend.
func TestAHolderOfLaterOrphansWaitsForAPeerWithTheEarlier(t *testing.T) {
	r := newRig(t)
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	headers, cert := r.run(6, 1)
	r.learn(headers[3:], true)
	r.in.Oldest = headers[5].Seq
	r.Keep(cert)
	r.step()
	if r.idle(3); len(r.feed) > 0 {
		t.Error("the later orphans passed the earlier")
	}
}
