package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/cede"
	"harbor.example/kestrel/internal/replica/duty/status"
)

// withDeputies has a small set behave as a large one does.
func withDeputies(p *plan) {
	acrossSites(10, false)(p)
	p.gatherFrom = 1
}

// firstTurns has who was the first to send a proposal in round 0 of each height.
type firstTurns struct {
	w  *world
	by map[slot]*node
}

func (w *world) watchFirstTurns() firstTurns {
	turns := firstTurns{w, map[slot]*node{}}
	w.drop(func(from, _ *node, m *wire.Message) bool {
		if p := m.Proposal; p != nil && p.Round == 0 && turns.by[slot{p.Header.Fork, p.Header.Height}] == nil {
			turns.by[slot{p.Header.Fork, p.Header.Height}] = from
		}
		return false
	})
	return turns
}

// sourceOf takes a part or a proposal.
func (t firstTurns) sourceOf(m *wire.Message) *node {
	if m.Part != nil {
		return t.w.nodeOf(m.Part.Streamer)
	}
	return t.by[slot{m.Proposal.Header.Fork, m.Proposal.Header.Height}]
}

// next commits a block, and returns who was drawn for it and who proposed first, if any did.
func (t firstTurns) next() (drawn, proposer *node) {
	drawn = t.w.nodeOf(t.w.rotaAfter(t.w.model.head())[0])
	t.w.commitBlocks(1)
	head := t.w.model.head()
	return drawn, t.by[slot{head.Fork, head.Height}]
}

func (t firstTurns) awaitDeputy() {
	for range 100 {
		if drawn, proposer := t.next(); proposer != nil && proposer != drawn {
			return
		}
	}
	t.w.expect(false, "no turn was ceded")
}

// proposesNext returns who has the first turn of the height after the head, by an honest node's view.
func (w *world) proposesNext(viewer *node) *node {
	h := &viewer.process.replica.Height
	return w.nodeOf(h.ProposerAt(max(w.model.head().Height+1, h.Number), 0))
}

// misstate has some nodes' statuses go straight, with another word on their turns for each peer.
func (w *world) misstate(liars []*node, word func(to *node) wire.Turns) {
	forged := map[*wire.Message]bool{}
	w.drop(func(from, to *node, m *wire.Message) bool {
		if !slices.Contains(liars, from) || forged[m] || (m.Status == nil && m.Post == nil) {
			return false
		}
		lie := *m
		if lie.Status, lie.Post = nil, nil; m.Status != nil {
			status := *m.Status
			status.Turns, lie.Status = word(to), &status
		}
		if m.Post != nil {
			lie.Post = &wire.Post{Pair: m.Post.Pair}
		}
		forged[&lie] = true
		w.transmit(from.process, to, &lie)
		return true
	})
}

// couldClaimNext reports that the first turn after the head is a node's if it serves and cedes nothing.
func (w *world) couldClaimNext(n *node) bool {
	head := w.model.head()
	wordOf := func(key chain.Key) wire.Turns { return w.nodeOf(key).process.replica.Height.Ceding.Word(head.Fork) }
	if drawn := w.rotaAfter(head)[0]; drawn == n.id || cede.IsKept(head.Height+1) || !wordOf(drawn).CedesAt(head.Height+1) {
		return drawn == n.id
	}
	for _, key := range w.anchor.authority.Log().Deputies(head, head.Height+1, n.process.replica.Height.HeaderAt) {
		if key == n.id || wordOf(key).Serves.Has(head.Height+1) {
			return key == n.id
		}
	}
	return false
}

var always = wire.Heights{Until: 1 << 40}

func TestFarAndStallingValidatorsCedeTheirTurns(t *testing.T) {
	t.Parallel()
	play(t, 2, withDeputies, func(w *world) {
		robbed := w.site(0)[0]
		w.rob(robbed, 0.4)
		turns, d := w.watchFirstTurns(), w.beginDay(nil)
		w.runFor(3 * time.Second)
		before, ceded := map[*node]status.Counters{}, 0
		each(w.nodes, func(n *node) { before[n] = statusOf(n).Counters })
		var missed, passedOver uint64
		for range 60 {
			began := w.now
			drawn, proposer := turns.next()
			if robbed.process.replica.Height.Number+2 <= w.model.head().Height {
				missed++ // a node that sleeps through several heights can't keep their parts
			}
			switch isKept := cede.IsKept(w.model.head().Height); {
			case isKept && drawn == robbed && proposer == nil && saysSlow(robbed):
				passedOver++
				w.expect(w.now.Sub(began) <= 220*time.Millisecond, "passing a turn over took %s", w.now.Sub(began))
			case isKept:
				w.expect(proposer == drawn, "%s has the kept turn of %s", proposer, drawn)
			case proposer == robbed || siteOf(proposer.index) == 3:
				w.expect(false, "%s has proposed", proposer)
			case drawn != proposer:
				ceded++
			}
		}
		w.expect(ceded > 10, "%d turns were ceded", ceded)
		for _, n := range w.nodes {
			rounds, pulled := statusOf(n).Counters.ExtraRounds-before[n].ExtraRounds, statusOf(n).Counters.BatchesPulled-before[n].BatchesPulled
			w.expect(rounds <= passedOver, "%s saw %d more rounds, and %d turns were passed over", n, rounds, passedOver)
			w.expect(pulled == 0 || (n == robbed && pulled <= missed), "%s pulled %d batches, and the stalling machine slept through %d", n, pulled, missed)
		}
		d.crowd.stopped = true
	})
}

