package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A namedHead says which batch it is at, which lets a pool keep its line across that batch.
type namedHead struct {
	*rig
	at chain.BatchRef
}

func (h *namedHead) Head(address chain.Key) (chain.Account, bool, chain.BatchRef) {
	account, exists, _ := h.rig.Head(address)
	return account, exists, h.at
}

func TestALineThatIsKeptOwesWhatAFreshOneDoes(t *testing.T) {
	kept := 0
	for seed := range uint64(100) {
		dice, fresh := rand.New(rand.NewPCG(seed, 0)), newRig(t, roomy)
		head, nonces := &namedHead{rig: fresh}, map[int]uint64{}
		keeping := New(chain.Hash{}, head, roomy, time.Second)
		for range 10 {
			for range 2 {
				sender := 1 + dice.IntN(5)
				nonces[sender] += uint64(dice.IntN(20) / 19) // a rare gap
				orphan := orphanOf(run(sender, nonces[sender], 3)...)
				nonces[sender] += 3
				fresh.Pool.Reinclude(0, orphan)
				keeping.Reinclude(0, orphan)
			}
			payments, _, _ := fresh.Select(0, 3+dice.IntN(4), 0, usualRation, nil)
			var body []byte
			for i := range payments {
				body = chain.AppendEntry(body, &payments[i], chain.Paid)
			}
			batch, line := chain.NewBatch(chain.Hash{}, head.at, 0, body, chain.Hash{}), keeping.owed.line
			keeping.CompareWithOwed(batch)
			if dice.IntN(5) > 0 {
				fresh.commit(payments)
				head.at = batch.Header.Ref()
			}
			fresh.Prune(0, 0)
			if keeping.Prune(0, 0); keeping.owed.line == line {
				kept++
			}
			sameNext := slices.EqualFunc(keeping.NextOrphans(), fresh.NextOrphans(), func(a, b Orphan) bool { return slices.Equal(a.IDs, b.IDs) })
			if !sameNext || keeping.Owed() != fresh.Owed() || keeping.OwedBlocked() != fresh.OwedBlocked() {
				t.Fatalf("seed %d: it owes %d, where a fresh line owes %d", seed, keeping.Owed(), fresh.Owed())
			}
		}
	}
	if kept < 50 {
		t.Errorf("the line was kept only %d times", kept)
	}
}

func BenchmarkOwedLine(b *testing.B) {
	r, payments := newRig(b, roomy), make([]chain.Payment, 500_000)
	for i := range payments {
		payments[i] = pay(1+i, 0)
	}
	lot := ledger.Lot{Payments: payments}
	prospects := r.prospects(lot)
	for b.Loop() {
		r.newOwedLine(0, len(payments)).extend(&Orphan{Lot: lot}, prospects)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(payments)), "ns/payment")
}
