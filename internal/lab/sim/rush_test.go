package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"
)

var (
	rushValidators = flag.Int("rush-validators", 40, "the size of BenchmarkRush's set")
	rushFrom       = flag.Int("rush-from", 0, "the payments a second before BenchmarkRush's rush")
	rushTo         = flag.Int("rush-to", 25_000, "the payments a second in it")
	rushFor        = flag.Duration("rush-for", 3*time.Second, "its length")
	rushCost       = flag.Duration("rush-cost", 12*time.Microsecond, "the time that a payment takes of all a machine's cores")
	rushRobbed     = flag.Bool("rush-robbed", true, "whether the hosts take the machines' time")
	rushBatch      = flag.Int("rush-batch", 1<<19, "its max_batch; a lower one scales a busy chain down, with the rates")
	rushLosesSite  = flag.Bool("rush-loses-site", false, "whether the central site goes silent half a second into it")
	rushSlowest    = flag.Float64("rush-slowest", 0, "the share by which the slowest machine takes longer than the quickest")
	rushSeed       = flag.Uint64("rush-seed", 0, "the seed of BenchmarkRush")
)

// cardDay is the reference cluster with machines that take some time for each payment, of which a vote waits for the execution.
func cardDay(validators int, each time.Duration) func(*plan) {
	return func(p *plan) {
		calmDay(validators)(p)
		p.maxBatch, p.extraWallets, p.ledgerWaits = 1<<19, 20_000, true
		p.signatureTime, p.paymentTime, p.kilobyteTime, p.messageTime = each/2, each/2, 2*time.Microsecond, 30*time.Microsecond
	}
}

// BenchmarkRush gives virtual times. A payment's ends when the first validator commits it.
func BenchmarkRush(b *testing.B) {
	const slice = 250 * time.Millisecond
	p := quietPlan(*rushSeed)
	cardDay(*rushValidators, *rushCost)(&p)
	p.maxBatch, p.alwaysBusy = *rushBatch, *rushBatch < p.maxBatch
	result := simulate(p, nil, func(w *world) {
		w.runFor(2 * time.Second)
		if *rushRobbed {
			w.robMachines()
		}
		for i, n := range w.nodes {
			n.slowerBy = *rushSlowest * float64(i*7%len(w.nodes)) / float64(len(w.nodes))
		}
		crowd := w.gatherCrowd()
		crowd.offer(*rushFrom, 4*time.Second)
		began, ends := w.now, w.now.Add(*rushFor)
		crowd.rate = *rushTo
		if *rushLosesSite {
			crowd.shunned = w.site(0)
			w.after(500*time.Millisecond, func() { w.cut(crowd.shunned, false, false) })
		}
		var blocks []string
		for w.now < ends.Add(time.Second) {
			w.commitBlocks(1)
			blocks = append(blocks, fmt.Sprintf("%d:%d", w.now.Sub(began).Milliseconds(), w.model.batch(w.model.head().Tip.ID).header.Count))
		}
		crowd.rate = 0
		w.runFor(2 * time.Second)
		var waits []string
		for at := began; at < ends; at = at.Add(slice) {
			waits = append(waits, fmt.Sprint(crowd.wait(0.5, at+10, at.Add(slice)).Milliseconds(), "/", crowd.wait(0.99, at+10, at.Add(slice)).Milliseconds()))
		}
		b.Logf("blocks, as ms:entries: %s\np50/p99 in each %s: %s", strings.Join(blocks, " "), slice, strings.Join(waits, " "))
		b.ReportMetric(float64(crowd.wait(0.5, began, ends).Milliseconds()), "ms/p50")
		b.ReportMetric(float64(crowd.wait(0.99, began, ends).Milliseconds()), "ms/p99")
	})
	if result.Violation != nil {
		b.Fatal(result.Violation)
	}
}