func TestADeputyThatStallsBringsTheDrawBack(t *testing.T) {
	t.Parallel()
	play(t, 2, withDeputies, func(w *world) {
		turns, d := w.watchFirstTurns(), w.beginDay(nil)
		turns.awaitDeputy()
		w.runFor(w.dice.span(time.Second, 2*time.Second))
		w.commitBlocks(1)
		stalled := w.model.head().Height + 2
		w.drop(func(_, _ *node, m *wire.Message) bool {
			return (m.Proposal != nil && m.Proposal.Header.Height == stalled && m.Proposal.Round == 0) || (m.Part != nil && m.Part.Height == stalled && m.Part.Round == 0)
		})
		w.commitBlocks(3)
		for range 12 {
			drawn, proposer := turns.next()
			w.expect(proposer == drawn, "%s has the turn of %s, at height %d after %d", proposer, drawn, w.model.head().Height, stalled)
		}
		turns.awaitDeputy()
		d.crowd.stopped = true
	})
}

func TestTheTurnsAfterAResetAreAllDrawn(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { withDeputies(p); p.epoch = 5 * time.Second }, func(w *world) {
		turns, d := w.watchFirstTurns(), w.beginDay(nil)
		turns.awaitDeputy()
		w.resetNow()
		w.within(commitLimit, "the fork block commits", func() bool { return w.model.head().Fork == 1 })
		for range 12 {
			drawn, proposer := turns.next()
			w.expect(proposer == drawn, "%s has the turn of %s", proposer, drawn)
		}
		d.crowd.stopped = true
	})
}

func TestALiarThatTellsTwoStoriesSpoilsOnlyTurnsThatItCouldClaim(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	play(t, 2, withDeputies, func(w *world) {
		liar := w.nodes[0]
		w.misstate([]*node{liar}, func(to *node) wire.Turns {
			return [...]wire.Turns{{Takes: 1, Cedes: always}, {Takes: 1, Serves: always}}[to.index%2]
		})
		d, spoiled := w.beginDay(nil), 0
		for block := 0; block < 60 || spoiled == 0; block++ {
			w.expect(block < 600, "the lie had no effect")
			claims, began := w.couldClaimNext(liar), w.now
			w.commitBlocks(1)
			if took := w.now.Sub(began); took > 900*time.Millisecond {
				spoiled++
				w.expect(claims && took <= 2500*time.Millisecond, "height %d took %s", w.model.head().Height, took)
			}
		}
		d.crowd.stopped = true
	})
}

func TestALiarsTwoStoriesSpoilNoTurnOnceItIsGone(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	play(t, 1, withDeputies, func(w *world) {
		liar := w.nodes[0]
		w.misstate([]*node{liar}, func(to *node) wire.Turns {
			return [...]wire.Turns{{}, {Cedes: always}, {Cedes: always}}[to.index%3] // too few pass it over to end the round
		})
		d := w.beginDay(w.nodes[:3])
		w.runFor(2 * time.Second)
		each(w.nodes[:3], (*node).kill) // the quorum then needs all the rest
		w.runFor(5 * time.Second)
		for range 60 {
			began := w.now
			w.commitBlocks(1)
			w.expect(w.now.Sub(began) <= 900*time.Millisecond, "height %d took %s", w.model.head().Height, w.now.Sub(began))
		}
		d.crowd.stopped = true
	})
}

func TestDeputiesMakeNoFailureCostMore(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for name, fail := range map[string]func(w *world, site []*node) (end func()){
		"one freezes": func(_ *world, site []*node) func() { return freeze(site[:1]) },
		"they reboot in turn": func(w *world, site []*node) func() {
			for _, n := range site {
				n.kill()
				w.runFor(w.dice.span(100*time.Millisecond, time.Second))
				n.start()
				w.runFor(2 * time.Second)
			}
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, 2, withDeputies, func(w *world) {
				turns, d := w.watchFirstTurns(), w.beginDay(w.site(0))
				turns.awaitDeputy()
				for w.commitBlocks(1); w.proposesNext(w.site(1)[0]) != w.site(0)[0]; {
					w.commitBlocks(1)
				}
				w.runFor(w.dice.span(0, 200*time.Millisecond))
				end := fail(w, w.site(0))
				w.runFor(5 * time.Second)
				end()
				w.runFor(6 * time.Second)
				worst := d.worstWait()
				t.Logf("the worst wait was %s, with %d failed rounds", worst, d.failedRounds())
				w.expect(worst <= 1300*time.Millisecond, "the worst wait was %s", worst)
			})
		})
	}
}

func TestProtocol7HasNoDeputies(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) { withDeputies(p); p.protocol = release.Deputies - 1 }, func(w *world) {
		w.drop(func(_, _ *node, m *wire.Message) bool {
			w.expect(m.Status == nil || m.Status.Turns == wire.Turns{}, "an old build would not know a word on turns")
			return false
		})
		w.commitBlocks(30)
	})
}

// An offer to serve stands, so one that is made before the others' times are known keeps a far proposer in for its whole length.
func TestFarValidatorsOfferNoTurnsAsAChainsFirstLoadBegins(t *testing.T) {
	t.Parallel()
	play(t, 2, withDeputies, func(w *world) {
		w.runFor(5 * time.Second)
		crowd := w.gatherCrowd()
		crowd.offer(300, 2*time.Second)
		for _, n := range w.site(3) {
			word := n.process.replica.Height.Ceding.Word(0)
			w.expect(word.Serves == wire.Heights{} && word.Cedes != wire.Heights{}, "%s says %+v", n, word)
		}
		crowd.stopped = true
	})
}
