package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/signer"
)

func statusOf(n *node) replica.Status { return n.process.replica.Status() }

func allVote(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return !statusOf(n).Voting })
}

// No peer ever gets the lost votes, so only sitting out keeps the node from contradicting them.
func TestRestoredNodeSitsOutWhileTheChainMovesWithoutIt(t *testing.T) {
	t.Parallel()
	play(t, 10, nil, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(2)
		w.runFor(300 * time.Millisecond)
		n.takeBackup()
		// The node hears only statuses and answers, and the others' precommits are lost until it has started again.
		open, blind := true, false
		heal := w.drop(func(from, to *node, m *wire.Message) bool {
			news := len(m.Votes) > 0 || len(m.Commits) > 0 || m.Proposal != nil || m.Valid != nil || len(m.Entries) > 0
			lost := (from == n && len(m.Votes) > 0) || (open && carries(m, chain.Precommit)) || (blind && to == n && news)
			if lost && m.Status != nil {
				w.transmit(from.process, to, &wire.Message{Status: m.Status})
			}
			return lost
		})
		release, signed := w.holdProofs(), n.signatures.count
		w.within(commitLimit, "it prevotes and precommits", func() bool { return n.signatures.count >= signed+2 })
		w.runFor(100 * time.Millisecond)
		blind = true
		restore(n)()
		w.runFor(400 * time.Millisecond)
		open = false
		w.runFor(8 * time.Second)
		heal()
		release()
		w.commitBlocks(5)
		w.expect(statusOf(n).Voting, "it never votes again")
	})
}

func TestRestartIsQuick(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		down, restarted int
		// voters is how many must vote in time. The last of a whole cluster may find that it can sit out.
		voters        int
		ready, voting time.Duration
	}{
		"one of seven":                {restarted: 1, voters: 1, ready: 500 * time.Millisecond, voting: 3500 * time.Millisecond},
		"one that the quorum needs":   {down: 2, restarted: 1, voters: 1, ready: 1500 * time.Millisecond, voting: 1500 * time.Millisecond},
		"all":                         {restarted: 7, voters: 5, ready: 500 * time.Millisecond, voting: 500 * time.Millisecond},
		"all but two, which stay off": {down: 2, restarted: 5, voters: 5, ready: 1500 * time.Millisecond, voting: 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 5, func(p *plan) { p.validators = 7 }, func(w *world) {
				each(w.nodes[7-test.down:], (*node).kill)
				w.commitBlocks(2)
				w.runFor(w.dice.span(0, time.Second))
				restarted, began := w.nodes[:test.restarted], w.now
				each(restarted, (*node).halt)
				each(restarted, (*node).start)
				w.within(test.ready, "they answer", func() bool {
					return !slices.ContainsFunc(restarted, func(n *node) bool { return !statusOf(n).Ready })
				})
				ready := w.now.Sub(began)
				w.within(test.voting-ready, "they vote", func() bool {
					return len(w.nodesWhere(func(n *node) bool { return n.index < test.restarted && statusOf(n).Voting })) >= test.voters
				})
				t.Logf("ready after %s, voting after %s", ready, w.now.Sub(began))
			})
		})
	}
}

func TestClusterThatStopsBeforeADeadlineCommitsSoonAfterIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stop         func(*node)
		start, limit time.Duration
		forks        chain.Fork
	}{
		"restarted before": {(*node).halt, -1500 * time.Millisecond, 1500 * time.Millisecond, 1},
		"restarted after":  {(*node).halt, 100 * time.Millisecond, 1500 * time.Millisecond, 1},
		// No report counts as whole after a reboot, so the carry waits its full time for them.
		// The renewal comes just before the deadline, or frees those who start after it.
		"rebooted before": {(*node).cutPower, -1500 * time.Millisecond, 6 * time.Second, 2},
		"rebooted after":  {(*node).cutPower, 100 * time.Millisecond, 8 * time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(p *plan) { p.validators, p.epoch = 7, 10*time.Second }, func(w *world) {
				w.commitBlocks(2)
				release := w.holdProofs()
				w.expect(w.nudgeStake(), "the anchor refused a registration")
				deadline := w.anchor.authority.Log().NextDeadline()
				w.runFor(deadline.Sub(w.now) - 5*time.Second)
				each(w.nodes, test.stop)
				release()
				w.untilHealed(w.holdProofs())
				w.runFor(5*time.Second + test.start)
				each(w.nodes, (*node).start)
				w.within(test.limit-min(test.start, 0), "fresh batches resume", func() bool {
					return w.model.head().Fork > 0 && !w.model.head().Carrying
				})
				w.expect(w.model.fork() <= test.forks, "it took %d forks", w.model.fork())
				t.Logf("fresh batches %s after the deadline", w.now.Sub(deadline))
				w.expectNoneRevoked()
			})
		})
	}
}

