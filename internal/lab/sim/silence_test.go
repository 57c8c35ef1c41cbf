package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
)

// acrossSites has the reference's delays and the default pace. With busy, payments go through their owners.
func acrossSites(validators int, busy bool) func(*plan) {
	return func(p *plan) {
		referenceSet(validators, fourSites)(p)
		p.blockInterval, p.alwaysBusy = chain.DefaultBlockInterval, busy
	}
}

func (w *world) site(number int) []*node {
	return w.nodesWhere(func(n *node) bool { return siteOf(n.index) == number })
}

// A day is a crowd that pays at the nodes which no fault hits, so that its waits are the chain's and not a client's.
type day struct {
	*world
	crowd *crowd
	began chain.Time
}

func (w *world) beginDay(victims []*node) *day {
	d := &day{world: w, crowd: w.gatherCrowd(), began: w.now.Add(time.Second)}
	d.crowd.shunned, d.crowd.overdrafts, d.crowd.copied = victims, 0, 0
	d.crowd.offer(100, 2*time.Second+w.dice.span(0, time.Second))
	return d
}

// worstWait is the p99 to a commit, in the worst 10 s of sends so far. It ends the day.
func (d *day) worstWait() (worst time.Duration) {
	end := d.now
	d.crowd.offer(0, 2*time.Second)
	for from := d.began; from.Add(9*time.Second) < end; from = from.Add(time.Second) {
		worst = max(worst, d.crowd.wait(0.99, from, from.Add(10*time.Second)))
	}
	d.crowd.stopped = true
	return worst
}

func (d *day) failedRounds() uint64 {
	return statusOf(d.nodesWhere(func(n *node) bool { return !slices.Contains(d.crowd.shunned, n) })[0]).Counters.ExtraRounds
}

// countStalls counts the gaps of over half a second between blocks.
func (w *world) countStalls() *int {
	stalls, head, since := 0, w.model.head(), w.now
	w.drop(func(_, _ *node, _ *wire.Message) bool {
		if w.model.head() != head {
			if w.now.Sub(since) > time.Second/2 {
				stalls++
			}
			head, since = w.model.head(), w.now
		}
		return false
	})
	return &stalls
}

func saysSlow(n *node) bool { return n.process.replica.Peers.SaysSlow(n.id) }

func freeze(nodes []*node) (thaw func()) {
	each(nodes, func(n *node) { n.process.paused = true })
	return func() { each(nodes, func(n *node) { n.process.resume() }) }
}

// awaitTurnOf runs until one of some nodes has just been given the first turn of a height.
func (w *world) awaitTurnOf(nodes []*node) {
	w.commitBlocks(1)
	w.within(time.Minute, "a victim's turn", func() bool {
		head := w.model.head()
		return slices.Contains(nodes, w.nodeOf(w.rota(head.Fork, head.Height+1)[0]))
	})
}

// The sites' delays alone make about 0.4 s, or 0.6 s through owners.
func TestAnyOneFailureHoldsPaymentsForLittleOverASecond(t *testing.T) {
	t.Parallel()
	slow.NeedsFaultsTag(t)
	for name, fail := range map[string]func(w *world, site []*node) (end func()){
		"a proposer freezes": func(w *world, site []*node) func() { w.awaitTurnOf(site[:1]); return freeze(site[:1]) },
		"its disk hangs": func(w *world, site []*node) func() {
			w.awaitTurnOf(site[:1])
			return set(&site[0].process.slowness, 5*time.Second)
		},
		"a site freezes":    func(_ *world, site []*node) func() { return freeze(site) },
		"a site is cut off": func(w *world, site []*node) func() { return w.cut(site, false, true) },
		"a site is mute":    func(w *world, site []*node) func() { return w.cut(site, true, false) },
	} {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, busy %t", name, busy), func(t *testing.T) {
				t.Parallel()
				play(t, 2, acrossSites(10, busy), func(w *world) {
					d := w.beginDay(w.site(0))
					w.awaitTurnOf(w.site(0))
					w.runFor(w.dice.span(0, 200*time.Millisecond))
					end := fail(w, w.site(0))
					w.runFor(5 * time.Second)
					end()
					w.runFor(10 * time.Second)
					worst := d.worstWait()
					t.Logf("the worst wait was %s, with %d failed rounds", worst, d.failedRounds())
					w.expect(worst <= 1300*time.Millisecond, "the worst wait was %s", worst)
				})
			})
		}
	}
}

