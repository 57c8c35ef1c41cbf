//go:build unix

package store

import (
	"fmt"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

func processTime(b *testing.B) (user, kernel time.Duration) {
	var usage syscall.Rusage
	must.Pass(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}

// BenchmarkStream follows runs of 1,000 payments from their packing to the final state. It reports
// each step's CPU time for a payment, with the kernel's apart, and the wait for Finish.
func BenchmarkStream(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(15)) // as in a node
	for _, size := range []int{3000, 200_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			n, t, spent, bytes := newBench(b), timings{}, map[string]time.Duration{}, 0
			step := func(name string, work func()) {
				user, kernel := processTime(b)
				work()
				userAfter, kernelAfter := processTime(b)
				spent[name] += userAfter - user
				spent["kernel"] += kernelAfter - kernel
			}
			n.commit(n.traffic(size))
			for b.Loop() {
				var runs [][]byte
				traffic := n.traffic(size)
				step("pack", func() {
					for run := range slices.Chunk(traffic, 1000) {
						packed, _ := n.Pack(nil, run, n.AnchoredAccounts())
						runs, bytes = append(runs, packed), bytes+len(packed)
					}
				})
				d, ids := must.Get(n.Begin(n.tip(), 0)), make([]chain.Hash, 1000)
				for _, packed := range runs {
					var payments []chain.Payment
					var places []ledger.Places
					var err error
					step("unpack", func() { payments, places, err = n.Unpack(packed, 1000) })
					must.Pass(b, err)
					step("ids", func() { chain.PaymentIDs(n.chainID, payments, ids) })
					step("append", func() {
						must.Pass(b, d.Append(&Serving{Lot: ledger.Lot{Payments: payments, IDs: ids, Places: places}}))
					})
				}
				if d.Len() != size {
					b.Fatalf("%d of %d payments entered", d.Len(), size)
				}
				step("finish", func() { t.time("finish", func() { n.refs = append(n.refs, must.Get(d.Finish(0)).Header.Ref()) }) })
				step("move", func() { must.Pass(b, n.MoveTo(n.tip())) })
				step("finalize", func() { must.Pass(b, n.Finalize(n.block())) })
			}
			t.report(b)
			for name, total := range spent {
				b.ReportMetric(float64(total)/float64(b.N*size), name+"-ns")
			}
			b.ReportMetric(float64(bytes)/float64(b.N*size), "packed-B")
		})
	}
}
