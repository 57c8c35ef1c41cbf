package replay

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

// A second reset could revoke the block that settled a payment.
func TestAHolderKeepsItsOrphansUntilWhatSettledThemIsAnchored(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(5, 4, true)
	if r.Offer.Serves() != offer.Serves || r.reserved != 20 || !slices.Equal(r.Offer.Reads(), []wire.Read{{Tip: headers[4].ID(), To: headers[4].Seq}}) {
		t.Fatalf("it serves %v, has read %v, and reserves %d payments", r.Offer.Serves(), r.Offer.Reads(), r.reserved)
	}
	r.in.Final = r.Head
	r.owe(headers, func(a *chain.Arrears) { a.Next = a.Tip.Seq + 1 })
	if r.Wait(2 * serveOn); !r.Keeper.KeepsOrphans() || !r.Keeper.Spared()[headers[0].ID()] || r.reserved > 0 {
		t.Error("it has let them go, or still reserves their payments")
	}
	r.in.Final = r.Head
	if r.Wait(time.Second); r.Keeper.KeepsOrphans() || r.book.Certs()[0].Stage != orphan.Done || r.Offer.Serves() != (wire.Span{}) || len(r.Offer.Reads()) > 0 {
		t.Error("it still keeps or serves them")
	}
}

// A peer that restarts must read it, to check the instalment that takes it off the list.
func TestASettledOrphanStaysWhileTheLedgerListsIt(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(3, 4, true)
	r.closed[headers[1].Seq] = true
	r.owe(headers, func(a *chain.Arrears) { a.Settle(a.Tip.Seq+1, []uint64{a.From}) })
	r.in.Final = r.Head
	r.Settle()
	if listed, othersMayGo := r.Keeper.Listed(); !othersMayGo || listed[headers[0].ID()] || !listed[headers[1].ID()] {
		t.Errorf("%d are listed, and the others may go: %t", len(listed), othersMayGo)
	}
}

func TestOrphansWithNothingOpenBringNoArrears(t *testing.T) {
	r := newRig(t)
	r.closed[r.Checkpoint.Tip.Seq+1] = true
	if r.part(1, 4, true); len(r.tried(Round{Due: true})) > 0 {
		t.Error("it would hold payments back for nothing")
	}
}

func TestAnExpiredForksOrphansAreLetGo(t *testing.T) {
	r := newRig(t)
	r.part(2, 4, true)
	r.Wait(orphan.Life + time.Second)
	if r.Wait(serveOn); r.Held() > 0 || r.reserved > 0 || r.Keeper.KeepsOrphans() || len(r.tried(Round{Due: true})) > 0 {
		t.Errorf("it holds %d payments, and reserves %d", r.Held(), r.reserved)
	}
}

func TestOnlySoManyPaymentsAreHeldAndThoseOfTheWindowComeFirst(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(12, largestBatch, true)
	if r.Held() != mostHeld || slices.Max(r.read) != headers[3].Seq {
		t.Fatalf("it holds %d payments, of the orphans %v", r.Held(), r.read)
	}
	r.read = nil
	r.owe(headers, func(a *chain.Arrears) { a.Settle(a.Tip.Seq+1, nil); a.Window, a.Passed = a.From+8, a.From+8 })
	if r.Held() != mostHeld || slices.Min(r.read) != headers[8].Seq {
		t.Fatalf("with the window moved on it holds %d payments, and has read %v", r.Held(), r.read)
	}
	r.block()
	r.block()
	if r.Wait(revisitAfter); len(r.tried(Round{Due: true})) != 1 || r.tried(Round{Due: true})[0].First != headers[0].Seq {
		t.Errorf("it goes back by %+v", r.tried(Round{Due: true}))
	}
}

