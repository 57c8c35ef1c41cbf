package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// playWitnessedPowerCut returns how long after the power a fresh batch is final. One validator and one member stay
// off, and only one node reads the anchor promptly.
func playWitnessedPowerCut(w *world, g *anchorGroup) time.Duration {
	w.commitBlocks(3)
	w.runFor(w.dice.span(0, time.Second))
	each(w.nodes[2:], func(n *node) { n.lag = 4 * time.Second })
	starts := len(w.anchor.authority.Log().Lineage())
	each(w.nodes, (*node).cutPower)
	g.cutPower()
	w.runFor(5 * time.Second)
	each(w.nodes[1:], (*node).start)
	for _, m := range g.members[1:] {
		m.start()
	}
	w.untilHealed(g.members[0].start)
	was, began := w.model.head().Tip.Seq, w.now
	w.within(10*time.Second, "a bare majority has held its roll call", g.signs)
	w.expect(len(w.anchor.authority.Log().Lineage()) == starts+1, "the group signs without exactly one roll call")
	w.within(4*time.Second, "a fresh batch is final", func() bool { return w.model.checkpoint().Tip.Seq > was })
	w.expect(w.model.fork() == 0, "there was a reset")
	return w.now.Sub(began)
}

func withLastingWitnesses(validators int) func(*plan) {
	return func(p *plan) {
		p.validators, p.maxValidators, p.epoch, p.lastingWitness = validators, validators, 10*time.Minute, true
	}
}

func TestLastingWitnessesSpareAPowerCutItsReset(t *testing.T) {
	t.Parallel()
	for validators, seeds := range map[int]int{7: 4, 150: 1} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			if validators > 7 {
				needsFaultsTag(t)
			}
			playWithGroup(t, seeds, 3, withLastingWitnesses(validators), func(w *world, g *anchorGroup) {
				t.Log("final after", playWitnessedPowerCut(w, g))
			})
		})
	}
}

func TestOpenAWitnessedPowerCutStopsFinalityForOverFourSeconds(t *testing.T) {
	t.Parallel()
	playWithGroup(t, 1, 3, withLastingWitnesses(7), func(w *world, g *anchorGroup) {
		var wrong error
		if took := playWitnessedPowerCut(w, g); took > 4*time.Second {
			wrong = fmt.Errorf("a fresh batch was final after %s", took)
		}
		openbug.Expect(t, wrong)
	})
}
