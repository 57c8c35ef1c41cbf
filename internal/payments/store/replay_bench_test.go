package store

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

// BenchmarkReplay times an instalment of three orphans with 2% of overdrafts, which every validator makes. It leaves out the signatures.
func BenchmarkReplay(b *testing.B) {
	const each = 43_000
	old, fork, t := newBench(b), newBench(b), timings{}
	fork.AllowReplays(1)
	for b.Loop() {
		in := &chain.Instalment{From: 1, First: old.tip().Seq + 1, Extends: old.tip().Seq > 0, Allowance: 1 << 50}
		var orphans []*ledger.Orphan
		for range 3 {
			payments := old.traffic(each)
			for i := 0; i < each; i += 50 {
				payments[i].Amount = 2e9
			}
			batch := old.commit(payments)
			t.time("read", func() { orphans = append(orphans, ledger.ReadOrphan(old.chainID, batch)) })
			orphans[len(orphans)-1].Fees = old.HeadRules().Fees()
		}
		in.Tip, in.Last = old.tip(), old.tip().Seq
		t.time("make", func() {
			batch := must.Get(fork.BuildInstalment(fork.tip(), 0, in, orphans, false))
			if fork.refs = append(fork.refs, batch.Header.Ref()); batch.Len() != chain.ReplayEntries+3*each {
				b.Fatalf("it has %d entries", batch.Len())
			}
		})
		t.time("move", func() { must.Pass(b, fork.MoveTo(fork.tip())) })
		t.time("review", func() { must.Get(fork.StillOpen(fork.tip(), orphans)) })
	}
	t.report(b)
}