func TestANodeThatCannotGetAPaymentCommittedSaysSoWithinASecond(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []bool{false, true} {
		play(t, 3, acrossSites(10, false), func(w *world) {
			d, isCutOff := w.beginDay(w.site(0)), func(n *node) bool { return statusOf(n).CutOff }
			w.untilHealed(w.cut(w.site(0), oneWay, false))
			w.runFor(time.Second)
			for range 30 {
				w.expect(slices.Equal(w.nodesWhere(isCutOff), w.site(0)), "%v say that they are cut off", w.nodesWhere(isCutOff))
				w.runFor(100 * time.Millisecond)
			}
			d.crowd.stopped = true
		})
	}
}

func TestAProposerThatFreezesAtRestCostsAPaymentNoMore(t *testing.T) {
	t.Parallel()
	play(t, 5, acrossSites(10, false), func(w *world) {
		w.runFor(3 * time.Second)
		w.awaitTurnOf(w.site(0))
		w.runFor(w.dice.span(50*time.Millisecond, 500*time.Millisecond))
		w.untilHealed(freeze(w.site(0)))
		pay := w.smallPayment(payingWallets, 0)
		w.site(1)[0].process.submit(pay)
		w.within(1350*time.Millisecond, "it commits", func() bool { return w.entered(pay) })
	})
}

func TestAFlappingSiteCostsOneWait(t *testing.T) {
	t.Parallel()
	for name, oneWay := range map[string]bool{"cut off": false, "mute": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, acrossSites(10, false), func(w *world) {
				d, stalls := w.beginDay(w.site(0)), w.countStalls()
				for range 4 {
					heal := w.cut(w.site(0), oneWay, false)
					w.runFor(w.dice.span(1200*time.Millisecond, 2500*time.Millisecond))
					heal()
					w.runFor(w.dice.span(time.Second, 4*time.Second))
				}
				w.expect(*stalls <= 1, "four flaps made %d stalls", *stalls)
				d.crowd.rate = 0
				w.within(70*time.Second, "the site has its turns again", func() bool { return !slices.ContainsFunc(w.site(0), saysSlow) })
			})
		})
	}
}

func TestASiteThatReturnsVotesOnEachBlockAgainAndSlowsNobody(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{2 * time.Second, 10 * time.Second} {
		play(t, 2, acrossSites(10, false), func(w *world) {
			d, back := w.beginDay(w.site(0)), w.site(0)[0]
			heal := w.cut(w.site(0), false, true)
			w.runFor(away)
			stalls := w.countStalls()
			heal()
			w.runFor(3 * time.Second)
			missed := statusOf(back).Counters.MissedBlocks
			w.runFor(7 * time.Second)
			missed = statusOf(back).Counters.MissedBlocks - missed
			w.expect(*stalls == 0 && missed == 0, "its return made %d stalls, and it missed %d more blocks", *stalls, missed)
			d.crowd.stopped = true
		})
	}
}

func TestProbationHidesNoDeath(t *testing.T) {
	t.Parallel()
	play(t, 2, acrossSites(10, false), func(w *world) {
		d := w.beginDay(slices.Concat(w.site(0), w.site(2)))
		thaw := freeze(w.site(0))
		w.runFor(2 * time.Second)
		thaw()
		w.runFor(2 * time.Second)
		w.expect(saysSlow(w.site(0)[0]), "the site that was away is not on probation")
		d.began = w.now
		w.untilHealed(freeze(w.site(2)))
		w.runFor(10 * time.Second)
		worst := d.worstWait()
		w.expect(worst <= 1300*time.Millisecond, "the worst wait was %s", worst)
	})
}

// stallAtRandom keeps a share of the nodes stalled, each for a time within some bounds.
func (w *world) stallAtRandom(share float64, least, most time.Duration) {
	over := false
	w.untilHealed(func() { over = true })
	for _, n := range w.nodes {
		var next func()
		next = func() {
			w.after(w.dice.span(0, time.Duration(float64(least+most)*(1-share)/share)), func() {
				if !over {
					thaw := freeze([]*node{n})
					w.after(w.dice.span(least, most), func() { thaw(); next() })
				}
			})
		}
		next()
	}
}

