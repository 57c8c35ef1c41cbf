package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
)

// harms each give what is left of a file, or nil if it is gone.
var harms = map[string]func(data []byte) []byte{
	"first byte":  func(data []byte) []byte { data[0] ^= 1; return data },
	"middle byte": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	"zeros":       func(data []byte) []byte { return make([]byte, len(data)) },
	"cut short":   func(data []byte) []byte { return data[:len(data)/2] },
	"deleted":     func([]byte) []byte { return nil },
}

// harmFiles spoils those of a stopped node's files that match.
func (n *node) harmFiles(harm string, match func(name string) bool) {
	for _, name := range must.Get(n.data.List()) {
		if data := must.Get(disk.ReadAll(n.data, name)); !match(name) || len(data) == 0 {
			continue
		} else if data = harms[harm](data); data == nil {
			must.Do(n.data.Remove(name))
		} else {
			must.Do(disk.Replace(n.data, name, disk.Bytes(data)))
		}
	}
}

func keepsAllHistory(p *plan) {
	noWallets(p)
	p.snapshotEvery, p.mayPrune = 8, func() uint64 { return 0 }
}

// makeHistory leaves files of every kind, and returns the payments in them.
func (w *world) makeHistory() []chain.Payment {
	w.wallets.stopped = true
	w.commitBlocks(2)
	w.payOneByOne(0, 8)
	release := w.holdProofs()
	w.payOneByOne(8, 2)
	w.resetNow()
	release()
	w.commitBlocks(5)
	w.payOneByOne(10, 8)
	w.commitBlocks(3)
	return w.committedPayments()
}

// awaitWholeHistory demands that a node votes, and shows every block, some final payments and the reset.
func (w *world) awaitWholeHistory(n *node, paid []chain.Payment, after string) {
	lacks := func(p chain.Payment) bool {
		receipt, err := n.process.history.Receipt(p.ID(w.chainID))
		return err != nil || receipt.Status != chain.StatusFinal
	}
	w.within(time.Minute, "it shows its whole history, after "+after, func() bool {
		if !n.running() {
			return false
		}
		shown := n.process.history.Chain()
		return shown.Ready && shown.Voting && shown.FirstHeight == 1 && n.process.watch.head == w.model.head() && !slices.ContainsFunc(paid, lacks)
	})
}

// harmEachFile takes them in turn. together gives the files that go with one.
func (w *world) harmEachFile(n *node, harm string, together func(name, other string) bool) {
	paid := w.makeHistory()
	w.awaitWholeHistory(n, paid, "no harm")
	for _, name := range must.Get(n.data.List()) {
		if !together(name, name) {
			continue
		}
		n.kill()
		n.harmFiles(harm, func(other string) bool { return together(name, other) })
		n.start()
		w.awaitWholeHistory(n, paid, "harm to "+name)
		w.expect(len(n.process.history.Incidents.Resets()) > 0, "it has forgotten the reset, after harm to %s", name)
	}
	w.payOneByOne(uint64(len(paid)), 1)
}

// forEachHarm runs side by side.
func forEachHarm(t *testing.T, test func(t *testing.T, harm string)) {
	t.Parallel()
	for harm := range harms {
		t.Run(harm, func(t *testing.T) {
			if harm != "deleted" {
				needsFaultsTag(t)
			}
			t.Parallel()
			test(t, harm)
		})
	}
}

// With its index gone too, a start meets the damage in a file of batches. A log's copy is no help either.
func TestANodeFetchesWhatAnyOfItsFilesHasLost(t *testing.T) {
	stem := func(name string) string { return strings.Split(name, ".")[0] }
	forEachHarm(t, func(t *testing.T, harm string) {
		play(t, 2, keepsAllHistory, func(w *world) {
			w.harmEachFile(w.nodes[1], harm, func(name, other string) bool {
				return stem(name) == stem(other) && stem(name) != "incidents" && !strings.HasSuffix(name, ".copy")
			})
		})
	})
}

