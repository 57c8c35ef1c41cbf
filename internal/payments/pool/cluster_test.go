package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// A market is 150 pools on one ledger, with a block a second and no network.
// Quotas follow the replica's, less its allowance for bursts.
type market struct {
	*rig
	pools   []*Pool
	settled []int
	rng     *rand.Rand
	crowd   bool
	// refused are sent again, oldest first. A payment's Amount is when it was last sent.
	refused []chain.Payment
	sent    map[int]uint64
}

const marketBatch = 1 << 16

func (m *market) send(now chain.Time, p chain.Payment) {
	node := m.rng.IntN(len(m.pools))
	if m.crowd && m.rng.IntN(10) > 0 {
		node %= 5
	}
	if p.Amount = uint64(now); m.pools[node].Submit(now, &p) != nil {
		m.refused = append(m.refused, p)
	}
}

// second sends a tenth of the payments from one sender and a fifth from a thousand, and commits a block.
func (m *market) second(start chain.Time, rate int) []chain.Payment {
	again := m.refused[:min(len(m.refused), rate/2)]
	later := m.refused[len(again):]
	m.refused = nil
	for _, p := range again {
		m.send(start, p)
	}
	m.refused = append(m.refused, later...)
	for i := range rate {
		sender := 1001 + m.rng.IntN(4_000_000)
		if draw := m.rng.IntN(10); draw < 3 {
			sender = min(draw, 1) * (1 + m.rng.IntN(1000))
		}
		m.send(start+chain.Time(i*1000/rate), pay(sender, m.sent[sender]))
		m.sent[sender]++
	}
	now, proposer := start+1000, m.pools[m.rng.IntN(len(m.pools))]
	share := func(node int) int { return max(marketBatch/len(m.pools), m.settled[node]) + 1 }
	for node, p := range m.pools {
		_ = proposer.Offer(seat(node), now, p.Forward(uint64(now), 0, min(marketBatch, 2*share(node))))
	}
	proposer.Check(unlimited)
	batch := proposer.Select(now, marketBatch)
	proposer.EndTurn()
	m.commit(batch)
	for node, p := range m.pools {
		m.settled[node] = max(m.settled[node]/2, p.Prune(now))
		p.LimitBacklog(3 * share(node))
	}
	return batch
}

// BenchmarkMarket reports what the last 20 of 30 blocks took, and how long after it was accepted.
func BenchmarkMarket(b *testing.B) {
	for name, c := range map[string]struct {
		rate  int
		crowd bool
	}{"30000": {30_000, false}, "30000-crowd": {30_000, true}, "90000": {90_000, false}, "90000-crowd": {90_000, true}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m := &market{rig: newRig(b, roomy), rng: rand.New(rand.NewPCG(1, 2)), crowd: c.crowd, settled: make([]int, 150), sent: map[int]uint64{}}
				for range m.settled {
					m.pools = append(m.pools, New(chain.Hash{}, &m.verifier, m.rig, DefaultLimits(marketBatch)))
				}
				var waits []chain.Time
				all, whale := 0, 0
				for block := range chain.Time(30) {
					for _, p := range m.second(1000*block, c.rate) {
						if all++; block >= 10 {
							waits = append(waits, 1000*(block+1)-chain.Time(p.Amount))
						}
						if p.From == key(0) {
							whale++
						}
					}
				}
				slices.Sort(waits)
				b.ReportMetric(float64(len(waits))/20, "payments/block")
				b.ReportMetric(float64(waits[len(waits)*99/100]), "p99-ms")
				b.ReportMetric(100*float64(whale)/float64(all), "whale-%")
				b.ReportMetric(float64(m.verifier.checked.Load())/float64(all), "checks/payment")
			}
		})
	}
}
