package pool

import (
	"encoding/binary"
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
		for _, payers := range []int{2, 4096, count} {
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
					batch := c.Commit(run.Payments...)
					if batch.Len() != count {
						b.Fatal("some did not enter")
					}
					b.StartTimer()
					p.NoteStored(batch)
					p.Prune(c.Now, c.Now)
					p.Recall(c.Now, 1)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(made), "ns/payment")
			})
		}
	}
}

// A paidUpTo is a ledger that costs nothing to read. Each sender has one payment, whose number is in its key.
type paidUpTo struct {
	*rig
	number uint64
}

func (l *paidUpTo) HeadSenders(n int, sender func(int) (*chain.Key, ledger.Places)) []chain.Account {
	accounts := make([]chain.Account, n)
	for i := range accounts {
		accounts[i].Balance = plenty
		if from, _ := sender(i); binary.BigEndian.Uint64(from[:]) < l.number {
			accounts[i].Nonce = 1
		}
	}
	return accounts
}

func (l *paidUpTo) HoldsEarlyOrder([]chain.Payment) bool { return false }

func (l *paidUpTo) HeadStandings(n int, payment func(int) *chain.Payment) []ledger.Standing {
	standings := make([]ledger.Standing, n)
	for i := range standings {
		if binary.BigEndian.Uint64(payment(i).From[:]) < l.number {
			standings[i] = ledger.Taken
		}
	}
	return standings
}

type onlyOwner struct{ fourOwners }

func (*onlyOwner) Hand(*chain.Payment, chain.Key, int) (Owner, bool) {
	return Owner{IsSelf: true}, true
}

// BenchmarkABusyDoor times each stage of a pool that takes and owns 400,000 payments a block, from as many senders.
func BenchmarkABusyDoor(b *testing.B) {
	const perBlock, perPost, perRun, now = 400_000, 1000, 1 << 14, 1_000_000
	for _, kind := range []string{"nonce", "order"} {
		b.Run(kind, func(b *testing.B) {
			head, made, runs, took := &paidUpTo{rig: newRig(b, 0)}, 0, uint32(0), map[string]time.Duration{}
			p := New(chain.Hash{}, head, mostRoom, time.Second)
			timed := func(stage string, work func()) {
				began := time.Now()
				work()
				took[stage] += time.Since(began)
			}
			for b.Loop() {
				for range perBlock / perPost {
					lot := ledger.Lot{Payments: make([]chain.Payment, perPost), IDs: make([]chain.Hash, perPost)}
					for i := range lot.Payments {
						if lot.Payments[i] = pay(made, 0); kind == "order" {
							lot.Payments[i] = chain.Order{Payer: key(made)}.Pay(key(-1), 1, 0, now/1000)
						}
						made++
					}
					timed("submit", func() { p.SubmitLot(now+chain.Time(made%perBlock/perPost), lot, make([]error, perPost)) })
				}
				timed("hand-over", func() { p.HandOver(now, ToOwners, 0, &onlyOwner{}) })
				first := runs + 1
				for ; p.Stats().Ready > 0; runs++ {
					timed("cut", func() { p.Cut(now, runs+1, perRun, perRun, Shares{1, 1}) })
				}
				head.number = uint64(made)
				for p.Stats().Waiting > 0 {
					timed("prune", func() { p.Prune(now, now) })
				}
				for run := first; run <= runs; run++ {
					timed("recall", func() { p.Recall(now, run) })
				}
			}
			for stage, sum := range took {
				b.ReportMetric(float64(sum)/float64(made), "ns/"+stage)
			}
		})
	}
}
