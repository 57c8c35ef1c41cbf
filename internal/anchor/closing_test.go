package anchor_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/tx"
)

func closableBank(t *testing.T) *bank {
	b := openBank(t, "50")
	b.setRules(chain.Settings{"protocol": fmt.Sprint(release.Closings), "close_after": "1m"})
	b.finalProof()
	return b
}

func (b *bank) wantStandstill(cause api.ClosingCause, epochs time.Duration) {
	b.Helper()
	if s := b.log.Standstill(); s.Cause != cause || s.LastedMS != (epochs*epoch).Milliseconds() {
		b.Fatalf("got %+v, want %d epochs of %q", s, epochs, cause)
	}
}

func TestAStandstillCountsWholeEpochsAndNoDates(t *testing.T) {
	b := closableBank(t)
	b.endEpochs(1)
	b.wantStandstill("", 0)
	b.now = b.now.Add(365 * 24 * time.Hour)
	must.Get(b.authority.Direct().Tick(b.now))
	b.wantStandstill(api.NoFinalBatch, 1)

	b.accepts(b.Commit(b.log, b.log.Child(b.log.Checkpoint(), 0)))
	b.endEpochs(5)
	if b.wantStandstill(api.NoFinalBatch, 6); b.log.Standstill().LeftMS != 0 {
		t.Fatal("a block with no batch keeps the chain open")
	}
	b.finalProof()
	b.wantStandstill("", 0)
}

func TestEachMovementHasItsOwnTimeToSettle(t *testing.T) {
	b := closableBank(t)
	busyEpochs := func(count int) {
		for range count {
			b.endEpochs(1)
			b.finalProof()
		}
	}
	b.instruct(depositOf("first", 1))
	b.makeMovements()
	busyEpochs(2)
	b.instruct(depositOf("second", 1))
	busyEpochs(3)
	b.wantStandstill(api.UnsettledMovement, 4)
	b.tell(b.ledger.Book().Supply, 0, 1, 2)
	b.wantStandstill(api.UnsettledMovement, 2)

	summary, skipped := b.log.Summarize(b.Anchor, anchor.Period{Batches: 2}), anchor.NewLog(b.Genesis)
	b.must(skipped.StartFrom(summary))
	if must.Get(skipped.Extend(verifier, b.entries()[summary.Len():])); skipped.Standstill() != b.log.Standstill() {
		t.Fatalf("a summary gives %+v, and the log %+v", skipped.Standstill(), b.log.Standstill())
	}
}

func TestOnlyAChainWithAnEscrowOnProtocol8StandsStill(t *testing.T) {
	old, bare := openBank(t, "50"), newBank(t)
	bare.setRules(chain.Settings{"protocol": fmt.Sprint(release.Closings)})
	for _, b := range []*bank{old, bare} {
		b.endEpochs(5)
		b.wantStandstill("", 0)
	}
}

func (b *bank) claimOf(account, to chain.Key, batch chain.BatchHeader) *tx.Claim {
	prove, _ := b.ledger.ProveRecords(account)
	return &tx.Claim{Worth: tx.Worth{Account: account, Batch: batch, Records: *must.Get(prove(tx.WorthQueries...))}, To: to}
}

func TestAClosedChainPaysWhatItsLedgerHadYetToMove(t *testing.T) {
	b := closableBank(t)
	stale, last := b.finalProof(), b.finalProof()
	b.wantClaim(last, 50, 0, 20)
	b.instruct(depositOf("late", 5))
	late, exit := b.next(1), chain.ExitOf(customer)
	if _, err := new(authority.Claims).Check(b.log, verifier, b.claimOf(exit, customer, last.Batch)); !errors.Is(err, authority.ErrOpen) {
		t.Fatalf("an open chain answers %v", err)
	}
	b.apply(b.authority.Draft(b.now, anchor.ClosingEntry(b.log, api.NoFinalBatch)))

	b.refuses("has closed", late...)
	wantError(t, b.tryRegister(5, 1), "has closed")
	results := b.instruct(depositOf("late", 5), depositOf("later", 5), must.Get(authority.CheckClaim(last)))
	if results[0].Err != nil || !errors.Is(results[1].Err, anchor.ErrClosed) || !errors.Is(results[2].Err, anchor.ErrClosed) {
		t.Fatalf("a repeat, a new deposit and a claim get %+v", results)
	}
	partial := b.claimOf(exit, customer, last.Batch)
	partial.Records.Parts = partial.Records.Parts[:1]
	for why, claim := range map[string]*tx.Claim{
		"not of the batch": b.claimOf(exit, customer, stale.Batch), "not the exit": b.claimOf(exit, chain.Key{8}, last.Batch),
		"warrant": b.claimOf(customer, customer, last.Batch), "does not cover": partial,
	} {
		_, err := new(authority.Claims).Check(b.log, verifier, claim)
		wantError(t, err, why)
	}
	claim := must.Get(new(authority.Claims).Check(b.log, verifier, b.claimOf(exit, customer, last.Batch)))
	for _, earlier := range []bool{false, true} {
		change, paid := b.authority.Escrow.DraftPayouts(b.now, []authority.Claim{claim, claim})
		if b.apply(change); paid[0].Amount != 20 || paid[0].Earlier != earlier || !paid[1].Earlier || b.authority.Escrow.Payouts().Sum() != 25 {
			t.Fatalf("got %+v, and %d in all", paid, b.authority.Escrow.Payouts().Sum())
		}
		b.restart(b.disk.Clone())
	}
	first := b.authority.Escrow.Payouts().Page(b.log, "", 1)
	rest, foreign := b.authority.Escrow.Payouts().Page(b.log, first.Next, 9), b.authority.Escrow.Payouts().Page(b.log, "1-ff", 9)
	if first.Payouts[0].Deposit != "late" || len(rest.Payouts) != 1 || len(foreign.Payouts) != 2 {
		t.Fatalf("the pages are %+v, %+v and %+v", first, rest, foreign)
	}
}

func TestNoReaderTakesAProofAfterAClosing(t *testing.T) {
	b := closableBank(t)
	b.apply(b.authority.Draft(b.now, anchor.ClosingEntry(b.log, api.NoFinalBatch)))
	proof := []anchor.Entry{{Proof: &b.next(1)[0].Header}}
	b.log.Seal(b.Anchor, b.now, proof)
	_, err := anchor.NewLog(b.Genesis).Extend(verifier, append(b.entries(), proof...))
	wantError(t, err, "has closed")
}
