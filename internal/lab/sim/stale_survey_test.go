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
// No renewal comes, since that would end an attack before its time.
func (w *world) castTwins() (honest, first, second []*node, hearBoth func()) {
	honest, second = w.nodesWhere((*node).honest), w.nodes[w.plan.validators:]
	first = w.nodesWhere(func(n *node) bool { return n.byzantine && n.index < w.plan.validators })
	w.filters, w.anchor.renewsNothing = nil, true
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

// One liar of four and a restored node try to commit a second block at one height.
//
// The only honest peer that holds the lost vote has restarted, so it has the vote only in its newest
// certificate. Its higher height alone would be outvoted, so its answer must show that vote.
func TestRestartedWitnessLetsARestoredNodeForkTheChain(t *testing.T) {
	t.Parallel()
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
				restore(restored)()
				w.within(time.Second, "the witness answers", func() bool { return answered })
				w.runFor(time.Minute)
			})
		})
	}
}

// Two liars of seven try to commit a second block at one height, with one node wiped and another restored.
//
// A peer shows the restored node its lost vote, but only after the wiped node has asked it for its height.
// If the restored node vouched for its old height meanwhile, the wiped one would set its floor too low.
func TestUnclearedNodeVouchesForAWipedOne(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for name, test := range map[string]struct {
		old bool
		// handed is how many blocks the wiped node is given. A floor that is too low may be one or two above the split.
		handed chain.Height
	}{"control, both wiped": {false, 2}, "one restored": {true, 2}, "one restored, and one block handed over": {true, 1}} {
		t.Run(name, func(t *testing.T) {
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
				if test.old {
					restored.replaceDisks(restored.backup.data, restored.backup.signerDisk)
					restored.start()
				} else {
					wipe(restored)()
				}
				// The witness's answer takes 400 ms longer than the others, well within the restored node's patience.
				crosses = func(from, to *node, m *wire.Message) bool {
					if from == witness && to == restored && m.Survey != nil {
						w.after(400*time.Millisecond, func() { restored.process.receive(witness.id, m) })
					}
					return from == restored && to == witness && m.Want != nil && m.Want.Kind == wire.WantSurvey
				}
				w.runFor(5 * time.Second)
				w.expect(restored.process.replica.Status().Recovering, "the restored node was not shown its votes")

				// A Byzantine node now hands over the blocks that the wiped node would sit out, and not the next.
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
					told := &wire.Message{Status: &wire.Status{Height: split + test.handed, Oldest: 1, Held: 1 << 20}, BatchHeaders: m.BatchHeaders}
					if m.Proposal == nil {
						told.Batch = m.Batch
					}
					for _, cert := range m.Commits {
						if cert.Header.Height <= split+test.handed {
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

// Liars and lost disks commit on one side of a split, and may change the set there. The lost disks then
// turn up on the other side, where the liars help every vote along. One witness, which has restarted,
// is heard only by its answers to surveys and only for a while. The nodes that it warned keep restarting.
func TestLiarsAndLostDisksCommitOnlyOneSideOfASplit(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for seed := range uint64(30) {
		once(t, seed, withTwins(7, 2), func(w *world) {
			honest, first, _, hearBoth := w.castTwins()
			losers, witness := honest[:2], honest[2]
			w.commitBlocks(3)
			w.holdProofs()
			split := w.splitAfterABlock()
			each(losers, (*node).takeBackup)

			ahead, answers := slices.Concat(losers, first, []*node{witness}), false
			hearBoth()
			w.drop(func(from, to *node, m *wire.Message) bool {
				survey := (from == witness && m.Survey != nil) || (to == witness && m.Want != nil && m.Want.Kind == wire.WantSurvey)
				return slices.Contains(ahead, from) != slices.Contains(ahead, to) && (!answers || !survey)
			})
			if w.dice.chance(0.5) {
				w.register(witness.key, 2*usualStake)
				w.register(losers[0].key, 0)
			}
			goal := split + chain.Height(w.dice.between(1, 5))
			w.within(time.Minute, "one side commits", func() bool { return witness.process.watch.head.Height >= goal })
			each(losers, (*node).cutPower)
			witness.cutPower()
			witness.start()
			w.runFor(4 * time.Second)

			ahead, answers = append([]*node{witness}, first...), true
			for _, n := range losers {
				pick(w.dice, wipe, restore, restore)(n)()
				w.runFor(w.dice.span(0, 2*time.Second))
			}
			w.runFor(2 * time.Second)
			answers = false
			for range 4 {
				n := pick(w.dice, honest...)
				crash(n)()
				w.runFor(w.dice.span(0, 8*time.Second))
			}
		})
	}
}