// A liar keeps its answers and its votes to itself while it claims to vote, so the chain needs the starting node.
func TestLiarCannotKeepAStartingNodeOut(t *testing.T) {
	t.Parallel()
	for name, votes := range map[string]bool{"it votes": true, "it only claims to": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, nil, func(w *world) {
				n, liar := w.nodes[0], w.nodes[1]
				w.commitBlocks(2)
				w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
					return from == liar && ((votes && m.Survey != nil) || (!votes && len(m.Votes) > 0))
				}))
				n.kill()
				n.start()
				w.within(5*time.Second, "it votes", func() bool { return statusOf(n).Voting })
			})
		})
	}
}

// Two wiped nodes of four can't recover without each other, so only the new fork frees them.
func TestNewForkFreesARecoveringNodeThatReadsTheWholeLogAtOnce(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.relay = false }, func(w *world) {
		w.commitBlocks(3)
		release := w.holdProofs()
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		for _, n := range w.nodes[:2] {
			n.cutFromAnchor = true
			wipe(n)()
			p, head := n.process, w.anchor.authority.Head(n.process.challenge)
			p.hasHead = true
			p.input(func() { w.must(p.replica.Poll.Freshness.Head(head)) })
		}
		w.awaitReset()
		release()
		for _, n := range w.nodes[:2] {
			n.cutFromAnchor = false
			w.readAnchor(n.process)
		}
		w.within(commitLimit, "all vote", func() bool { return allVote(w.nodes) })
		w.commitBlocks(3)
	})
}

func TestForeignSigningRecordIsReportedAndRecoveredFrom(t *testing.T) {
	t.Parallel()
	play(t, 1, nil, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(2)
		foreign := disk.NewMemory()
		other, err := signer.Open(foreign, disk.NewMemory(), chain.Hash{1}, n.key)
		w.must(err)
		_, err = other.SignForkBlock(chain.Header{Fork: 9, Height: 90_000})
		w.must(err)
		n.cutPower()
		n.signerDisk = foreign
		n.start()
		w.expect(strings.Contains(statusOf(n).SignerFault, "belonged to"), "it says nothing of the record")
		w.within(commitLimit, "it votes", func() bool { return statusOf(n).Voting && statusOf(n).SignerFault == "" })
	})
}

func TestNodeSignsNothingOnTheWordOfAnAnchorWithAnotherHistory(t *testing.T) {
	t.Parallel()
	for name, ticks := range map[string]int{"shorter": 0, "longer": 40} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, nil, func(w *world) {
				n, backup := w.nodes[0], w.anchor.disk.Clone()
				w.commitBlocks(6)
				second, err := authority.Open(w.genesis, w.anchor.key, w.verifier(), backup, w.now)
				w.must(err)
				for i := range ticks {
					_, err = second.Direct().Tick(w.now.Add(time.Duration(i) * w.plan.epoch))
					w.must(err)
				}
				n.kill()
				reconnect := cutFromAnchor(n)
				n.start()
				p, head, signed := n.process, second.Head(n.process.challenge), n.signatures.count
				p.input(func() {
					_ = p.replica.Poll.Freshness.Head(head)
					_ = p.replica.Poll.TakeEntries(&remote.Page{Entries: second.Log().Entries(p.replica.Anchor().Len(), 100)})
				})
				w.runFor(10 * time.Second)
				s := statusOf(n)
				w.expect(n.signatures.count == signed && !s.Ready, "it went on")
				w.expect(s.AnchorFault != "" && strings.Contains(s.Waiting, "history"), "it does not say why")
				reconnect()
				w.within(commitLimit, "it votes", func() bool { return statusOf(n).Voting && statusOf(n).AnchorFault == "" })
			})
		})
	}
}
