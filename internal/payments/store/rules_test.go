package store

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestAChangeIsStoredOnlyOnceItIsEnacted(t *testing.T) {
	w := newWorld(t, 40, 1)
	b, amending := w.open(t, disk.NewMemory()), w.amend(w.root, 0)
	other := ledgertest.Changes[0]
	other.Rules.Fee++
	b.Enact([]chain.LedgerChange{other})
	wantError(t, b.Add(amending.Batch), ErrNotEnacted)
	wantError(t, b.Add(amending.Batch), ErrInvalid)
	_, err := b.Backfill([]*chain.Batch{amending.Batch})
	wantError(t, err, ErrNotEnacted)
	b.Enact(ledgertest.Changes[:1])
	must.Pass(t, b.Add(amending.Batch))

	joiner := w.open(t, disk.NewMemory())
	joiner.Enact([]chain.LedgerChange{other})
	piece := must.Get(b.Lend(must.Get(b.Freeze(amending.ref())), 0))
	wantError(t, joiner.NewDownload(chain.Header{Tip: amending.ref()}).Accept(piece), ErrNotEnacted)
	piece.Amendments = nil
	wantError(t, joiner.NewDownload(chain.Header{Tip: amending.ref()}).Accept(piece), ErrInvalid)
}

func TestAChangeIsMadeOnceAndNotBeforeItsDate(t *testing.T) {
	w := newWorld(t, 40, 1)
	b, change := w.open(t, disk.NewMemory()), ledgertest.Changes[1]
	change.Date = w.genesis.Time + 5000
	b.Enact([]chain.LedgerChange{ledgertest.Changes[0], change})
	made := must.Get(b.Amend(w.root.ref(), change))
	if made.Header.Time != change.Date {
		t.Errorf("the batch is dated %d, and its change %d", made.Header.Time, change.Date)
	}
	wantError(t, b.Add(chain.NewBatch(b.chainID, w.root.ref(), change.Date-1, made.Body, made.Header.LedgerRoot)), ErrInvalid)
	wantError(t, b.Add(chain.NewBatch(b.chainID, w.root.ref(), change.Date, slices.Repeat(made.Body, 2), made.Header.LedgerRoot)), ErrInvalid)
	for _, stale := range []chain.LedgerChange{change, ledgertest.Changes[0]} {
		if _, err := b.Amend(made.Header.Ref(), stale); err == nil {
			t.Errorf("change %d follows change %d", stale.Number, change.Number)
		}
	}
}

func TestEachBranchKeepsItsRulesAcrossARestart(t *testing.T) {
	w, dir := newWorld(t, 40, 1), disk.NewMemory()
	plain, amended := w.line(w.root, 3), append([]*made{w.root}, w.line(w.amend(w.root, 0), 2)...)
	b := w.open(t, dir)
	addAll(t, b, amended)
	addAll(t, b, plain)
	must.Pass(t, b.Close())
	b = w.open(t, dir)
	for _, m := range slices.Concat(plain[1:], amended[1:]) {
		wantRules(t, b, m)
	}
	must.Pass(t, b.Finalize(amended[3].block()))
	for _, m := range amended[1:] {
		wantRules(t, b, m)
	}
}

func TestAProofOfTheRulesCanHideNoChange(t *testing.T) {
	for _, wallets := range []int{3, 15, 16, 40} {
		w := orderWorld(t, wallets, 1)
		b, tip := w.open(t, disk.NewMemory()), w.root
		for changes := range 3 {
			proof := must.Get(b.ProveRules()).Rules
			if book, err := proof.Verify(tip.Header.LedgerRoot, w.genesis.LedgerRules()); err != nil || book.Rules() != tip.after.Rules {
				t.Fatalf("after %d changes: %v, %v", changes, book, err)
			}
			for kept := range changes {
				for _, orders := range []chain.Hash{proof.Orders, {}} {
					short := chain.RulesProof{Account: proof.Account, Amendments: proof.Amendments[:kept], Orders: orders}
					if _, err := short.Verify(tip.Header.LedgerRoot, w.genesis.LedgerRules()); err == nil {
						t.Errorf("%d of %d changes pass for all", kept, changes)
					}
				}
			}
			line := append([]*made{tip}, w.line(w.amend(tip, 0), changes)...)
			addAll(t, b, line)
			tip = line[len(line)-1]
			must.Pass(t, b.Finalize(tip.block()))
		}
	}
}