var calmFor = flag.Duration("calm-for", 20*time.Second, "how long the chain runs among stalls")

func TestShortStallsFailNoRound(t *testing.T) {
	t.Parallel()
	play(t, 2, acrossSites(10, false), func(w *world) {
		d := w.beginDay(nil)
		w.stallAtRandom(0.1, 100*time.Millisecond, 300*time.Millisecond)
		d.crowd.offer(20, *calmFor)
		w.expectNoFailedRound()
		d.crowd.stopped = true
	})
}

func TestAMachineThatKeepsStallingGivesUpItsTurns(t *testing.T) {
	t.Parallel()
	play(t, 2, acrossSites(10, false), func(w *world) {
		d, robbed, aside := w.beginDay(w.site(0)), w.site(0)[:1], 0
		for range 20 {
			thaw := freeze(robbed)
			w.runFor(750 * time.Millisecond)
			thaw()
			if w.runFor(time.Second); saysSlow(robbed[0]) {
				aside++
			}
		}
		w.expect(aside >= 19, "it stood aside after %d of 20 stalls", aside)
		d.crowd.stopped = true
	})
}

func TestAFailoverDoesNotFeedItselfOnStarvedCores(t *testing.T) {
	t.Parallel()
	play(t, 3, acrossSites(10, false), func(w *world) {
		d := w.beginDay(w.site(0))
		w.stallAtRandom(0.5, 100*time.Millisecond, 700*time.Millisecond)
		w.untilHealed(w.cut(w.site(0), false, true))
		first, failed := w.model.head().Height, d.failedRounds()
		d.crowd.offer(20, 40*time.Second)
		blocks, failed := uint64(w.model.head().Height-first), d.failedRounds()-failed
		t.Logf("%d blocks and %d failed rounds", blocks, failed)
		// Three turns in ten are the lost site's.
		w.expect(blocks >= 20 && failed <= blocks, "%d blocks took %d failed rounds", blocks, failed)
		d.crowd.stopped = true
	})
}

func TestLiarsPutNobodyOnProbation(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { acrossSites(10, false)(p); p.paymentGap = time.Hour }, func(w *world) {
		liars, victim := w.site(0), w.site(2)[0]
		for range 100 {
			for _, liar := range liars {
				status := *liar.process.replica.Heart.Status()
				status.Calls = true
				for _, n := range w.nodesWhere(func(n *node) bool { return n != victim && n != liar }) {
					n.process.receive(liar.id, wire.News{Status: &status}.Alone())
				}
				victim.process.receive(liar.id, wire.About(wire.Missed{}))
			}
			w.runFor(100 * time.Millisecond)
			w.expect(!saysSlow(victim), "it gave up its turns")
		}
		w.expectNoFailedRound()
	})
}

func TestBuildsWithNoPulseKeepTheirTime(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) { acrossSites(10, false)(p); p.protocol = release.Pulses - 1 }, func(w *world) {
		d := w.beginDay(w.site(0))
		w.awaitTurnOf(w.site(0))
		thaw := freeze(w.site(0))
		w.runFor(850 * time.Millisecond)
		thaw()
		w.runFor(2 * time.Second)
		w.expectNoFailedRound()
		d.crowd.stopped = true
	})
}

var siteValidators = flag.Int("site-validators", 40, "the size of the set that loses a site among collectors")

func TestALargeSetAmongStallsLosesOnlyALostSitesTurns(t *testing.T) {
	t.Parallel()
	slow.NeedsFaultsTag(t)
	play(t, 1, acrossSites(*siteValidators, false), func(w *world) {
		w.runFor(4 * time.Second)
		d := w.beginDay(w.site(0))
		w.stallAtRandom(0.1, 100*time.Millisecond, 300*time.Millisecond)
		w.runFor(*calmFor / 4)
		t.Logf("calm: %d failed rounds, p99 %s", d.failedRounds(), d.crowd.wait(0.99, d.began, w.now-1500))
		w.expectNoFailedRound()
		w.awaitTurnOf(w.site(0))
		d.began = w.now.Add(-time.Second)
		heal := w.cut(w.site(0), false, true)
		w.runFor(5 * time.Second)
		heal()
		w.runFor(5 * time.Second)
		worst, others := d.worstWait(), slices.Concat(w.site(1), w.site(2), w.site(3))
		t.Logf("the worst wait was %s, with %d failed rounds", worst, d.failedRounds())
		w.expect(!slices.ContainsFunc(others, saysSlow), "a validator that was never away is on probation")
		w.expect(worst <= 2*time.Second, "the worst wait was %s", worst)
	})
}

