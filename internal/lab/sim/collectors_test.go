package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// gathering plays a busy set in four sites, from when it has found its collectors.
func gathering(t *testing.T, validators int, script func(*world, *crowd)) {
	t.Helper()
	once(t, 0, referenceSet(validators, fourSites), func(w *world) {
		crowd := w.gatherCrowd()
		crowd.offer(100, 2*time.Second)
		script(w, crowd)
	})
}

// countFor returns the traffic of some time.
func (w *world) countFor(span time.Duration) *traffic {
	t := w.countTraffic()
	w.runFor(span)
	t.stop()
	return t
}

// collectorsOf returns those that send a node bundles in the next while, the busiest first.
func (w *world) collectorsOf(n *node) (collectors []*node) {
	bundles := map[*node]int{}
	stop := w.drop(func(from, to *node, m *wire.Message) bool {
		if to == n && m.Collection != nil {
			bundles[from]++
		}
		return false
	})
	w.runFor(1500 * time.Millisecond)
	stop()
	collectors = w.nodesWhere(func(other *node) bool { return bundles[other] > 0 })
	slices.SortStableFunc(collectors, func(a, b *node) int { return bundles[b] - bundles[a] })
	return collectors
}

func TestCollectorsSavePacketsAndCostLittleTime(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, c := range map[string]struct {
		where                  geography
		validators, mostWrites int
		mostTime               time.Duration
	}{
		"150 in four sites": {fourSites, 150, 60, 180 * time.Millisecond},
		"60 in one site":    {oneSite, 60, 30, 55 * time.Millisecond},
		"60 scattered":      {scattered, 60, 100, 210 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			once(t, 0, referenceSet(c.validators, c.where), func(w *world) {
				w.gatherCrowd().offer(100, time.Second)
				noSetback := w.expectNoSetback()
				traffic := w.countFor(1500 * time.Millisecond)
				t.Log(traffic)
				w.expect(traffic.perBlock(traffic.writes) <= float64(c.mostWrites) && traffic.blockTime() <= c.mostTime, "%s", traffic)
				noSetback()
			})
		})
	}
}

func TestABatchCrossesToEachSiteOnce(t *testing.T) {
	t.Parallel()
	gathering(t, 40, func(w *world, _ *crowd) {
		type crossing struct {
			*shard.Shard
			site int
		}
		copies, noSetback, turns := map[crossing]int{}, w.expectNoSetback(), w.watchFirstTurns()
		w.drop(func(from, to *node, m *wire.Message) bool {
			w.expect(!m.Relay && m.Batch == nil, "a batch goes another way")
			if m.Shard != nil && from == turns.sourceOf(m) && siteOf(from.index) != siteOf(to.index) {
				copies[crossing{m.Shard, siteOf(to.index)}]++
			}
			// With no detours, a second crossing could bring no shard.
			return m.Shard != nil && siteOf(from.index) != siteOf(to.index) && from != turns.sourceOf(m)
		})
		w.runFor(time.Second)
		noSetback()
		w.expect(len(copies) > 0 && slices.Max(slices.Collect(maps.Values(copies))) <= 2, "a site is sent a shard too often: %v", copies)
	})
}

func TestCollectorsThatWithholdShardsAreReplaced(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	gathering(t, 40, func(w *world, _ *crowd) {
		listener, turns := w.nodes[0], w.watchFirstTurns()
		liars := w.collectorsOf(listener)[:2]
		w.drop(func(from, _ *node, m *wire.Message) bool {
			return m.Shard != nil && slices.Contains(liars, from) && from != turns.sourceOf(m)
		})
		w.runFor(12 * time.Second)
		left := w.collectorsOf(listener)
		w.expect(!slices.Contains(left, liars[0]) && !slices.Contains(left, liars[1]), "one is still a collector")
	})
}

func TestSmallRunsShareBundlesAndNeedNoOneCollector(t *testing.T) {
	t.Parallel()
	const validators = 40
	shape := func(p *plan) {
		referenceSet(validators, oneSite)(p)
		p.gatherFrom, p.alwaysBusy, p.blockInterval = 8, true, chain.DefaultBlockInterval
	}
	once(t, 0, shape, func(w *world) {
		crowd := w.gatherCrowd()
		crowd.swapped, crowd.overdrafts = 0, 0
		crowd.offer(1000, 500*time.Millisecond)
		mute, began := w.nodes[0], w.now
		w.drop(func(from, _ *node, m *wire.Message) bool { return from == mute && m.Collection != nil })
		traffic := w.countFor(time.Second)
		w.expect(traffic.perBlock(traffic.messages["runs"]) <= validators/2, "%s", traffic)
		w.expect(crowd.wait(0.9, began, began.Add(500*time.Millisecond)) <= 500*time.Millisecond, "payments are slow")
		w.expect(!slices.ContainsFunc(w.nodes, func(n *node) bool { return statusOf(n).Counters.RunsPulled > 0 }), "a run was pulled")
	})
}

