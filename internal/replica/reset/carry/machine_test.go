package carry

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

func TestReportsMustComeFromAQuorum(t *testing.T) {
	r := newRig(t)
	r.report(1, wire.Report{})
	r.report(2, wire.Report{})
	r.report(3, wire.Report{Partial: true})
	r.report(12, wire.Report{})
	r.expectFresh(view.Wait, "with half of the old set")
	r.report(3, wire.Report{})
	r.expectFresh(view.Accept, "with three of four")
}

func TestWaitForReportsRunsOnlyWhileBlocksCommit(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.Commit(r.Head.Tip)
	}
	r.expectFresh(view.Wait, "after a burst of synced blocks")
	r.Wait(time.Hour)
	r.expectFresh(view.Refuse, "once the clock has stopped, so that waiting gains nothing")
	r.Commit(r.Head.Tip)
	r.Idle(2)
	r.Wait(999 * time.Millisecond)
	r.expectFresh(view.Wait, "after a partition, which counts for 1.5 s, and 2.999 s more")
	r.Wait(time.Millisecond)
	r.expectFresh(view.Accept, "after 4.5 s")
}

func TestHeldBatchesAreNeverGivenUp(t *testing.T) {
	r := newRig(t)
	headers, cert := r.Run(3, 1)
	r.Learn(headers, false)
	r.Learn(headers[:2], true)
	r.keep(cert)
	r.Idle(12)
	r.expectFresh(view.Refuse, "with two batches held")
	if c := r.Progress(); len(c.Path) != 2 || c.Timeouts != 1 || r.Goal() != cert.Header.Tip {
		t.Fatalf("the carry is at %+v", c)
	}
	r.Commit(headers[1].Ref())
	r.expectFresh(view.Accept, "once they are carried")
	r.Known[headers[2].ID()] = view.Batch{Header: headers[2], Stored: true}
	r.expectFresh(view.Refuse, "once the batch that was given up has come after all")
	r.Idle(500)
	r.expectFresh(view.Refuse, "long after the carry's time is up")
}

func TestClaimedBatchesGetAWaitThatDrippingCannotRenew(t *testing.T) {
	r := newRig(t)
	headers, cert := r.Run(100, 1)
	r.Learn(headers, false)
	r.keep(cert)
	for _, header := range headers[:50] {
		r.Idle(1)
		r.Learn([]chain.BatchHeader{header}, true)
	}
	if r.Progress().Timeouts > 0 {
		t.Fatal("a download that kept up a batch a second was given up")
	}
	for _, header := range headers[50:53] {
		r.Idle(5)
		r.Learn([]chain.BatchHeader{header}, true)
	}
	if r.Progress().Timeouts == 0 {
		t.Error("a batch every 5 s kept the carry waiting")
	}
}

func TestColdNodeDoesNotWaitOutTheOrphans(t *testing.T) {
	r := newRig(t)
	_, cert := r.Run(3, 1)
	r.Known = map[chain.Hash]view.Batch{}
	r.keep(cert)
	if r.Idle(100); r.Progress().Timeouts > 0 {
		t.Error("it timed out before it had the checkpoint's ledger")
	}
}

func TestHiddenOrphansCostTwoTimeoutsAtMost(t *testing.T) {
	r := newRig(t)
	headers, own := r.Run(1, 1)
	r.Learn(headers, true)
	r.keep(own)
	for i := range 20 {
		_, hidden := r.Run(2+i, chain.Time(2+i))
		r.keep(hidden)
	}
	r.Idle(25)
	if c := r.Progress(); c.Target != own || c.Timeouts != 2 || !c.Lacks.ID.IsZero() {
		t.Errorf("the carry is at %+v", c)
	}
}

func TestOldSetThatGoesOnCertifyingCannotHoldTheCarry(t *testing.T) {
	r := newRig(t)
	r.Idle(5)
	for length := 1; ; length++ {
		headers, cert := r.Run(length, 1)
		r.Learn(headers, true)
		r.keep(cert)
		if time.Duration(4+length)*time.Second >= carryWait {
			if r.expectFresh(view.Accept, "once its time is up"); r.Judge(chain.Header{Carrying: true, Tip: cert.Header.Tip}) != view.Accept {
				t.Error("it refuses a carry that another voter may insist on")
			}
			return
		}
		r.expectFresh(view.Refuse, "after a late report")
		r.Commit(cert.Header.Tip)
		r.Idle(1)
	}
}

func TestRivalsAtOnePositionGiveOneTargetInAnyOrder(t *testing.T) {
	const rivals = orphan.KeptPerFork + 2
	targets := map[chain.BatchRef]bool{}
	for first := range chain.Time(rivals) {
		r := newRig(t)
		for i := range chain.Time(rivals) {
			headers, cert := r.Run(1, (first+i)%rivals)
			r.Learn(headers, true)
			r.keep(cert)
		}
		targets[r.Progress().Target.Header.Tip] = true
	}
	if len(targets) != 1 {
		t.Errorf("%d orders gave %d targets", rivals, len(targets))
	}
}

func TestAClosedCarryKeepsThePartThatItHolds(t *testing.T) {
	r := newRig(t)
	headers, cert := r.Run(4, 1)
	r.Learn(headers, false)
	r.Learn(headers[:2], true)
	r.keep(cert)
	r.Idle(500)
	r.expectFresh(view.Refuse, "with two batches held")
	r.Commit(headers[1].Ref())
	r.expectFresh(view.Accept, "once they are carried")
}

// A later fork's carry outranks the older orphans that lead on from it.
func TestOlderOrphansBeyondALowerCarryAreFetchedMeanwhile(t *testing.T) {
	r := newRig(t)
	r.View.Fork = 2
	r.Open()
	headers, _ := r.Run(9, 1)
	r.Learn(headers[:6], false)
	r.Learn(headers[:2], true)
	for length, fork := range map[int]chain.Fork{2: 1, 6: 0, 9: 1} {
		_, cert := r.Run(length, 1)
		cert.Header.Fork, cert.Header.Cursor, cert.Header.SetCursor = fork, viewtest.NewCursor, viewtest.NewCursor
		r.keep(cert)
	}
	if r.Progress().Lacks != headers[8].Ref() || r.Goal() != headers[5].Ref() {
		t.Fatalf("it fetches batch %d, with the carry at %+v", r.Goal().Seq, r.Progress())
	}
}
