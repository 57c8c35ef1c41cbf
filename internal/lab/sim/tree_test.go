package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/follow"
)

func withFollowers(count int) func(*plan) {
	return func(p *plan) { p.spares, p.snapshotEvery = count, 1000 }
}

func (w *world) followers() []*node {
	return w.nodesWhere(func(n *node) bool { return n.running() && n.process.replica.Tree.Role().Follows() })
}

func serves(n *node) bool {
	state := n.process.replica.Ready.State()
	return state.Ready && !state.CutOff
}

// eventually is within for a condition that is too dear to test after every event.
func (w *world) eventually(limit time.Duration, what string, done func() bool) time.Duration {
	began := w.now
	for ; !done(); w.runFor(100 * time.Millisecond) {
		if w.now.Sub(began) > limit {
			w.expect(false, "not within %s: %s", limit, what)
		}
	}
	return w.now.Sub(began)
}

func (w *world) awaitTree(limit time.Duration) time.Duration {
	return w.eventually(limit, "every follower is current", func() bool {
		return !slices.ContainsFunc(w.followers(), func(n *node) bool { return !serves(n) })
	})
}

// deepest returns a follower whose upstreams are two other followers.
func (w *world) deepest() *node {
	depths, _ := w.depths()
	inner := slices.DeleteFunc(w.followers(), func(n *node) bool { return len(n.upstreams()) < 2 || slices.ContainsFunc(n.upstreams(), isMember) })
	return slices.MaxFunc(inner, func(a, b *node) int { return depths[a] - depths[b] })
}

// costOver returns the bytes that validators send and are sent, and the anchor's answers, in a span.
func (w *world) costOver(span time.Duration) (bytes, reads int) {
	before := w.anchor.reads
	defer w.drop(func(from, to *node, m *wire.Message) bool {
		if from.index < w.plan.validators || to.index < w.plan.validators {
			bytes += m.Weight()
		}
		return false
	})()
	w.runFor(span)
	return bytes, w.anchor.reads - before
}

// lagPerLevel returns the most that any follower trails the last validator by, divided by its level.
func (w *world) lagPerLevel(reached func(*watch) chain.Height) (worst time.Duration) {
	goal, left, at := reached(w.nodes[0].process.watch)+2, w.nodesWhere((*node).running), map[*node]chain.Time{}
	var last chain.Time
	for began := w.now; len(left) > 0; w.runFor(2 * time.Millisecond) {
		left = slices.DeleteFunc(left, func(n *node) bool {
			if at[n] = w.now; isMember(n) {
				last = w.now
			}
			return reached(n.process.watch) >= goal
		})
		if w.now.Sub(began) > 2*commitLimit {
			w.expect(false, "%v never reach height %d", left, goal)
		}
	}
	for _, n := range w.followers() {
		worst = max(worst, at[n].Sub(last)/time.Duration(n.process.replica.Tree.Status().Level))
	}
	return worst
}

func playTree(t *testing.T, followers int) {
	var fewBytes, fewReads int
	once(t, 0, withFollowers(16), func(w *world) {
		w.awaitTree(commitLimit)
		w.runFor(3 * time.Second)
		fewBytes, fewReads = w.costOver(w.plan.epoch)
	})
	once(t, 0, withFollowers(followers), func(w *world) {
		w.forbidCycles()
		started := w.awaitTree(20 * time.Second)
		w.runFor(3 * time.Second)
		committed := w.lagPerLevel(func(o *watch) chain.Height { return o.head.Height })
		final := w.lagPerLevel(func(o *watch) chain.Height { return o.final.Height })
		w.expect(max(committed, final) <= 100*time.Millisecond, "a level adds %s to a commit, and %s to finality", committed, final)
		bytes, reads := w.costOver(w.plan.epoch)
		w.expect(bytes <= fewBytes*5/4 && reads <= fewReads*3/2, "validators handle %d bytes and the anchor %d reads, and with 16 followers %d and %d", bytes, reads, fewBytes, fewReads)

		depths, _ := w.depths()
		single := len(w.nodesWhere(func(n *node) bool { return len(n.upstreams()) == 1 }))
		w.resetNow()
		inner := shuffled(w.dice, slices.DeleteFunc(w.followers(), func(n *node) bool { return n.process.replica.Tree.Status().Downstreams == 0 }))
		each(inner[:len(inner)/3], (*node).cutPower)
		level := func(n *node) bool {
			return serves(n) && n.process.watch.head.Fork == 1 && !n.process.watch.head.Carrying
		}
		mended := w.eventually(commitLimit, "all follow the new fork", func() bool { return len(slices.DeleteFunc(w.followers(), level)) == 0 })
		pay := w.payThrough(w.deepest(), 2, 1)
		w.within(commitLimit, "a payment from the last level commits", func() bool { return w.headAccount(pay.From).Nonce > pay.Nonce })
		t.Logf("current after %s, %d levels and %d hops at most, %d with one upstream; a level adds %s, and %s to final; validators' bytes %d (%d with 16), anchor's reads %d (%d); mended in %s after %d were killed",
			started, statusOf(w.deepest()).Tree.Level, slices.Max(slices.Collect(maps.Values(depths))), single, committed, final, bytes, fewBytes, reads, fewReads, mended, len(inner)/3)
	})
}

