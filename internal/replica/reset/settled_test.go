package reset

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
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
	want := []wire.Span{{From: headers[1].Seq, To: headers[2].Seq}, {From: headers[4].Seq, To: headers[4].Seq}}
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
		honest := wire.Report{Serves: all.Serves, Gaps: []wire.Span{{From: headers[0].Seq, To: headers[38].Seq}}}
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
	honest := wire.Report{Serves: all.Serves, Gaps: []wire.Span{{From: headers[0].Seq, To: headers[38].Seq}}}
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
		r.report(12, wire.Report{Serves: all.Serves, Gaps: []wire.Span{{From: headers[0].Seq, To: headers[38].Seq}}})
		r.wait(time.Second)
	}
	if slices.ContainsFunc(r.asked(wire.WantOrphan), func(a Ask) bool { return a.Want.ID == headers[39].ID() }) {
		t.Error("the last batch passed the others")
	}
}
