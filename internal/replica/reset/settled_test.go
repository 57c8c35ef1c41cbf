package reset

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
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

func TestABatchPassesTheOrphansThatItsHolderHasDeleted(t *testing.T) {
	for liar, limit := range map[bool]time.Duration{false: holeWait + 2*time.Second, true: holeWait + 3*time.Second} {
		r := newRig(t)
		headers, all := r.part(40, false)
		r.sendHeaders(1, headers)
		honest := wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}}
		var asked []Ask
		for passed := time.Duration(0); passed < limit; passed += time.Second {
			if r.report(1, honest); liar {
				r.report(12, all)
			}
			r.idle(1)
			asked = append(asked, slices.DeleteFunc(r.asked(wire.WantOrphan), func(a Ask) bool { return a.To != key(1) })...)
			if len(asked) > 0 && passed < holeWait-2*time.Second {
				t.Fatalf("one peer's word let a batch pass after %s", passed)
			}
		}
		if len(asked) == 0 || asked[0].Want.ID != headers[39].ID() {
			t.Errorf("with a liar %t, it asked the holder for %v", liar, asked)
		}
	}
}

// rivalWindow returns how long a node lets other payments in before it asks for the one orphan that a holder has kept.
func rivalWindow(t *testing.T, liar bool) (open time.Duration) {
	r := newRig(t)
	headers, all := r.part(40, false)
	r.wait(time.Minute)
	r.sendHeaders(1, headers)
	honest := wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}}
	for range time.Minute / lookEvery {
		if r.report(1, honest); liar {
			r.report(12, all)
		}
		if !r.Fallback().Only {
			open += lookEvery
		}
		if slices.ContainsFunc(r.asked(wire.WantOrphan), func(a Ask) bool { return a.Want.ID == headers[39].ID() }) {
			break
		}
		r.wait(lookEvery)
		r.commit(r.in.Head.Tip)
	}
	return open
}

func TestNoRivalEntersWhileDeletedOrphansArePassed(t *testing.T) {
	if open := rivalWindow(t, false); open > 0 {
		t.Errorf("a rival could enter for %s", open)
	}
}

func TestOpenALiarThatOffersPrunedOrphansLetsARivalIn(t *testing.T) {
	var wrong error
	if open := rivalWindow(t, true); open > 0 {
		wrong = fmt.Errorf("a rival could enter for %s", open)
	}
	openbug.Expect(t, wrong)
}

func TestALiarsGapDoesNotShortenTheWaitForASilentHolder(t *testing.T) {
	r := newRig(t)
	headers, all := r.part(40, false)
	r.wait(time.Minute)
	r.sendHeaders(1, headers)
	r.report(1, all)
	for range holeWait/time.Second - 2 {
		r.report(12, wire.Report{Serves: all.Serves, Gaps: []wire.Gap{{From: headers[0].Seq, Top: headers[38].ID()}}})
		r.wait(time.Second)
	}
	if slices.ContainsFunc(r.asked(wire.WantOrphan), func(a Ask) bool { return a.Want.ID == headers[39].ID() }) {
		t.Error("the last batch passed the others")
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

func TestALaterCarryBringsNoWaitForOrphansThatWereDeletedBeforeIt(t *testing.T) {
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
	if asked := r.asked(wire.WantOrphan); len(asked) != 1 || asked[0].Want.ID != headers[39].ID() {
		t.Errorf("it asked for %v", asked)
	}
}

// waitAfterRestart is how long a holder takes to read its orphans, once it has pruned the carried ones before them.
func waitAfterRestart(t *testing.T, firstIsSettled bool) (waited time.Duration) {
	r := newRig(t)
	r.in.Head.Carrying = false
	r.commit(chain.BatchRef{ID: chain.Hash{9}, Seq: r.base.Tip.Seq + 1})
	headers, cert := r.run(6, 1)
	if r.learn(headers[3:], true); firstIsSettled {
		r.in.Settled = map[chain.Hash]chain.BatchHeader{headers[2].ID(): headers[2]}
	}
	r.Keep(cert)
	for r.step(); len(r.feed) == 0 && waited < time.Minute; waited += time.Second {
		r.idle(1)
	}
	return waited
}

func TestARestartedHolderWaitsForNothingBelowASettledOrphan(t *testing.T) {
	if waited := waitAfterRestart(t, true); waited > 0 {
		t.Errorf("it waited %s", waited)
	}
}

func TestOpenARestartedHolderTakesPrunedCarriedBatchesForAHole(t *testing.T) {
	var wrong error
	if waited := waitAfterRestart(t, false); waited > 0 {
		wrong = fmt.Errorf("it waited %s", waited)
	}
	openbug.Expect(t, wrong)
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
