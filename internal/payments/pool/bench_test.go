package pool

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
)

// BenchmarkThroughAnOwner times what an owner's pool does for a payment: take it, cut it, and drop it once it has paid.
func BenchmarkThroughAnOwner(b *testing.B) {
	const count = 1 << 15
	for _, kind := range []string{"nonce", "order"} {
		for _, payers := range []int{2, 4096} {
			b.Run(fmt.Sprintf("%s/payers=%d", kind, payers), func(b *testing.B) {
				c := historytest.New(payers, 1_800_000_000_000)
				p, made := New(c.ChainID, c.Store, 1<<18, time.Second), 0
				for b.Loop() {
					b.StopTimer()
					payments := make([]chain.Payment, count)
					for i := range payments {
						payments[i] = chain.Payment{From: c.Wallets[made%payers].Public(), Nonce: uint64(made / payers), Expires: c.Now.Seconds() + 600}
						if kind == "order" {
							payments[i] = c.Order(made%payers, "", fmt.Sprint(made)).Pay(chain.Key{}, 0, 0, c.Now.Seconds())
						}
						payments[i].To, made = c.Wallets[0].Public(), made+1
					}
					lot, d := ledger.NewLot(c.ChainID, payments, nil), Delivery{At: c.Now}
					b.StartTimer()
					p.Own(c.Now, p.Wanted(c.Now, lot, d), d)
					run := p.Cut(c.Now, 1, count, count, Shares{1, 1})
					b.StopTimer()
					if c.Commit(run.Payments...).Len() != count {
						b.Fatal("some did not enter")
					}
					b.StartTimer()
					p.Prune(c.Now, c.Now)
					p.Recall(c.Now, 1)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(made), "ns/payment")
			})
		}
	}
}
