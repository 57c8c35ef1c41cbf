//go:build unix

package store

import (
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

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

// orders are a block's traffic, of which some percent are transactions.
func (n *bench) orders(count, percent int, second uint64) []chain.Payment {
	payments := n.traffic(count)
	for i, p := range payments {
		id := fmt.Sprint(len(n.refs), "/", i)
		payments[i] = chain.Order{Payer: p.From, ID: id, Placed: second}.Pay(p.To, 1, 0, second)
		if i*37%100 < percent && !p.From.Forgeable() {
			payments[i] = txtest.Payer{Chain: n.chainID, Signer: unchecked(p.From)}.PayMade(id, second, tx.Transfer{To: p.To, Amount: 1}).Handle()
		}
	}
	return payments
}

// BenchmarkFetched is what a validator that is behind spends on a payment, from a fetched batch to a stored one. It checks no signature.
func BenchmarkFetched(b *testing.B) {
	const count, second = 20_000, 1_800_000_000
	defer debug.SetGCPercent(debug.SetGCPercent(15)) // as in a node
	source, n := newBench(b), newBench(b)
	source.AllowTransactions(true)
	n.AllowTransactions(true)
	for _, percent := range []int{0, 100} {
		b.Run(fmt.Sprint(percent, "%transactions"), func(b *testing.B) {
			t, spent := timings{}, time.Duration(0)
			for b.Loop() {
				d := must.Get(source.Begin(source.tip(), second*1000))
				must.Pass(b, d.Append(&Serving{Lot: ledger.NewLot(n.chainID, source.orders(count, percent, second), nil)}))
				built := must.Get(d.Finish(second * 1000))
				fetched := chain.BatchOf(built.Header, built.Content())
				user, kernel := processTime(b)
				t.time("hashes", func() { must.Pass(b, fetched.VerifyHashes(n.chainID)) })
				t.time("add", func() { must.Pass(b, n.Add(fetched)) })
				userAfter, kernelAfter := processTime(b)
				spent += userAfter - user + kernelAfter - kernel
				for _, each := range []*bench{source, n} {
					each.refs = append(each.refs, built.Header.Ref())
					must.Pass(b, each.MoveTo(each.tip()))
					must.Pass(b, each.Finalize(each.block()))
				}
			}
			t.report(b)
			b.ReportMetric(float64(spent)/float64(b.N*count), "cpu-ns")
		})
	}
}

// BenchmarkLastPart is what a vote waits for at 100,000 a second: a quick block's orders, from their runs to a stored batch.
// It also gives the CPU time and the packed bytes for a payment, without its signature's check.
func BenchmarkLastPart(b *testing.B) {
	const count, runLength, second = 20_000, 500, 1_800_000_000
	defer debug.SetGCPercent(debug.SetGCPercent(15)) // as in a node
	n, at := newBench(b), chain.Time(second*1000)
	n.AllowTransactions(true)
	packRuns := func(percent int) (runs [][]byte) {
		for run := range slices.Chunk(n.orders(count, percent, second), runLength) {
			packed, _ := n.Pack(nil, run, n.AnchoredAccounts())
			runs = append(runs, packed)
		}
		return runs
	}
	for i, percent := range []int{0, 50, 100, 50} {
		late := i == 3
		b.Run(fmt.Sprint(percent, "%transactions/late=", late), func(b *testing.B) {
			t, spent, bytes := timings{}, time.Duration(0), 0
			for b.Loop() {
				runs := packRuns(percent)
				user, kernel := processTime(b)
				var servings []*Serving
				t.time("unpack", func() {
					for _, packed := range runs {
						payments, places, err := n.Unpack(packed, 3*runLength)
						must.Pass(b, err)
						servings, bytes = append(servings, &Serving{Lot: ledger.NewLot(n.chainID, payments, places)}), bytes+len(packed)
					}
				})
				d := must.Get(n.Begin(n.tip(), at))
				t.time("append", func() { must.Pass(b, d.Append(servings...)) })
				if late {
					d.soonest.Expires = 0 // as if one had expired meanwhile, so that all are executed again
				}
				t.time("finish", func() { n.refs = append(n.refs, must.Get(d.Finish(at)).Header.Ref()) })
				if slices.ContainsFunc(servings, func(s *Serving) bool { return len(s.Skipped) > 0 }) {
					b.Fatal("some were skipped")
				}
				t.time("move", func() { must.Pass(b, n.MoveTo(n.tip())) })
				must.Pass(b, n.Finalize(n.block()))
				userAfter, kernelAfter := processTime(b)
				spent += userAfter - user + kernelAfter - kernel
			}
			t.report(b)
			b.ReportMetric(float64(spent)/float64(b.N*count), "cpu-ns")
			b.ReportMetric(float64(bytes)/float64(b.N*count), "packed-B")
		})
	}
}
