package reset

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestReportsMustComeFromAQuorum(t *testing.T) {
	r := newRig(t)
	r.report(1, wire.Report{})
	r.report(2, wire.Report{})
	r.report(3, wire.Report{Partial: true})
	r.report(12, wire.Report{})
	r.expectFresh(Wait, "with half of the old set")
	r.report(3, wire.Report{})
	r.expectFresh(Accept, "with three of four")
}

func TestWaitForReportsRunsOnlyWhileBlocksCommit(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.commit(r.in.Head.Tip)
	}
	r.expectFresh(Wait, "after a burst of synced blocks")
	r.wait(time.Hour)
	r.expectFresh(Refuse, "once the clock has stopped, so that waiting gains nothing")
	r.commit(r.in.Head.Tip)
	r.idle(2)
	r.wait(999 * time.Millisecond)
	r.expectFresh(Wait, "after a partition, which counts for 1.5 s, and 2.999 s more")
	r.wait(time.Millisecond)
	r.expectFresh(Accept, "after 4.5 s")
}

func TestClaimIsPulledOnceAndCountsOnlyWhenKnown(t *testing.T) {
	r := newRig(t)
	headers, cert := r.run(2, 1)
	for from := range byte(4) {
		r.report(1+from, wire.Report{Orphans: claim(cert)})
	}
	r.expectFresh(Wait, "with a claim that is not proven")
	r.wait(claimGrace)
	first := r.asked(wire.WantReport)
	r.wait(retrySmall)
	if second := r.asked(wire.WantReport); len(first) != 1 || len(second) != 1 {
		t.Fatalf("asked %v and then %v", first, second)
	}
	whole := wire.Report{Orphans: []chain.Certificate{*cert}}
	if checks := len(r.report(1, whole).Checks) + len(r.report(2, whole).Checks); checks != 1 {
		t.Fatalf("one certificate is checked %d times", checks)
	}
	r.Keep(cert)
	r.Checked(key(1), true)
	if out := r.step(); len(out.Checks) > 0 || r.Carry().Lacks != cert.Header.Tip || !r.Carry().Reported {
		t.Fatalf("%d more checks, and %+v", len(out.Checks), r.Carry())
	}
	r.learn(headers, false)
	if r.Goal() != cert.Header.Tip || r.JudgeCarry(chain.Header{Carrying: true, Tip: headers[0].Ref()}) != Accept {
		t.Errorf("the carry is at %+v", r.Carry())
	}
	if own := r.Report(false, false); len(own.Orphans) != 1 || own.Orphans[0].Signatures != nil || cert.Signatures == nil {
		t.Errorf("its own report is %+v", own)
	}
}

func TestGuestsAndLiarsDoNotHoldUpAValidatorsCertificate(t *testing.T) {
	r := newRig(t)
	_, cert := r.run(2, 1)
	whole := wire.Report{Orphans: []chain.Certificate{*cert}}
	r.report(99, whole)
	if len(r.report(1, whole).Checks) != 1 {
		t.Fatal("a guest's check held up a validator's")
	}
	r.Checked(key(1), false)
	if len(r.report(1, whole).Checks) != 0 || len(r.report(2, whole).Checks) != 1 {
		t.Error("a forger was checked again, or the next validator was not")
	}
}

func TestHeldBatchesAreNeverGivenUp(t *testing.T) {
	r := newRig(t)
	headers, cert := r.run(3, 1)
	r.learn(headers, false)
	r.learn(headers[:2], true)
	r.Keep(cert)
	r.idle(12)
	r.expectFresh(Refuse, "with two batches held")
	if c := r.Carry(); len(c.Path) != 2 || c.Timeouts != 1 || r.Goal() != cert.Header.Tip {
		t.Fatalf("the carry is at %+v", c)
	}
	r.commit(headers[1].Ref())
	r.expectFresh(Accept, "once they are carried")
	r.batches[headers[2].ID()] = Batch{Header: headers[2], Stored: true}
	r.expectFresh(Refuse, "once the batch that was given up has come after all")
	r.idle(500)
	r.expectFresh(Refuse, "long after the carry's time is up")
}

func TestClaimedBatchesGetAWaitThatDrippingCannotRenew(t *testing.T) {
	r := newRig(t)
	headers, cert := r.run(100, 1)
	r.learn(headers, false)
	r.Keep(cert)
	for _, header := range headers[:50] {
		r.idle(1)
		r.learn([]chain.BatchHeader{header}, true)
	}
	if r.Carry().Timeouts > 0 {
		t.Fatal("a download that kept up a batch a second was given up")
	}
	for _, header := range headers[50:53] {
		r.idle(5)
		r.learn([]chain.BatchHeader{header}, true)
	}
	if r.Carry().Timeouts == 0 {
		t.Error("a batch every 5 s kept the carry waiting")
	}
}

func TestColdNodeDoesNotWaitOutTheOrphans(t *testing.T) {
	r := newRig(t)
	_, cert := r.run(3, 1)
	r.batches = map[chain.Hash]Batch{}
	r.Keep(cert)
	if r.idle(100); r.Carry().Timeouts > 0 {
		t.Error("it timed out before it had the checkpoint's ledger")
	}
}

func TestHiddenOrphansCostTwoTimeoutsAtMost(t *testing.T) {
	r := newRig(t)
	headers, own := r.run(1, 1)
	r.learn(headers, true)
	r.Keep(own)
	for i := range 20 {
		_, hidden := r.run(2+i, chain.Time(2+i))
		r.Keep(hidden)
	}
	r.idle(25)
	if c := r.Carry(); c.Target != own || c.Timeouts != 2 || !c.Lacks.ID.IsZero() {
		t.Errorf("the carry is at %+v", c)
	}
}

