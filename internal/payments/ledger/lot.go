package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A Lot is payments in the order in which they are to be executed, with their IDs. It is not changed once it is shared.
type Lot struct {
	Payments []chain.Payment
	IDs      []chain.Hash
	// Places saves work, and may be nil.
	Places []Places
}

// NewLot hashes payments.
func NewLot(chainID chain.Hash, payments []chain.Payment, places []Places) Lot {
	lot := Lot{Payments: payments, IDs: make([]chain.Hash, len(payments)), Places: places}
	chain.PaymentIDs(chainID, payments, lot.IDs)
	return lot
}

// LotOf returns a lot of one payment.
func LotOf(payment *chain.Payment, id chain.Hash) Lot {
	return Lot{Payments: []chain.Payment{*payment}, IDs: []chain.Hash{id}}
}

// Len returns the number of payments.
func (l Lot) Len() int { return len(l.Payments) }

// Sender returns a payment's sender, and where that was found if the lot knows.
func (l Lot) Sender(i int) (*chain.Key, Places) {
	if l.Places == nil {
		return &l.Payments[i].From, Places{}
	}
	return &l.Payments[i].From, l.Places[i]
}

// Only returns a lot of the payments that pass.
func (l Lot) Only(pass func(i int) bool) (kept Lot) {
	for i := range l.Payments {
		if !pass(i) {
			continue
		}
		kept.Payments, kept.IDs = append(kept.Payments, l.Payments[i]), append(kept.IDs, l.IDs[i])
		if l.Places != nil {
			kept.Places = append(kept.Places, l.Places[i])
		}
	}
	return kept
}

// Clone returns a copy that may be changed.
func (l Lot) Clone() Lot {
	return Lot{slices.Clone(l.Payments), slices.Clone(l.IDs), slices.Clone(l.Places)}
}

// Replace puts another lot's payment at an index.
func (l Lot) Replace(i int, other Lot, from int) {
	l.Payments[i], l.IDs[i] = other.Payments[from], other.IDs[from]
	if l.Places != nil {
		l.Places[i] = Places{}
	}
}
