package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestLostRecordsBringAForkByThemselves(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, test := range map[string]struct {
		validators, lost, down int
		lose                   func(*node) func()
		lag                    time.Duration
		powerCut               bool
	}{
		"two of four":                      {validators: 4, lost: 2, lose: wipe},
		"two of four, who read late":       {validators: 4, lost: 2, lose: wipe, lag: 4 * time.Second},
		"all":                              {validators: 4, lost: 4, lose: wipeSigner},
		"exactly a third":                  {validators: 3, lost: 1, lose: wipe},
		"one of seven, while two are down": {validators: 7, lost: 1, down: 2, lose: wipe},
		"the same, after a power cut":      {validators: 7, lost: 1, down: 2, lose: wipe, powerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { p.validators, p.epoch, p.manyLostDisks = test.validators, 20*time.Second, true }, func(w *world) {
				w.commitBlocks(2)
				w.runFor(w.dice.span(0, w.plan.epoch))
				began := w.now
				if test.powerCut {
					each(w.nodes, (*node).cutPower)
					each(w.nodes, (*node).start)
				}
				each(w.nodes[test.validators-test.down:], (*node).kill)
				each(w.nodes[:test.lost], func(n *node) {
					n.lag = test.lag
					test.lose(n)()
				})
				w.within(3*w.plan.epoch, "fresh batches resume on a new fork", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
				t.Logf("fresh batches after %.2f epochs", w.now.Sub(began).Seconds()/w.plan.epoch.Seconds())
				w.runFor(3 * w.plan.epoch)
				w.expect(w.model.fork() == 1 && len(w.model.postedIn) == 0, "%d forks and %d registrations", w.model.fork(), len(w.model.postedIn))
				w.expectNoneRevoked()
			})
		})
	}
}

func TestAHaltFromLostRecordsIsShortHoweverLongAnEpochIs(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.epoch, p.manyLostDisks = 10*time.Minute, true }, func(w *world) {
		w.commitBlocks(2)
		w.expect(w.post(w.newKey(), 2*usualStake), "the anchor refused an absent joiner")
		each(w.nodes[:2], func(n *node) { wipeSigner(n)() })
		w.within(commitLimit, "fresh batches resume", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		w.expect(w.model.head().Cursor == 0, "the renewal seated the absent joiner")
		w.expectNoneRevoked()
		w.remove(w.members.latest().At(0).Key)
	})
}

// The nodes that come back just after the renewal's fork has opened can't know that they never signed for it.
func TestRecordsLostAgainBringAnotherFork(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.manyLostDisks = true }, func(w *world) {
		w.commitBlocks(2)
		for range 2 {
			fork := w.model.fork()
			each(w.nodes[:2], func(n *node) { wipe(n)() })
			w.within(3*w.plan.epoch, "a reset", func() bool { return w.model.fork() > fork })
			w.runFor(time.Millisecond)
		}
		w.commitBlocks(3)
	})
}

// Two liars of seven seem sound, but neither vote nor vouch, so the quorum needs the one node that is recovering.
func TestLiarsCannotKeepARecoveringNodeFromANewFork(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.validators, p.epoch, p.manyLostDisks = 7, time.Minute, true }, func(w *world) {
		w.commitBlocks(2)
		w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
			lost := (from.index < 2 || to.index < 2) && (len(m.Votes) > 0 || m.Survey != nil)
			if lost && m.Status != nil {
				w.transmit(from.process, to, &wire.Message{Status: m.Status})
			}
			return lost
		}))
		wipe(w.nodes[2])()
		w.within(commitLimit, "a reset", func() bool { return w.model.fork() == 1 })
		w.commitBlocks(4)
	})
}

func TestNoRenewalWhereAForkWouldNotHelp(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, trouble := range map[string]func(*world){
		"one lost record": func(w *world) { wipe(w.nodes[0])() },
		"three of seven lose data that the rest hold": func(w *world) {
			w.commitBlocks(3)
			each(w.nodes[:3], func(n *node) { n.replaceDisks(disk.NewMemory(), nil) })
			each(w.nodes[:3], (*node).start)
		},
		"two of seven reboot": func(w *world) {
			each(w.nodes[:2], (*node).cutPower)
			each(w.nodes[:2], (*node).start)
		},
		"all restart": func(w *world) {
			each(w.nodes, (*node).halt)
			w.runFor(2 * w.plan.epoch)
			each(w.nodes, (*node).start)
		},
		"three of seven down": func(w *world) { each(w.nodes[:3], (*node).kill) },
		"a split":             func(w *world) { w.untilHealed(w.cut(w.nodes[:3], true, true)) },
		"a lost record among too few": func(w *world) {
			each(w.nodes[:3], (*node).kill)
			wipe(w.nodes[3])()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) { p.validators, p.manyLostDisks = 7, true }, func(w *world) {
				w.commitBlocks(2)
				trouble(w)
				w.runFor(90 * time.Second)
				w.expect(w.model.fork() == 0, "a renewal was posted")
			})
		})
	}
}

// Two of seven tell their peers that they sit out, cast no vote, and ask the anchor for a fork all the time.
func TestAFewCannotForceAResetOrADraw(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.validators = 7 }, func(w *world) {
		w.commitBlocks(2)
		w.untilHealed(w.holdProofs())
		w.claimToSitOut(w.nodes[:2])
		w.askForForks(w.nodes[:2], 8*w.plan.epoch)
		w.expect(w.model.fork() == 0, "a renewal was posted")
	})
}
