package sim

import "testing"

// A restore of the anchor could lose such a start. The key's old machine would then pass for its only one.
func TestAMovedKeySignsNothingUntilAQuorumHasSavedItsStart(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay = false }, func(w *world) {
		moved, others := w.nodes[0], w.nodes[2:]
		w.commitBlocks(3)
		listed := w.anchor.authority.Log().ListedRecord(moved.id)
		each(others, func(n *node) { n.cutFromAnchor = true })
		moved.moveToNewMachine(true)
		signed := len(moved.signatures.left)
		w.commitBlocks(8)
		w.expect(moved.process.replica.Anchor().ListedRecord(moved.id) != listed, "it has not read its start")
		w.expect(len(moved.signatures.left) == signed, "it has signed, though only half the stake holds its start")

		others[0].cutFromAnchor = false
		w.within(commitLimit, "it votes", func() bool { return len(moved.signatures.left) > signed })
		others[1].cutFromAnchor = false
	})
}

// A restore of the anchor could lose such a start. The key would then count as new, though its disk was wiped.
func TestAJoinerSignsNothingUntilAQuorumHasSavedItsStart(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay, p.spares, p.lateSpares = false, 1, 1 }, func(w *world) {
		joiner, others := w.nodes[4], w.nodes[2:4]
		w.post(joiner.key, usualStake)
		w.within(anchoringLimit, "its seat is final", func() bool { return w.model.checkpoint().Cursor == 1 })
		w.commitBlocks(2)
		each(others, func(n *node) { n.cutFromAnchor = true })
		joiner.start()
		w.commitBlocks(8)
		w.expect(!joiner.process.replica.Anchor().Unstarted(joiner.id), "it has not read its start")
		w.expect(len(joiner.signatures.left) == 0, "it has signed, though only three of five hold its start")

		others[0].cutFromAnchor = false
		w.within(commitLimit, "it votes", func() bool { return len(joiner.signatures.left) > 0 })
		others[1].cutFromAnchor = false
	})
}
