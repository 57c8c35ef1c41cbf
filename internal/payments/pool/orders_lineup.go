package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// addOrder picks an order, void or stop, unless an earlier one has decided it.
// A stop or void decides it even if there is no ration for that, since what it ends must not pass it.
func (l *Lineup) addOrder(payment *chain.Payment, account chain.Account) {
	at := slotOf(payment)
	stop, isRow := stopSlotOf(payment)
	next, converts := payment.Converts()
	if (converts && account.Nonce != next) || (!converts && payment.Attached == nil && !account.TakesOrders()) || l.decided[at] || (isRow && l.decided[stop]) {
		return
	}
	if barredThrough, converted := l.conversions[payment.From]; converted && payment.Since() <= barredThrough {
		return
	}
	if l.pool.mayLackRevokedMoney(payment, account.Balance) || l.pool.awaitsFinalConversion(payment, account) {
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
	if account.UsedNonces() {
		account.Nonce |= chain.UsedNoncesFlag
	}
	account.Nonce |= chain.ConvertedFlag
	l.picked, l.extra = append(l.picked, payment), l.extra+payment.Room()-1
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

// AddDeferring is Add for a batch that goes on with some runs. It keeps back the stops and voids that
// end nothing in those or in the lots, until a later call finds that they do, or until AddDeferred.
func (l *Lineup) AddDeferring(lots, runs []ledger.Lot) {
	var others []ledger.Lot
	for _, lot := range lots {
		mayWait := func(i int) bool {
			_, converts := lot.Payments[i].Converts()
			return isCancel(&lot.Payments[i]) && !converts
		}
		cancels := lot.Only(mayWait)
		for i := range cancels.Payments {
			l.deferredSlots[slotOf(&cancels.Payments[i])] = true
		}
		l.deferred = append(l.deferred, cancels)
		if cancels.Len() < lot.Len() {
			others = append(others, lot.Only(func(i int) bool { return !mayWait(i) }))
		}
	}
	if met := l.meetDeferred(slices.Concat(others, runs)); len(met) > 0 {
		urgent := make([]ledger.Lot, len(l.deferred))
		for at, lot := range l.deferred {
			urgent[at] = lot.Only(func(i int) bool { return met[slotOf(&lot.Payments[i])] })
		}
		l.addCancels(urgent)
	}
	l.Add(others...)
}

// meetDeferred returns the slots of the deferred stops and voids that end a payment of some lots.
func (l *Lineup) meetDeferred(lots []ledger.Lot) map[slot]bool {
	if len(l.deferredSlots) == 0 {
		return nil
	}
	met := map[slot]bool{}
	for _, lot := range lots {
		for i := range lot.Payments {
			if at := slotOf(&lot.Payments[i]); l.deferredSlots[at] {
				met[at] = true
			}
			if stop, isRow := stopSlotOf(&lot.Payments[i]); isRow && l.deferredSlots[stop] {
				met[stop] = true
			}
		}
	}
	return met
}

// AddDeferred picks the stops and voids that were kept back.
func (l *Lineup) AddDeferred() {
	l.addCancels(l.deferred)
	l.deferred = nil
	clear(l.deferredSlots)
}
