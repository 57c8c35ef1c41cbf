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

func TestALastingWitnessLetsNoOldDiskCommitASecondBlock(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { withTwins(4, 1)(p); p.lastingWitness = true }
	for name, goBack := range map[string]func(*world){
		"the disk goes back": func(w *world) {
			restored, _ := w.voteOutOfSight(nil)
			restored.cutPower()
			restored.replaceDisks(restored.backup.data, restored.backup.signerDisk)
			restored.start()
		},
		// That is also a backup from when the setting was last changed, whose witness was left behind.
		"both go back to before the node used another witness": func(w *world) {
			var moveBack func()
			moved, _ := w.voteOutOfSight(func(n *node) {
				moveBack = n.moveToNewMachine(true)
				w.within(commitLimit, "it votes again", func() bool { return statusOf(n).Voting })
			})
			moved.cutPower()
			moved.lag = 4 * time.Second
			moveBack()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(6) {
				once(t, seed, shape, func(w *world) {
					goBack(w)
					w.runFor(30 * time.Second)
					w.anchor.renewsNothing = false
					w.within(2*commitLimit, "the other side goes on, on a new fork", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
				})
			}
		})
	}
}

func TestARestartedValidatorDoesNotWaitOutItsLagIfAPeerIsPrompt(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.epoch = 10 * time.Minute }, func(w *world) {
		w.commitBlocks(3)
		n := w.nodes[0]
		w.nodes[3].kill()
		n.lag = 4 * time.Second
		n.kill()
		w.runFor(5 * time.Second)
		n.start()
		w.within(2*time.Second, "it votes", func() bool { return statusOf(n).Voting })
		w.commitBlocks(2)
		w.expect(w.model.fork() == 0, "there was a reset")
	})
}