func TestAHundredFollowersCostTheValidatorsNoMoreThanSixteen(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	playTree(t, 100)
}

func TestAThousandFollowersKeepUpThroughAReset(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	playTree(t, 1000)
}

func TestBatchesArePushedPackedToThoseThatCanReadThem(t *testing.T) {
	t.Parallel()
	once(t, 0, withFollowers(2), func(w *world) {
		newer, older := w.nodes[w.plan.validators], w.nodes[w.plan.validators+1]
		packed, whole := map[*node]int{}, map[*node]int{}
		defer w.drop(func(from, to *node, m *wire.Message) bool {
			switch {
			case m.Plea != nil && from == older:
				m.Plea.Accounts = 0
			case m.Pushed == nil || m.Pushed.Header.Count == 0:
			case len(m.Pushed.Body) < int(m.Pushed.Header.Count)*chain.EntrySize:
				packed[to]++
			default:
				whole[to]++
			}
			return false
		})()
		w.awaitTree(time.Minute)
		pulled := statusOf(newer).Counters.BatchesPulled
		w.commitBlocks(10)
		w.awaitLevel(newer, time.Second)
		w.expect(packed[newer] > 3 && statusOf(newer).Counters.BatchesPulled == pulled, "it was sent %d packed batches, or had to pull some", packed[newer])
		w.expect(packed[older] == 0 && whole[older] > 3, "one that can't unpack was sent %d packed batches and %d whole", packed[older], whole[older])
	})
}

func TestAFollowerReplacesTwoUpstreamsThatLie(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"withhold blocks", "forge a batch", "lower the words", "repeat one word", "replay old words"} {
		t.Run(lie, func(t *testing.T) {
			once(t, 0, withFollowers(14), func(w *world) {
				w.awaitTree(commitLimit)
				victim := w.deepest()
				liars := victim.upstreams()
				each(liars, func(n *node) { n.lies = []string{lie} })
				w.eventually(20*time.Second, "it is current by another upstream", func() bool {
					return serves(victim) && slices.ContainsFunc(victim.upstreams(), func(n *node) bool { return !slices.Contains(liars, n) })
				})
			})
		})
	}
}

// With no other upstream to turn to, the lease is all that keeps a follower from stale answers.
func TestAFollowerAmongLiarsSaysThatItIsCutOff(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"withhold blocks", "lower the words", "repeat one word", "replay old words"} {
		once(t, 0, withFollowers(1), func(w *world) {
			w.commitBlocks(2)
			w.untilHealed(cutFromAnchor(w.nodes[4]))
			each(w.nodes[:4], func(n *node) { n.lies = []string{"withhold blocks", "withhold the log", lie} })
			w.runFor(2 * staleAfter)
			w.expect(isCutOff(w.nodes[4]), "it believes those who %s", lie)
		})
	}
}

func TestAPaymentGetsPastUpstreamsThatDropPosts(t *testing.T) {
	t.Parallel()
	for censors, limit := range map[int]time.Duration{1: 5 * time.Second, 2: 20 * time.Second} {
		once(t, 0, func(p *plan) { withFollowers(14)(p); noWallets(p) }, func(w *world) {
			w.awaitTree(commitLimit)
			w.commitBlocks(2)
			victim := w.deepest()
			deaf := victim.upstreams()[:censors]
			w.drop(func(_, to *node, m *wire.Message) bool { return len(m.Posts) > 0 && slices.Contains(deaf, to) })
			pay := w.payThrough(victim, 2, 1)
			w.within(limit, "the payment commits", func() bool { return w.hasCommitted(pay) })
		})
	}
}

// The old set never hears of the reset, and goes on vouching for its own fork.
func TestAFollowerLeavesASetThatHidesItsReset(t *testing.T) {
	t.Parallel()
	once(t, 0, withFollowers(5), func(w *world) {
		old, joiners, follower := w.nodes[:4], w.nodes[4:8], w.nodes[8]
		w.cut(joiners, false, true)
		w.runFor(commitLimit)
		w.expect(serves(follower) && !follower.process.replica.Poll.Needed(), "it does not go by the tree alone")
		each(old, func(n *node) { cutFromAnchor(n) })
		w.drop(func(_, to *node, m *wire.Message) bool { return len(m.Entries) > 0 && slices.Contains(old, to) })
		w.replaceSet()
		w.awaitReset()
		w.within(3*time.Second, "it leaves the old fork", func() bool { return follower.process.replica.Anchor().Fork() == 1 })
	})
}

