package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// withLoad turns a plan into one with large batches, a crowd and heavier hostile clients.
func withLoad(p plan) plan {
	d := newDice(p.seed, 6)
	p.validators = min(max(p.validators, 4), 7)
	p.maxValidators, p.byzantine = p.validators+p.spares, min(p.byzantine, (p.validators-1)/3)
	p.faults, p.tricks = someOf(d, p.faults, pick(d, 0, 0, 0.3)), someOf(d, p.tricks, pick(d, 0, 0.5))
	p.bulky, p.rich, p.realSignatures, p.encode, p.manyLostDisks = true, true, false, false, false
	p.blockInterval, p.jobTime, p.directBytes, p.alwaysBusy = time.Second, time.Millisecond, 0, false
	if p.seed%3 == 1 {
		p.blockInterval = chain.DefaultBlockInterval
	}
	p.maxBatch, p.crowdWallets = pick(d, 500, 1000, 2000), 1000
	p.extraWallets += p.crowdWallets
	p.pests, p.pestPost, p.pestPayments = someOf(d, pestNames, pick(d, 0.2, 0.5, 1)), pick(d, 2000, 30_000), 500_000
	if d.chance(0.5) {
		// On a smaller scale, votes would cost as much as payments. Each follower takes every batch from a validator.
		p.maxBatch = 2000
		p.limitMachines(p.maxBatch + p.maxBatch*p.spares/p.validators)
		p.faults = slices.DeleteFunc(p.faults, func(name string) bool { // a smaller set could not serve the rest
			return name == "leave" || name == "new set" || name == "dead old set"
		})
	}
	p.crowdRate, p.burstRate = p.maxBatch*pick(d, 1, 4)/10, p.maxBatch*pick(d, 0, 2, 3)
	return p
}

// gatherLoad starts the plan's crowd, with a burst at some time in the chaos.
func (w *world) gatherLoad() *crowd {
	c, p, d := w.gatherCrowd(), &w.plan, w.dice
	c.senders, c.rate, c.eager, c.failsOver = p.crowdWallets, p.crowdRate, d.chance(0.3), true
	if p.burstRate > 0 {
		w.after(d.span(0, p.chaos/4), func() {
			w.note("burst", p.burstRate)
			c.rate = p.burstRate
			w.after(d.span(2*time.Second, 10*time.Second), func() { c.rate = p.crowdRate })
		})
	}
	return c
}
