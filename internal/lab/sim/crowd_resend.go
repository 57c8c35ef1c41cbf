package sim

import (
	"bytes"
	"slices"
	"time"
)

// These are the rules of internal/lab/load.
const (
	// resendPatience is how long a wallet waits for a block. It doubles after every second node that took the payment.
	resendPatience = 2 * time.Second
	mostDoublings  = 3
	firstRetry     = 50 * time.Millisecond
	// Resends are held to a share of the rate, or to a share of a batch each second if that is more.
	resendShare, leastResendShare = 0.5, 0.25
	// A payment that a live node holds, and that was not passed over, is spared for a while.
	spareFor, mostSpared = 500 * time.Millisecond, 30
)

func (c *crowd) post(o *order) {
	o.at, o.spared = c.drawNode(o), 0
	o.held = o.at.post(o.payment)
	o.stranded = !o.held && (o.at == nil || !o.at.answers())
	if o.held {
		c.watch(o, resendPatience<<min(o.holds/2, mostDoublings))
		o.holds++
		return
	}
	c.refusals++
	c.watch(o, min(firstRetry<<min(o.refusals, 10), resendPatience))
	o.refusals++
}

// drawNode tries for a running node other than the last one. It returns nil if it finds none. With only
// a few tries, a set that is mostly down would use up the resends on nodes that a real client has learned to shun.
func (c *crowd) drawNode(o *order) (p *process) {
	for tries := 0; tries < 8*len(c.w.nodes) && (p == nil || p == o.at || slices.Contains(c.shunned, p.node) || (c.balanced && !p.answers())); tries++ {
		p = pick(c.w.dice, c.w.nodes...).process
	}
	return p
}

// watch has a payment sent again, unless it has entered a block by then.
func (c *crowd) watch(o *order, d time.Duration) {
	o.watches++
	watch := o.watches
	c.w.after(d, func() {
		switch {
		case o.paid || o.watches != watch || c.stopped:
		case c.eager, c.failsOver && (o.stranded || (o.held && !o.at.alive())):
			c.resends++
			c.post(o)
		case o.held && o.at.alive() && o.spared < mostSpared && !c.passedOver(o):
			o.spared++
			c.watch(o, spareFor)
		default:
			c.overdue[o.number] = 1
		}
	})
}

// passedOver reports that a fair share of the payments made just before and after one have entered a block.
func (c *crowd) passedOver(o *order) bool {
	const each, enough = 8, 4
	paid := 0
	for _, other := range c.orders[max(o.number-each, 0):min(o.number+each+1, len(c.orders))] {
		if other.paid {
			paid++
		}
	}
	return paid >= enough
}

// resend takes the oldest first, since later nonces wait behind them.
func (c *crowd) resend() {
	rate := max(resendShare*float64(c.rate), leastResendShare*float64(c.w.plan.maxBatch))
	c.allowed = min(c.allowed+rate*crowdTick.Seconds(), rate*resendPatience.Seconds())
	for from := 0; c.allowed >= 1; from++ {
		skipped := bytes.IndexByte(c.overdue[from:], 1)
		if skipped < 0 {
			return
		}
		from += skipped
		c.overdue[from] = 0
		if o := c.orders[from]; !o.paid {
			c.allowed--
			c.resends++
			c.post(o)
		}
	}
}
