package sim

import (
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
)

// orderWallets come after all others. Some pay by nonce before they convert, and the last is rich enough to have many owners.
const orderWallets = 4

// withOrders adds workers that pay by orders to a drawn plan. In most seeds the ledger's table is soon full.
func withOrders(p plan) plan {
	d := newDice(p.seed, 7)
	p.orders, p.orderTable = true, pick(d, 0, 0, 4, 16, 64, 600)
	// They don't back off, so they stay near what the smallest batches can take before the run must settle.
	p.orderGap = max(pick[time.Duration](d, 60, 200, 600)*time.Millisecond, time.Second/time.Duration(2*p.maxBatch))
	p.extraWallets += orderWallets
	return p
}

func (p *plan) firstOrderWallet() int { return payingWallets + p.extraWallets - orderWallets }

// A debt is one order, with all that has been signed for it.
type debt struct {
	chain.Order
	payer    int
	to       chain.Key
	amount   uint64
	signings []*payment
	// series is nil for a single order.
	series *series
}

type series struct {
	rows  []*debt
	stops []*payment
}

// workers keep no book, have wrong clocks, and repeat each other's orders at any node.
type workers struct {
	*world
	debts []*debt
}

func (w *world) keepOrdering() {
	k := &workers{world: w}
	var again func()
	again = func() {
		if !w.wallets.stopped {
			k.act()
			w.after(w.dice.span(0, 2*w.plan.orderGap), again)
		}
	}
	w.after(time.Second, again)
}

func (k *workers) act() {
	payer := k.plan.firstOrderWallet() + k.dice.IntN(orderWallets)
	account := k.headAccount(k.wallets.keys[payer].Public())
	switch roll := k.dice.IntN(20); {
	case !account.Converted() && payer%2 == 0 && roll < 16:
		k.payByNonce(payer, account.Nonce)
	case roll < 6 || len(k.debts) == 0:
		k.send(k.newDebt(payer, k.date(), nil))
	case roll < 8:
		rows, date := &series{}, k.date()
		for range k.dice.between(2, 8) {
			row := k.newDebt(payer, date, rows)
			k.after(k.dice.span(0, 3*time.Second), func() { k.send(row) })
		}
	case roll < 13:
		k.send(k.recentDebt())
	case roll < 16:
		k.signAgain(k.recentDebt())
	case roll < 18:
		d := k.recentDebt()
		k.submitAnywhere(k.signOrder(d, d.Void(d.Placed)))
	default:
		if d := k.recentDebt(); d.series != nil {
			k.submitAnywhere(k.signStop(d, k.date()))
		}
	}
}

// payByNonce races nonce payments with the conversion that ends them.
func (k *workers) payByNonce(payer int, next uint64) {
	next += uint64(k.dice.between(0, 2)) / 2
	if next > 0 && k.dice.chance(0.2) {
		k.submitAnywhere(k.signOnce(payer, chain.Conversion(k.wallets.keys[payer].Public(), next, k.date())))
	} else {
		k.submitAnywhere(k.newPayment(payer, next))
	}
}

func (k *workers) date() uint64 {
	if k.dice.chance(0.05) {
		return k.now.Add(k.dice.span(time.Second, 8*time.Second) - chain.OrderLife).Seconds()
	}
	return k.now.Add(k.dice.span(0, 5*time.Second) - 3*time.Second).Seconds()
}

func (k *workers) newDebt(payer int, date uint64, in *series) *debt {
	d := k.debtOf(payer, fmt.Sprint(len(k.debts)), date, in)
	d.to, d.amount = pick(k.dice, k.wallets.keys...).Public(), uint64(k.dice.between(1, openingBalance/8))
	k.debts = append(k.debts, d)
	return d
}

// debtOf names a series by its first row.
func (w *world) debtOf(payer int, id string, date uint64, in *series) *debt {
	d := &debt{Order: chain.Order{Payer: w.wallets.keys[payer].Public(), ID: id, Placed: date}, payer: payer, series: in}
	if in != nil {
		in.rows = append(in.rows, d)
		d.Series = in.rows[0].ID
	}
	return d
}

func (k *workers) recentDebt() *debt {
	return k.debts[len(k.debts)-1-k.dice.IntN(1+k.dice.IntN(len(k.debts)))]
}

// send signs from the order's date, now and then with other terms.
func (k *workers) send(d *debt) {
	amount := d.amount
	if k.dice.chance(0.1) {
		amount++
	}
	k.submitAnywhere(k.signOrder(d, d.Pay(d.to, amount, 0, d.Placed)))
}

// signAgain signs from a later second, if some node's anchored proof allows that. The node may be far behind.
func (k *workers) signAgain(d *debt) {
	k.withAny(func(n *node) bool { return n.running() && n.honest() && n.process.answers() }, func(n *node) {
		final, err := n.process.store.ProveOrders(d.Payer, d.Placed, d.Key().Ranges()...)
		if err != nil {
			return
		}
		view, err := final.Orders.Verify(&final.Batch, d.Payer)
		k.must(err)
		if since, err := view.Renew(d.Order); err == nil {
			k.counts["order signed again"]++
			k.submitAnywhere(k.signOrder(d, pick(k.dice, d.Pay(d.to, d.amount, 0, since), d.Pay(d.to, d.amount, 0, since), d.Void(since))))
		}
	})
}

// signOnce returns the same payment for the same bytes, as any worker would make.
func (w *world) signOnce(payer int, unsigned chain.Payment) *payment {
	if known := w.wallets.byID[unsigned.ID(w.chainID)]; known != nil {
		return known
	}
	return w.signPayment(payer, unsigned)
}

func (w *world) signOrder(d *debt, unsigned chain.Payment) *payment {
	pay := w.signOnce(d.payer, unsigned)
	if pay.debt == nil {
		pay.debt, d.signings = d, append(d.signings, pay)
	}
	return pay
}

func (w *world) signStop(row *debt, since uint64) *payment {
	stop := w.signOnce(row.payer, row.Stop(since))
	row.series.stops = append(row.series.stops, stop)
	return stop
}
