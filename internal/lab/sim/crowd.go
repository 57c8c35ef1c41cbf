package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	crowdTick = 10 * time.Millisecond
	// A fifth of the payments come from the first busySenders, of which the very first are by far the busiest.
	busyShare, busySenders = 0.2, 1000
	// forever is the wait of a payment that has not entered a block.
	forever = time.Duration(math.MaxInt64)
)

// A crowd is the plan's extra wallets, paying as internal/lab/load does: at a rate that no answer changes, and at random nodes.
type crowd struct {
	w *world
	// rate is in payments a second, and senders is how many of the wallets pay.
	rate, senders int
	// These are shares of the payments. A swapped one is sent before the nonce that it follows, and a copied one twice.
	overdrafts, newAccounts, swapped, copied float64
	// eager has every payment sent again as soon as it is overdue, in any order and without limit.
	eager bool
	// failsOver lifts the limit for a payment whose node is gone.
	failsOver bool
	// balanced posts only to nodes that are ready, as a balancer that asks /readyz does.
	balanced bool
	// shunned are nodes that it never posts to.
	shunned []*node

	nonces map[int]uint64
	orders []*order
	// orderOf finds a payment that has entered a block.
	orderOf map[chain.Signature]*order
	tip     *batchState
	// owed and allowed are the new payments and the resends that are due.
	owed, allowed float64
	// overdue has a 1 for each order that waits for its turn to be sent again.
	overdue []byte
	stopped bool

	unpaid, refusals, resends int
}

// An order is one of a crowd's payments.
type order struct {
	*payment
	number int
	due    chain.Time
	// waited is until it first entered a block. A reset can make it unpaid again.
	waited time.Duration
	paid   bool
	// at is the node that was tried last, and held says that it took the payment.
	at   *process
	held bool
	// stranded says that the node gave no answer, which is not a refusal.
	stranded bool
	// watches counts the timers set for it, of which only the last is heeded.
	watches, holds, refusals, spared int
}

// gatherCrowd returns a crowd that is yet to be given a rate. The plan must be rich, and have extra wallets.
func (w *world) gatherCrowd() *crowd {
	c := &crowd{
		w: w, senders: w.plan.extraWallets, overdrafts: 0.02, swapped: 0.02, copied: 0.02,
		nonces: map[int]uint64{}, orderOf: map[chain.Signature]*order{}, tip: w.model.batch(w.model.head().Tip.ID),
	}
	c.tick()
	return c
}

// offer runs the world with the crowd at a rate, which it then keeps.
func (c *crowd) offer(rate int, d time.Duration) {
	c.rate = rate
	c.w.runFor(d)
}

func (c *crowd) tick() {
	if c.stopped {
		return
	}
	c.w.after(crowdTick, c.tick)
	c.readBlocks()
	for c.owed += float64(c.rate) * crowdTick.Seconds(); c.owed >= 1; c.owed-- {
		sender := c.drawSender()
		first := c.newOrder(sender)
		if c.w.dice.chance(c.swapped) {
			c.owed--
			c.post(c.newOrder(sender))
		}
		c.post(first)
	}
	c.resend()
}

func (c *crowd) drawSender() int {
	d, wallets := c.w.dice, c.senders
	if d.chance(busyShare) {
		return payingWallets + int(math.Pow(float64(min(busySenders, wallets)+1), d.Float64())) - 1
	}
	return payingWallets + d.IntN(wallets)
}

func (c *crowd) newOrder(sender int) *order {
	w := c.w
	p := chain.Payment{
		To: w.wallets.keys[payingWallets+w.dice.IntN(c.senders)].Public(), Amount: 1,
		Nonce: c.nonces[sender], Expires: w.now.Add(longLife).Seconds(),
	}
	c.nonces[sender]++
	switch {
	case w.dice.chance(c.overdrafts):
		p.Amount = c.tip.accounts[w.wallets.keys[sender].Public()].Balance / 10 * 11
	case w.dice.chance(c.newAccounts):
		p.To = chain.Key(w.dice.hash())
	}
	o := &order{payment: w.signPayment(sender, p), number: len(c.orders), due: w.now, waited: forever}
	c.orders = append(c.orders, o)
	c.overdue = append(c.overdue, 0)
	c.orderOf[o.Signature] = o
	c.unpaid++
	if w.dice.chance(c.copied) {
		w.after(w.dice.span(0, 2*time.Second), func() { c.drawNode(o).post(o.payment) })
	}
	return o
}

// readBlocks follows the head, back through a reset too.
func (c *crowd) readBlocks() {
	head := c.w.model.batch(c.w.model.head().Tip.ID)
	for ; !head.extends(c.tip); c.tip = c.tip.parent {
		c.eachIn(c.tip, func(o *order) {
			o.paid, o.held = false, false
			c.unpaid++
			c.watch(o, resendPatience)
		})
	}
	for b := head; b != c.tip; b = b.parent {
		c.eachIn(b, func(o *order) {
			o.paid, o.waited = true, min(o.waited, c.w.now.Sub(o.due))
			c.unpaid--
		})
	}
	c.tip = head
}

func (c *crowd) eachIn(b *batchState, do func(*order)) {
	for i := range int(b.header.Count) {
		if o := c.orderOf[b.body.Payment(i).Signature]; o != nil {
			do(o)
		}
	}
}

// wait returns the time within which a share of the payments that were due in a span entered a block.
func (c *crowd) wait(share float64, from, to chain.Time) time.Duration {
	first := func(at chain.Time) int {
		i, _ := slices.BinarySearchFunc(c.orders, at, func(o *order, at chain.Time) int { return cmp.Compare(o.due, at) })
		return i
	}
	var waits []time.Duration
	for _, o := range c.orders[first(from):first(to)] {
		waits = append(waits, o.waited)
	}
	if len(waits) == 0 {
		c.w.fail("the script", "no payment was due from %s to %s", from.Sub(dawn), to.Sub(dawn))
	}
	slices.Sort(waits)
	return waits[int(share*float64(len(waits)-1))]
}