// setApart has two groups lose only each other. Their links time out as real ones do.
func (w *world) setApart(some, others []*node) (heal func()) {
	heal = w.cut(some, false, false)
	p := w.partitions[len(w.partitions)-1]
	p.between = map[*node]bool{}
	for _, n := range w.nodes {
		p.between[n] = !p.side[n] && !slices.Contains(others, n)
	}
	w.after(linkTimeout, func() {
		p.noticed = true
		w.relink(some...)
	})
	return heal
}

// Links may come back so far apart that no majority's word of an absence arrives together.
func TestASiteTakesNoTurnUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	play(t, 2, acrossSites(10, false), func(w *world) {
		site := w.site(0)
		d, heal := w.beginDay(site), w.cut(site, false, false)
		w.runFor(5 * time.Second)
		w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool { return m.Missed }))
		fetch := w.drop(func(_, to *node, m *wire.Message) bool { return m.Batch != nil && slices.Contains(site, to) })
		heal()
		for range 25 {
			before := w.model.head()
			w.commitBlocks(1)
			w.expect(w.model.head().Tip != before.Tip, "block %d brought no batch", before.Height+1)
		}
		fetch()
		w.within(10*time.Second, "the site has its turns again", func() bool { return !slices.ContainsFunc(site, saysSlow) })
		d.crowd.stopped = true
	})
}

func TestPaymentsAreOfferedAheadAgainAfterAnIdleBlock(t *testing.T) {
	t.Parallel()
	play(t, 3, acrossSites(10, false), func(w *world) {
		d, unable := w.beginDay(w.site(0)), w.site(0)
		d.crowd.swapped = 0
		feed := w.drop(func(_, to *node, m *wire.Message) bool {
			return (m.Batch != nil || m.Shard != nil) && slices.Contains(unable, to)
		})
		w.untilHealed(w.drop(func(_, _ *node, m *wire.Message) bool {
			if m.Status != nil {
				m.Status.Slow = false
			}
			return false
		}))
		for before := (chain.Header{}); before.Tip != w.model.head().Tip; w.commitBlocks(1) {
			before = w.model.head()
		}
		feed()
		for fresh := w.model.head().Tip.Seq + 2; w.model.head().Tip.Seq < fresh; {
			w.commitBlocks(1)
		}
		cut := w.model.batch(w.model.head().Tip.ID).header.Time
		w.runFor(crowdTick)
		missed := slices.ContainsFunc(d.crowd.orders, func(o *order) bool { return !o.paid && o.due < cut.Add(-150*time.Millisecond) })
		w.expect(!missed, "the second batch after the idle block left out a payment that had long waited")
		d.crowd.stopped = true
	})
}

// A set this small has no collectors, so each of the two learns of the other's blocks only once they have committed.
func TestTwoSitesOfASmallSetThatLoseOnlyEachOtherStillPay(t *testing.T) {
	t.Parallel()
	play(t, 1, acrossSites(10, false), func(w *world) {
		d := w.beginDay(nil)
		w.untilHealed(w.setApart(w.site(0), w.site(2)))
		w.runFor(8 * time.Second)
		worst := d.worstWait()
		w.expect(worst <= 2*time.Second, "the worst wait was %s", worst)
	})
}

