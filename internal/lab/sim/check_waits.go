package sim

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	checkNormalWait = "fresh payments wait as long as ever"
	// freshPayments are made one after another at the end of a run.
	freshPayments = 5
)

// normalWait allows for a payment that just misses a block, and for two proposers that are down.
func (p *plan) normalWait() time.Duration {
	return 2*max(p.blockInterval, 500*time.Millisecond) + 12*(p.latency+p.jobTime) + p.maxSkew
}

// stopLiars ends the last faults of a run that has settled. Liars can't be trusted to turn honest, so they are switched off.
func (w *world) stopLiars() {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.byzantine }) {
		n.retired = true
		n.kill()
	}
	w.severed = nil
	w.relink(w.nodes...)
	w.note("liars stopped")
}

// workOffBacklog runs while full batches keep coming. Hostile clients may have left minutes' worth of payments that pay,
// so the limit is on the pace, which must be at least half the usual one.
func (w *world) workOffBacklog() {
	began, allowed := w.now, commitLimit
	for batches := 0; ; batches++ {
		tip := w.model.batch(w.model.head().Tip.ID).header
		if int(tip.Count) < w.plan.maxBatch || !w.runUntil(commitLimit, func() bool { return w.model.head().Tip != tip.Ref() }) {
			return
		}
		allowed += w.plan.backlogPace()
		if took := w.now.Sub(began); took > allowed {
			w.fail(checkNormalWait, "%d full batches of a backlog took %s\n%s", batches+1, took, w.describeNodes())
		}
	}
}

// demandNormalWaits fails if anything that the run left behind still slows a new payment.
func (w *world) demandNormalWaits() {
	fork, sitsOut := w.model.fork(), w.someoneRecovers()
	w.runFor(linkTimeout + w.plan.normalWait()) // for the liars to be missed
	// A liar can keep a node recovering. Without the liar the quorum may need that node, which costs one renewal.
	renewed := func() bool { return w.model.head().Fork == fork+1 && !w.model.head().Carrying }
	if sitsOut && w.model.fork() > fork && !w.runUntil(commitLimit, renewed) {
		w.fail(checkNormalWait, "the renewal that followed the liars' stop is not over\n%s", w.describeNodes())
	}
	w.workOffBacklog()
	sender := w.plan.bystander()
	address := w.wallets.keys[sender].Public()
	for nonce := range uint64(freshPayments) {
		pay := w.signPayment(sender, chain.Payment{To: address, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()})
		n, began := pick(w.dice, w.nodesWhere(func(n *node) bool { return n.honest() && !n.damaged })...), w.now
		if !n.process.post(pay) {
			w.fail(checkNormalWait, "%s refused one\n%s", n, w.describeNodes())
		}
		if !w.commitsInTurn(func() bool { return w.headAccount(address).Nonce > nonce }) {
			w.fail(checkNormalWait, "one at %s has waited %s\n%s", n, w.now.Sub(began), w.describeNodes())
		}
		w.result.SlowestFresh = max(w.result.SlowestFresh, w.now.Sub(began))
		w.runFor(w.dice.span(0, w.plan.blockInterval))
	}
}

func (w *world) someoneRecovers() bool {
	return len(w.nodesWhere(func(n *node) bool { return n.running() && n.process.replica.Status().Recovering })) > 0
}

// commitsInTurn allows a payment its normal wait, and a backlog's pace for each full batch that goes ahead of it.
// A gap that closes late frees older payments, which come first. Time that they leave unused is not saved up.
func (w *world) commitsInTurn(committed func() bool) bool {
	deadline, tip := w.now.Add(w.plan.normalWait()), w.model.head().Tip
	for w.runUntil(deadline.Sub(w.now), func() bool { return committed() || w.model.head().Tip != tip }) {
		if committed() {
			return true
		}
		tip = w.model.head().Tip
		if int(w.model.batch(tip.ID).header.Count) == w.plan.maxBatch {
			deadline = min(deadline.Add(w.plan.backlogPace()), w.now.Add(w.plan.normalWait()))
		}
	}
	return false
}

// backlogPace is the most that a full batch may take, on average.
func (p *plan) backlogPace() time.Duration { return 2 * max(p.blockInterval, time.Second) }

// demandRecovery keeps a crowd at its rate until its payments have their normal wait again, and then has all of them paid.
func (c *crowd) demandRecovery() {
	const judged = 5 * time.Second
	w, normal := c.w, c.w.plan.normalWait()
	w.runFor(judged + normal)
	w.workOffBacklog()
	w.await(checkNormalWait, func() string {
		end := w.now.Add(-normal)
		if c.wait(0.99, end.Add(-judged), end) > normal {
			return fmt.Sprintf("over 1%% of a crowd's payments wait over %s, and %d are unpaid", normal, c.unpaid)
		}
		return ""
	})
	c.rate = 0
	w.await(checkSettlement, func() string {
		if c.unpaid > 0 {
			return fmt.Sprintf("%d of a crowd's payments are unpaid", c.unpaid)
		}
		return ""
	})
	c.stopped = true
}