// Only its batches have no second copy.
func TestALoneValidatorLosesNothingWithAnyOneFile(t *testing.T) {
	forEachHarm(t, func(t *testing.T, harm string) {
		play(t, 2, func(p *plan) { loneValidator(p); keepsAllHistory(p) }, func(w *world) {
			n := w.nodes[0]
			w.harmEachFile(n, harm, func(name, other string) bool {
				return name == other && (!strings.HasPrefix(name, "batches-") || strings.HasSuffix(name, ".index"))
			})
		})
	})
}

func TestANodeFetchesWhatAllItsFilesOfOneKindHaveLost(t *testing.T) {
	forEachHarm(t, func(t *testing.T, harm string) {
		for _, kinds := range [][]string{{"blocks-"}, {"anchor-"}, {"batches-"}, {"snapshot-", "copy-"}, {"blocks-", "anchor-", "notice", "kept"}} {
			play(t, 1, keepsAllHistory, func(w *world) {
				n, paid := w.nodes[1], w.makeHistory()
				n.kill()
				n.harmFiles(harm, func(name string) bool {
					return slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasPrefix(name, kind) })
				})
				n.start()
				w.awaitWholeHistory(n, paid, "harm to all of "+strings.Join(kinds, " and "))
			})
		}
	})
}

// With its only file of batches gone, the store sees no damage.
func TestANodeThatSkipsToASnapshotFetchesTheHistoryThatItHadLost(t *testing.T) {
	t.Parallel()
	play(t, 2, keepsAllHistory, func(w *world) {
		n, paid := w.nodes[1], w.makeHistory()
		had := n.process.store.NewestSnapshot()
		n.kill()
		n.harmFiles("deleted", func(name string) bool { return strings.HasPrefix(name, "batches-") })
		w.within(time.Minute, "the peers take two snapshots", func() bool { return w.nodes[0].process.store.NewestSnapshot() > had+8 })
		installed := w.counts["snapshot installed"]
		skipped := func() bool { return w.counts["snapshot installed"] > installed }
		w.plan.mayPrune = func() uint64 { // until then it is no archive, which would not skip
			if skipped() {
				return 0
			}
			return math.MaxUint64
		}
		w.drop(func(_, to *node, m *wire.Message) bool { return to == n && m.Batch != nil && !skipped() }) // or the replay may win
		n.start()
		w.within(time.Minute, "it skips", skipped)
		w.awaitWholeHistory(n, paid, "a skip")
	})
}

func TestALoneValidatorServesAgainThoughBothCopiesOfALogAreHarmed(t *testing.T) {
	forEachHarm(t, func(t *testing.T, harm string) {
		for _, log := range []string{"blocks-", "anchor-"} {
			play(t, 2, loneValidator, func(w *world) {
				n := w.nodes[0]
				w.expect(w.nudgeStake(), "the anchor refused a registration")
				w.commitBlocks(25)
				w.within(commitLimit, "all is final", func() bool { return w.model.checkpoint() == w.model.head() })
				for range 2 {
					n.kill()
					n.harmFiles(harm, func(name string) bool { return strings.HasPrefix(name, log) })
					n.start()
					w.awaitLevel(n, time.Minute)
					w.expect(log == "blocks-" || n.process.history.Chain().FirstHeight == 1, "it has lost history")
				}
			})
		}
	})
}

// The first start after a pruning must not take that for a hole, and a later one must fetch no further back.
func TestALoneValidatorThatHasLostItsLogEndsARollCall(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"deleted", "first byte", "zeros"} {
		playWithGroup(t, 1, 1, func(p *plan) { loneValidator(p); keepsAllHistory(p) }, func(w *world, g *anchorGroup) {
			n := w.nodes[0]
			w.within(time.Minute, "it takes a snapshot", func() bool { return n.process.store.NewestSnapshot() > 0 })
			n.kill()
			n.harmFiles(harm, func(name string) bool { return strings.HasPrefix(name, "anchor-") })
			g.restartAll()
			n.start()
			w.within(commitLimit, "the anchor signs, after the harm "+harm, g.signs)
			w.finalizeBlock()
		})
	}
}

