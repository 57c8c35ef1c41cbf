package chain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"harbor.example/kestrel/internal/base/manyhash"
)

// OrderLife is the time from an order payment's since to its expiry. It is part of the format: if it
// changed, the since of every signed payment would move, and one that has paid could pay again.
const OrderLife = 20 * time.Minute

const (
	orderLifeSeconds = uint64(OrderLife / time.Second)
	// seriesFlag is the top bit of the salt. Single orders lack it, so no stop can name them.
	seriesFlag = 1 << 20

	seriesTag, orderTag = "kestrel/series/v1", "kestrel/order/v1"
)

// An Order is a debt that the ledger pays at most once. Orders that differ in any field are different debts.
type Order struct {
	Payer Key
	// Series is empty for a single order. The orders of one series, such as a payroll's rows, share
	// its name and date, and one stop ends them all.
	Series string
	ID     string
	// Placed is the order's own date in Unix seconds, or 0 if it has none.
	Placed uint64
}

// An OrderKey is the short hash by which the ledger knows one of a payer's orders.
// Its Series is a payment's salt, and its Number the low bits of the nonce. Only stops have the number 0.
type OrderKey struct {
	Series uint32 `json:"series"`
	Number uint64 `json:"number"`
}

// ConversionKey is the key of the stop that converts an account.
var ConversionKey = OrderKey{}

// InSeries reports whether a stop can end the order.
func (k OrderKey) InSeries() bool { return k.Series&seriesFlag != 0 }

// Stop returns the key of the stop for an order that is InSeries.
func (k OrderKey) Stop() OrderKey { return OrderKey{Series: k.Series} }

// Compare orders keys by series, and then by number.
func (k OrderKey) Compare(other OrderKey) int {
	return cmp.Or(cmp.Compare(k.Series, other.Series), cmp.Compare(k.Number, other.Number))
}

// An orderHash is cut into the parts of a key, and a check that tells colliding voids and stops apart.
type orderHash Hash

func (h orderHash) series() uint32 { return binary.BigEndian.Uint32(h[:]) % seriesFlag }
func (h orderHash) number() uint64 { return max(binary.BigEndian.Uint64(h[8:])%(1<<numberBits), 1) }
func (h orderHash) check() uint64  { return binary.BigEndian.Uint64(h[16:]) }

func (o Order) seriesHash() orderHash {
	return orderHash(Digest(seriesTag, []Hash{Hash(o.Payer), sha256.Sum256([]byte(o.Series))}, o.Placed))
}

func (o Order) hashIn(series orderHash) orderHash { return series.with(sha256.Sum256([]byte(o.ID))) }

func (h orderHash) with(id Hash) orderHash {
	return orderHash(Digest(orderTag, []Hash{Hash(h), id}))
}

// SingleOrderKey returns the Key of an order in no series, given the SHA-256 of its ID.
func SingleOrderKey(payer Key, id Hash, placed uint64) OrderKey {
	hash := Order{Payer: payer, Placed: placed}.seriesHash().with(id)
	return OrderKey{hash.series(), hash.number()}
}

// SingleOrderKeys is SingleOrderKey for n orders, and several times as fast.
func SingleOrderKeys(n int, order func(i int) (payer Key, id *Hash, placed uint64)) []OrderKey {
	hashes, keys := make([]orderHash, n), make([]OrderKey, n)
	manyhash.Sum(hashes, []byte(seriesTag), 2*len(Hash{})+8, func(i int, rest []byte) {
		payer, _, placed := order(i)
		binary.BigEndian.AppendUint64(append(append(rest[:0], payer[:]...), noSeries[:]...), placed)
	})
	manyhash.Sum(hashes, []byte(orderTag), 2*len(Hash{}), func(i int, rest []byte) {
		_, id, _ := order(i)
		*(*orderHash)(rest), *(*Hash)(rest[len(Hash{}):]) = hashes[i], *id
	})
	for i, hash := range hashes {
		keys[i] = OrderKey{hash.series(), hash.number()}
	}
	return keys
}

var noSeries = sha256.Sum256(nil)

// Key returns the order's short hash.
func (o Order) Key() OrderKey {
	if o.Series == "" {
		return SingleOrderKey(o.Payer, sha256.Sum256([]byte(o.ID)), o.Placed)
	}
	series := o.seriesHash()
	return OrderKey{seriesFlag | series.series(), o.hashIn(series).number()}
}

