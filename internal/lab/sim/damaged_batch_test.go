package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// spoil flips a bit of a payment on a stopped node's disk. With no index, its next start meets that.
func spoil(n *node, p chain.Payment) {
	for _, name := range must.Get(n.data.List()) {
		data := must.Get(disk.ReadAll(n.data, name))
		if at := bytes.Index(data, p.Signature[:]); at >= 0 && strings.HasPrefix(name, "batches-") {
			data[at] ^= 1
			must.Do(disk.Replace(n.data, name, disk.Bytes(data)))
			_ = n.data.Remove(strings.TrimSuffix(name, ".log") + ".index") // the newest file has none
			return
		}
	}
	n.w.expect(false, "%s has not stored the payment", n)
}

// payOneByOne gives each payment a batch of its own, and returns them.
func (w *world) payOneByOne(firstNonce, count uint64) (paid []chain.Payment) {
	for nonce := firstNonce; nonce < firstNonce+count; nonce++ {
		pay := w.smallPayment(1, nonce)
		w.nodes[0].process.submit(pay)
		w.within(commitLimit, "the payment commits", func() bool { return w.hasCommitted(pay) })
		paid = append(paid, w.committedPayments()[0])
	}
	return paid
}

func TestAStartFetchesADamagedBatchAgain(t *testing.T) {
	t.Parallel()
	for _, snapshotEvery := range []uint64{4, 1000} {
		play(t, 6, func(p *plan) { noWallets(p); p.snapshotEvery = snapshotEvery }, func(w *world) {
			w.wallets.stopped = true
			w.commitBlocks(2)
			n, paid := w.nodes[1], w.payOneByOne(0, 6)
			w.awaitLevel(n, commitLimit)
			n.kill()
			spoil(n, paid[w.plan.seed])
			n.start()
			w.nodes[2].kill() // so that the quorum needs it
			w.payOneByOne(6, 2)
			w.nodes[2].start()
		})
	}
}

// One holder has all the orphans but a damaged one, and the other stopped just after it had that one.
func TestTwoHoldersMakeUpForADamagedOrphan(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 9, func(p *plan) { p.spares, p.lateSpares = 4, 4; noWallets(p) }, func(w *world) {
		w.wallets.stopped = true
		release, damaged, early := w.holdProofs(), w.nodes[1], w.nodes[2]
		w.commitBlocks(2)
		paid := w.payOneByOne(0, 3)
		w.awaitLevel(early, commitLimit)
		early.kill()
		w.payOneByOne(3, 3)
		w.awaitLevel(damaged, commitLimit)
		before := w.committedPayments()
		old := w.resetWithoutHolders(release)
		w.demandProgress(payments)

		spoil(damaged, paid[w.plan.seed%3])
		holders := []*node{damaged, early}
		if w.plan.seed >= 6 {
			slices.Reverse(holders)
		}
		holders[0].start()
		if w.plan.seed >= 3 {
			w.commitBlocks(30)
		}
		holders[1].start()
		w.within(settlementLimit, "all are re-included", func() bool { return len(w.committedPayments()) == len(before) })
		w.expect(slices.Equal(w.committedPayments(), before), "they came back in another order")
		each(old, (*node).start)
	})
}

func loneValidator(p *plan) { p.validators, p.spares, p.snapshotEvery = 1, 0, 1000 }

// restartAloneOnDamage spoils some bytes of a file, after a registration, and demands that the only node serves again.
func restartAloneOnDamage(w *world, name string, from, to int) {
	n := w.nodes[0]
	w.expect(w.nudgeStake(), "the anchor refused a registration")
	w.commitBlocks(25)
	n.kill()
	data := must.Get(disk.ReadAll(n.data, name))
	for i := from; i < to; i++ {
		data[i] ^= 1
	}
	must.Do(disk.Replace(n.data, name, disk.Bytes(data)))
	n.start()
	w.awaitLevel(n, commitLimit)
}

func TestALoneValidatorServesAgainAfterADamagedBlock(t *testing.T) {
	t.Parallel()
	play(t, 1, loneValidator, func(w *world) { restartAloneOnDamage(w, "blocks-000001.log", 1000, 3000) })
}

func TestALoneValidatorWithADamagedEntryReadsItsOwnBlocks(t *testing.T) {
	t.Parallel()
	play(t, 3, loneValidator, func(w *world) { restartAloneOnDamage(w, "anchor-000001.log", 40, 41) })
}

func TestAStartGoesOnPastADamagedRecordOfAnyLog(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const fileHeader = 28
	for _, log := range []string{"blocks-", "anchor-", "batches-"} {
		t.Run(log, func(t *testing.T) {
			play(t, 8, nil, func(w *world) {
				n := w.nodes[1]
				w.commitBlocks(3 + w.dice.IntN(20))
				if w.dice.chance(0.5) {
					w.resetNow()
				}
				release := w.holdProofs()
				w.commitBlocks(1 + w.dice.IntN(4))
				for range 2 { // the second start meets the first's damage, and what was fetched in its place
					n.kill()
					name := pick(w.dice, slices.DeleteFunc(must.Get(n.data.List()), func(name string) bool {
						return !strings.HasPrefix(name, log) || !strings.HasSuffix(name, ".log") || len(must.Get(disk.ReadAll(n.data, name))) == fileHeader
					})...)
					data := must.Get(disk.ReadAll(n.data, name))
					data[fileHeader+w.dice.IntN(len(data)-fileHeader)] ^= 1
					must.Do(disk.Replace(n.data, name, disk.Bytes(data)))
					_ = n.data.Remove(strings.TrimSuffix(name, ".log") + ".index")
					n.start()
					w.awaitLevel(n, commitLimit)
				}
				release()
				w.within(commitLimit, "it votes", func() bool { return statusOf(n).Voting })
				w.nodes[2].kill() // so that the quorum needs it
				w.commitBlocks(3)
				w.nodes[2].start()
			})
		})
	}
}
