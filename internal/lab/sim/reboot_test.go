package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

// voteOutOfSight has one of four vote for a block after its backup, beside a liar and a witness that is then out of reach.
// It returns that node, stopped, and its memory as of the backup. earlier, if set, is what happens to the node first.
func (w *world) voteOutOfSight(earlier func(*node)) (restored *node, memory *disk.Memory) {
	honest, first, _, hearBoth := w.castTwins()
	restored, witness := honest[0], honest[1]
	w.commitBlocks(3)
	if earlier != nil {
		earlier(restored)
	}
	w.holdProofs()
	split := w.splitAfterABlock()
	restored.takeBackup()
	memory = restored.memory.Clone()

	ahead := []*node{first[0], restored, witness}
	hearBoth()
	w.drop(func(from, to *node, _ *wire.Message) bool {
		return slices.Contains(ahead, from) != slices.Contains(ahead, to)
	})
	w.within(commitLimit, "one side commits", func() bool { return witness.process.watch.head.Height > split })
	restored.halt()
	ahead = []*node{first[0], witness}
	return restored, memory
}

func TestADiskSnapshotCommitsNoSecondBlock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			once(t, seed, withTwins(4, 1), func(w *world) {
				restored, _ := w.voteOutOfSight(nil)
				if seed%2 == 0 {
					restored.cutPower()
				}
				restored.replaceDisks(restored.backup.data, restored.backup.signerDisk)
				restored.start()
				w.runFor(30 * time.Second)
				w.anchor.renewsNothing = false
				w.within(commitLimit, "the other side goes on, on a new fork", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
			})
		})
	}
}

// No liar is needed for this one, and no peer remembers anything.
func TestAClusterThatIsRolledBackAsAWholeCommitsNoSecondBlock(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.manyLostDisks = true }, func(w *world) {
		w.commitBlocks(3)
		release := w.holdProofs()
		each(w.nodes, (*node).takeBackup)
		w.commitBlocks(3)
		each(w.nodes, (*node).cutPower)
		each(w.nodes, func(n *node) { restore(n)() })
		w.commitBlocks(3)
		release()
	})
}

func TestARebootThatTheQuorumNeedsCostsOneRenewalAndNoReceipt(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, test := range map[string]struct {
		down, rebooted int
		apart, lag     time.Duration
	}{
		"all":                         {rebooted: 7},
		"all, one by one":             {rebooted: 7, apart: 3 * time.Second},
		"all, who read late":          {rebooted: 7, lag: 4 * time.Second},
		"all but two, which stay off": {down: 2, rebooted: 5},
		"three":                       {rebooted: 3},
		"one, while two are down":     {down: 2, rebooted: 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { p.validators, p.epoch, p.maxLag = 7, 10*time.Minute, test.lag }, func(w *world) {
				each(w.nodes[7-test.down:], (*node).kill)
				w.commitBlocks(3)
				w.runFor(w.dice.span(0, time.Second))
				each(w.nodes[:test.rebooted], (*node).cutPower)
				quorum := test.rebooted - (2 - test.down)
				for i, n := range w.nodes[:test.rebooted] {
					w.after(time.Duration(i)*test.apart, n.start)
				}
				w.runFor(time.Duration(quorum-1) * test.apart)
				began := w.now
				w.within(commitLimit, "a block follows the fork block", func() bool {
					return w.model.fork() > 0 && w.model.current().reached > w.model.current().base.Height+1
				})
				block := w.now.Sub(began)
				w.within(commitLimit, "fresh batches resume", func() bool { return !w.model.head().Carrying })
				t.Logf("a block after %s, and fresh batches after %s", block, w.now.Sub(began))
				w.expect(block < 4*time.Second+test.lag && w.now.Sub(began) < block+reportWait+time.Second/2, "fresh batches resumed after %s", w.now.Sub(began))
				w.runFor(30 * time.Second)
				w.expect(w.model.fork() == 1 && allVote(w.nodes[:7-test.down]), "%d forks", w.model.fork())
				w.expectNoneRevoked()
			})
		})
	}
}

// A fork frees only those who have heard from the anchor, so one that can't must not bring fork after fork.
func TestARebootedNodeThatCannotReachTheAnchorBringsNoRenewal(t *testing.T) {
	t.Parallel()
	play(t, 2, nil, func(w *world) {
		w.commitBlocks(2)
		w.nodes[3].kill()
		w.nodes[0].cutPower()
		reconnect := cutFromAnchor(w.nodes[0])
		w.nodes[0].start()
		w.runFor(90 * time.Second)
		w.expect(w.model.fork() == 0, "%d forks", w.model.fork())
		reconnect()
		w.commitBlocks(3)
	})
}

