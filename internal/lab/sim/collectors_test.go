package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// With a third of the stake silent, a quorum needs every honest vote. First the liars lose what they
// should collect, and then no bundle arrives at all.
func TestHostileCollectorsCostNoRound(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	shape := func(p *plan) { p.validators, p.maxValidators, p.gatherFrom, p.paymentGap = 31, 31, 1, 5*time.Second }
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		z := w.takeOver(w.nodes[21:], func() bool { return true })
		var beat func()
		beat = func() { // so that they seem fit to collect
			for _, liar := range z.nodes {
				m := &wire.Message{Status: &wire.Status{Height: w.model.head().Height, Voting: true}}
				each(w.nodes[:21], func(n *node) { z.send(liar, n, m) })
			}
			w.after(time.Second, beat)
		}
		beat()
		slower, lost := 0, 0
		w.drop(func(_, to *node, m *wire.Message) bool {
			if to.byzantine && m.Audiences != 0 {
				lost++
			}
			return false
		})
		for block := range 24 {
			if block == 12 {
				w.drop(func(_, _ *node, m *wire.Message) bool { return len(m.Bulletins) > 0 && m.Audiences == 0 })
			}
			head, began := w.model.head(), w.now
			hostileTurn := w.nodeOf(w.rota(0, head.Height+1)[0]).byzantine
			w.commitBlocks(1)
			if hostileTurn {
				continue
			}
			if w.now.Sub(began) > 1500*time.Millisecond {
				slower++
			}
			// With no quorum of prevotes a round never ends, so only the time shows a late return to direct sends.
			w.expect(w.now.Sub(began) <= w.plan.blockInterval+2*time.Second, "an honest proposer's block took %s", w.now.Sub(began))
			w.expect(!slices.ContainsFunc(w.nodes[:21], func(n *node) bool {
				s := n.process.replica.Status()
				return s.HeadHeight == head.Height && s.Round > 0
			}), "an honest proposer's round failed")
		}
		w.expect(lost > 0 && slower > 0, "the liars lost %d bulletins, and %d blocks were slower", lost, slower)
	})
}

// A validator's clock is 40 s fast, and is put right by a restart. Its bulletins and envelopes then have lower stamps than its earlier ones.
func TestAValidatorIsHeardAfterItsClockIsSetBack(t *testing.T) {
	t.Parallel()
	t.Run("through collectors", func(t *testing.T) { once(t, 0, func(p *plan) { p.gatherFrom = 1 }, (*world).setAClockBack) })
	t.Run("through a neighbour", func(t *testing.T) {
		once(t, 0, nil, func(w *world) {
			w.sever(w.nodes[0], w.nodes[1])
			w.sever(w.nodes[0], w.nodes[2])
			w.setAClockBack()
		})
	})
}

func (w *world) setAClockBack() {
	n := w.nodes[0]
	for _, skew := range []time.Duration{40 * time.Second, 0} {
		n.kill()
		w.runFor(time.Second)
		n.skew, n.wildClock = skew, skew != 0
		n.start()
		w.runFor(5 * time.Second)
	}
	extraRounds := func() uint64 { return w.nodes[1].process.replica.Status().Counters.ExtraRounds }
	before := extraRounds()
	w.runFor(20 * time.Second)
	w.expect(extraRounds() == before, "%d rounds failed", extraRounds()-before)
}
