package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
)

// playClosable leaves the group as the script does, since a closed chain's need not mend.
func playClosable(t *testing.T, seeds, anchors int, script func(*world, *anchorGroup)) {
	t.Helper()
	play(t, seeds, func(p *plan) {
		*p = withTransactions(*p)
		p.anchors, p.anchorLatency, p.anchorSkew, p.withdrawals = anchors, 10*time.Millisecond, time.Second, true
	}, func(w *world) {
		w.demandWholeGroup()
		w.switchEscrowOn(1 << 40)
		w.within(commitLimit, "the escrow opens", func() bool { return w.model.money.settled > 0 })
		script(w, w.group)
	})
}

func TestARestoreAtEachStepOfAClosingPaysNobodyTwice(t *testing.T) {
	t.Parallel()
	for _, step := range closingSteps {
		for _, death := range []string{"all are lost", "no movement settles"} {
			t.Run(fmt.Sprintf("%s, and %s", death, step), func(t *testing.T) {
				if step != partlyPaid {
					needsFaultsTag(t)
				}
				playClosable(t, 4, 3, func(w *world, _ *anchorGroup) {
					w.runFor(10 * time.Second)
					w.endChain(ending{death: death, restoreAt: []string{step}, farBack: w.plan.seed%2 == 0, returns: w.plan.seed%4 < 2})
				})
			})
		}
	}
}

func TestOneMembersNoteKeepsAChainClosed(t *testing.T) {
	t.Parallel()
	playClosable(t, 3, 3, func(w *world, g *anchorGroup) {
		backup := g.copyDisks()
		w.endChain(ending{death: "all are lost"})
		for i, m := range g.members {
			if i != int(w.plan.seed%3) {
				m.changeMachine()
			}
		}
		g.checks.mayCall = true
		for i, m := range g.members {
			m.putBack(backup[i])
		}
		g.each((*anchorMember).start)
		w.within(commitLimit, "the anchor tells of the closing", func() bool {
			return g.leader() != nil && strings.Contains(g.leader().life.View().Waiting, "closing again")
		})
		each(w.nodes, (*node).start)
		g.restoreToSign(backup)
		w.runFor(commitLimit)
		w.expect(g.leader().life.Authority().Log().Closing() != nil, "the chain is open again")
	})
}

// No validator has read the closing, and they all answer the roll call.
func TestARestoreOnNewMachinesOpensNoClosedChain(t *testing.T) {
	t.Parallel()
	playClosable(t, 2, 3, func(w *world, g *anchorGroup) {
		backup := g.copyDisks()
		w.endChain(ending{death: "all are lost"})
		g.checks.mayCall = true
		for i, m := range g.members {
			m.changeMachine()
			m.putBack(backup[i])
		}
		each(w.nodes, (*node).start)
		g.each((*anchorMember).start)
		w.expect(!w.runUntil(time.Minute, g.signs), "the chain is open again")
		w.expect(strings.Contains(g.leader().life.View().Waiting, "may have closed"), "%s", g.describe())
	})
}

// Each story lasts for several times close_after.
func TestPassingTroubleClosesNothing(t *testing.T) {
	t.Parallel()
	const long = 10 * closeAfter
	for name, story := range map[string]func(*world, *anchorGroup){
		"nobody pays": func(w *world, _ *anchorGroup) {
			w.wallets.stopped = true
			w.runFor(long)
		},
		"the anchor is down": func(w *world, g *anchorGroup) {
			g.cutPower()
			w.runFor(long)
		},
		"everything is down, and boots slowly": func(w *world, g *anchorGroup) {
			g.cutPower()
			each(w.nodes, (*node).cutPower)
			w.runFor(long)
			g.each((*anchorMember).start)
			for _, n := range w.nodes {
				w.runFor(long / 4)
				n.start()
			}
		},
		"the leader freezes as the validators go": func(w *world, g *anchorGroup) {
			w.lose(w.nodes...)
			w.runFor(closeAfter + 2*w.plan.epoch)
			undo := set(&g.leader().frozen, true)
			w.runFor(long)
			undo()
		},
		"the clock leaps in short outages": func(w *world, g *anchorGroup) {
			for range 4 {
				w.lose(w.nodes...)
				g.leader().clockOff += 30 * 24 * time.Hour
				w.runFor(closeAfter)
				g.leader().clockOff = 0
				each(w.nodes, (*node).start)
				w.finalizePayment(anchoringLimit)
			}
		},
		"half the stake is lost": func(w *world, _ *anchorGroup) {
			w.suspendSoon()
			w.lose(w.nodes[:2]...)
			w.runFor(long)
		},
	} {
		t.Run(name, func(t *testing.T) {
			needsFaultsTag(t)
			playClosable(t, 2, 1, func(w *world, g *anchorGroup) {
				w.closeSoon()
				story(w, g)
				g.each((*anchorMember).start)
				w.demandWholeGroup()
				w.runFor(3 * closeAfter)
				w.finalizeBlock()
				w.expect(w.model.closing.closed == nil, "the chain has closed")
			})
		})
	}
}

// Validators that read the anchor late never saw the last proofs, so they can't hand them back.
func TestAClosingThatIsLoggedAgainKeepsItsBlockFinal(t *testing.T) {
	t.Parallel()
	playClosable(t, 3, 1, func(w *world, g *anchorGroup) {
		backup := g.copyDisks()
		g.checks.mayLoseFrom = w.anchor.authority.Log().Len()
		each(w.nodes, func(n *node) { n.lag = time.Second })
		w.endChain(ending{death: "all are lost"})
		each(w.nodes, (*node).start)
		g.restoreToSign(backup)
		last := w.model.closing.closed.Block
		w.within(wholeLimit, "the closing's block is final at every node", func() bool {
			return !slices.ContainsFunc(w.nodesWhere(isMember), func(n *node) bool { return statusOf(n).FinalHeight != last.Height })
		})
	})
}

func TestAClosedChainConfirmsNoDepositThatItPaysBack(t *testing.T) {
	t.Parallel()
	playClosable(t, 1, 1, func(w *world, _ *anchorGroup) {
		w.endChain(ending{death: "no movement settles"})
		unsettled := w.anchor.authority.Log().Closing().Movements
		m := unsettled[slices.IndexFunc(unsettled, func(m chain.Movement) bool { return m.Kind == chain.MovementDeposit })]
		var answers []error
		repeat := must.Get(authority.CheckDeposit(api.Deposit{ID: m.ID, To: m.To, Amount: m.Amount, Reference: m.Reference, Placed: m.Placed}))
		w.instruct(repeat, func(_ api.Claimed, err error) { answers = append(answers, err) })
		w.within(commitLimit, "the repeat is answered", func() bool { return len(answers) > 0 })
		w.expect(strings.Contains(fmt.Sprint(answers[0]), "before this deposit was settled"), "the repeat gets %v", answers[0])
	})
}
