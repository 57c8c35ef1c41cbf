package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

var holdSeeds = flag.Uint64("hold-seeds", 4, "how many seeds TestNoRivalPassesARandomFallback runs")

// A holdCase is what a long run of revoked blocks holds, and how it reaches the new set.
type holdCase struct {
	maxBatch int
	// passedOn has each payment spend what the last one brought, and resent has its payer post it again before the holder returns.
	passedOn, resent bool
	route            holderRoute
	// resetsBefore and resetsDuring come after the one that revokes the blocks, and before or while the orphans are read.
	resetsBefore, resetsDuring int
}

type holderRoute int

const (
	direct holderRoute = iota
	belowAFollower
	behindASentry
)

func (c holdCase) shape(p *plan) {
	noWallets(p)
	p.validators, p.spares, p.lateSpares, p.snapshotEvery = 1, 6, 6, 4096
	p.maxBatch, p.rich, p.extraWallets = c.maxBatch, true, 4
	p.epoch, p.blockInterval, p.latency, p.jobTime = 2*time.Second, 30*time.Millisecond, 2*time.Millisecond, time.Millisecond
}

// raceTheFallback revokes a payment behind many others, and posts its rival once every validator is reading the orphans.
func (w *world) raceTheFallback(c holdCase) {
	const blocks, busy, early, payer = 480, payingWallets, payingWallets + 2, payingWallets + 3
	old, joiners, relay, holder := w.nodes[0], w.nodes[1:5], w.nodes[5], w.nodes[0]
	if c.route == belowAFollower {
		holder = w.nodes[6]
		holder.start()
	}
	w.wallets.stopped = true
	release := w.holdProofs()
	each(w.nodes[1:6], (*node).start)
	each(w.nodes[1:6], func(n *node) { w.awaitLevel(n, commitLimit) })
	each(w.nodes[1:6], (*node).kill)
	first, victim := w.smallPayment(early, 0), w.smallPayment(payer, 0)
	rival := victim.Payment
	rival.Amount++
	between, balance := make([]*payment, blocks), w.headAccount(w.wallets.keys[busy].Public()).Balance
	for i := range between {
		unsigned := chain.Payment{To: w.wallets.keys[busy+1-i%2].Public(), Amount: 1, Nonce: uint64(i / 2), Expires: victim.Expires}
		if c.passedOn {
			unsigned.Amount = balance / 4 * 3 * min(uint64(i+1), 2)
		}
		between[i] = w.signPayment(busy+i%2, unsigned)
	}
	commitAt := func(n *node, payments ...*payment) {
		w.within(commitLimit, "the node takes payments", n.process.answers)
		n.postAll(payments...)
		w.within(commitLimit, "the payments commit", func() bool { return w.hasCommitted(payments[len(payments)-1]) })
	}
	for _, pay := range slices.Concat([]*payment{first}, between, []*payment{victim}) {
		commitAt(old, pay)
	}
	w.within(commitLimit, "the holder has the last block", func() bool { return statusAt(holder, victim).Status.Paid() })
	each([]*node{old, holder}, (*node).kill)

	w.plan.latency = 20 * time.Millisecond
	each(joiners, func(n *node) { w.post(n.key, 100*usualStake) })
	w.post(old.key, 0)
	w.awaitReset()
	release()
	each(w.nodes[1:6], (*node).start)
	goesOn := func() bool { return w.model.checkpoint().Fork == w.model.fork() && !w.model.checkpoint().Carrying }
	w.within(anchoringLimit, "the new fork goes on", goesOn)
	for i := 0; c.resent && i < blocks; i += 8 {
		commitAt(joiners[0], between[i:i+8]...)
	}
	w.plan.latency = 150 * time.Millisecond
	for range c.resetsBefore {
		w.resetNow()
		w.within(anchoringLimit, "the next fork goes on", goesOn)
	}

	if c.route != direct {
		holder.sentries = []*node{relay}
		each(joiners, func(n *node) { w.sever(holder, n) })
	}
	holder.start()
	// A follower waits for up to two minutes for history that its peers have pruned.
	w.within(3*time.Minute, "the fallback begins", func() bool { return w.hasCommitted(first) })
	signed := w.signPayment(payer, rival)
	each(joiners, func(n *node) { n.process.submit(signed) })
	for range c.resetsDuring {
		w.resetNow()
	}
	w.within(3*time.Minute, "the nonce is used", func() bool { return w.hasCommitted(victim) })
	w.expect(slices.Contains(w.committedPayments(), victim.Payment), "the rival won, in the case %+v", c)
}

func TestNoRivalPassesAHolderThatKeepsUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]holdCase{
		"plain":                      {maxBatch: 4},
		"money passed on":            {maxBatch: 4, passedOn: true},
		"payments sent again":        {maxBatch: 8, resent: true},
		"below a follower":           {maxBatch: 4, route: belowAFollower},
		"behind a sentry":            {maxBatch: 4, route: behindASentry},
		"a second reset":             {maxBatch: 8, resetsDuring: 1},
		"sent again, between resets": {maxBatch: 8, resent: true, resetsBefore: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			once(t, 0, c.shape, func(w *world) { w.raceTheFallback(c) })
		})
	}
}

func TestNoRivalPassesARandomFallback(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for seed := range *holdSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDice(seed, 0)
			c := holdCase{pick(d, 4, 8, 16, 1000), d.chance(0.5), d.chance(0.4), pick(d, direct, belowAFollower, behindASentry), pick(d, 0, 0, 1), pick(d, 0, 1, 2)}
			once(t, seed, c.shape, func(w *world) { w.raceTheFallback(c) })
		})
	}
}

// Every proposer is then a holder, and so starts with small bodies.
func TestHoldersThatGetTheirStakeBackDoNotTrickleTheFallback(t *testing.T) {
	t.Parallel()
	const senders, perSender = 8, 1500
	shape := func(p *plan) {
		noWallets(p)
		p.spares, p.maxBatch, p.extraWallets, p.rich, p.bulky, p.snapshotEvery = 1, 20_000, senders, true, true, 1024
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(3)
		site, spare, release := w.nodes[:4], w.nodes[4], w.holdProofs()
		w.awaitLevel(spare, commitLimit)
		spare.kill()
		for sender := range senders {
			w.payThrough(site[0], payingWallets+sender, perSender)
		}
		included := func() (count int) {
			for _, key := range w.wallets.keys[payingWallets:][:senders] {
				count += int(w.headAccount(key.Public()).Nonce)
			}
			return count
		}
		w.within(time.Minute, "the payments commit", func() bool { return included() == senders*perSender })
		w.commitBlocks(2)
		each(site, (*node).kill)
		w.post(spare.key, 100*usualStake)
		w.awaitReset()
		release()
		spare.start()
		w.within(anchoringLimit, "the spare goes on", w.freshBatchIsAnchored)
		w.post(spare.key, 0)
		w.within(anchoringLimit, "the spare leaves", func() bool { return w.model.head().Cursor == 2 })
		each(site, (*node).start)
		blocks := 0
		for giveUp := w.now.Add(time.Minute); included() < senders*perSender && w.now < giveUp; {
			if w.commitBlocks(1); included() > 0 {
				blocks++
			}
		}
		w.expect(included() == senders*perSender && blocks <= 3, "%d blocks have re-included %d payments", blocks, included())
	})
}
