package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// enact returns once a change is enacted, or at once if it would change nothing.
func (w *world) enact(set chain.Settings, notice time.Duration) {
	log := w.anchor.authority.Log
	if len(must.Get(log().Rulebook().Newest().With(set)).Since(log().Rulebook().Newest())) < len(set) {
		return
	}
	for enacted, giveUp := len(log().Rulebook().Enactments()), w.now.Add(rulesLimit); len(log().Rulebook().Enactments()) == enacted; w.runFor(200 * time.Millisecond) {
		w.expect(w.now < giveUp, "%v is not enacted", set)
		if open := log().Rulebook().Proposal(); open == nil {
			w.proposeRules(set, notice)
		} else {
			each(w.nodes, func(n *node) { w.approveRules(open.ID, n) })
		}
	}
}

// Each seed draws several changes that overrule one another, an outage over their dates, and the end of a leader as they begin.
func TestNoOverruledValueIsInForceAfterAnOutageOverSeveralChanges(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	overruleAcrossAnOutage(t, release.Overtaking-1)
}

func TestNoOverruledValueIsInForceAfterAnOutageOverChangesThatOvertake(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	overruleAcrossAnOutage(t, release.Overtaking)
}

func overruleAcrossAnOutage(t *testing.T, version release.Protocol) {
	playWithGroup(t, 12, 3, func(p *plan) { p.protocol = version }, func(w *world, g *anchorGroup) {
		d := w.dice
		for range d.between(3, 6) {
			set := chain.Settings{}
			for range d.between(1, 3) {
				maps.Copy(set, pick(d, chain.Settings{"fee": fmt.Sprint(d.IntN(4))}, chain.Settings{"order_table": fmt.Sprint(d.between(600, 900))},
					chain.Settings{"block_interval": fmt.Sprint(d.between(300, 1000), "ms")}))
			}
			w.enact(set, pick[time.Duration](d, 0, 10, 20, 30)*time.Second)
		}
		pick(d, g.killAll, g.cutPower, func() { each(w.nodes, func(n *node) { n.cutFromAnchor = true }) })()
		w.runFor(d.span(5*time.Second, 35*time.Second))
		g.each((*anchorMember).start)
		each(w.nodes, func(n *node) { n.cutFromAnchor = false })
		for log := w.anchor.authority.Log(); len(log.Rulebook().ToCome()) > 0; {
			left := len(log.Rulebook().ToCome())
			w.within(2*rulesLimit, "a change begins", func() bool { return len(log.Rulebook().ToCome()) < left })
			if leader := g.leader(); g.isWhole() {
				leader.kill()
				leader.start()
			}
		}
		w.awaitLedgerRules()
	})
}

// Each seed draws whose clocks go wild, by how much, and which leaders then fail, while rules change and money moves.
func TestAMinorityOfWildClocksDatesNothingThatBindsMoney(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, anchors := range []int{3, 5} {
		playWithEscrow(t, 3, func(p *plan) { p.anchors, p.epoch, p.paymentGap = anchors, 24*time.Hour, time.Second }, func(w *world, g *anchorGroup) {
			d := w.dice
			for range anchors / 2 {
				pick(d, g.leader(), pick(d, g.members...)).clockOff = pick[time.Duration](d, -1, 1) * pick(d, 10*time.Minute, 2*time.Hour, 10*time.Hour)
			}
			began, stop := w.now, w.keepMovingMoney()
			for round := range 6 {
				restarted := pick(d, g.leader(), pick(d, g.members...)) // a start believes its clock at once
				restarted.kill()
				restarted.start()
				w.enact(chain.Settings{"block_interval": fmt.Sprint(600+round, "ms")}, time.Second)
				w.within(wholeLimit, "the group is whole", g.isWhole)
				w.runFor(d.span(0, 5*time.Second))
			}
			stop()
			for _, e := range w.model.log {
				step, _ := e.EscrowStep()
				binds := (step != nil && step.Movement != nil) || (e.IsRuleStep() && e.Fact.Binding)
				w.expect(!binds || (e.Time > began.Add(-time.Minute) && e.Time < w.now.Add(time.Minute)), "entry %d is dated by a wild clock", e.Index)
			}
		})
	}
}

func resetComesThoughLeadersFail(t *testing.T, anchors int) bool {
	came := true
	playWithGroup(t, 2, anchors, func(p *plan) { p.epoch, p.paymentGap = 20*time.Second, time.Second }, func(w *world, g *anchorGroup) {
		w.untilHealed(w.holdProofs())
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		for giveUp := w.now.Add(2*w.plan.epoch + time.Minute); w.model.fork() == 0 && w.now < giveUp; w.runFor(4 * time.Second) {
			w.within(commitLimit, "the group is whole", g.isWhole)
			leader := g.leader()
			g.checks.mayCall = anchors == 1
			leader.kill()
			leader.start()
		}
		came = came && w.model.fork() > 0
	})
	return came
}

func TestLeadersThatKeepFailingPutNoResetOffForGood(t *testing.T) {
	t.Parallel()
	if !resetComesThoughLeadersFail(t, 3) {
		t.Error("no reset has come")
	}
}

func TestASingleAnchorThatKeepsRestartingPutsNoResetOffForGood(t *testing.T) {
	t.Parallel()
	if !resetComesThoughLeadersFail(t, 1) {
		t.Error("no reset has come")
	}
}

func TestLosingALeaderAndAFifthOfAllMessagesBringsNoRollCall(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, anchors := range []int{3, 5} {
		playWithGroup(t, 2, anchors, func(p *plan) { p.epoch, p.paymentGap, p.anchorLatency = time.Hour, time.Second, 50*time.Millisecond }, func(w *world, g *anchorGroup) {
			w.untilHealed(set(&g.loss, 0.2))
			for range 25 {
				leader := g.leader()
				pick(w.dice, leader.kill, func() { leader.severed = true })()
				w.runFor(w.dice.span(0, 7*time.Second))
				leader.severed = false
				leader.start()
				w.within(wholeLimit, "the group is whole", g.isWhole)
			}
		})
	}
}