func TestCollectorsCostNoProposerItsTurn(t *testing.T) {
	t.Parallel()
	gathering(t, 40, func(w *world, _ *crowd) {
		ahead := 10
		drawn := func() *node { return w.nodeOf(w.rota(0, w.model.head().Height+chain.Height(ahead))[0]) }
		for siteOf(drawn().index) != 0 { // the others may cede their turns
			ahead++
		}
		victim, noSetback := drawn(), w.expectNoSetback()
		w.drop(func(from, _ *node, m *wire.Message) bool { return from == victim && m.Post != nil })
		w.commitBlocks(ahead + 2)
		noSetback()
	})
}

func TestProtocol7HasNoCollectors(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.protocol, p.gatherFrom = release.Tracks-1, 1 }, func(w *world) {
		w.drop(func(_, _ *node, m *wire.Message) bool {
			w.expect(m.Post == nil && m.Probe == nil && (m.Status == nil || m.Status.Stamp == 0), "an old build would not know %s", kindOf(m))
			return false
		})
		w.commitBlocks(4)
	})
}

func TestAMuteCollectorCostsNothingAndIsReplaced(t *testing.T) {
	t.Parallel()
	gathering(t, 40, func(w *world, _ *crowd) {
		listener := w.nodes[0]
		mute, noSetback := w.collectorsOf(listener)[0], w.expectNoSetback()
		w.drop(func(from, _ *node, m *wire.Message) bool { return from == mute && m.Collection != nil })
		gap := longestGap(w, 3*time.Second, func() chain.Height { return statusOf(listener).HeadHeight })
		w.expect(gap <= 250*time.Millisecond, "a block took %s", gap)
		noSetback()
		w.expect(!slices.Contains(w.collectorsOf(listener), mute), "it is still a collector")
	})
}

// The liars vote and propose as they should, so all that is lost is their collectors' doing. They are most of two sites.
func TestHostileCollectorsCostLittleTime(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, spoil := range map[string]func(forger, *wire.Message){
		"mute":     func(_ forger, m *wire.Message) { m.Collection = nil },
		"spiteful": forger.spoilBundle,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gathering(t, 60, func(w *world, crowd *crowd) {
				liars := w.nodesWhere(func(n *node) bool { return siteOf(n.index) >= 2 })[:19]
				began, spoiled := w.now, map[*wire.Message]bool{}
				w.drop(func(from, to *node, m *wire.Message) bool {
					if m.Collection == nil || spoiled[m] || !slices.Contains(liars, from) {
						return false
					}
					forged := *m
					spoil(forger{w.adversary, from.process}, &forged)
					spoiled[&forged] = true
					w.transmit(from.process, to, &forged)
					return true
				})
				w.runFor(8 * time.Second)
				w.expect(statusOf(w.nodes[0]).Counters.ExtraRounds == 0, "a round failed")
				traffic := w.countFor(2 * time.Second)
				worst := crowd.wait(0.99, began, w.now.Add(-2*time.Second))
				t.Log(worst, traffic)
				w.expect(worst <= time.Second && traffic.blockTime() <= 200*time.Millisecond, "payments waited %s; %s", worst, traffic)
			})
		})
	}
}

// The small site is down, so every block needs both of those that are apart.
func TestTwoSitesThatLoseOnlyEachOtherGoThroughAThird(t *testing.T) {
	t.Parallel()
	gathering(t, 50, func(w *world, crowd *crowd) {
		inSite := func(site int) []*node { return w.nodesWhere(func(n *node) bool { return siteOf(n.index) == site }) }
		each(inSite(1), (*node).kill)
		crowd.balanced = true
		w.runFor(time.Second)
		began, pulled := w.now, statusOf(inSite(2)[0]).Counters.BatchesPulled
		w.drop(func(from, to *node, _ *wire.Message) bool { return siteOf(from.index)+siteOf(to.index) == 2+3 })
		w.runFor(2 * time.Second)
		pulled = statusOf(inSite(2)[0]).Counters.BatchesPulled - pulled
		each(inSite(2), func(a *node) { each(inSite(3), func(b *node) { w.sever(a, b) }) }) // the links time out
		w.runFor(2 * time.Second)
		traffic := w.countFor(2 * time.Second)
		worst := crowd.wait(0.99, began, w.now.Add(-1500*time.Millisecond))
		t.Log(worst, pulled, traffic)
		w.expect(worst <= 1500*time.Millisecond && pulled == 0, "payments waited %s, and a node pulled %d batches", worst, pulled)
		w.expect(traffic.perBlock(traffic.writes) <= 70, "%s", traffic)
	})
}