func TestAProposerReadsOnlyWhatAQuorumHasAndLessAfterAFailure(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(8, 5000, true)
	if tries := r.Turn.Tries(Round{}); len(tries) != 1 || tries[0].Tip != headers[7].Ref() || tries[0].Last > 0 || tries[0].Certificate == nil {
		t.Fatalf("at first it tries %+v", r.tried(Round{}))
	}
	r.owe(headers, pausing)
	if len(r.tried(Round{})) > 0 || len(r.tried(Round{Due: true})) != 1 {
		t.Fatal("with no quorum it should wait until a batch is due, and then let the pause run on")
	}
	for _, c := range []struct{ quorum, failed, want int }{{2, 0, 2}, {7, 0, 3}, {7, 1, 0}} {
		r.quorumReads(headers, headers[c.quorum].Seq)
		if got := r.tried(Round{Failed: c.failed}); len(got) != 1 || got[0].Last != headers[c.want].Seq {
			t.Errorf("%+v: it tries %+v", c, got)
		}
	}
	if got := r.tried(Round{Due: true, Failed: 2}); len(got) != 1 || got[0].Last > 0 {
		t.Errorf("after two failures it tries %+v", got)
	}
}

func TestOutsideAPauseInstalmentsLeaveOtherPaymentsTheirTurns(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(2, 4, true)
	r.owe(headers, func(*chain.Arrears) {})
	for _, want := range []struct{ early, due int }{{0, 0}, {1, 0}, {1, 1}} {
		r.quorumReads(headers, headers[1].Seq)
		if early, due := len(r.tried(Round{})), len(r.tried(Round{Due: true})); early != want.early || due != want.due {
			t.Errorf("it has %d tries before a batch is due, and %d then; want %v", early, due, want)
		}
		r.block()
	}
}

func TestWhatAVoterMakesOfAnInstalment(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(3, 4, true)
	first, tip, least := headers[0].Seq, headers[2].Ref(), ledger.LeastAllowance
	own := r.Voter.allowance(0)
	for name, c := range map[string]struct {
		in   chain.Instalment
		want view.Verdict
	}{
		"an honest one":                   {chain.Instalment{Tip: tip, From: first, First: first, Last: tip.Seq, Allowance: own}, view.Accept},
		"with the least allowance":        {chain.Instalment{Tip: tip, From: first, First: first, Allowance: least}, view.Accept},
		"with less":                       {chain.Instalment{Tip: tip, From: first, First: first}, view.Refuse},
		"with more than the carry's rest": {chain.Instalment{Tip: tip, From: first, First: first, Allowance: own + time.Minute}, view.Refuse},
		"a tip with no certificate":       {chain.Instalment{Tip: headers[1].Ref(), From: first, First: first, Allowance: least}, view.Wait},
		"one that leaves an orphan out":   {chain.Instalment{Tip: tip, From: first + 1, First: first + 1, Allowance: least}, view.Wait},
		"one that owes anchored batches":  {chain.Instalment{Tip: tip, From: first - 1, First: first, Allowance: least}, view.Refuse},
		"one for the present fork":        {chain.Instalment{Fork: 1, Tip: tip, From: first, First: first, Allowance: least}, view.Refuse},
	} {
		if _, got := r.Voter.Orphans(r.Head.Tip, r.Now, &c.in); got != c.want {
			t.Errorf("%s: the verdict is %d; want %d", name, got, c.want)
		}
	}
}

// On protocol 8, five minutes after the last orphan came, the orders behind a hole stop waiting for it.
func TestNoProposerTakesAnOrphanThatAVoterHasForAHole(t *testing.T) {
	r := newRig(t)
	headers, _ := r.part(3, 4, true)
	r.owe(headers, func(a *chain.Arrears) { a.Settle(a.Tip.Seq+1, nil) })
	first, late := headers[0].Seq, r.Now.Add(ledger.HoleWait)
	for name, c := range map[string]struct {
		in   chain.Instalment
		at   chain.Time
		want view.Verdict
	}{
		"one that reads all":       {chain.Instalment{First: first}, late, view.Accept},
		"one that leaves it out":   {chain.Instalment{First: first + 1}, late, view.Wait},
		"one that gives up on it":  {chain.Instalment{First: first + 2, GivesUp: true}, late, view.Wait},
		"while that harms nothing": {chain.Instalment{First: first + 1, GivesUp: true}, r.Now, view.Accept},
	} {
		c.in.Last, c.in.Allowance = first+2, ledger.LeastAllowance
		if _, got := r.Voter.Orphans(r.Head.Tip, c.at, &c.in); got != c.want {
			t.Errorf("%s: the verdict is %d; want %d", name, got, c.want)
		}
	}
}

