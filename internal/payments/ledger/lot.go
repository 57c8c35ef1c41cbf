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

// Room returns what they take of a batch.
func (l Lot) Room() int { return chain.RoomOf(l.Payments) }

// Cost adds up that of the payments.
func (l Lot) Cost() chain.Cost { return chain.CostOf(l.Payments) }

// Sender returns a payment's sender, and where that was found if the lot knows.
func (l Lot) Sender(i int) (*chain.Key, Places) {
	if l.Places == nil {
		return &l.Payments[i].From, Places{}
	}
	return &l.Payments[i].From, l.Places[i]
}

// Only returns a lot of the payments that pass.
func (l Lot) Only(pass func(i int) bool) Lot {
	var indexes []int
	for i := range l.Payments {
		if pass(i) {
			indexes = append(indexes, i)
		}
	}
	if len(indexes) == l.Len() {
		return l
	}
	return l.At(indexes)
}

// At returns a lot of the payments at some indexes.
func (l Lot) At(indexes []int) Lot {
	return Lot{Payments: picked(l.Payments, indexes), IDs: picked(l.IDs, indexes), Places: picked(l.Places, indexes)}
}

func picked[T any](all []T, indexes []int) []T {
	if all == nil || len(indexes) == 0 {
		return nil
	}
	some := make([]T, len(indexes))
	for k, i := range indexes {
		some[k] = all[i]
	}
	return some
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
