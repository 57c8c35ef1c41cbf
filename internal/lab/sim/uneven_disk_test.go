package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/peer/wire"
)

func (w *world) filesOf(dir disk.Dir, prefix string) (names []string) {
	all, err := dir.List()
	w.must(err)
	for _, name := range all {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names
}

func (w *world) copyFile(from, to disk.Dir, name string, keep func(size int) int) {
	data, err := disk.ReadAll(from, name)
	w.must(err)
	file, err := to.Open(name)
	w.must(err)
	_, err = file.WriteAt(data, 0)
	w.must(errors.Join(err, file.Truncate(int64(keep(len(data)))), file.Sync(), file.Close()))
}

// unevenHarms set one kind of a stopped node's files back, and leave the rest as they are.
var unevenHarms = map[string]func(w *world, n *node, prefix string){
	"missing": removeFiles,
	"shortened": func(w *world, n *node, prefix string) {
		names := w.filesOf(n.data, prefix)
		last := w.dice.IntN(len(names))
		for _, name := range names[last+1:] {
			w.must(n.data.Remove(name))
		}
		w.copyFile(n.data, n.data, names[last], func(size int) int { return w.dice.IntN(size + 1) })
	},
	"older": func(w *world, n *node, prefix string) {
		removeFiles(w, n, prefix)
		for _, name := range w.filesOf(n.backup.data, prefix) {
			w.copyFile(n.backup.data, n.data, name, func(size int) int { return size })
		}
	},
}

func removeFiles(w *world, n *node, prefix string) {
	for _, name := range w.filesOf(n.data, prefix) {
		w.must(n.data.Remove(name))
	}
}

// ageWithABackup backs a node up, takes it through a reset and a snapshot, and stops it, perhaps in a second reset.
func (w *world) ageWithABackup(n *node) {
	w.commitBlocks(3)
	n.takeBackup()
	w.resetNow()
	w.within(time.Minute, "a snapshot", func() bool { return len(w.filesOf(n.data, "snapshot-")) > 0 })
	w.commitBlocks(w.dice.IntN(12))
	if w.dice.chance(0.5) {
		w.resetNow()
		w.runFor(w.dice.span(0, 300*time.Millisecond))
	}
	n.cutPower()
	n.markLoss()
}

func (w *world) expectFullRecovery(n *node) {
	n.lag = w.dice.span(0, 3*time.Second)
	n.start()
	w.within(30*time.Second, "it answers and votes", func() bool { return n.running() && statusOf(n).Ready && statusOf(n).Voting })
	n.damaged = false
	n.kill()
	n.start()
	w.awaitLevel(n, commitLimit)
}

func TestNodeGoesOnWithOneKindOfFileSetBack(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	// The ledger's files may be refused with an error, and the operator then empties the folder.
	for prefix, mayRefuse := range map[string]bool{"anchor-": false, "blocks-": false, "batches-": true, "snapshot-": true} {
		for name, harm := range unevenHarms {
			t.Run(prefix+name, func(t *testing.T) {
				play(t, 4, nil, func(w *world) {
					n := w.nodes[0]
					w.ageWithABackup(n)
					harm(w, n, prefix)
					n.damaged = mayRefuse
					w.expectFullRecovery(n)
				})
			})
		}
	}
}

// The signing record has moved on to the new fork, so only its prior lock shows what the block log held.
func TestReportIsPartialWhenOnlyTheBlockLogIsOlder(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		n := w.nodes[0]
		w.commitBlocks(3)
		w.untilHealed(w.holdProofs())
		n.takeBackup()
		w.resetNow()
		w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool { return m.Proposal != nil })) // so the carry stays open
		w.within(commitLimit, "it signs the fork block", func() bool { return n.signatures.first[1] > 0 })
		w.runFor(20 * time.Millisecond)
		n.cutPower()
		n.markLoss()
		unevenHarms["older"](w, n, "blocks-")
		reports := 0
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			if from == n && m.Report != nil {
				reports++
				w.expect(m.Report.Partial, "it reports as if it had lost nothing")
			}
			return false
		}))
		for range 2 {
			n.kill()
			n.start()
			w.runFor(1500 * time.Millisecond)
			n.process.receive(w.nodes[1].id, &wire.Message{Want: &wire.Want{Kind: wire.WantReport}})
			w.runFor(100 * time.Millisecond)
		}
		w.expect(reports > 0, "it sent no report")
	})
}

func TestNodeGoesOnWithOneFolderSetBack(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	folders := map[string][]string{"chain": {"anchor-", "blocks-"}, "books": {"batches-", "snapshot-"}, "history": {"incidents"}, "signer": nil}
	for folder, prefixes := range folders {
		for _, harm := range []string{"missing", "older"} {
			t.Run(folder+" "+harm, func(t *testing.T) {
				play(t, 3, nil, func(w *world) {
					n := w.nodes[0]
					w.ageWithABackup(n)
					for _, prefix := range prefixes {
						unevenHarms[harm](w, n, prefix)
					}
					if folder == "signer" {
						n.signerDisk = map[string]*disk.Memory{"missing": disk.NewMemory(), "older": n.backup.signerDisk}[harm]
					}
					w.expectFullRecovery(n)
				})
			})
		}
	}
}

func TestAValidatorWithNoSoundSnapshotNeedsNoOperator(t *testing.T) {
	t.Parallel()
	play(t, 3, nil, func(w *world) {
		n := w.nodes[0]
		w.within(2*time.Minute, "it prunes", func() bool { return n.process.store.Stored()[0].Seq > 1 })
		w.ageWithABackup(n)
		for _, name := range w.filesOf(n.data, "snapshot-") {
			w.copyFile(n.data, n.data, name, func(size int) int { return size / 2 })
		}
		w.expectFullRecovery(n)
	})
}
