package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

var (
	firstReplaySeed = flag.Uint64("first-replay-seed", 0, "where TestReplaysUnderRandomFaults starts")
	replaySeeds     = flag.Uint64("replay-seeds", 6, "how many seeds TestReplaysUnderRandomFaults plays")
)

// Few random seeds reach a replay, so these begin with a fallback. Faults then strike while the holders drip their
// orphans, die and return, and in half of the seeds one of the new set lies.
func TestReplaysUnderRandomFaults(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for seed := *firstReplaySeed; seed < *firstReplaySeed+*replaySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDice(seed, 0)
			once(t, seed, func(p *plan) {
				p.spares, p.lateSpares, p.snapshotEvery, p.maxBatch = 4, 4, pick[uint64](d, 8, 1000), pick(d, 4, 16, 200)
				*p = pick(d, withTransactions, withTransactions, withOrders)(*p)
				p.tricks = append(someOf(d, trickNames, pick(d, 0, 0.15)), "lie about arrears", "lie about orphans")
				p.blockInterval = pick(d, time.Second, chain.DefaultBlockInterval)
			}, func(w *world) {
				w.sufferReplay(someOf(d, slices.Concat(loanFaults, []string{"new set", "dead old set"}), pick(d, 0.2, 0.6)))
				t.Logf("%d payments were replayed, beside %d lies about the arrears", w.counts["payment replayed"], w.counts["trick: lie about arrears"])
			})
		})
	}
}

func (w *world) sufferReplay(faults []string) {
	release, set := w.holdProofs(), w.nodes[4:]
	if w.model.checkpoint().Tip.Seq > 0 { // the new set must have what is final, since the old one will be gone
		each(set, (*node).start)
		w.runFor(5 * time.Second)
		each(set, (*node).kill)
	}
	w.runFor(w.dice.span(5*time.Second, 30*time.Second))
	holders := w.resetWithoutHolders(func() {})[:w.dice.between(1, 3)]
	release() // only now, or the adversary could anchor a block that none but the dead hold
	w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)
	set[0].byzantine = w.dice.chance(0.5)
	for _, n := range holders {
		w.dripOrphans(n, pick[time.Duration](w.dice, 0, 200, 1000)*time.Millisecond)
		w.after(w.dice.span(0, 5*time.Second), n.start)
	}
	for end := w.now.Add(w.dice.span(10*time.Second, 60*time.Second)); w.now < end; w.runFor(w.dice.span(0, 2*time.Second)) {
		switch n := pick(w.dice, set...); {
		case w.dice.chance(0.03) && set[0].honest() && mayLoseDisk(n):
			n.replaceDisks(disk.NewMemory(), nil)
			n.start()
		case w.dice.chance(0.05):
			w.takeAway(pick(w.dice, holders...), w.dice.span(5*time.Second, 30*time.Second))
		case w.dice.chance(0.4) && len(faults) > 0:
			w.inject(pick(w.dice, faults...))
		}
	}
	w.endFaults()
	w.demandSettlement()
}

func (w *world) takeAway(holder *node, absence time.Duration) {
	if holder.running() {
		holder.kill()
		w.after(absence, holder.start)
	}
}
