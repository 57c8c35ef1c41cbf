//go:build amd64 && !purego

package lanes

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sys/unix"

	"harbor.example/kestrel/chain"
)

// cpuMicroseconds is the thread's own time over the work, which waiting for a core does not swell.
func cpuMicroseconds(work func()) float64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // Linux always has this clock.
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return float64(after.Nano()-before.Nano()) / 1000
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// BenchmarkBesideVoi takes turns with voi, so that a busy machine slows both alike. It reports medians for each claim.
func BenchmarkBesideVoi(b *testing.B) {
	dice := rand.New(rand.NewPCG(8, 8))
	measure := func(size, forgeries int) {
		b.Run(fmt.Sprintf("claims=%d/forged=%d", size, forgeries), func(b *testing.B) {
			var lanes, voi []float64
			for b.Loop() {
				claims := withForgeries(size, scattered(dice, forgeries, size)...)
				lanes = append(lanes, cpuMicroseconds(func() { Forged(claims) })/float64(size))
				voi = append(voi, cpuMicroseconds(func() { checkWithVoi(claims) })/float64(size))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(median(lanes), "lanes-µs")
			b.ReportMetric(median(voi), "voi-µs")
			b.ReportMetric(median(voi)/median(lanes), "gain")
		})
	}
	for _, size := range []int{2, 8, 16, 32, 100, 256, 700, 1024, 2048, 8192} {
		measure(size, 0)
	}
	for _, forgeries := range []int{1, 4, 16, 64, 2048} {
		measure(2048, forgeries)
	}
	measure(256, 1)
	measure(256, 256)
}

// checkWithVoi does the work that keys.Verifier does without the lanes.
func checkWithVoi(claims []chain.Claim) {
	sum := ed25519.NewBatchVerifierWithCapacity(len(claims))
	sum.ForceNoPublicKeyExpansion()
	for _, c := range claims {
		sum.AddWithOptions(c.Key[:], c.Digest[:], c.Signature[:], zip215)
	}
	if !sum.VerifyBatchOnly(nil) {
		for _, c := range claims {
			voiAccepts(c)
		}
	}
}
