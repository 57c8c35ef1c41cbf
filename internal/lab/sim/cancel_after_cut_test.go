//go:build faults

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/spread"
)

// A cancelRace is a sender's voids against its payments: one that closes the gap below the voids, and those that they cancel.
type cancelRace struct {
	*world
	payer  chain.Key
	voids  uint64
	owner  *node
	others []*node
}

func (r cancelRace) pay(n *node) {
	for nonce := range r.voids + 1 {
		n.process.post(r.signFeePayment(payingWallets, nonce, min(nonce, 1), longLife))
	}
}

func (r cancelRace) cancel(n *node) {
	for i := range r.voids {
		n.process.post(r.signPayment(payingWallets, chain.Payment{To: r.payer, Nonce: 1 + i, Expires: r.now.Add(longLife).Seconds()}))
	}
	r.runFor(3 * time.Second)
}

func (r cancelRace) owns(n *node) bool {
	return slices.Contains(spread.OwnersOf(chain.NewSet(r.genesis.Validators, r.plan.maxValidators), r.payer), n.id)
}

type cancelCase struct {
	seeds, voids          uint64
	validators, followers int
	quiet, quick          bool
}

var (
	oneVoid = cancelCase{seeds: 20, voids: 1, validators: 4}
	// manyVoids are told only to their owners.
	manyVoids = cancelCase{seeds: 5, voids: 20, validators: 16}
)

// loses has a script deliver the race, and reports a cancelled payment that paid.
func (c cancelCase) loses(t *testing.T, script func(cancelRace)) error {
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.spares = c.validators, c.followers
		p.maxBatch, p.extraWallets, p.rich, p.epoch, p.alwaysBusy = 2000, 1, true, time.Minute, !c.quiet
		if c.quick {
			p.blockInterval = chain.DefaultBlockInterval
		}
	}
	return firstMiss(t, c.seeds, "", shape, func(w *world) error {
		w.commitBlocks(3)
		owner, payer := w.byKey[w.firstOwnerOf(payingWallets)][0], w.wallets.keys[payingWallets].Public()
		before := w.headAccount(payer).Balance
		script(cancelRace{w, payer, c.voids, owner, w.nodesWhere(func(n *node) bool { return n != owner })})
		w.within(time.Minute, "the last nonce", func() bool { return w.headAccount(payer).Nonce == c.voids+1 })
		if w.headAccount(payer).Balance < before-(c.voids+1)*w.genesis.Fee {
			return errors.New("a cancelled payment paid")
		}
		return nil
	})
}

