package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// withTwins makes some validators Byzantine in the simplest way: each key runs twice, and both copies follow the rules.
func withTwins(validators, byzantine int) func(*plan) {
	return func(p *plan) {
		p.validators, p.byzantine, p.tricks = validators, byzantine, []string{twins}
		p.epoch, p.snapshotEvery = time.Hour, 1024
	}
}

// castTwins returns the honest nodes and the two copies of each Byzantine key. Everyone then hears only the first copies.
func (w *world) castTwins() (honest, first, second []*node, hearBoth func()) {
	honest, second = w.nodesWhere((*node).honest), w.nodes[w.plan.validators:]
	first = w.nodesWhere(func(n *node) bool { return n.byzantine && n.index < w.plan.validators })
	w.filters = nil
	return honest, first, second, w.drop(func(from, _ *node, m *wire.Message) bool {
		return slices.Contains(second, from) && m.Want == nil
	})
}

// forSomeSeeds allows for the few seeds in which the script brings no conflict.
func forSomeSeeds(t *testing.T, shape func(*plan), script func(*world)) {
	t.Helper()
	for seed := range uint64(5) {
		once(t, seed, shape, script)
	}
}

func headOf(n *node) chain.Height { return n.process.replica.Status().HeadHeight }

// splitAfterABlock returns just after all nodes have committed the same block, and the next is not yet proposed.
func (w *world) splitAfterABlock() chain.Height {
	w.commitBlocks(1)
	w.within(commitLimit, "all are level", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.watch.head != w.model.head() })
	})
	return w.model.head().Height
}

// Two blocks commit at one height, with 1 of 4 validators Byzantine.
//
// promises.md: a restored node counts against the third only "if no peer that answers it saw the votes that it lost".
// Here a peer saw them, holds one in its newest certificate, and answers. But it has restarted, and
// surveyFor shows only peer.newest, which is in memory. Its higher height is simply outvoted.
func TestRestartedWitnessLetsARestoredNodeForkTheChain(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "witness restarts"}[restart], func(t *testing.T) {
			forSomeSeeds(t, withTwins(4, 1), func(w *world) {
				honest, first, second, hearBoth := w.castTwins()
				restored, witness, behind := honest[0], honest[1], honest[2]
				w.commitBlocks(3)
				w.holdProofs()
				split := w.splitAfterABlock()
				restored.takeBackup()

				ahead := []*node{first[0], restored, witness}
				answered := false
				hearBoth()
				w.drop(func(from, to *node, m *wire.Message) bool {
					if from == witness && to == restored && m.Survey != nil {
						answered = true
						return false
					}
					if from == restored && to == witness && m.Want != nil && m.Want.Kind == wire.WantSurvey {
						return false
					}
					return slices.Contains(ahead, from) != slices.Contains(ahead, to)
				})
				w.within(commitLimit, "one side commits", func() bool { return witness.process.watch.head.Height > split })
				w.runFor(100 * time.Millisecond)

				restored.cutPower()
				if ahead = []*node{first[0], witness}; restart {
					witness.kill()
					witness.start()
				}
				w.runFor(4 * time.Second)
				w.expect(headOf(behind) == split && headOf(second[0]) == split, "the other side moved")
				restore(restored)() // marked forgetful, so that the model lets it sign twice and judges only the outcome
				w.within(time.Second, "the witness answers", func() bool { return answered })
				w.runFor(time.Minute)
			})
		})
	}
}

// Two blocks commit at one height, with 2 of 7 validators Byzantine.
//
// One node is wiped, and another is restored. A peer shows the restored one its lost vote, so it never signs
// again and, by promises.md, does not count against the third. But before it finds out, it tells the wiped
// node its old height with Recovering false. The wiped node keeps that answer, and sets its floor too low.
func TestUnclearedNodeVouchesForAWipedOne(t *testing.T) {
	for _, old := range []bool{false, true} {
		t.Run(map[bool]string{false: "control, both wiped", true: "one restored"}[old], func(t *testing.T) {
			forSomeSeeds(t, withTwins(7, 2), func(w *world) {
				honest, first, second, hearBoth := w.castTwins()
				wiped, restored, witness := honest[0], honest[1], honest[2]
				w.commitBlocks(3)
				w.holdProofs()
				split := w.splitAfterABlock()
				restored.takeBackup()

				ahead := append([]*node{wiped, restored, witness}, first...)
				var crosses filter = func(_, _ *node, _ *wire.Message) bool { return false }
				hearBoth()
				w.drop(func(from, to *node, m *wire.Message) bool {
					return slices.Contains(ahead, from) != slices.Contains(ahead, to) && !crosses(from, to, m)
				})
				w.within(time.Minute, "one side commits three", func() bool { return witness.process.watch.head.Height >= split+3 })

				ahead = append([]*node{witness}, first...)
				wipe(wiped)()
				if old {
					restored.replaceDisks(restored.backup.data, restored.backup.signerDisk) // not forgetful: every check applies to it
					restored.start()
				} else {
					wipe(restored)()
				}
				wiped.forgetful = true // so that the model lets it sign twice and judges only the outcome
				// The witness's answer takes 400 ms longer than the others, well within the restored node's patience.
				crosses = func(from, to *node, m *wire.Message) bool {
					if from == witness && to == restored && m.Survey != nil {
						w.after(400*time.Millisecond, func() { restored.process.receive(witness.id, m) })
					}
					return from == restored && to == witness && m.Want != nil && m.Want.Kind == wire.WantSurvey
				}
				w.runFor(5 * time.Second)
				w.expect(restored.process.replica.Status().Recovering, "the restored node was not shown its votes")

				// A Byzantine node now hands over the two blocks that the wiped node sits out, and not the third.
				// On that side the Byzantine keys vote as one honest node does.
				z := &puppets{w: w, nodes: second, allowed: map[*wire.Message]bool{}}
				w.drop(func(from, to *node, m *wire.Message) bool {
					if from == honest[3] && to == honest[4] {
						for _, vote := range m.Votes {
							z.vote([]*node{wiped, honest[3], honest[4]}, vote.Position, vote.Value)
						}
					}
					return false
				})
				crosses = func(from, to *node, m *wire.Message) bool {
					if from != first[0] || z.allowed[m] {
						return to == first[0] && m.Want != nil || z.allowed[m]
					}
					told := &wire.Message{Status: &wire.Status{Height: split + 2, Oldest: 1, Held: 1 << 20}, BatchHeaders: m.BatchHeaders}
					if m.Proposal == nil {
						told.Batch = m.Batch
					}
					for _, cert := range m.Commits {
						if cert.Header.Height <= split+2 {
							told.Commits = append(told.Commits, cert)
						}
					}
					z.send(from, to, told)
					return false
				}
				w.runFor(time.Minute)
			})
		})
	}
}
