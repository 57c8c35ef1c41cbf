package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// comingProposers returns those with the next turns, as many as the quorum can do without.
func (w *world) comingProposers() (coming []*node) {
	set := w.members.latest()
	for _, key := range w.byFirstTurn(0, w.model.head().Height+1) {
		rest := func(other chain.Key) bool { return other != key && !slices.Contains(coming, w.nodeOf(other)) }
		if set.IsQuorum(set.StakeOf(rest)) {
			coming = append(coming, w.nodeOf(key))
		}
	}
	return coming
}

// strikeComingProposers has a fault meet the worst draw of turns, on a quiet chain and on a busy one. In each
// second of a span from then, 99% of the payments must commit within the limit.
func strikeComingProposers(t *testing.T, s strike, shape func(p *plan, rate int)) {
	t.Helper()
	for _, rate := range []int{150, 900} {
		for seed := range uint64(max(*seedCount/100, 1)) {
			t.Run(fmt.Sprintf("%d a second/%d", rate, seed), func(t *testing.T) {
				t.Parallel()
				once(t, seed, func(p *plan) { shape(p, rate) }, func(w *world) {
					worst := s.worstWait(w, rate)
					t.Logf("the worst p99 is %s", describeWait(worst))
					w.expect(worst <= s.limit, "the worst p99 is %s", describeWait(worst))
				})
			})
		}
	}
}

type strike struct {
	span, limit time.Duration
	fault       func(*crowd, []*node)
}

func struckChain(p *plan, _ int) { loaded(12, 3000)(p) }

func (s strike) worstWait(w *world, rate int) (worst time.Duration) {
	w.commitBlocks(2)
	crowd := w.gatherCrowd()
	crowd.balanced = true
	crowd.offer(rate, 4*time.Second)
	w.commitBlocks(1)
	w.runFor(w.dice.span(0, 600*time.Millisecond))
	began := w.now
	s.fault(crowd, w.comingProposers())
	w.runFor(s.span + 2*s.limit)
	for from := began - 1000; from < began.Add(s.span); from += 1000 {
		worst = max(worst, crowd.wait(0.99, from, from+1000))
	}
	return worst
}

func TestSlowDisksKeepNoPaymentWaitingLong(t *testing.T) {
	t.Parallel()
	strikeComingProposers(t, strike{15 * time.Second, 4500 * time.Millisecond, func(_ *crowd, slow []*node) {
		each(slow, func(n *node) { n.syncTime = time.Second })
	}}, struckChain)
}

// Clients of the lost nodes post again at once, so that only the chain's waits count.
var silentSite = strike{5 * time.Second, 3800 * time.Millisecond, func(c *crowd, lost []*node) {
	each(lost, func(n *node) { pause(n) })
	for _, o := range c.orders {
		if !o.paid && slices.Contains(lost, o.at.node) {
			c.post(o)
		}
	}
}}

func TestASilentSiteKeepsNoPaymentWaitingLong(t *testing.T) {
	t.Parallel()
	strikeComingProposers(t, silentSite, struckChain)
}

func TestASilentSiteWithTheWorstTurnsKeepsNoPaymentWaitingLong(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const seed, rate = 8, 900
	once(t, seed, func(p *plan) { struckChain(p, rate) }, func(w *world) {
		worst := silentSite.worstWait(w, rate)
		t.Logf("the worst p99 is %s", describeWait(worst))
		w.expect(worst <= silentSite.limit, "the worst p99 is %s", describeWait(worst))
	})
}

func TestTheTurnsOfSlowValidatorsCostNoTimeAndComeBack(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { p.epoch = 2 * time.Minute }, func(w *world) {
		slow, other := w.nodes[0], w.nodes[1]
		extraRoundsOfItsNextTurn := func() uint64 {
			for w.commitBlocks(1); w.rota(0, w.model.head().Height+1)[0] != slow.id; {
				w.commitBlocks(1)
			}
			began := w.now
			w.awaitLevel(other, time.Second)
			before := statusOf(other).Counters.ExtraRounds
			w.commitBlocks(1)
			w.expect(w.now.Sub(began) < 1200*time.Millisecond, "the block took %s", w.now.Sub(began))
			w.awaitLevel(other, time.Second)
			return statusOf(other).Counters.ExtraRounds - before
		}
		slow.syncTime = time.Second
		w.commitBlocks(4)
		w.expect(extraRoundsOfItsNextTurn() == 1, "it was not passed over")
		slow.syncTime = 0
		w.commitBlocks(6)
		w.expect(extraRoundsOfItsNextTurn() == 0, "it is still passed over")
	})
}

func TestOpenADiskThatTurnsSlowCostsItsNodesNextTurn(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 2, "", func(p *plan) { p.epoch = 2 * time.Minute }, func(w *world) error {
		slow := w.nodes[0]
		for w.commitBlocks(1); w.rota(0, w.model.head().Height+1)[0] != slow.id; {
			w.commitBlocks(1)
		}
		began := w.now
		w.runFor(500 * time.Millisecond)
		slow.syncTime = time.Second
		w.commitBlocks(1)
		if took := w.now.Sub(began); took > 2*time.Second {
			return fmt.Errorf("the block took %s", took)
		}
		return nil
	}))
}