// wins plays a script on a busy chain and on a quiet one, at a block a second and at the default pace.
func (c cancelCase) wins(t *testing.T, script func(cancelRace)) {
	for _, c.quick = range []bool{false, true} {
		for _, c.quiet = range []bool{false, true} {
			t.Run(fmt.Sprint("quick=", c.quick, ",quiet=", c.quiet), func(t *testing.T) {
				if err := c.loses(t, script); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// restartAllBut has the rest find each other some seconds before the one node that still holds the voids.
func (r cancelRace) restartAllBut(holder *node) {
	restarted := r.nodesWhere(func(n *node) bool { return n != holder })
	r.cancel(holder)
	each(restarted, func(n *node) { n.kill(); r.sever(holder, n) })
	each(restarted, (*node).start)
	r.within(commitLimit, "a ready owner", r.owner.process.answers)
	r.pay(r.owner)
	r.runFor(3 * time.Second)
	r.severed = nil
	r.relink(holder)
}

func TestARestartedQuorumWaitsForAValidatorsCancel(t *testing.T) {
	t.Parallel()
	oneVoid.wins(t, func(r cancelRace) { r.restartAllBut(r.others[0]) })
}

// The owner comes back from a cut as the other validators restart, and a follower redials a second later.
func TestARestartedQuorumWaitsForAFollowersCancel(t *testing.T) {
	t.Parallel()
	cancelCase{seeds: 20, voids: 1, validators: 4, followers: 1}.wins(t, func(r cancelRace) {
		restarted, holder := r.others[:3], r.others[3]
		heal := r.cut([]*node{r.owner}, false, true)
		r.pay(r.owner)
		r.cancel(holder)
		r.runFor(r.dice.span(5*time.Second, 9*time.Second))
		each(r.nodes[:4], func(n *node) { r.sever(holder, n) })
		each(restarted, (*node).kill)
		heal()
		each(restarted, func(n *node) { n.start(); r.runFor(r.dice.span(0, 500*time.Millisecond)) })
		r.runFor(time.Second)
		r.severed = nil
		r.relink(holder)
	})
}

// The owner's record says that it knew of no void, and the client posts the payments to it as soon as it is back.
func TestAnOwnerThatWasDownDuringACancelWaitsForIt(t *testing.T) {
	t.Parallel()
	script := func(r cancelRace) {
		r.runFor(5 * time.Second)
		r.owner.kill()
		r.cancel(r.others[0])
		r.owner.start()
		r.within(commitLimit, "a ready owner", r.owner.process.answers)
		r.pay(r.owner)
	}
	oneVoid.wins(t, script)
	manyVoids.wins(t, script)
}

func TestAnOwnerWaitsForHoldersOutsideItsFirstQuorum(t *testing.T) {
	t.Parallel()
	manyVoids.wins(t, func(r cancelRace) {
		holders := r.nodesWhere(func(n *node) bool { return n != r.owner && r.owns(n) })
		each(r.others, func(n *node) { r.sever(r.owner, n) })
		r.pay(r.owner)
		r.cancel(holders[0])
		r.runFor(r.dice.span(5*time.Second, 9*time.Second))
		r.severed = nil
		each(holders, func(n *node) { r.sever(r.owner, n) })
		heal := r.drop(func(_, to *node, m *wire.Message) bool { return to == r.owner && m.Envelope != nil })
		r.relink(r.owner)
		r.runFor(2500 * time.Millisecond)
		heal()
		r.severed = nil
		r.relink(r.owner)
	})
}

// stallTheOwner has all that it sends and is sent wait in its links, while the others take the voids.
func (r cancelRace) stallTheOwner() {
	var stalled []func()
	r.runFor(r.dice.span(0, time.Second))
	heal := r.drop(func(from, to *node, m *wire.Message) bool {
		if from != r.owner && to != r.owner {
			return false
		}
		stalled = append(stalled, func() { to.process.receive(from.id, m) })
		return true
	})
	r.pay(r.owner)
	r.runFor(400 * time.Millisecond)
	r.cancel(r.others[0])
	heal()
	for _, deliver := range stalled {
		deliver()
	}
}

func TestAnOwnerWhoseLinksStalledProposesNothingCancelled(t *testing.T) {
	t.Parallel()
	cancelCase{seeds: 60, voids: 1, validators: 4}.wins(t, cancelRace.stallTheOwner)
}

func TestALargeCancelBeatsAStalledRun(t *testing.T) {
	t.Parallel()
	manyVoids.wins(t, cancelRace.stallTheOwner)
	cancelCase{seeds: 5, voids: 400, validators: 16}.wins(t, cancelRace.stallTheOwner)
}

// The owner's links break just after it has cut a run, which has not ended when they come back.
func TestAnOwnerThatComesBackProposesNoCancelledRun(t *testing.T) {
	t.Parallel()
	cancelCase{seeds: 60, voids: 1, validators: 4}.wins(t, func(r cancelRace) {
		r.runFor(r.dice.span(0, time.Second))
		heal := r.drop(func(from, to *node, _ *wire.Message) bool { return from == r.owner || to == r.owner })
		r.pay(r.owner)
		r.runFor(400 * time.Millisecond)
		each(r.others, func(n *node) { r.sever(r.owner, n) })
		r.cancel(r.others[0])
		heal()
		r.severed = nil
		r.relink(r.owner)
	})
}

// The owner's run waits in its stalled links while the others take the void.
func TestACancelBeatsARunInAStalledLink(t *testing.T) {
	t.Parallel()
	err := oneVoid.loses(t, func(r cancelRace) {
		var run *wire.Message
		heal := r.drop(func(from, _ *node, m *wire.Message) bool {
			if from == r.owner && run == nil && len(m.Run) > 0 {
				run = m
			}
			return from == r.owner
		})
		r.pay(r.owner)
		r.within(time.Second, "the run", func() bool { return run != nil })
		r.cancel(r.others[0])
		heal()
		each(r.others, func(n *node) { n.process.receive(r.owner.id, run) })
	})
	if err != nil {
		t.Error(err)
	}
}

// A validator comes back as a lost quorum does, so every owner is waiting for notices too.
func TestANodeThatReturnsWithTheQuorumOffersNothingPastTheOwners(t *testing.T) {
	t.Parallel()
	err := cancelCase{seeds: 40, voids: 40, validators: 7, quiet: true}.loses(t, func(r cancelRace) {
		away := r.nodesWhere(func(n *node) bool { return !r.owns(n) })[0]
		rest := r.nodesWhere(func(n *node) bool { return n != away })
		each(rest, func(n *node) { r.sever(away, n) })
		r.pay(away)
		r.runFor(4 * time.Second)
		r.cancel(rest[0])
		heal := r.cut(rest[3:], false, true)
		r.runFor(r.dice.span(6*time.Second, 8*time.Second))
		r.severed = nil
		heal()
		r.relink(away)
	})
	if err != nil {
		t.Error(err)
	}
}

// cancelPastAFollower leaves a payment at the deepest follower, behind a gap, and its void at the first validator.
func (r cancelRace) cancelPastAFollower() (follower *node) {
	follower = r.nodes[len(r.nodes)-1]
	if upstream := r.nodes[4]; upstream != follower {
		each(r.nodes[:4], func(n *node) { r.sever(follower, n) })
		follower.kill()
		follower.seeds = []*node{upstream}
		follower.start()
	}
	r.within(time.Minute, "the follower is ready", func() bool { return follower.process.answers() && !isCutOff(follower) })
	r.expect(follower.process.post(r.signFeePayment(payingWallets, 1, 1, longLife)), "the payment was refused")
	r.runFor(time.Second)
	r.cancel(r.nodes[0])
	return follower
}

func TestACancelOutlivesARestartOfAllValidators(t *testing.T) {
	t.Parallel()
	for _, followers := range []int{1, 2} {
		cancelCase{seeds: 3, voids: 1, validators: 4, followers: followers}.wins(t, func(r cancelRace) {
			r.cancelPastAFollower()
			each(r.nodes[:4], (*node).kill)
			each(r.nodes[:4], (*node).start)
			r.within(commitLimit, "all vote", func() bool { return allVote(r.nodes[:4]) })
			gap := r.signFeePayment(payingWallets, 0, 0, longLife)
			r.within(commitLimit, "the gap is closed", func() bool { return r.nodes[1].process.post(gap) })
		})
	}
}

// The validators are left with the void only as one another's notice. The payment then comes from a client.
func TestAVoidThatKeepsAPaymentOutEntersInItsPlace(t *testing.T) {
	t.Parallel()
	cancelCase{seeds: 3, voids: 1, validators: 4}.wins(t, func(r cancelRace) {
		r.cancel(r.nodes[0])
		for _, n := range r.nodes {
			n.kill()
			n.start()
			r.runFor(8 * time.Second)
		}
		r.pay(r.nodes[1])
	})
}
