package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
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

// The rivals wait behind a gap, so they are owed for good. Each was once repeated to each former upstream every two seconds.
func TestRivalsForFormerUpstreamsDoNotFillAFollowersLink(t *testing.T) {
	t.Parallel()
	const rivals, watched = 600, 30 * time.Second
	play(t, 2, func(p *plan) { rivalRace{followers: 1}.shape(p); p.validators = 7 }, func(w *world) {
		w.awaitTree(commitLimit)
		w.runFor(2 * time.Second)
		follower := w.followers()[0]
		postAll := func(amount uint64) {
			for nonce := range uint64(rivals) {
				w.expect(follower.process.post(w.signFeePayment(payingWallets, 1+nonce, amount, longLife)), "a payment was refused")
			}
		}
		postAll(1)
		var left []*node
		for range 2 {
			w.runFor(5 * time.Second)
			left = append(left, follower.upstreams()...)
			each(left, func(n *node) { w.sever(follower, n) })
			w.eventually(time.Minute, "it has other upstreams", func() bool {
				return len(follower.upstreams()) == 2 && !slices.ContainsFunc(follower.upstreams(), func(n *node) bool { return slices.Contains(left, n) })
			})
		}
		postAll(2)
		w.severed = nil
		w.relink(follower)
		w.runFor(5 * time.Second)
		repeated := map[*node]int{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if from == follower && !slices.Contains(follower.upstreams(), to) {
				repeated[to] += len(m.Handed) / chain.PaymentSize
			}
			return false
		})
		w.runFor(watched)
		total := 0
		for _, count := range repeated {
			total += count
		}
		w.expect(total >= rivals && total <= 2*len(left)*rivals, "%d rivals were repeated in %s", total, watched)
	})
}
