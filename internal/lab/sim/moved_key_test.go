package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

// moveToNewMachine stops the node and starts it elsewhere, with a copy of its home or with only its key.
// The machine that it left stays on.
func (n *node) moveToNewMachine(withHome bool) (moveBack func()) {
	n.kill()
	data, signerDisk, memory := n.data.Clone(), n.signerDisk.Clone(), n.memory
	if n.memory = disk.NewMemory(); !withHome {
		n.replaceDisks(disk.NewMemory(), disk.NewMemory())
	}
	n.start()
	return func() {
		n.replaceDisks(data, signerDisk)
		n.memory = memory
		n.start()
	}
}

// hideOwnVotes is for peers that hold a vote from the new machine, which would give the old record away with no need for the anchor.
func (w *world) hideOwnVotes() {
	w.drop(func(from, to *node, m *wire.Message) bool {
		if m.Survey == nil || m.Survey.Yours == nil {
			return false
		}
		bare, answer := *m, *m.Survey
		bare.Survey, answer.Yours = &answer, nil
		w.transmit(from.process, to, &bare)
		return true
	})
}

func TestAKeyThatReturnsToItsOldMachineCommitsNoSecondBlock(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if slowCases { // in most seeds a certificate gives the old record away too
		seeds = 40
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			once(t, seed, withTwins(4, 1), func(w *world) {
				var moveBack func()
				w.voteOutOfSight(func(n *node) {
					moveBack = n.moveToNewMachine(seed%2 == 0)
					w.within(commitLimit, "it votes on the new machine", func() bool { return statusOf(n).Voting })
				})
				w.hideOwnVotes()
				moveBack()
				w.runFor(30 * time.Second)
				w.anchor.renewsNothing = false
				w.within(commitLimit, "the other side goes on, on a new fork", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
			})
		})
	}
}

// No liar is needed, and no peer remembers anything.
func TestAClusterThatMovesBackAsAWholeCommitsNoSecondBlock(t *testing.T) {
	t.Parallel()
	play(t, 4, func(p *plan) { p.manyLostDisks = true }, func(w *world) {
		w.commitBlocks(3)
		var back []func()
		var release func()
		each(w.nodes, func(n *node) {
			// No batch may become final that is on none of the old machines.
			if len(back) == len(w.nodes)-1 {
				release = w.holdProofs()
				w.awaitLevel(n, commitLimit)
			}
			back = append(back, n.moveToNewMachine(true))
			w.within(commitLimit, "it votes on the new machine", func() bool { return allVote(w.nodes) })
		})
		w.commitBlocks(3)
		for _, moveBack := range back {
			moveBack()
		}
		w.commitBlocks(3)
		release()
	})
}
