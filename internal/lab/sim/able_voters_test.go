package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
)

func TestARegistrationWaitsForValidatorsThatAreLinkedButCannotVote(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(w *world, fourth, spare *node){
		"one that can't reach the anchor after a restart": func(w *world, fourth, _ *node) {
			fourth.cutFromAnchor = true
			crash(fourth)()
			w.runFor(5 * time.Second)
			w.remove(w.nodes[0].id)
		},
		"one that votes, but can't read the anchor": func(w *world, fourth, _ *node) {
			fourth.cutFromAnchor = true
			w.remove(w.nodes[0].id)
		},
		"one that can't store batches": func(w *world, fourth, _ *node) {
			fourth.process.replica.Upkeep.SetDisk(replica.Disk{Size: 1 << 30})
			w.commitBlocks(12)
			w.remove(w.nodes[0].id)
		},
		"a joiner that has not read its registration": func(w *world, fourth, spare *node) {
			fourth.kill()
			spare.cutFromAnchor = true
			w.runFor(5 * time.Second)
			w.post(spare.key, usualStake)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) { p.spares, p.relay, p.epoch = 1, false, 10*time.Minute }, func(w *world) {
				w.commitBlocks(4)
				change(w, w.nodes[3], w.nodes[4])
				w.commitBlocks(25)
				w.expect(w.model.head().Cursor == 0, "the registration was included")
				each(w.nodes, func(n *node) {
					n.cutFromAnchor = false
					n.askAnchorAgain()
					if n.running() {
						n.process.replica.Upkeep.SetDisk(replica.Disk{Free: 1 << 30, Size: 1 << 30})
					}
				})
			})
		})
	}
}

// Without the leaver the quorum needs a validator whose disk is full, and which has yet to fall far behind.
func TestARemovalWaitsForAValidatorWhoseDiskHasJustFilled(t *testing.T) {
	t.Parallel()
	for _, fullFor := range []time.Duration{0, 10 * time.Second} {
		play(t, 5, func(p *plan) {
			p.spares, p.relay, p.epoch, p.blockInterval = 1, false, 10*time.Minute, chain.DefaultBlockInterval
		}, func(w *world) {
			w.commitBlocks(4)
			full := w.nodes[3].process.replica.Upkeep
			full.SetDisk(replica.Disk{Size: 1 << 30})
			w.runFor(fullFor)
			w.remove(w.nodes[0].id)
			w.commitBlocks(100)
			w.expect(w.model.head().Cursor == 0, "the removal was included")
			full.SetDisk(replica.Disk{Free: 1 << 30, Size: 1 << 30})
			w.within(time.Minute, "the removal is included", func() bool { return w.model.head().Cursor == 1 })
		})
	}
}
