//go:build faults

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

func lateFirstBlock(took time.Duration) error {
	if took > commitLimit {
		return fmt.Errorf("the block after the fork block took %s, and promise 5 says %s", took, commitLimit)
	}
	return nil
}

// 5 of 16 validators lie, and the draw gives them the first turns after the fork block.
func TestOpenHostileTurnsMissTheTenSeconds(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
	openbug.Expect(t, firstMiss(t, 3, "", shape, func(w *world) error {
		return lateFirstBlock(w.firstBlockAfterAReset(5, 5, (*puppets).splitTheVotes))
	}))
}

// keepOnly severs every other link.
func (w *world) keepOnly(linked func(low, high int) bool) {
	for high := range w.nodes {
		for low := range high {
			if !linked(low, high) {
				w.sever(w.nodes[low], w.nodes[high])
			}
		}
	}
}

func TestOpenAStarOf150CommitsNothing(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.maxValidators, p.snapshotEvery = 150, 150, 1024 }
	openbug.Racy(t, firstMiss(t, 1, "", shape, func(w *world) error {
		w.commitBlocks(1)
		height := w.splitAfterABlock()
		w.keepOnly(func(low, _ int) bool { return low == 0 })
		if !w.runUntil(commitLimit, func() bool { return w.model.head().Height > height }) {
			return fmt.Errorf("all are up and connected, and no block came in %s", commitLimit)
		}
		return nil
	}))
}

// All are honest, and each hop takes 75 to 150 ms.
func TestOpenALineOfSlowLinksMissesTheTenSeconds(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.validators, p.latency, p.snapshotEvery = 16, 150*time.Millisecond, 1024 }
	openbug.Racy(t, firstMiss(t, 5, "", shape, func(w *world) error {
		forkHeight := w.resetAStalledChain()
		began := w.now
		w.keepOnly(func(low, high int) bool { return high == low+1 })
		w.runUntil(time.Minute, func() bool { return w.model.head().Fork == 1 && w.model.head().Height > forkHeight })
		return lateFirstBlock(w.now.Sub(began))
	}))
}

// Joiners carry the orphans on a loan, and the honest holders lose their data. Two liars then give an orphan every 30 s.
func TestOpenDrippedOrphansPutOffFinality(t *testing.T) {
	t.Parallel()
	openbug.Racy(t, firstMiss(t, 3, "", slowToReplay, func(w *world) error {
		c := w.coldThirdAfter(10, 2*usualStake)
		base, began := w.model.checkpoint().Tip.Seq, w.now
		w.takeOver(c.warm[:2], func() bool { return false })
		w.drop(func(_, to *node, m *wire.Message) bool {
			due := base + uint64(w.now.Sub(began)/(30*time.Second))
			return to.honest() && m.Batch != nil && m.Batch.Header.Seq > due && m.Batch.Header.Seq <= c.tip.Seq
		})
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(commitLimit)
		each(c.warm[:2], func(n *node) { n.cutFromAnchor = true })
		each(c.warm[2:], func(n *node) {
			n.replaceDisks(disk.NewMemory(), nil)
			n.start()
		})
		if !w.runUntil(anchoringLimit, func() bool { return w.model.checkpoint().Fork > 0 && !w.model.checkpoint().Carrying }) {
			return fmt.Errorf("no fresh batch was anchored in %s", anchoringLimit)
		}
		return nil
	}))
}

// As in TestEachVoterHoldsPaymentsBackOnlyBriefly, but held to the sum of 35 s that holds for other attacks.
func TestOpenAHostileOldSetsHoldsAddUp(t *testing.T) {
	t.Parallel()
	p := quietPlan(0)
	newSetOf(22)(&p)
	v := simulate(p, nil, func(w *world) {
		w.runFor(time.Second)
		w.sufferOldSet(t, func(o *oldSet) {
			up, lists := w.nodes[4:19], map[*node][]chain.Certificate{}
			each(w.nodes[19:], (*node).kill)
			o.script(func() {
				for i, n := range up {
					from := 1000 * chain.Height(i+1)
					lists[n] = append(o.deadEnds(8, from), o.unmade(from+6))
				}
			}, func(to *node, since time.Duration) []chain.Certificate {
				if i := slices.Index(up, to); i >= 0 && since < time.Duration(i+1)*6*time.Second {
					return lists[to][:8]
				}
				return lists[to]
			})
		}, true)
	}).Violation
	var wrong error
	if v != nil {
		miss, _, _ := strings.Cut(v.Detail, "\n")
		if !strings.HasPrefix(miss, "new payments were held up") {
			t.Fatal(v)
		}
		wrong = errors.New(miss)
	}
	openbug.Racy(t, wrong)
}

// A liar with a quarter of the stake keeps registering. In each of its turns it commits an empty block, with the registrations that give it the next turn too.
func TestOpenALiarKeepsTheTurnsWhenEpochsAreShort(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { p.epoch = 4 * time.Second }
	openbug.Racy(t, firstMiss(t, 3, "", shape, func(w *world) error {
		w.commitBlocks(2)
		liar, log, opened := w.nodes[0], w.anchor.authority.Log(), 0
		w.takeOver([]*node{liar}, func() bool { return false }).replaceProposals(liar, func(p *wire.Proposal) *wire.Message {
			if p.Round == 0 {
				opened++
			}
			head := w.model.head()
			cursor := max(head.Cursor+8, log.Registrations()) - 8 // the voters have yet to see the newest
			for cursor > head.Cursor && log.Rota(head.Fork, cursor, head.Height+2)[0] != liar.id {
				cursor--
			}
			return &wire.Message{Proposal: &wire.Proposal{Header: log.Child(head, cursor), Round: p.Round}}
		})
		var register func()
		register = func() {
			w.post(liar.key, usualStake+chain.Stake(log.Registrations()%2))
			w.after(50*time.Millisecond, register)
		}
		register()
		from := w.model.head().Height
		gap := longestGap(w, time.Minute, func() uint64 { return w.model.head().Tip.Seq })
		if blocks := int(w.model.head().Height - from); opened > blocks/2 {
			return fmt.Errorf("the liar opened %d of %d heights, and payments waited up to %s", opened, blocks, gap)
		}
		return nil
	}))
}
