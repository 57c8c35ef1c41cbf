package sim

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestRemovalFreesAChainThatAnAbsentStakeHalted(t *testing.T) {
	t.Parallel()
	for name, stake := range map[string]chain.Stake{"over a third": 2500, "nearly all": 100_000} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, nil, func(w *world) {
				w.commitBlocks(2)
				hostile := w.newKey()
				w.post(hostile, stake)
				w.runFor(3 * w.plan.epoch)
				halted := w.model.head()
				w.runFor(commitLimit)
				w.expect(w.model.head() == halted, "the chain goes on")

				w.remove(hostile.Public())
				w.awaitReset()
				w.demandProgress(payments)
				w.expectNoneRevoked()
				w.expect(!w.post(hostile, stake), "the key came back")
			})
		})
	}
}

// With one key lost, the quorum needs a validator that the follower can't hear. Its word comes down the tree.
func TestAFollowerIsReadyBeforeAndAfterTheRemovalOfALostKey(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.validators, p.spares = 5, 1 }, func(w *world) {
		lost, hidden, follower := w.nodes[0], w.nodes[1], w.nodes[5]
		w.commitBlocks(2)
		lost.kill()
		w.untilHealed(w.drop(func(from, to *node, _ *wire.Message) bool { return from == hidden && to == follower }))
		crash(follower)()
		w.commitBlocks(10)
		w.expect(statusOf(follower).Ready, "it is not ready")
		w.remove(lost.id)
		w.awaitLevel(follower, commitLimit)
		w.expect(w.model.fork() == 0, "a running chain needed a reset")
	})
}

func (w *world) remove(key chain.Key) {
	w.must(w.callAnchor(func(a *authority.Authority) error {
		_, err := a.Direct().Remove(w.now, key)
		return err
	}))
}
