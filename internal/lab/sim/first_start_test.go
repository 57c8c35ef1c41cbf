package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

func withTwoColdSpares(p *plan) { p.spares, p.lateSpares, p.epoch = 2, 2, 20*time.Second }

// joinAtTheDeadline gives two nodes that have only their keys 37% of the stake, by a reset.
func (w *world) joinAtTheDeadline() (joiners []*node) {
	w.commitBlocks(2)
	joiners = w.nodes[4:]
	release := w.holdProofs()
	for _, n := range joiners {
		n.signerDisk = disk.NewMemory()
		w.expect(w.register(n.key, 1175), "the anchor refused a registration")
	}
	w.awaitReset()
	release()
	w.runFor(100 * time.Millisecond)
	return joiners
}

func (w *world) isPastForkBlock() bool {
	return w.model.current().reached > w.model.current().base.Height+1
}

// awaitBlockAfterForkBlock fails if that takes a fork above the given one.
func (w *world) awaitBlockAfterForkBlock(atMost chain.Fork) {
	w.within(commitLimit, "a block follows the fork block", w.isPastForkBlock)
	w.expect(w.model.fork() <= atMost, "it took %d forks", w.model.fork())
}

func TestJoinersWithOnlyAKeyStartAfterTheDeadline(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 4 * time.Second} {
		t.Run(fmt.Sprint("lag=", lag), func(t *testing.T) {
			play(t, 3, func(p *plan) { withTwoColdSpares(p); p.relay = false }, func(w *world) {
				joiners := w.joinAtTheDeadline()
				began := w.now
				each(joiners, func(n *node) { n.lag = lag })
				each(joiners, (*node).start)
				w.awaitBlockAfterForkBlock(1)
				t.Logf("a block after %s", w.now.Sub(began))
				w.demandProgress(payments)
				w.expectNoneRevoked()
			})
		})
	}
}

// Whenever they stop, either the record is sound or the anchor has yet to record the start. Only a reboot may cost a renewal.
func TestJoinersWithOnlyAKeyLosePowerDuringTheirFirstStart(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for forks, stop := range map[chain.Fork]func(*node){1: (*node).halt, 2: (*node).cutPower} {
		play(t, 20, withTwoColdSpares, func(w *world) {
			joiners := w.joinAtTheDeadline()
			each(joiners, (*node).start)
			each(joiners, func(n *node) { n.process.slowness = 100 * time.Millisecond })
			w.runFor(time.Duration(w.plan.seed) * 15 * time.Millisecond)
			each(joiners, stop)
			w.runFor(200 * time.Millisecond)
			each(joiners, (*node).start)
			w.awaitBlockAfterForkBlock(forks)
		})
	}
}

func TestFoundersWithOnlyAKeyStartAChain(t *testing.T) {
	t.Parallel()
	p := quietPlan(0)
	result := simulate(p, nil, func(w *world) {
		each(w.nodes, func(n *node) { n.signerDisk = disk.NewMemory() })
		w.commitBlocks(3)
		w.expect(w.model.fork() == 0, "it took a reset")
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestEmptyDiskIsBelievedOnlyAtTheFirstStart(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { withTwoColdSpares(p); p.manyLostDisks = true }, func(w *world) {
		joiners := w.joinAtTheDeadline()
		each(joiners, (*node).start)
		w.commitBlocks(4)
		w.anchor.renewsNothing = true
		each(joiners, func(n *node) { wipe(n)() })
		w.runFor(commitLimit)
		for _, n := range joiners {
			w.expect(statusOf(n).Recovering && !statusOf(n).Voting, "%s votes, though its record is lost", n)
		}
		w.anchor.renewsNothing = false
	})
}

func TestAKeyThatLeftComesBackWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ signed, forgotten bool }{
		"it never started":                    {},
		"it never started, and was forgotten": {forgotten: true},
		"it signed, and was forgotten":        {signed: true, forgotten: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) {
				withTwoColdSpares(p)
				if test.forgotten {
					p.summaries = anchor.Period{Batches: p.snapshotEvery}
				}
			}, func(w *world) {
				spares, log := w.nodes[4:], w.anchor.authority.Log()
				each(spares, func(n *node) { w.expect(w.register(n.key, 1), "the anchor refused a registration") })
				if test.signed {
					each(spares, (*node).start)
					w.within(anchoringLimit, "both vote", func() bool { return statusOf(spares[0]).Voting && statusOf(spares[1]).Voting })
					w.commitBlocks(3)
					each(spares, (*node).kill)
				}
				each(spares, func(n *node) { w.expect(w.register(n.key, 0), "the anchor refused a leave") })
				w.commitBlocks(25)
				if test.forgotten {
					w.within(anchoringLimit, "a summary forgets them", func() bool { return log.FirstCursor() == log.Registrations() })
				}
				each(spares, func(n *node) { n.data = disk.NewMemory() })
				each(w.joinAtTheDeadline(), (*node).start)
				w.awaitBlockAfterForkBlock(1)
			})
		})
	}
}

// The fork block waits for the joiners' first start, and the renewal must not wait for that in turn.
func TestAFirstStartDoesNotPutOffARenewal(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { withTwoColdSpares(p); p.relay = false }, func(w *world) {
		w.joinAtTheDeadline()
		each(w.nodes[:3], (*node).cutPower)
		each(w.nodes, func(n *node) { n.lag = 3500 * time.Millisecond })
		each(w.nodes, (*node).start)
		began := w.now
		w.awaitBlockAfterForkBlock(2)
		t.Logf("a block after %s", w.now.Sub(began))
	})
}
