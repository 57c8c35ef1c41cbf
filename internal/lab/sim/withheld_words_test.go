package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// withholdWords has liars vote, but answer no survey and no challenge.
func (w *world) withholdWords(liars []*node) {
	w.untilHealed(w.drop(func(from, to *node, m *wire.Message) bool {
		if !slices.Contains(liars, from) || (m.Survey == nil && m.Assurance == nil) {
			return false
		}
		rest := *m
		rest.Survey, rest.Assurance = nil, nil
		w.transmit(from.process, to, &rest)
		return true
	}))
}

func TestLiarsThatVoteAndNeverVouchDoNotCutFollowersOffForGood(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, shape := range map[string]func(*plan){
		"quick blocks": func(p *plan) { p.blockInterval = 100 * time.Millisecond },
		"slow readers": func(p *plan) { p.maxLag, p.relay = 4*time.Second, false },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 2, func(p *plan) { withFollowers(1)(p); shape(p); p.validators = 7 }, func(w *world) {
				w.commitBlocks(2)
				w.awaitTree(commitLimit)
				w.withholdWords(w.nodes[1:3])
				w.nodes[0].cutPower()
				w.nodes[0].start()
				w.eventually(25*time.Second+2*w.plan.maxLag, "the rebooted validator votes", func() bool { return statusOf(w.nodes[0]).Voting })
				w.awaitTree(commitLimit)
				w.expect(w.model.fork() == 1, "%d renewals", w.model.fork())
				w.expectNoneRevoked()
			})
		})
	}
}

func TestLiarsWhoseWordsTheQuorumCanSpareForceNoRenewal(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, c := range map[string]struct {
		thin       bool
		gatherFrom int
	}{"a full mesh": {}, "a thin graph": {thin: true}, "collectors": {gatherFrom: 4}} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(p *plan) { p.validators, p.gatherFrom = 10, c.gatherFrom }, func(w *world) {
				liars := w.nodes[:3]
				if w.commitBlocks(2); c.thin {
					w.thinLinks(1)
					w.connect(func(n *node) bool { return !slices.Contains(liars, n) })
					each(liars, func(liar *node) { each(w.nodes, func(n *node) { w.mend(liar, n) }) })
					w.runFor(commitLimit) // until routes are found, the quorum does need the sitter
				}
				w.untilHealed(w.drop(func(_, to *node, m *wire.Message) bool { return to == liars[0] && m.Survey != nil }))
				liars[0].cutPower()
				liars[0].start()
				w.withholdWords(liars[1:])
				w.askForForks(liars, 30*time.Second)
				w.expect(w.model.fork() == 0, "%d renewals", w.model.fork())
				w.expect(!w.nodes[9].process.replica.Tree.Challenge().IsZero(), "nobody asked for words")
			})
		})
	}
}
