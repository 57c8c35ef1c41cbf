package store

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// An unchecked signer will do for a draft, which checks no signature.
type unchecked chain.Key

func (u unchecked) Public() chain.Key               { return chain.Key(u) }
func (u unchecked) Sign(chain.Hash) chain.Signature { return chain.Signature{} }

// BenchmarkLastPart is what a vote waits for at 25,000 a second: a quick block's orders, from their part to a stored batch.
func BenchmarkLastPart(b *testing.B) {
	const count, second = 10_000, 1_800_000_000
	for _, percent := range []int{0, 50, 100} {
		b.Run(fmt.Sprint(percent, "%transactions"), func(b *testing.B) {
			n, t, at := newBench(b), timings{}, chain.Time(second*1000)
			n.AllowTransactions(true)
			for b.Loop() {
				payments := n.traffic(count)
				for i, p := range payments {
					id := fmt.Sprint(len(n.refs), "/", i)
					payments[i] = chain.Order{Payer: p.From, ID: id, Placed: second}.Pay(p.To, 1, 0, second)
					if i%100 < percent && !p.From.Forgeable() {
						payments[i] = txtest.Payer{Chain: n.chainID, Signer: unchecked(p.From)}.PayMade(id, second, tx.Transfer{To: p.To, Amount: 1}).Handle()
					}
				}
				served, d := &Serving{Lot: ledger.NewLot(n.chainID, payments, nil)}, must.Get(n.Begin(n.tip(), at))
				t.time("append", func() { must.Pass(b, d.Append(served)) })
				t.time("finish", func() { n.refs = append(n.refs, must.Get(d.Finish(at)).Header.Ref()) })
				if len(served.Skipped) > 0 {
					b.Fatalf("%d were skipped", len(served.Skipped))
				}
				must.Pass(b, n.MoveTo(n.tip()))
				must.Pass(b, n.Finalize(n.block()))
			}
			t.report(b)
		})
	}
}
