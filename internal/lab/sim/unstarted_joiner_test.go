package sim

import (
	"testing"
	"time"
)

func TestARunningJoinerGetsNoSeatBeforeItsStartIsLogged(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.spares, p.epoch = 1, 10*time.Minute }, func(w *world) {
		joiner := w.nodes[4]
		w.commitBlocks(3)
		joiner.cutFromAnchor = true
		w.post(joiner.key, usualStake)
		w.commitBlocks(25)
		w.expect(w.model.head().Cursor == 0, "it has a seat, and can't vote")
		w.nodes[0].kill()
		w.commitBlocks(3)

		w.nodes[0].start()
		joiner.cutFromAnchor = false
		w.within(commitLimit, "it votes", func() bool { return statusOf(joiner).Voting })
	})
}

func TestAReturningValidatorGetsNoSeatBeforeItsNewRecordIsListed(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.validators, p.epoch = 5, 10*time.Minute }, func(w *world) {
		back := w.nodes[4]
		w.post(back.key, 0)
		w.within(anchoringLimit, "it has left", func() bool { return statusOf(back).MayStop })
		w.commitBlocks(3)
		back.cutPower()
		back.start()
		w.commitBlocks(20)
		back.cutFromAnchor = true
		w.post(back.key, usualStake)
		w.commitBlocks(25)
		w.expect(w.model.head().Cursor == 1, "it has a seat, and can't vote")

		back.cutFromAnchor = false
		w.within(commitLimit, "it votes", func() bool { return statusOf(back).Voting })
	})
}