func TestCollectorsShowAVoterThatSignsTwice(t *testing.T) {
	t.Parallel()
	gathering(t, 40, func(w *world, _ *crowd) {
		liar := w.nodes[0]
		liar.byzantine = true
		// Each peer gets one value only, so none could know without the collectors.
		forged := map[*wire.Message]bool{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if from != liar || len(m.Votes) == 0 || forged[m] || to.index%2 == 0 {
				return false
			}
			other := *m
			other.Votes = []chain.Vote{forger{w.adversary, liar.process}.sign(chain.Ballot{Position: m.Votes[0].Position, Value: chain.Hash{1}})}
			forged[&other] = true
			w.transmit(liar.process, to, &other)
			return true
		})
		w.within(2*time.Second, "all have the evidence", func() bool {
			return !slices.ContainsFunc(w.nodes[1:], func(n *node) bool { return statusOf(n).Counters.Equivocations == 0 })
		})
	})
}

// With a third of the stake silent, a quorum needs every honest vote. First the liars lose what they
// should collect, and then no bundle arrives at all.
func TestHostileCollectorsCostNoRound(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	shape := func(p *plan) { p.validators, p.maxValidators, p.gatherFrom, p.paymentGap = 31, 31, 1, 5*time.Second }
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		z := w.takeOver(w.nodes[21:], func() bool { return true })
		var beat func()
		beat = func() { // so that they seem fit to collect
			for _, liar := range z.nodes {
				m := &wire.Message{Status: &wire.Status{Height: w.model.head().Height, Voting: true}}
				each(w.nodes[:21], func(n *node) { z.send(liar, n, m) })
			}
			w.after(time.Second, beat)
		}
		beat()
		slower, lost := 0, 0
		w.drop(func(_, to *node, m *wire.Message) bool {
			if to.byzantine && m.Post != nil {
				lost++
			}
			return false
		})
		for block := range 24 {
			if block == 12 {
				w.drop(func(_, _ *node, m *wire.Message) bool { return m.Collection != nil })
			}
			head, began := w.model.head(), w.now
			hostileTurn := w.nodeOf(w.rota(0, head.Height+1)[0]).byzantine
			w.commitBlocks(1)
			if hostileTurn {
				continue
			}
			if w.now.Sub(began) > 1500*time.Millisecond {
				slower++
			}
			// With no quorum of prevotes a round never ends, so only the time shows a late return to direct sends.
			w.expect(w.now.Sub(began) <= w.plan.blockInterval+2*time.Second, "an honest proposer's block took %s", w.now.Sub(began))
			w.expect(!slices.ContainsFunc(w.nodes[:21], func(n *node) bool {
				s := n.process.replica.Status()
				return s.HeadHeight == head.Height && s.Round > 0
			}), "an honest proposer's round failed")
		}
		w.expect(lost > 0 && slower > 0, "the liars lost %d bulletins, and %d blocks were slower", lost, slower)
	})
}

// A validator's clock is 40 s fast, and is put right by a restart. Its bulletins and envelopes then have lower stamps than its earlier ones.
func TestAValidatorIsHeardAfterItsClockIsSetBack(t *testing.T) {
	t.Parallel()
	t.Run("through collectors", func(t *testing.T) { once(t, 0, func(p *plan) { p.gatherFrom = 1 }, (*world).setAClockBack) })
	t.Run("through a neighbour", func(t *testing.T) {
		once(t, 0, nil, func(w *world) {
			w.sever(w.nodes[0], w.nodes[1])
			w.sever(w.nodes[0], w.nodes[2])
			w.setAClockBack()
		})
	})
}

func (w *world) setAClockBack() {
	n := w.nodes[0]
	for _, skew := range []time.Duration{40 * time.Second, 0} {
		n.kill()
		w.runFor(time.Second)
		n.skew, n.wildClock = skew, skew != 0
		n.start()
		w.runFor(5 * time.Second)
	}
	extraRounds := func() uint64 { return w.nodes[1].process.replica.Status().Counters.ExtraRounds }
	before := extraRounds()
	w.runFor(20 * time.Second)
	w.expect(extraRounds() == before, "%d rounds failed", extraRounds()-before)
}
