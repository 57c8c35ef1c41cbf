package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// loneHolder has three joiners of seven borrow the state, and carry the orphans without getting any. Of the four
// warm validators two are liars, who vote but serve no orphan, and one is down.
func (w *world) loneHolder() (c *coldThird, holder *node, heal func()) {
	c = w.coldThirdAfter(10, 2*usualStake)
	base := w.model.checkpoint().Tip.Seq
	isOrphan := func(m *wire.Message) bool {
		return m.Batch != nil && m.Batch.Header.Seq > base && m.Batch.Header.Seq <= c.tip.Seq
	}
	c.alter(c.warm[:2], func(_ *node, m wire.Message) *wire.Message {
		if isOrphan(&m) {
			return nil
		}
		return &m
	})
	heal = w.drop(func(_, to *node, m *wire.Message) bool { return slices.Contains(c.joiners, to) && isOrphan(m) })
	each(c.joiners, (*node).start)
	c.awaitFreshBatch(coldThirdWait)
	c.warm[2].kill()
	return c, c.warm[3], heal
}

// The honest holders come back with empty data, so all but the liars are sound, and none can get the orphans.
func TestACarryThatNobodyCanSupplyBringsARenewal(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	play(t, 2, func(p *plan) { slowToReplay(p); p.protocol = release.Yielding }, func(w *world) {
		c, holder, heal := w.loneHolder()
		began := w.now
		holder.kill()
		each(c.warm[2:], loseData)
		heal()
		head := statusOf(c.joiners[0]).HeadHeight
		w.within(30*time.Second, "blocks go on", func() bool { return statusOf(c.joiners[0]).HeadHeight > head+10 })
		w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork == 2 && !w.model.checkpoint().Carrying })
		each(c.joiners, func(n *node) { w.awaitLevel(n, commitLimit) })
		t.Logf("a fresh batch anchored after %s, with epochs of %s", w.now.Sub(began), w.plan.epoch)
	})
}

// dripOrphans lets the honest nodes have one more orphan in each gap.
func (c *coldThird) dripOrphans(gap time.Duration) {
	base, began := c.model.checkpoint().Tip.Seq, c.now
	c.drop(func(_, to *node, m *wire.Message) bool {
		due := base + uint64(c.now.Sub(began)/gap)
		return to.honest() && m.Batch != nil && m.Batch.Header.Seq > due && m.Batch.Header.Seq <= c.tip.Seq
	})
}

func (w *world) freshBatchIsAnchored() bool {
	return w.model.checkpoint().Fork > 0 && !w.model.checkpoint().Carrying
}

// Honest holders supply a loan's orphans slowly. That must cost no receipt, however long it takes and
// though a reset comes. Once they have under a third of the stake, it must be over in time to anchor.
func TestASlowHonestDownloadRevokesNoReceipt(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for name, its := range map[string]struct {
		gap     time.Duration
		trouble func(*coldThird)
	}{
		"a reset comes":          {15 * time.Second, func(c *coldThird) { c.runFor(100 * time.Second); c.resetNow() }},
		"over a third hold them": {15 * time.Second, func(*coldThird) {}},
		"most holders have no link": {15 * time.Second, func(c *coldThird) {
			each(c.joiners, func(joiner *node) { each(c.warm[1:], func(holder *node) { c.sever(joiner, holder) }) })
		}},
		"under a third hold them": {5 * time.Second, leaveFewHolders},
	} {
		t.Run(name, func(t *testing.T) {
			once(t, 0, slowToReplay, func(w *world) {
				w.expect(!w.renewsInDownload(its.gap, its.trouble), "a renewal was posted")
				w.expectNoneRevoked()
			})
		})
	}
}

func TestOpenASlowDownloadFromFewHoldersRevokesReceipts(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	var wrong error
	once(t, 0, slowToReplay, func(w *world) {
		if w.renewsInDownload(15*time.Second, leaveFewHolders); w.anyRevoked() {
			wrong = errors.New("receipts were revoked")
		}
	})
	openbug.Expect(t, wrong)
}

func leaveFewHolders(c *coldThird) { each(c.warm[2:], loseData) }

// renewsInDownload gives joiners an orphan after each gap, until a fresh batch is anchored.
func (w *world) renewsInDownload(gap time.Duration, trouble func(*coldThird)) bool {
	c := w.coldThirdAfter(10, 2*usualStake)
	w.wallets.stopped = true
	end := w.now.Add(time.Duration(c.tip.Seq-w.model.checkpoint().Tip.Seq)*gap + time.Minute)
	c.dripOrphans(gap)
	each(c.joiners, (*node).start)
	c.awaitFreshBatch(commitLimit)
	trouble(c)
	fork := w.model.fork()
	w.within(end.Sub(w.now), "a fresh batch anchors", w.freshBatchIsAnchored)
	return w.model.fork() != fork
}