func TestTheLastFollowerBecomesAValidatorAndThenAFollowerAgain(t *testing.T) {
	t.Parallel()
	once(t, 0, withFollowers(40), func(w *world) {
		w.awaitTree(commitLimit)
		w.runFor(2 * time.Second)
		joiner := w.deepest()
		w.register(joiner.key, usualStake)
		w.eventually(time.Second, "it links to every validator", func() bool {
			return !slices.ContainsFunc(w.nodes[:4], func(n *node) bool { return !joiner.process.linkedTo(n.id) })
		})
		w.eventually(5*time.Second, "it votes", func() bool { return statusOf(joiner).Voting })
		w.register(joiner.key, 0)
		w.eventually(30*time.Second, "it follows", func() bool { return statusOf(joiner).Tree.Role == follow.Follower })
		w.runFor(3 * time.Second)
		s := statusOf(joiner)
		w.expect(s.MayStop && s.Peers <= len(s.Tree.Upstreams)+s.Tree.Downstreams && w.model.fork() == 0, "it keeps links to the validators")
		w.expectNeverCutOff([]*node{joiner})
	})
}

func TestAFollowerFindsTwoUpstreamsFromOneSeed(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withFollowers(14)(p); p.lateSpares = 1 }, func(w *world) {
		w.awaitTree(commitLimit)
		late := w.nodes[4]
		each(w.nodes[:4], func(n *node) { w.sever(n, late) })
		late.seeds = []*node{w.deepest()}
		late.start()
		w.eventually(commitLimit, "it has two upstreams", func() bool { return serves(late) && len(late.upstreams()) == 2 })
	})
}

func TestOneHostCannotKeepAValidatorsPlaces(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withFollowers(9)(p); p.validators, p.lateSpares = 1, 1 }, func(w *world) {
		late, crowd := w.nodes[1], w.nodes[2:]
		each(crowd, func(n *node) { n.host = "one"; w.sever(n, late); crash(n)() })
		w.awaitTree(commitLimit)
		late.start()
		w.runFor(2 * time.Second)
		up := statusOf(late).Tree.Upstreams
		w.expect(len(up) == 1 && up[0].Health == "sound", "it has no place of its own")
	})
}

// Followers behind NAT take places, and give none.
func TestFollowersThatCannotReachEachOtherStandAtTheValidators(t *testing.T) {
	t.Parallel()
	once(t, 0, withFollowers(24), func(w *world) {
		for i, a := range w.nodes[4:] {
			each(w.nodes[4:4+i], func(b *node) { w.sever(a, b) })
		}
		w.runFor(2 * time.Second)
		w.awaitTree(commitLimit)
	})
}

func TestAQuorumAndItsFollowersHearAValidatorThroughItsSentries(t *testing.T) {
	t.Parallel()
	once(t, 0, withFollowers(12), func(w *world) {
		hidden, sentries := w.nodes[0], w.nodes[4:6]
		each(slices.Concat(w.nodes[1:4], w.nodes[6:]), func(n *node) { w.sever(hidden, n) })
		w.hideBehind(hidden, sentries...)
		w.nodes[1].kill()
		w.commitBlocks(10)
		w.awaitTree(time.Second)
		each(sentries, func(n *node) { w.expect(statusOf(n).Tree.Role == follow.Sentry, "%s is no sentry", n) })
	})
}

func TestAFollowerGetsTheAnchorsSummariesFromTheTree(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { p.spares, p.summaries = 1, anchor.Period{Batches: p.snapshotEvery} }, func(w *world) {
		w.commitBlocks(2)
		cutFromAnchor(w.nodes[4])
		w.eventually(3*time.Minute, "it drops the start of the log", func() bool { return w.nodes[4].process.replica.Anchor().First() > 0 })
	})
}

// The new validators have never run, and the old ones are dead.
func TestOrphansThatOnlyFollowersHoldAreCarried(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { withFollowers(18)(p); p.lateSpares = 4 }, func(w *world) {
		release := w.holdProofs()
		w.commitBlocks(4)
		w.runFor(400 * time.Millisecond) // the followers have the last block
		each(w.nodes[:4], (*node).cutPower)
		each(w.nodes[4:8], func(n *node) { w.register(n.key, 5*usualStake) })
		each(w.nodes[:4], func(n *node) { w.register(n.key, 0) })
		w.awaitReset()
		release()
		each(w.nodes[4:8], (*node).start)
		w.within(2*commitLimit, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		w.expectNoneRevoked()
		w.awaitTree(commitLimit)
	})
}