func TestOldSetThatGoesOnCertifyingCannotHoldTheCarry(t *testing.T) {
	r := newRig(t)
	r.idle(5)
	for length := 1; ; length++ {
		headers, cert := r.run(length, 1)
		r.learn(headers, true)
		r.Keep(cert)
		if time.Duration(4+length)*time.Second >= carryWait {
			if r.expectFresh(Accept, "once its time is up"); r.JudgeCarry(chain.Header{Carrying: true, Tip: cert.Header.Tip}) != Accept {
				t.Error("it refuses a carry that another voter may insist on")
			}
			return
		}
		r.expectFresh(Refuse, "after a late report")
		r.commit(cert.Header.Tip)
		r.idle(1)
	}
}

func TestOnlyAbandonedBlocksOfSetsNotYetRetiredAreOrphans(t *testing.T) {
	r := newRig(t)
	for name, change := range map[string]func(*chain.Header){
		"a retired set":        func(h *chain.Header) { h.SetCursor = oldCursor - 1 },
		"an anchored height":   func(h *chain.Header) { h.Height = r.base.Height },
		"the present fork":     func(h *chain.Header) { h.Fork = 1 },
		"unread registrations": func(h *chain.Header) { h.Cursor = newCursor + 1 },
	} {
		_, cert := r.run(1, 1)
		if change(&cert.Header); r.Keep(cert) {
			t.Errorf("a certificate of %s was kept", name)
		}
	}
}

func TestRivalsAtOnePositionGiveOneTargetInAnyOrder(t *testing.T) {
	const rivals = orphansKeptPerFork + 2
	targets := map[chain.BatchRef]bool{}
	for first := range chain.Time(rivals) {
		r := newRig(t)
		for i := range chain.Time(rivals) {
			headers, cert := r.run(1, (first+i)%rivals)
			r.learn(headers, true)
			r.Keep(cert)
		}
		targets[r.Carry().Target.Header.Tip] = true
	}
	if len(targets) != 1 {
		t.Errorf("%d orders gave %d targets", rivals, len(targets))
	}
}

func TestAClosedCarryKeepsItsOrphansAndTakesAHigherRival(t *testing.T) {
	r := newRig(t)
	headers, cert := r.run(8, 1)
	r.learn(headers, true)
	r.Keep(cert)
	r.idle(25)
	parting := headers[3]
	parting.Time++
	r.learn([]chain.BatchHeader{parting}, true)
	for i := range chain.Height(orphansKeptPerFork + 1) {
		rival := *cert
		rival.Header.Height, rival.Header.Tip = cert.Header.Height+1+i, chain.BatchRef{ID: chain.Hash{byte(i)}}
		if i == orphansKeptPerFork {
			rival.Header.Tip = parting.Ref()
		}
		r.Keep(&rival)
	}

	r.expectFresh(Refuse, "with orphans held")
	if own := r.Report(false, false); !own.Insists || own.Orphans[0].Header != cert.Header {
		t.Errorf("its report is %+v", own)
	}
	if r.JudgeCarry(chain.Header{Carrying: true, Tip: parting.Ref()}) != Accept {
		t.Error("it refuses the rival, which another voter may insist on")
	}
	r.commit(parting.Ref())
	r.expectFresh(Accept, "once the rival is carried")
}

func TestACertificateThatFindsNoRoomIsNotNewsAgain(t *testing.T) {
	r := newRig(t)
	headers, own := r.run(1, 1)
	r.learn(headers, true)
	r.Keep(own)
	var hidden []*chain.Certificate
	for i := range 2 * orphansKeptPerFork {
		_, cert := r.run(2+i, chain.Time(2+i))
		r.Keep(cert)
		hidden = append(hidden, cert)
	}
	if i := slices.IndexFunc(hidden, r.IsNew); i >= 0 {
		t.Errorf("certificate %d would be checked and saved again", i)
	}
}

// A liar can demand one old certificate after another, and each is news.
func TestPeersTakeTurnsToHaveCertificatesChecked(t *testing.T) {
	r := newRig(t)
	_, cert := r.run(2, 1)
	whole := wire.Report{Orphans: []chain.Certificate{*cert}}
	r.report(1, whole)
	r.report(2, whole)
	r.report(1, whole)
	r.Checked(key(1), true)
	if checks := r.step().Checks; len(checks) != 1 || checks[0].From != key(2) {
		t.Errorf("the next checks are %v", checks)
	}
}

func TestAClosedCarryKeepsThePartThatItHolds(t *testing.T) {
	r := newRig(t)
	headers, cert := r.run(4, 1)
	r.learn(headers, false)
	r.learn(headers[:2], true)
	r.Keep(cert)
	r.idle(500)
	r.expectFresh(Refuse, "with two batches held")
	r.commit(headers[1].Ref())
	r.expectFresh(Accept, "once they are carried")
}

// A later fork's carry outranks the older orphans that lead on from it.
func TestOlderOrphansBeyondALowerCarryAreFetchedMeanwhile(t *testing.T) {
	r := newRig(t)
	r.Open(2, dawn)
	headers, _ := r.run(9, 1)
	r.learn(headers[:6], false)
	r.learn(headers[:2], true)
	for length, fork := range map[int]chain.Fork{2: 1, 6: 0, 9: 1} {
		_, cert := r.run(length, 1)
		cert.Header.Fork, cert.Header.Cursor, cert.Header.SetCursor = fork, newCursor, newCursor
		r.Keep(cert)
	}
	if r.Carry().Lacks != headers[8].Ref() || r.Goal() != headers[5].Ref() {
		t.Fatalf("it fetches batch %d, with the carry at %+v", r.Goal().Seq, r.Carry())
	}
}