// Pay returns the unsigned payment of the order. since is the signer's word that the ledger has no earlier
// outcome for it: either the order's date, or a time that an anchored proof gives, as OrderView.Renew does.
func (o Order) Pay(to Key, amount, reference, since uint64) Payment {
	p := OrderPayment(KindOrder, o.Payer, o.Key(), since)
	p.To, p.Amount, p.Reference = to, amount, reference
	return p
}

// Void returns the unsigned payment that cancels the order. since is as for Pay.
func (o Order) Void(since uint64) Payment {
	p := OrderPayment(KindVoid, o.Payer, o.Key(), since)
	p.Reference = o.hashIn(o.seriesHash()).check()
	return p
}

// Stop returns the unsigned payment that ends the order's whole series, whatever its ID. Any recent time
// will do for since. It is raised to the series' date, or the stop could enter before the orders that it ends.
func (o Order) Stop(since uint64) Payment {
	p := OrderPayment(KindStop, o.Payer, o.Key().Stop(), max(since, o.Placed))
	p.Reference = o.seriesHash().check()
	return p
}

// Conversion returns the unsigned stop that moves a key from nonces to orders. It enters only while the account's
// nonce is next, so it overtakes no payment that its signer knew of. It bars the orders dated up to since,
// which must be no earlier than the batch after which next was read. OrderView.Convert takes both from one proof.
func Conversion(payer Key, next, since uint64) Payment {
	p := OrderPayment(KindStop, payer, ConversionKey, since)
	p.Reference = next
	return p
}

// IsMemo reports that an earlier release's wallet made the payment only for its record. No balance covers it, so it failed, and cost no fee.
func (p *Payment) IsMemo() bool {
	return p.Kind() == KindOrder && p.To == p.From && p.Amount == math.MaxUint64
}

// OrderPayment returns an unsigned order, void or stop of nothing, to its own payer.
func OrderPayment(kind PaymentKind, payer Key, key OrderKey, since uint64) Payment {
	return Payment{
		From: payer, To: payer,
		Nonce:   orderNonces | uint64(kind-KindOrder)<<numberBits | key.Number,
		Expires: Salted(since+orderLifeSeconds, uint64(key.Series)),
	}
}

// OrderKey returns the key of a payment whose kind NamesOrder.
func (p *Payment) OrderKey() OrderKey {
	return OrderKey{uint32(p.Expires & saltMask >> 32), p.Nonce % (1 << numberBits)}
}

// Since is the first Unix second in which a payment whose kind NamesOrder may enter a batch.
func (p *Payment) Since() uint64 {
	if p.Attached != nil {
		return p.Attached.Since
	}
	return max(p.Expiry(), orderLifeSeconds) - orderLifeSeconds
}

// Converts reports whether the payment is a Conversion, and how many nonce payments come before it.
func (p *Payment) Converts() (next uint64, ok bool) {
	return p.Reference, p.Kind() == KindStop && p.OrderKey() == ConversionKey && p.Reference > 0 && p.Reference < anchorNonces
}

// EndsNoncesAt returns the nonce at which an order, void or stop would convert its key. That is 0 for all but a conversion.
func (p *Payment) EndsNoncesAt() uint64 {
	if next, converts := p.Converts(); converts {
		return next
	}
	return 0
}

// A Relation says what a payment is to an order.
type Relation string

// The ledger can't tell the last three apart, and lets only one of them enter.
const (
	Unrelated  Relation = "unrelated"
	StopsOrder Relation = "stops"
	PaysOrder  Relation = "pays"
	VoidsOrder Relation = "voids"
	// Conflicts is the same order with other terms, or another order with the same key.
	Conflicts Relation = "conflicts"
)

// Relate says what a payment is to the order, which is to be paid on the given terms.
func (o Order) Relate(p *Payment, to Key, amount, reference uint64) Relation {
	if p.From != o.Payer || !p.Kind().NamesOrder() {
		return Unrelated
	}
	switch since := max(p.Since(), o.Placed); {
	case o.Series != "" && p.signs(o.Stop(since)):
		return StopsOrder
	case p.OrderKey() != o.Key():
		return Unrelated
	case p.signs(o.Pay(to, amount, reference, since)):
		return PaysOrder
	case p.signs(o.Void(since)):
		return VoidsOrder
	}
	return Conflicts
}

func (p *Payment) signs(unsigned Payment) bool {
	unsigned.Signature = p.Signature
	return *p == unsigned
}
