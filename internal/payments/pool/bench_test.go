package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

const peak = 30_000

// traffic is count payments in no order, a tenth of them from one sender.
func traffic(count int) []chain.Payment {
	payments := run(0, 0, count/10)
	for sender := 1; len(payments) < count; sender++ {
		payments = append(payments, pay(sender, 0))
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(count, func(i, j int) { payments[i], payments[j] = payments[j], payments[i] })
	return payments
}

func offerAll(r *rig, raw []byte) {
	peer := 0
	for message := range slices.Chunk(raw, 10*chain.PaymentSize) {
		_ = r.Offer(seat(peer%150), 0, message)
		peer++
	}
}

// BenchmarkPeakSecond times each step on one second's payments, signatures aside.
func BenchmarkPeakSecond(b *testing.B) {
	payments := traffic(peak)
	raw := encode(payments...)
	offer := func(r *rig) { offerAll(r, raw) }
	submit := func(r *rig) { r.submit(0, payments...) }
	check := func(r *rig) { r.Check(unlimited) }
	commit := func(r *rig) { r.commit(r.Select(0, peak)) }
	prune := func(r *rig) { r.Prune(0) }
	for _, c := range []struct {
		name  string
		steps []func(*rig)
	}{
		{"Offer", []func(*rig){offer}},
		{"Check", []func(*rig){offer, check}},
		{"Select", []func(*rig){offer, check, func(r *rig) { r.Select(0, peak) }}},
		{"PruneOffered", []func(*rig){offer, check, commit, prune}},
		{"Submit", []func(*rig){submit}},
		{"Forward", []func(*rig){submit, func(r *rig) { r.Forward(1, 0, peak) }}},
		{"ForwardQuota", []func(*rig){submit, func(r *rig) { r.Forward(1, 0, peak/4) }}},
		{"PruneOwn", []func(*rig){submit, commit, prune}},
		{"Reinclude", []func(*rig){func(r *rig) { r.Reinclude(0, payments) }}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r := newRig(b, DefaultLimits(1<<16))
				for _, step := range c.steps[:len(c.steps)-1] {
					step(r)
				}
				b.StartTimer()
				c.steps[len(c.steps)-1](r)
			}
		})
	}
}

func BenchmarkForwardWithNothingNew(b *testing.B) {
	r := newRig(b, DefaultLimits(1<<16))
	r.submit(0, traffic(peak)...)
	r.Forward(0, 0, 2*peak)
	r.Forward(1, 0, 2*peak)
	for slot := uint64(0); b.Loop(); slot ^= 1 {
		r.Forward(slot, 0, 2*peak)
	}
}

// BenchmarkBacklog counts the signatures checked for each payment proposed, when
// peers offer four batches' worth, with and without a bound on Check.
func BenchmarkBacklog(b *testing.B) {
	raw := encode(traffic(4 * peak)...)
	for _, bound := range []int{peak, unlimited} {
		b.Run(fmt.Sprint("bounded=", bound == peak), func(b *testing.B) {
			for b.Loop() {
				r := newRig(b, Limits{Offered: 4 * peak, Batch: bound})
				offerAll(r, raw)
				r.Check(unlimited)
				b.ReportMetric(float64(r.verifier.checked.Load())/float64(len(r.Select(0, peak))), "checks/payment")
			}
		})
	}
}