// The liar of four says that it is sound and never answers a survey, so the node that has rebooted can't recover by its peers.
func TestALiarThatNeverAnswersHoldsUpNeitherBlocksNorClients(t *testing.T) {
	t.Parallel()
	for votes, forks := range map[string]chain.Fork{"as usual": 0, "never": 1, "nil": 1} {
		t.Run(fmt.Sprint("it votes ", votes), func(t *testing.T) {
			play(t, 3, func(p *plan) { p.epoch = 10 * time.Minute }, func(w *world) {
				n, liar := w.nodes[0], w.nodes[1]
				w.commitBlocks(2)
				w.runFor(300 * time.Millisecond)
				w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
					lost := (from == liar && (m.Survey != nil || (votes == "never" && len(m.Votes) > 0))) ||
						(votes != "as usual" && (to == liar || from == liar) && m.Proposal != nil)
					if lost && m.Status != nil {
						w.transmit(from.process, to, &wire.Message{Status: m.Status})
					}
					return lost
				}))
				n.cutPower()
				n.start()
				w.commitBlocks(3)
				w.within(commitLimit, "it answers clients", func() bool { return statusOf(n).Ready })
				w.runFor(20 * time.Second)
				w.expect(w.model.fork() == forks, "%d forks", w.model.fork())
			})
		})
	}
}

func TestAbsentJoinersDoNotHoldUpTheRenewalAfterAReboot(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.epoch = 10 * time.Minute }, func(w *world) {
		w.commitBlocks(2)
		whale := w.newKey()
		w.expect(w.post(whale, 20*usualStake), "the anchor refused an absent joiner")
		w.commitBlocks(2)
		each(w.nodes[:2], (*node).cutPower)
		each(w.nodes[:2], (*node).start)
		w.commitBlocks(4)
		w.expect(w.model.fork() == 1, "%d forks", w.model.fork())
		w.remove(whale.Public())
	})
}

// The fork block would be the leavers', so the anchor listens to them, though they have no seat on the chain any more.
func TestARebootAfterARotationThatIsNotAnchoredBringsARenewal(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { withDisjointSpares(p); p.epoch = 10 * time.Minute }, func(w *world) {
		w.commitBlocks(2)
		release, joiners := w.holdProofs(), w.nodes[w.plan.validators:]
		w.replaceSet()
		w.within(anchoringLimit, "the rotation commits", func() bool { return w.model.head().SetCursor == uint64(len(w.model.postedIn)) })
		each(joiners, (*node).cutPower)
		each(joiners, (*node).start)
		w.within(commitLimit, "a renewal", func() bool { return w.model.fork() == 1 })
		release()
		w.commitBlocks(3)
		w.expectNoneRevoked()
	})
}

func TestAPowerCutTakesNoSignatureFromTheRecord(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		w.commitBlocks(3)
		each(w.nodes, (*node).cutPower)
		for _, n := range w.nodes {
			saved, err := signer.Open(n.signerDisk.Clone(), disk.NewMemory(), w.chainID, n.key)
			w.must(err)
			for at := range n.signatures.left {
				w.expect(at.Compare(saved.Record().Last.Position) <= 0, "%s signed at %s, above its record", n, at)
			}
		}
	})
}

// The last block is anchored just before the rebooted validators can ask for a renewal, and nobody reads of that for 4 s.
func TestAnchoringAHaltedChainPutsOffNoRenewal(t *testing.T) {
	t.Parallel()
	for fork, name := range []string{"an ordinary block", "a fork block"} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) { p.manyLostDisks, p.latency = true, 10*time.Millisecond }, func(w *world) {
				w.commitBlocks(2)
				each(w.nodes, func(n *node) { n.lag = 4 * time.Second })
				if w.commitBlocks(1); fork > 0 {
					w.resetNow()
				}
				w.within(commitLimit, "a block is proved", func() bool { return w.anchor.authority.Proofs.Pending() != nil })
				each(w.nodes, (*node).cutPower)
				each(w.nodes, (*node).start)
				began := w.now
				w.within(commitLimit, "a block follows a renewal", func() bool { return w.model.fork() == chain.Fork(fork+1) && w.isPastForkBlock() })
				t.Logf("a block after %s", w.now.Sub(began))
			})
		})
	}
}
