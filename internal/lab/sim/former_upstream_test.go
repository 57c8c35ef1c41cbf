package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// A rivalRace has a follower take two rivals behind a gap, and leave its upstreams between the two.
type rivalRace struct {
	followers int
	busy      bool
	// away has those upstreams hear from nobody until the newer rival has spread.
	away bool
}

func (r rivalRace) shape(p *plan) {
	noWallets(p)
	p.spares, p.maxBatch, p.extraWallets, p.rich, p.epoch, p.alwaysBusy = r.followers, 2000, 1, true, time.Minute, r.busy
}

func (r rivalRace) play(w *world) error {
	w.awaitTree(commitLimit)
	w.runFor(2 * time.Second)
	follower := pick(w.dice, w.followers()...)
	post := func(at *node, nonce, amount uint64) *payment {
		pay := w.signFeePayment(payingWallets, nonce, amount, longLife)
		w.expect(at.process.post(pay), "%s refused a payment", at)
		return pay
	}
	left := follower.upstreams()
	payer := post(follower, 1, 1).From
	before := w.headAccount(payer).Balance
	w.runFor(pick(w.dice, 100*time.Millisecond, 5*time.Second))
	heal := func() { w.severed = nil; w.relink(follower) }
	if r.away {
		left = left[:1]
		heal = w.cut(left, false, true)
	} else {
		each(left, func(n *node) { w.sever(follower, n) })
	}
	w.eventually(time.Minute, "it has other upstreams", func() bool {
		return serves(follower) && len(follower.upstreams()) > 0 && !slices.ContainsFunc(follower.upstreams(), func(n *node) bool { return slices.Contains(left, n) })
	})
	post(follower, 1, 0)
	w.runFor(pick(w.dice, 0, 5*time.Second))
	heal()
	w.runFor(w.dice.span(5*time.Second, 10*time.Second))
	post(pick(w.dice, follower, left[0], pick(w.dice, w.nodes...)), 0, 0)
	w.within(time.Minute, "both nonces are used", func() bool { return w.headAccount(payer).Nonce == 2 })
	if w.headAccount(payer).Balance < before-2*w.genesis.Fee {
		return errors.New("the older rival paid")
	}
	return nil
}

func TestANewerRivalBeatsTheCopyAtAnUpstreamThatWasLeft(t *testing.T) {
	t.Parallel()
	seeds := uint64(3)
	if slowCases {
		seeds = 20
	}
	for _, r := range []rivalRace{{1, false, false}, {1, false, true}, {1, true, false}, {1, true, true}, {16, false, false}, {16, false, true}, {16, true, false}, {16, true, true}} {
		t.Run(fmt.Sprintf("%+v", r), func(t *testing.T) {
			t.Parallel()
			if err := firstMiss(t, seeds, "", r.shape, r.play); err != nil {
				t.Error(err)
			}
		})
	}
}
