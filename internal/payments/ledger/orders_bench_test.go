package ledger

import (
	"encoding/json"
	"math/rand/v2"
	"runtime"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

const benchAccounts = 1 << 20

// A stream makes one batch a second. Its orders are age seconds old, or as old as the floor allows.
type stream struct {
	*State
	rng      *rand.Rand
	at       chain.Time
	payers   int
	age      uint64
	nonces   []uint64 // nil for a stream of orders
	payments []chain.Payment
}

func newStream(batch, payers int, age uint64) *stream {
	wallets := make([]Wallet, benchAccounts)
	for i := range wallets {
		wallets[i] = Wallet{ledgertest.Address(i), 1 << 40}
	}
	state := must.Get(Open(Wallets(wallets), chain.LedgerRules{Fee: 1, FeeAccount: ledgertest.FeeAccount, OrderTable: chain.DefaultOrderTable}, chain.BatchRef{}))
	return &stream{State: state, rng: rand.New(rand.NewPCG(1, 1)), at: now, payers: payers, age: age, payments: make([]chain.Payment, batch)}
}

func (s *stream) draw() {
	s.at += 1000
	expiry := max(s.at.Seconds()-s.age, s.orders.Floor()+1) + 1200
	for i := range s.payments {
		from := s.rng.IntN(s.payers)
		p := chain.Payment{From: ledgertest.Address(from), To: ledgertest.Address(s.rng.IntN(benchAccounts)), Amount: 1}
		p.Nonce, p.Expires = 1<<51|s.rng.Uint64N(1<<49), chain.Salted(expiry, s.rng.Uint64N(1<<20))
		if s.nonces != nil {
			p.Nonce = s.nonces[from]
			s.nonces[from]++
		}
		s.payments[i] = p
	}
}

// execute does the ledger's whole share of a batch: executing, hashing and applying it.
func (s *stream) execute(b *testing.B) {
	e := s.Begin(s.at)
	e.Run(s.State, s.payments, nil, func(_ int, result chain.Result, refusal string) bool {
		if result != chain.Paid {
			b.Fatal(refusal)
		}
		return true
	})
	change := e.End(s.at)
	s.Apply(chain.BatchRef{}, change, s.Preview(change))
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// The table is full before the timing starts, and so are the forgotten spans that it keeps for proofs.
func BenchmarkOrders(b *testing.B) {
	for _, c := range []struct {
		name          string
		batch, payers int
		age           uint64
	}{
		{"600k/nonces", 600_000, benchAccounts, 0},
		{"600k/fresh", 600_000, benchAccounts, 2},
		{"600k/one-payer", 600_000, 1, 2},
		{"600k/oldest", 600_000, benchAccounts, 1200},
		{"70k/nonces", 70_000, benchAccounts, 0},
		{"70k/fresh", 70_000, benchAccounts, 2},
		{"70k/oldest", 70_000, benchAccounts, 1200},
		{"3k/nonces", 3000, benchAccounts, 0},
		{"3k/fresh", 3000, benchAccounts, 2},
	} {
		b.Run(c.name, func(b *testing.B) {
			s, warmUp := newStream(c.batch, c.payers, 0), min(3*chain.DefaultOrderTable/2/c.batch+2, 400)
			if c.age == 0 {
				s.nonces, warmUp = make([]uint64, benchAccounts), 2
			}
			empty := heapBytes()
			for range warmUp {
				s.draw()
				s.execute(b)
			}
			s.age = c.age
			for b.Loop() {
				b.StopTimer()
				s.draw()
				b.StartTimer()
				s.execute(b)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*c.batch), "ns/payment")
			b.ReportMetric((heapBytes()-empty)/1e6, "MB")
			runtime.KeepAlive(s)
		})
	}
}

// The proof that one order is open, from the floor of a full table with the most spans.
func BenchmarkProveOrder(b *testing.B) {
	s := newStream(chain.DefaultOrderTable/spansPerTable, 1000, 0)
	for range spansPerTable + 1 {
		s.draw()
		s.execute(b)
	}
	var proof *chain.OrderProof
	for b.Loop() {
		proof = proveOrders(s.State, treasury, s.orders.Floor(), chain.Order{ID: "7"}.Key().Ranges()...)
	}
	b.ReportMetric(float64(len(must.Get(json.Marshal(proof))))/float64(len(proof.Table.Spans)), "bytes/span")
}
