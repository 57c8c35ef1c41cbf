package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// addOrder picks an order, void or stop, unless an earlier one has decided it.
// A stop or void decides it even if there is no ration for that, since what it ends must not pass it.
func (l *Lineup) addOrder(payment *chain.Payment, account chain.Account) {
	at := slotOf(payment)
	stop, isRow := stopSlotOf(payment)
	next, converts := payment.Converts()
	if (converts && account.Nonce != next) || (!converts && !account.TakesOrders()) || l.decided[at] || (isRow && l.decided[stop]) {
		return
	}
	if barredThrough, converted := l.conversions[payment.From]; converted && payment.Since() <= barredThrough {
		return
	}
	picked := !l.Full() && l.pool.timely(payment, l.at) && l.pool.spend(l.ration, &account.Balance, payment)
	if picked || (isCancel(payment) && !converts && !payment.ExpiredAt(l.at)) {
		l.decided[at] = true
	}
	if !picked {
		return
	}
	if converts {
		l.conversions[payment.From] = payment.Since()
	}
	account.Nonce |= chain.ConvertedFlag
	l.picked = append(l.picked, payment)
	l.setAccount(payment.From, account)
}

// addCancels picks the stops among some lots, and then the voids of orders.
func (l *Lineup) addCancels(lots []ledger.Lot) {
	for _, kind := range []chain.PaymentKind{chain.KindStop, chain.KindVoid} {
		for _, lot := range lots {
			cancels := lot.Only(func(i int) bool { return lot.Payments[i].Kind() == kind })
			if cancels.Len() == 0 {
				continue
			}
			for i, its := range l.pool.prospects(cancels) {
				l.add(&cancels.Payments[i], its)
			}
		}
	}
}