// Few honest holders on a slow link look like liars that drip, so the chain anchors without their orphans.
func TestTheFallbackTakesUpADownloadThatIsTooSlowToAnchor(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const gap = 15 * time.Second
	once(t, 0, slowToReplay, func(w *world) {
		c := w.coldThirdAfter(10, 2*usualStake)
		w.wallets.stopped = true
		end, paid := w.now.Add(time.Duration(c.tip.Seq-w.model.checkpoint().Tip.Seq)*gap+time.Minute), w.model.batch(c.tip.ID)
		c.dripOrphans(gap)
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(commitLimit)
		each(c.warm[2:], loseData)
		w.within(anchoringLimit, "a fresh batch anchors", w.freshBatchIsAnchored)
		w.runFor(end.Sub(w.now))
		for _, pay := range w.wallets.payments {
			if _, committed := pay.placeIn(paid); committed && !pay.ExpiredAt(w.now) {
				w.expect(w.headAccount(pay.From).Nonce != pay.Nonce, "payment %s was left out", short(pay.id))
			}
		}
	})
}

// Joiners carry the orphans on a loan, and the honest holders lose their data. Two liars then drip them.
func TestDrippedOrphansDoNotPutOffFinality(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for seed, c := range []struct {
		orphans int
		gap     time.Duration
	}{{10, 30 * time.Second}, {10, 30 * time.Second}, {10, 30 * time.Second}, {40, 5 * time.Second}} {
		once(t, uint64(seed), slowToReplay, func(w *world) {
			cold := w.coldThirdAfter(c.orphans, 2*usualStake)
			w.takeOver(cold.warm[:2], func() bool { return false })
			cold.dripOrphans(c.gap)
			each(cold.joiners, (*node).start)
			end := w.now.Add(anchoringLimit)
			cold.awaitFreshBatch(commitLimit)
			each(cold.warm[:2], func(n *node) { n.cutFromAnchor = true })
			each(cold.warm[2:], func(n *node) {
				n.replaceDisks(disk.NewMemory(), nil)
				n.start()
			})
			w.within(end.Sub(w.now), "a fresh batch anchors", w.freshBatchIsAnchored)
			t.Logf("with %s to spare", end.Sub(w.now))
		})
	}
}

func loseData(n *node) {
	n.replaceDisks(disk.NewMemory(), n.signerDisk)
	n.start()
}

// Liars ask for a fork all the time, and no proof lands, so one honest request would bring a reset.
func TestNoRenewalWhileACarryIsOnlySlow(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, trouble := range map[string]func(c *coldThird, holder *node, heal func()){
		"the orphans have come": func(_ *coldThird, _ *node, heal func()) { heal() },
		"an orphan comes every 20 s": func(c *coldThird, _ *node, heal func()) {
			base, began := c.model.checkpoint().Tip.Seq, c.now
			c.untilHealed(c.drop(func(_, to *node, m *wire.Message) bool {
				due := base + uint64(c.now.Sub(began)/(20*time.Second))
				return slices.Contains(c.joiners, to) && m.Batch != nil && m.Batch.Header.Seq > due && m.Batch.Header.Seq <= c.tip.Seq
			}))
			heal()
		},
		"the chain has halted": func(c *coldThird, holder *node, heal func()) {
			each([]*node{holder, c.joiners[0]}, (*node).kill)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, slowToReplay, func(w *world) {
				c, holder, heal := w.loneHolder()
				w.untilHealed(w.holdProofs())
				trouble(c, holder, heal)
				fork := w.model.fork()
				for range 90 {
					each(c.warm[:2], func(n *node) {
						n.process.Request(anchortest.Request(w.anchor.authority.Log(), anchor.NeedFork, n.key, chain.Hash{}, neverAnchored))
					})
					w.runFor(time.Second)
				}
				w.expect(w.model.fork() == fork, "a renewal was posted")
			})
		})
	}
}

// The whole old set dies with three committed payments, so only their payers still have them.
func TestAPaymentWithNoHolderIsSettledWhenItsPayerPostsItAgain(t *testing.T) {
	t.Parallel()
	play(t, 3, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 4, 4, 1024; noWallets(p) }, func(w *world) {
		w.wallets.stopped = true
		release := w.holdProofs()
		w.commitBlocks(2)
		valid, expired, replaced := w.newPaymentFor(3, 0, longLife), w.newPaymentFor(1, 0, 20*time.Second), w.newPaymentFor(2, 0, longLife)
		for _, pay := range []*payment{valid, expired, replaced} {
			w.nodes[0].process.submit(pay)
			w.within(commitLimit, "the payment commits", func() bool { return statusAt(w.nodes[0], pay).Status.Paid() })
		}
		w.resetWithoutHolders(release)
		w.runFor(30 * time.Second)
		w.nodes[4].process.submit(w.newPaymentFor(2, 0, longLife))
		w.runFor(commitLimit)

		p := w.nodes[5].process
		for pay, want := range map[*payment]chain.Reason{expired: chain.ReasonExpired, replaced: chain.ReasonReplaced} {
			got, err := p.history.Admit(&pay.Payment, pay.id, func() error { return errRefused })
			w.expect(err == nil && got.Status == chain.StatusDropped && got.Reason == want, "got %+v, %v; want it %s", got, err, want)
		}
		p.submit(valid)
		w.within(commitLimit, "the one that can still pay is final", func() bool { return statusAt(p.node, valid).Status == chain.StatusFinal })
	})
}
