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

// Joiners carry the orphans on a loan, and the honest holders lose their data. Two liars then give an orphan every 30 s.
// They look just like the holders of TestASlowHonestDownloadRevokesNoReceipt.
func TestOpenDrippedOrphansPutOffFinality(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 3, "", slowToReplay, func(w *world) error {
		c := w.coldThirdAfter(10, 2*usualStake)
		w.takeOver(c.warm[:2], func() bool { return false })
		c.dripOrphans(30 * time.Second)
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(commitLimit)
		each(c.warm[:2], func(n *node) { n.cutFromAnchor = true })
		each(c.warm[2:], func(n *node) {
			n.replaceDisks(disk.NewMemory(), nil)
			n.start()
		})
		if !w.runUntil(anchoringLimit, w.freshBatchIsAnchored) {
			return fmt.Errorf("no fresh batch was anchored in %s", anchoringLimit)
		}
		return nil
	}))
}

// heldTooLong plays an old set's attack, and returns how it broke the stated bound. Anything else that goes wrong fails the test.
func heldTooLong(t *testing.T, shape func(*plan), attack func(*oldSet), late bool) error {
	t.Helper()
	p := quietPlan(0)
	newSetOf(4)(&p)
	shape(&p)
	v := simulate(p, nil, func(w *world) {
		w.runFor(time.Second)
		w.sufferOldSet(t, attack, late)
	}).Violation
	if v == nil {
		return nil
	}
	miss, _, _ := strings.Cut(v.Detail, "\n")
	if !strings.Contains(miss, "new payment") {
		t.Fatal(v)
	}
	return errors.New(miss)
}

// The voters check 100 payments a second, and the old set supplies valid ones as fast.
func TestOpenAnOldSetKeepsSlowVotersChecking(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, heldTooLong(t, func(p *plan) { p.maxBatch, p.signatureTime = 200, 10*time.Millisecond }, func(o *oldSet) {
		var shown []chain.Certificate
		o.script(func() {
			for range 100 {
				payments := make([]chain.Payment, o.w.plan.maxBatch)
				for i := range payments {
					payments[i] = o.spend()
				}
				o.tip = o.build(o.tip, o.w.now, payments...).Header.Ref()
			}
			shown = []chain.Certificate{o.certify(o.tip, 100)}
		}, func(*node, time.Duration) []chain.Certificate { return shown })
	}, false))
}

// Two liars of seven say that they read the orphans, and back no batch. Each needed voter in turn then sees what one of
// an honest third would, which has promised to refuse 20 batches.
func TestOpenLiarsGiveEachNeededVoterFalseCompany(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, heldTooLong(t, ofSeven, func(o *oldSet) {
		liars := o.w.takeOver(o.w.nodes[9:], func() bool { return false }).nodes
		o.w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Report != nil && from == o.nodes[0] {
				each(liars, func(liar *node) {
					o.w.after(0, func() { o.send(liar, to, &wire.Message{Report: &wire.Report{Fork: 1, Owes: true}}) })
				})
			}
			return false
		})
		undercutInTurn(o)
	}, true))
}

// Two wallets' first payments expire. More wait behind one of those than a node keeps, and must all come back ahead
// of a rival. The other wallet's only blocked payment comes after them, and is shelved.
func TestOpenASenderCanRivalItsOwnShelvedPayment(t *testing.T) {
	t.Parallel()
	const batches, batchSize, mostKept = 29, 20_000, 1 << 19
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.bulky = 1, 1, 1, 1024, true
		p.maxBatch, p.rich, p.extraWallets = batchSize, true, 1
	}
	var wrong error
	once(t, 0, shape, func(w *world) {
		holder, joiner, release := w.nodes[0], w.nodes[1], w.holdProofs()
		holder.process.submit(w.newPaymentFor(2, 0, 30*time.Second))
		w.commitApart(w.newPaymentFor(payingWallets, 0, 30*time.Second))
		var last *payment
		for i := range uint64(batches * batchSize) {
			last = w.smallPayment(payingWallets, 1+i)
			holder.process.submit(last)
			if (i+1)%batchSize == 0 {
				w.within(commitLimit, "the batch commits", func() bool { return w.hasCommitted(last) })
			}
		}
		free, shelved := w.smallPayment(1, 0), w.smallPayment(2, 1)
		holder.process.submit(shelved)
		w.commitApart(free)
		holder.kill()
		w.post(joiner.key, usualStake)
		w.post(holder.key, 0)
		joiner.start()
		release()
		w.awaitReset()
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)

		holder.start()
		w.within(time.Minute, "the payment after them is re-included", func() bool { return w.hasCommitted(free) })
		w.runFor(5 * time.Second)
		kept := joiner.process.pool.OwedBlocked()
		w.expect(kept > mostKept/2 && kept <= mostKept, "%d are kept", kept)
		rivalWins := func(blocked *payment) bool {
			rival := blocked.Payment
			rival.Amount++
			joiner.process.submit(w.smallPayment(blocked.sender, 0))
			signed := w.signPayment(blocked.sender, rival)
			w.within(time.Minute, "the last nonce is used", func() bool {
				joiner.process.submit(signed)
				return w.hasCommitted(blocked)
			})
			return !slices.Contains(w.committedPayments(), blocked.Payment)
		}
		if rivalWins(shelved) {
			wrong = errors.New("a rival has taken a shelved payment's nonce")
		}
		w.expect(!rivalWins(last), "a rival has won, though the payments before its nonce were freed")
	})
	openbug.Expect(t, wrong)
}