// The orphans lie before the node's history, so they may have been carried.
func TestAVoterLetsNoOrphanThatIsOnOfferBeTakenForCarried(t *testing.T) {
	r := newRig(t)
	r.in.Oldest = 100
	headers, offer := r.part(3, 4, false)
	r.sendHeaders(1, headers)
	in := chain.Instalment{Tip: headers[2].Ref(), From: headers[2].Seq, First: headers[2].Seq, Allowance: ledger.LeastAllowance}
	_, before := r.Voter.Orphans(r.Head.Tip, r.Now, &in)
	r.report(1, offer)
	if _, after := r.Voter.Orphans(r.Head.Tip, r.Now, &in); before != view.Accept || after != view.Wait {
		t.Errorf("its verdicts are %d, and then %d", before, after)
	}
}

func TestAPauseThatAHostileOldSetHasWrittenEndsWithNoCertificate(t *testing.T) {
	r := newRig(t)
	junk, _ := r.Run(3, 5)
	r.owe(junk, func(a *chain.Arrears) { a.Pauses, a.Allowance = true, time.Hour })
	tried := r.tried(Round{Due: true})
	if _, verdict := r.Voter.Orphans(r.Head.Tip, r.Now, &tried[0]); len(tried) != 1 || tried[0].Allowance != 0 || verdict != view.Accept {
		t.Errorf("it tries %+v, and its verdict is %d", tried, verdict)
	}
}

func TestEachOrphanHasTheFeesThatItsOwnLineHadMade(t *testing.T) {
	r := newRig(t)
	rise := chain.LedgerChange{Number: 1, Rules: chain.LedgerRules{Fee: 5}}
	before := chain.BatchHeader{Parent: r.Checkpoint.Tip.ID, Seq: r.Checkpoint.Tip.Seq + 1, Count: 4}
	change := chain.NewBatch(chain.Hash{}, before.Ref(), 0, rise.Body(), chain.Hash{}).Header
	after := chain.BatchHeader{Parent: change.ID(), Seq: change.Seq + 1, Count: 4}
	r.rules.First.Fee, r.in.Enacted = 1, []chain.LedgerChange{rise}
	r.rules.Amendments = chain.Amendments{{Seq: before.Seq, Change: chain.LedgerChange{Number: 2, Rules: chain.LedgerRules{Fee: 9}}}}
	headers := []chain.BatchHeader{before, change, after}
	r.Learn(headers, true)
	r.owe(headers, pausing)
	orphans, _ := r.Voter.Orphans(r.Head.Tip, r.Now, &chain.Instalment{First: before.Seq, Last: after.Seq, Allowance: ledger.LeastAllowance})
	if len(orphans) != 3 || orphans[0].Fees.Fee != 1 || orphans[2].Fees.Fee != 5 {
		t.Errorf("its orphans are %+v", orphans)
	}
}

func TestWhatWasSettledIsReadAgainIfAResetUndoesThat(t *testing.T) {
	for _, carried := range []bool{true, false} {
		r := newRig(t)
		headers, _ := r.part(2, 4, true)
		r.closed[headers[0].Seq] = true
		r.Wait(time.Second)
		r.block()
		clear(r.closed)
		r.Known[r.Head.Tip.ID], r.View.Fork, r.Head.Fork = view.Batch{Published: carried}, 2, 2
		r.Open()
		if r.block(); r.Held() != map[bool]int{true: viewtest.MaxBatch, false: 2 * viewtest.MaxBatch}[carried] {
			t.Errorf("it holds %d payments after a carry that has kept the batch: %t", r.Held(), carried)
		}
	}
}

// The arrears' tip follows the node's orphans, and nobody serves its header. What is open in them has been left out.
func TestAnOrphanThatTheArrearsSeemToHaveSettledReservesNothing(t *testing.T) {
	for settled, want := range map[bool]int{true: 0, false: 8} {
		r := newRig(t)
		headers, _ := r.part(2, 4, true)
		r.owe(headers, func(a *chain.Arrears) {
			a.Tip = chain.BatchRef{ID: chain.Hash{7}, Seq: a.Tip.Seq + 1}
			if settled {
				a.Next = a.Tip.Seq + 1
			}
		})
		if r.reserved != want {
			t.Errorf("with the arrears settled: %t, %d payments are reserved", settled, r.reserved)
		}
	}
}