func TestAPrunedNodeFetchesJustTheHistoryThatItHad(t *testing.T) {
	t.Parallel()
	play(t, 4, func(p *plan) { keepsAllHistory(p); p.mayPrune = func() uint64 { return 12 } }, func(w *world) {
		n := w.nodes[1]
		w.makeHistory()
		first := n.process.history.Chain().FirstHeight
		w.expect(first > 1, "it has not pruned")
		for refills, harmed := range []string{"nothing", "blocks-", "batches-"} {
			n.kill()
			n.harmFiles("deleted", func(name string) bool { return strings.HasPrefix(name, harmed) })
			n.start()
			w.commitBlocks(10)
			w.awaitLevel(n, commitLimit)
			shown := n.process.history.Chain().FirstHeight
			w.expect(shown <= first && w.counts["history refilled"] == refills, "without %s it shows block %d on, not %d, after %d refills", harmed, shown, first, w.counts["history refilled"])
		}
	})
}

func TestANodeVotesWithAHoleUntilItsPeersFillThat(t *testing.T) {
	t.Parallel()
	play(t, 2, keepsAllHistory, func(w *world) {
		n, paid := w.nodes[1], w.makeHistory()
		n.kill()
		n.harmFiles("deleted", func(name string) bool { return strings.HasPrefix(name, "batches-000001") })
		old := w.model.head().Tip.Seq / 2
		heal := w.drop(func(_, to *node, m *wire.Message) bool { return to == n && m.Batch != nil && m.Batch.Header.Seq < old })
		n.start()
		w.nodes[2].kill() // so that the quorum needs it meanwhile
		w.commitBlocks(60)
		w.expect(n.process.history.Chain().FirstHeight > 1 && w.counts["history refilled"] == 0, "it has no hole, or has started afresh in vain")
		w.nodes[2].start()
		heal()
		w.awaitWholeHistory(n, paid, "its peers answer again")
	})
}

// The release before neither writes nor prunes the copies or the note of where history starts, so they are as this one left them.
func TestANodeThatHasGoneBackAReleaseKeepsItsHistory(t *testing.T) {
	t.Parallel()
	isNew := func(name string) bool { return strings.HasSuffix(name, disk.CopySuffix) || name == "kept" }
	mayPrune := uint64(0)
	play(t, 4, func(p *plan) {
		keepsAllHistory(p)
		mayPrune, p.mayPrune = 0, func() uint64 { return mayPrune }
		p.summaries.Batches = 8 * (p.seed % 2)
	}, func(w *world) {
		n := w.nodes[1]
		w.makeHistory()
		n.kill()
		left := map[string][]byte{}
		for _, name := range must.Get(n.data.List()) {
			if isNew(name) {
				left[name] = must.Get(disk.ReadAll(n.data, name))
			}
		}
		n.start()
		w.commitBlocks(40)
		w.resetNow()
		w.commitBlocks(20)
		mayPrune = w.model.head().Tip.Seq - 30
		w.commitBlocks(20)
		first := n.process.history.Chain().FirstHeight
		w.expect(first > 40, "it has not pruned")

		n.kill()
		n.harmFiles("deleted", isNew)
		for name, data := range left {
			must.Do(disk.Replace(n.data, name, disk.Bytes(data)))
		}
		n.start()
		w.awaitLevel(n, commitLimit)
		w.commitBlocks(10)
		asked := 0
		w.drop(func(from, _ *node, m *wire.Message) bool {
			if from == n && m.Want != nil {
				asked++
			}
			return false
		})
		w.commitBlocks(20)
		shown := n.process.history.Chain().FirstHeight
		w.expect(shown <= first, "it shows block %d on, not %d", shown, first)
		w.expect(asked == 0, "it has asked %d times for what it had pruned", asked)
	})
}
