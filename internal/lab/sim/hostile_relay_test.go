package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// A liar shows a node a true envelope that is on its way to another, and then the same stamp and signature around
// other content. Were that taken as the sender's wish, the node would leave for a round that nobody follows it to.
func TestRelayCannotPutWordsInAnEnvelope(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.validators, p.epoch = 7, time.Hour }, func(w *world) {
		sender, addressee, victim, liars := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[5:]
		w.sever(sender, addressee)
		w.sever(sender, victim)
		w.commitBlocks(3)
		z, forged := w.takeOver(liars, func() bool { return true }), 0
		w.drop(func(from, to *node, m *wire.Message) bool {
			if e := m.Envelope; e != nil && from == sender && to.byzantine && e.To == addressee.id {
				z.send(to, victim, m)
				w.after(2*w.plan.latency, func() {
					wish := &wire.Message{Status: &wire.Status{Height: w.model.head().Height, Wish: 1000, Voting: true}}
					lie := *e
					lie.To, lie.Content = victim.id, codec.Encode(wish)
					z.send(to, victim, &wire.Message{Envelope: &lie})
					each(liars, func(n *node) { z.send(n, victim, wish) })
					forged++
				})
			}
			return false
		})
		gap := longestGap(w, 2*time.Minute, w.model.head)
		w.expect(forged > 0, "no envelope was forged")
		w.expect(gap <= commitLimit, "no block for %s", gap)
	})
}

// Quick liars give the only honest bridge each envelope twice: first true and for one addressee, then with a
// spoiled signature and for the other. Were that passed on, both sides would bar the bridge as a forger.
func TestRelayCannotGetAnHonestLinkBarred(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.validators, p.epoch = 7, time.Hour }, func(w *world) {
		near, bridge, far, liars := w.nodes[:2], w.nodes[2], w.nodes[3:5], w.nodes[5:]
		each(near, func(a *node) { each(far, func(b *node) { w.sever(a, b) }) })
		w.commitBlocks(3)
		w.takeOver(liars, func() bool { return true })
		spoiled := 0
		w.drop(func(from, to *node, m *wire.Message) bool {
			if e := m.Envelope; e != nil && e.From == from.id && !from.byzantine && to == liars[0] && e.To == (chain.Key{}) {
				first, second := *e, *e
				first.Served = []wire.Tag{pick(w.dice, e.For...)}
				second.Signature[0] ^= 1
				spoiled++
				w.after(time.Millisecond, func() { bridge.process.receive(to.id, &wire.Message{Envelope: &first}) })
				w.after(2*time.Millisecond, func() { bridge.process.receive(to.id, &wire.Message{Envelope: &second}) })
			}
			return false
		})
		gap := longestGap(w, 2*time.Minute, w.model.head)
		w.expect(spoiled > 0, "no envelope was spoiled")
		w.expect(gap <= commitLimit, "no block for %s", gap)
	})
}

// Three validators are linked only to the fourth. Their first reports are lost, so the carry needs the repeats.
func TestRepeatedReportsReachValidatorsWithNoLink(t *testing.T) {
	t.Parallel()
	play(t, 2, nil, func(w *world) {
		w.sever(w.nodes[0], w.nodes[1])
		w.sever(w.nodes[0], w.nodes[2])
		w.sever(w.nodes[1], w.nodes[2])
		w.commitBlocks(3)
		w.resetNow()
		heal := w.drop(func(_, _ *node, m *wire.Message) bool { return m.Envelope != nil })
		w.runFor(300 * time.Millisecond)
		heal()
		w.within(commitLimit, "the fork block", func() bool { return w.model.head().Fork == 1 })
		w.within(3*time.Second, "the carry ends before the wait for reports does", func() bool { return !w.model.head().Carrying })
	})
}
