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

// As in TestEachVoterHoldsPaymentsBackOnlyBriefly, but the absent third of the new set lies, and tells each voter that it has company.
func TestOpenLiarsInBothSetsMakeHoldsAddUp(t *testing.T) {
	t.Parallel()
	p := quietPlan(0)
	newSetOf(22)(&p)
	v := simulate(p, nil, func(w *world) {
		w.runFor(time.Second)
		w.sufferOldSet(t, func(o *oldSet) {
			voters, z := w.nodes[4:19], w.takeOver(w.nodes[19:], func() bool { return false })
			var lie func()
			lie = func() {
				w.after(time.Second, lie)
				m := &wire.Message{Report: &wire.Report{Fork: 1, Owes: true}}
				o.allowed[m] = true
				each(z.nodes, func(from *node) { each(voters, func(to *node) { z.send(from, to, m) }) })
			}
			lie()
			o.promiseEachInTurn(voters)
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

// A joiner that becomes the whole set has every batch, but its only source withholds the old blocks' headers. That liar
// then proves a fresh batch, which the joiner itself would not yet do. The old set is told that it may stop, and does.
func TestOpenASetWithoutOldHeadersNeverAnswersClients(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { noWallets(p); p.spares, p.lateSpares, p.snapshotEvery = 1, 1, 1024 }
	openbug.Racy(t, firstMiss(t, 3, "", shape, func(w *world) error {
		old, joiner := w.nodes[:4], w.nodes[4]
		w.commitBlocks(8)
		w.drop(func(_, to *node, m *wire.Message) bool { return to == joiner && (len(m.Headers) > 0 || m.Piece != nil) })
		joiner.start()
		w.replaceSet()
		w.within(time.Minute, "the joiner signs", func() bool { return statusOf(joiner).Stake > 0 })
		w.commitBlocks(4)
		if last := w.model.head().Height - 1; last > w.model.checkpoint().Height {
			w.must(w.proveThrough(joiner, last))
		}
		if !w.runUntil(anchoringLimit, func() bool { return !slices.ContainsFunc(old, func(n *node) bool { return !statusOf(n).MayStop }) }) {
			return nil
		}
		each(old, (*node).kill)
		if !w.runUntil(anchoringLimit, func() bool { return statusOf(joiner).Ready }) {
			return fmt.Errorf("the only validator has answered no client for %s, and waits for %s", anchoringLimit, statusOf(joiner).Waiting)
		}
		return nil
	}))
}
