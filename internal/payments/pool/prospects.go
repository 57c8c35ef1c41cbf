package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A slot is what rivals compete for: a nonce, or an order or one of its steps, under any of its signings and voids.
type slot struct {
	from   chain.Key
	nonce  uint64
	series uint64 // with no padding, a slot is hashed in one step
}

// orderSlots keeps the numbers of orders apart from nonces.
const orderSlots = 1 << 63

// slotOf gives a conversion the slot of the nonce that it ends, since only one of the two can enter.
func slotOf(payment *chain.Payment) slot {
	if !isOrder(payment) {
		return slot{from: payment.From, nonce: payment.Nonce}
	}
	if next, converts := payment.Converts(); converts {
		return slot{from: payment.From, nonce: next}
	}
	at := orderSlot(payment.From, payment.OrderKey())
	if payment.Attached != nil {
		at.series |= uint64(payment.Attached.Part) << 32
	}
	return at
}

func orderSlot(payer chain.Key, key chain.OrderKey) slot {
	return slot{payer, orderSlots | key.Number, uint64(key.Series)}
}

// stopSlotOf returns the slot of the stop that would end a payment, if any can.
func stopSlotOf(payment *chain.Payment) (stop slot, isRow bool) {
	key := payment.OrderKey()
	return orderSlot(payment.From, key.Stop()), isOrder(payment) && key.InSeries() && key != key.Stop()
}

// isOrder is true for voids and stops too, and for the kinds that the ledger calls malformed.
func isOrder(payment *chain.Payment) bool { return payment.Kind() != chain.KindNonce }

func isCancel(payment *chain.Payment) bool {
	return payment.Kind() == chain.KindVoid || payment.Kind() == chain.KindStop
}

func hasOrders(payments []chain.Payment) bool {
	for i := range payments {
		if isOrder(&payments[i]) {
			return true
		}
	}
	return false
}

// A prospect is what the ledger's head holds for one payment.
type prospect struct {
	// Account is its sender's, with the nonce ledger.NoAccount if there is none.
	chain.Account
	// closed says that it can enter no batch after the head.
	closed bool
	// standing is read only for orders.
	standing ledger.Standing
}

// disowns reports that a transaction is not its payer's. Anyone can sign one that names any payer, so a sound signature earns it no place.
func (its prospect) disowns(payment *chain.Payment) bool {
	return payment.Attached != nil && its.standing == ledger.NoSender
}

func (p *Pool) prospects(lot ledger.Lot) []prospect {
	var standings []ledger.Standing
	if hasOrders(lot.Payments) {
		standings = p.head.HeadStandings(lot.Len(), func(i int) *chain.Payment { return &lot.Payments[i] })
	}
	all := make([]prospect, lot.Len())
	for i, account := range p.head.HeadSenders(lot.Len(), lot.Sender) {
		all[i].Account = account
		if standings != nil {
			all[i].closed, all[i].standing = standings[i].Closed(), standings[i]
		} else {
			all[i].closed = account.Nonce != ledger.NoAccount && lot.Payments[i].Nonce < account.Nonce
		}
	}
	return all
}

// orEmpty takes an account that does not exist, as after a reset has closed it, for an empty one.
func orEmpty(account chain.Account) chain.Account {
	if account.Nonce == ledger.NoAccount {
		return chain.Account{}
	}
	return account
}

func (p *Pool) standingOf(payment *chain.Payment) ledger.Standing {
	return p.head.HeadStandings(1, func(int) *chain.Payment { return payment })[0]
}

// Unused returns the payments of a lot that the ledger's head leaves open.
func (p *Pool) Unused(lot ledger.Lot) ledger.Lot {
	prospects := p.prospects(lot)
	if !slices.ContainsFunc(prospects, func(its prospect) bool { return its.closed }) {
		return lot
	}
	return lot.Only(func(i int) bool { return !prospects[i].closed })
}
