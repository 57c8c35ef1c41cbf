package sim

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// withQuickBlocks gives a plan what a large set has on a calm day, which few drawn plans have together.
func withQuickBlocks(p plan) plan {
	d := newDice(p.seed, 21)
	p.protocol, p.gatherFrom, p.alwaysBusy = release.Newest(), 1, false
	p.blockInterval, p.maxBatch, p.paymentGap = chain.DefaultBlockInterval, max(p.maxBatch, 100), 80*time.Millisecond
	p.latency, p.jobTime = pick[time.Duration](d, 70, 100)*time.Millisecond, min(p.jobTime, 5*time.Millisecond)
	p.maxSkew, p.faultGap = min(p.maxSkew, pick(d, 0, 0, time.Second)), max(p.faultGap, 1500*time.Millisecond)
	return p
}