func TestTwoSitesGoThroughAThirdLongBeforeTheirLinksTimeOut(t *testing.T) {
	t.Parallel()
	play(t, 3, acrossSites(10, false), func(w *world) {
		d, heal := w.beginDay(nil), w.setApart(w.site(0), w.site(2))
		straight := func(n *node) bool { return !n.process.replica.Peers.Get(w.site(2)[0].id).Indirect }
		w.within(1200*time.Millisecond, "they are heard through others", func() bool { return !slices.ContainsFunc(w.site(0), straight) })
		found := w.now
		w.runFor(linkTimeout + 2*time.Second)
		wait := d.crowd.wait(0.99, found, w.now.Add(-time.Second))
		w.expect(wait <= 600*time.Millisecond, "payments then waited %s", wait)
		heal()
		w.within(time.Second, "they are linked again", func() bool { return straight(w.site(0)[0]) })
		w.expectNoFailedRound()
		d.crowd.stopped = true
	})
}

func TestALinkThatWasBypassedServesAgainOnceItBringsSomething(t *testing.T) {
	t.Parallel()
	play(t, 2, acrossSites(10, false), func(w *world) {
		a, b := w.site(0)[0], w.site(2)[0]
		d, table := w.beginDay([]*node{a, b}), a.process.replica.Peers
		heal := w.drop(func(from, to *node, _ *wire.Message) bool { return (from == a && to == b) || (from == b && to == a) })
		w.within(2*time.Second, "it is heard through others", func() bool { return table.Get(b.id).Indirect })
		thaw := freeze([]*node{b})
		w.within(5*time.Second, "it is taken for gone", func() bool { return !table.Get(b.id).Up })
		heal()
		thaw()
		w.within(time.Second, "it serves again", func() bool { return table.Serves(table.Get(b.id)) })
		d.crowd.stopped = true
	})
}

// A node takes a tenth of a second to check what piles up while the proposer is waited for.
func TestTheHeirOfALostProposerHasItsBatchCheckedBeforeItsRound(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { acrossSites(10, false)(p); p.signatureTime = 150 * time.Microsecond }
	play(t, 3, shape, func(w *world) {
		d := w.beginDay(w.site(0))
		d.crowd.offer(1000, time.Second)
		w.awaitTurnOf(w.site(0))
		lost, height, early := w.now, w.model.head().Height+1, false
		w.untilHealed(w.cut(w.site(0), false, false))
		w.untilHealed(w.drop(func(from, _ *node, m *wire.Message) bool {
			early = early || (m.Part != nil && m.Part.Height == height && m.Part.Round > from.process.replica.Height.Round())
			return false
		}))
		w.runFor(2 * time.Second)
		wait := d.crowd.wait(0.99, lost.Add(-time.Second), lost.Add(time.Second))
		w.expect(early && wait <= 1100*time.Millisecond, "payments waited %s, and a part went early: %t", wait, early)
		d.crowd.stopped = true
	})
}

func TestASiteIsMissedSoonerThanOneMachineAndHidesNoStall(t *testing.T) {
	t.Parallel()
	play(t, 3, acrossSites(10, false), func(w *world) {
		lost, stalled := w.site(0), w.site(2)[0]
		d, table := w.beginDay(append(w.site(0), stalled)), w.site(1)[0].process.replica.Peers
		w.untilHealed(w.cut(lost, false, false))
		w.within(500*time.Millisecond, "the site is missed", func() bool { return table.MissedPulse(lost[0].id) })
		w.runFor(time.Second)
		thaw := freeze([]*node{stalled})
		w.runFor(350 * time.Millisecond)
		w.expect(table.Get(stalled.id).Heard < w.now.Add(-250*time.Millisecond) && !table.MissedPulse(stalled.id), "a short stall counted as silence")
		thaw()
		d.crowd.stopped = true
	})
}

// The lost site's last votes wait at the collectors, since a quorum has gone ahead of them.
func TestALostSitesSilenceCountsFromBeforeItsLastWordsWaited(t *testing.T) {
	t.Parallel()
	slow.NeedsFaultsTag(t)
	play(t, 3, acrossSites(60, false), func(w *world) {
		w.runFor(4 * time.Second)
		d, lost := w.beginDay(w.site(3)), w.site(3)
		w.untilHealed(w.cut(lost, false, false))
		w.within(560*time.Millisecond, "all have missed the site", func() bool {
			return !slices.ContainsFunc(slices.Concat(w.site(0), w.site(1)), func(n *node) bool { return !n.process.replica.Peers.MissedPulse(lost[0].id) })
		})
		d.crowd.stopped = true
	})
}
