//go:build faults

package anchor_test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
)

func TestADepositIsCreditedOnceHoweverOldItsRepeat(t *testing.T) {
	b := openBank(t, "1")
	then := b.now.Seconds()
	b.wantDeposit(api.Deposit{ID: "a", Amount: 5}, "")
	b.wantDeposit(api.Deposit{ID: "b", Amount: 5, Placed: then - 60}, "")
	b.depositUntilOneIsForgotten()
	b.summarize()
	b.now = b.now.Add(time.Hour)
	repeat := func() {
		before := b.log.Escrow().Supply()
		b.wantDeposit(api.Deposit{ID: "a", Amount: 5}, "")
		b.wantDeposit(api.Deposit{ID: "a", Amount: 5, Placed: then}, api.CodeDepositConflict)
		b.wantDeposit(api.Deposit{ID: "b", Amount: 5, Placed: b.now.Seconds()}, api.CodeDepositConflict)
		if after := b.log.Escrow().Supply(); after != before {
			t.Fatalf("repeats credited %d", after.Total-before.Total)
		}
	}
	repeat()
	b.wantDeposit(api.Deposit{ID: "c", Amount: 5}, "") // it ranks below the floor, and is new all the same
	summary := b.authority.Summary()
	b.restart(b.disk)
	repeat()
	b.leaveAsTheLastRelease()
	b.restart(b.disk)
	repeat()

	// A restore from the summary alone has never seen the oldest deposits.
	b.restoreFrom(summary)
	b.wantDeposit(api.Deposit{ID: "a", Amount: 5}, api.CodeDepositTooOld)
	b.wantDeposit(api.Deposit{ID: "a", Amount: 5, Placed: then}, api.CodeDepositTooOld)
	b.wantDeposit(api.Deposit{ID: "500000", Amount: 5, Placed: b.now.Seconds()}, api.CodeDepositConflict)
	b.wantDeposit(api.Deposit{ID: "d", Amount: 5, Placed: b.now.Seconds()}, "")
}

func TestAGapThatHidesMoreRefusalsThanASummaryKeepsCreditsNone(t *testing.T) {
	b := openBank(t, "1")
	var run []anchor.Entry
	for id := range 1<<16 + 1 {
		run = append(run, anchor.DepositRefusal{Deposit: api.Deposit{ID: fmt.Sprint(id), To: customer, Amount: 1}.Movement(), Code: api.CodeEscrowClosed}.Entry())
	}
	b.apply(b.authority.Draft(b.now, run...))
	b.summarize()
	b.restoreFrom(b.authority.Summary())
	b.wantDeposit(api.Deposit{ID: "0", Amount: 1}, api.CodeDepositTooOld)
	b.wantDeposit(api.Deposit{ID: "1", Amount: 1}, api.CodeEscrowClosed)
	b.wantDeposit(api.Deposit{ID: "70000", Amount: 1}, "")
}
