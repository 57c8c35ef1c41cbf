package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

const manyWallets = 4000

// largeLedger has snapshots that outweigh all else on a node's disk, and takes none unless room is short.
func largeLedger(p *plan) {
	p.maxBatch, p.paymentGap, p.rich, p.snapshotEvery = 200, 24*time.Hour, true, 1<<20
	p.extraWallets, p.protocol, p.spares, p.lateSpares = manyWallets, max(p.protocol, release.SnapshotsOfChanges), 0, 0
}

// diskFor has that many bytes for each account, two margins, and room for the anchor's log, which no run is long enough to prune.
func (n *node) diskFor(perAccount int64) int64 {
	size := perAccount * manyWallets * 8 / 6
	for _, name := range must.Get(n.data.List()) {
		if strings.HasPrefix(name, "anchor-") {
			size += must.Get(disk.SizeOf(n.data, name))
		}
	}
	return size
}

// payEvenly has each wallet pay in turn, and tells each node how much of its disk is free.
func (w *world) payEvenly(perAccount int64) {
	turn := 0
	var tick func()
	tick = func() {
		if w.wallets.stopped {
			return
		}
		for _, n := range w.nodesWhere((*node).running) {
			n.measureDisk(n.diskFor(perAccount))
		}
		if first := w.nodes[0].process; first != nil && !first.replica.Status().Disk.Paused {
			for range 20 {
				sender := payingWallets + turn%manyWallets
				next, _ := first.store.HeadNonce(w.wallets.keys[sender].Public())
				first.submit(w.signPayment(sender, chain.Payment{
					To: pick(w.dice, w.wallets.keys...).Public(), Amount: 1, Nonce: next, Expires: chain.Salted(w.now.Add(longLife).Seconds(), uint64(turn)),
				}))
				turn++
			}
		}
		w.after(250*time.Millisecond, tick)
	}
	tick()
}

func (w *world) awaitPayments(count int) {
	since := w.model.head().Tip.Seq
	w.within(time.Minute, "payments go on", func() bool {
		tip := w.model.head().Tip
		for b := w.model.batch(tip.ID).header; b.Seq > since; b = w.model.batch(b.Parent).header {
			count -= int(b.Count)
		}
		since = tip.Seq
		return count <= 0
	})
}

func TestEveryDiskWithTheDocumentedRoomKeepsTakingPayments(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, perAccount := range []int64{80, 85, 90, 100, 110, 125, 150, 200} {
		t.Run(fmt.Sprint(perAccount), func(t *testing.T) {
			t.Parallel()
			play(t, 1, func(p *plan) { largeLedger(p); p.validators = 1 }, func(w *world) {
				w.payEvenly(perAccount)
				for range 20 {
					w.awaitPayments(500)
				}
			})
		})
	}
}

func TestANodeWithRoomForOneSnapshotComesBack(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, damaged := range map[string]bool{"its peers have pruned": false, "its base is damaged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 1, largeLedger, func(w *world) {
				last := w.nodes[len(w.nodes)-1]
				w.payEvenly(80)
				w.awaitPayments(2000)
				last.kill()
				if names := must.Get(last.data.List()); damaged {
					base := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "snapshot-") })]
					disktest.Rewrite(t, last.data, base, func(data []byte) []byte { data[0] ^= 1; return data })
				}
				w.awaitPayments(2000)
				last.start()
				w.awaitLevel(last, time.Minute)
			})
		})
	}
}
