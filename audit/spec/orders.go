package spec

import (
	"crypto/sha256"
	"encoding/binary"
)

// The kinds of a payment that names an order.
const (
	Pays = iota
	Voids
	Stops
)

// What can become of an order.
const (
	OrderOpen    = "open"
	OrderPaid    = "paid"
	OrderFailed  = "failed"
	OrderVoided  = "voided"
	OrderStopped = "stopped"
	OrderBarred  = "barred"
)

const (
	orderLife = 20 * 60
	inSeries  = 1 << 20
	numbers   = 1 << 49
)

// OrderKey is how the ledger knows an order. A conversion's has only the payer.
type OrderKey struct {
	Payer          Hash
	Series, Number uint64
}

// StoppedBy says whether other is the key of the stop of this one's series.
func (k OrderKey) StoppedBy(other OrderKey) bool {
	return k.Series >= inSeries && other == OrderKey{k.Payer, k.Series, 0}
}

// IsConversion says whether the key is that of its payer's conversion.
func (k OrderKey) IsConversion() bool { return k.Series == 0 && k.Number == 0 }

// Order is a debt.
type Order struct {
	Payer      Hash
	Series, ID string
	Placed     uint64
}

// Key is the order's short hash.
func (o Order) Key() OrderKey {
	key := keyIn(o.Payer, o.seriesHash(), sha256.Sum256([]byte(o.ID)))
	if o.Series != "" {
		key.Series = inSeries + uint64(binary.BigEndian.Uint32(new(o.seriesHash())[:])%inSeries)
	}
	return key
}

func (o Order) seriesHash() Hash {
	return H("kestrel/series/v1", []Hash{o.Payer, sha256.Sum256([]byte(o.Series))}, o.Placed)
}

func keyIn(payer, series, id Hash) OrderKey {
	hash := H("kestrel/order/v1", []Hash{series, id})
	return OrderKey{payer, uint64(binary.BigEndian.Uint32(hash[:]) % inSeries), max(1, binary.BigEndian.Uint64(hash[8:])%numbers)}
}

// singleKey is the Key of an order in no series, given its ID's hash.
func singleKey(payer, id Hash, placed uint64) OrderKey {
	return keyIn(payer, Order{Payer: payer, Placed: placed}.seriesHash(), id)
}

// Payment starts one of some kind for the key, as a payment of 0 to its payer.
func (k OrderKey) Payment(kind, since uint64) Payment {
	return Payment{From: k.Payer, To: k.Payer, Nonce: 1<<51 + kind*numbers + k.Number, Expires: k.Series<<32 + since + orderLife}
}

// NamesOrder says whether Key, Kind and Since have a meaning.
func (p Payment) NamesOrder() bool { return p.Nonce>>51 == 1 }

func (p Payment) Key() OrderKey { return OrderKey{p.From, p.Expires >> 32 % Salts, p.Nonce % numbers} }
func (p Payment) Kind() uint64  { return p.Nonce / numbers % 4 }
func (p Payment) Since() uint64 { return max(p.Expiry(), orderLife) - orderLife }

// Outcome is what an entered payment makes of its order.
func (r Result) Outcome() string {
	switch {
	case r.Kind() == Stops:
		return OrderStopped
	case r.Kind() == Voids:
		return OrderVoided
	case r.Paid:
		return OrderPaid
	}
	return OrderFailed
}

// Decides is what an entry at a second makes of the order with this key and since. It is OrderOpen if it does not bear on it.
func (r Result) Decides(second uint64, key OrderKey, since uint64) string {
	switch own := r.Key(); {
	case own.Payer != key.Payer:
	case own.IsConversion() && r.Since() < since:
	case own == key && second >= since:
		return r.Outcome()
	case own.IsConversion():
		return OrderBarred
	case key.StoppedBy(own) && second >= since:
		return OrderStopped
	}
	return OrderOpen
}
