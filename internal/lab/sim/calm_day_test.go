package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

var (
	calmValidators = flag.Int("calm-validators", 40, "the size of BenchmarkCalmDay's set")
	calmRate       = flag.Int("calm-rate", 300, "the payments a second in BenchmarkCalmDay")
	calmSeed       = flag.Uint64("calm-seed", 0, "the seed of BenchmarkCalmDay")
)

// calmDay is the reference cluster at the default pace.
func calmDay(validators int) func(*plan) {
	return func(p *plan) {
		referenceSet(validators, fourSites)(p)
		p.blockInterval, p.epoch = chain.DefaultBlockInterval, 10*time.Minute
	}
}

// robMachines has the hosts take the machines' time as the reference cluster's did: half lose under a twentieth
// of it, and a tenth over a third. journal/deputies.md compares the stalls with the measured ones.
func (w *world) robMachines() {
	for rank, i := range w.dice.Perm(len(w.nodes)) {
		w.rob(w.nodes[i], 0.55*math.Pow(float64(rank+1)/float64(len(w.nodes)), 3.5))
	}
}

// rob stalls a machine for a share of the time, and slows its jobs. Stalls grow with the share, and one in a hundred is ten times the usual one.
func (w *world) rob(n *node, share float64) {
	usual := 2 + 40*share
	mean := usual * math.Sqrt(math.E)
	milliseconds := func(count float64) time.Duration { return time.Duration(math.Ceil(min(count, 1e6))) * time.Millisecond }
	n.process.slowness = milliseconds(60*share*share) - time.Millisecond
	w.after(milliseconds(w.dice.ExpFloat64()*mean*(1-share)/share), func() {
		thaw := freeze([]*node{n})
		w.after(milliseconds(usual*math.Exp(w.dice.NormFloat64())), func() { thaw(); w.rob(n, share) })
	})
}

// timeBlocks returns how long each block of a span took, the quickest first.
func (w *world) timeBlocks(span time.Duration) (took []time.Duration) {
	for end := w.now.Add(span); w.now < end; {
		began := w.now
		w.commitBlocks(1)
		took = append(took, w.now.Sub(began))
	}
	slices.Sort(took)
	return took
}

// BenchmarkCalmDay gives virtual times. A payment's ends when the first validator commits it.
func BenchmarkCalmDay(b *testing.B) {
	const window, windows = 10 * time.Second, 3
	p := quietPlan(*calmSeed)
	calmDay(*calmValidators)(&p)
	result := simulate(p, nil, func(w *world) {
		w.runFor(time.Second)
		w.robMachines()
		crowd := w.gatherCrowd()
		crowd.swapped, crowd.overdrafts = 0, 0
		w.runFor(5 * time.Second)
		idle := w.now
		crowd.offer(*calmRate, 8*time.Second)
		began := w.now
		blocks := w.timeBlocks(windows * window)
		w.runFor(time.Second)
		var worst time.Duration
		for i := range time.Duration(windows) {
			worst = max(worst, crowd.wait(0.99, began.Add(i*window), began.Add((i+1)*window)))
		}
		for name, took := range map[string]time.Duration{
			"block": blocks[len(blocks)/2], "slowest-block": slices.Max(blocks),
			"p50": crowd.wait(0.5, began, began.Add(windows*window)), "p99": crowd.wait(0.99, began, began.Add(windows*window)), "worst-p99": worst,
			"first-p99": crowd.wait(0.99, idle, idle.Add(window)),
		} {
			b.ReportMetric(float64(took.Milliseconds()), fmt.Sprint("ms/", name))
		}
	})
	if result.Violation != nil {
		b.Fatal(result.Violation)
	}
}
