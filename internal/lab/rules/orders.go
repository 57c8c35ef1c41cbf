package rules

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// The kinds of an order payment, in the order of their two bits.
const (
	Pay = iota
	Void
	Stop
)

const (
	converted  = 1 << 52
	usedNonces = 1 << 51
)

// An OrderID is how the ledger knows an order.
type OrderID struct {
	Payer          chain.Key
	Series, Number uint64
}

// An Order is what a payment says of its order.
type Order struct {
	OrderID
	Kind, Since uint64
}

// InSeries reports whether a stop can end the order.
func (id OrderID) InSeries() bool { return id.Series >= 1<<20 }

// MustConvert reports whether an account has made nonce payments, and no conversion yet.
func MustConvert(sender chain.Account) bool { return sender.Nonce > 0 && sender.Nonce < converted }

// BarsPlain reports whether an account has had a lasting order, and so makes no plain payment again.
func BarsPlain(sender chain.Account) bool { return sender.Nonce&noPlain != 0 }

// ReadOrder decodes a payment, unless it names no order.
func ReadOrder(p *chain.Payment) (Order, bool) {
	id := OrderID{p.From, p.Expires >> 32 % (1 << 21), p.Nonce % (1 << 49)}
	return Order{id, p.Nonce >> 49 % 4, max(p.Expires%(1<<32), 1200) - 1200}, p.Nonce>>51 == 1
}

// A Record is an order payment that has entered a batch.
type Record struct {
	Order
	Second uint64
	Paid   bool
}

// A Span is the records of some consecutive batches.
type Span struct {
	Start, Last uint64
	Records     []Record
}

// Orders follows a chain's table of orders. It forgets nothing itself.
type Orders struct {
	size int
	// Spans has all that there ever were. The ledger has let go of the first Forgotten.
	Spans     []Span
	Forgotten int
	Floor     uint64

	batch []Record
	// latest has the newest second for each order, or a conversion's since.
	latest map[OrderID]uint64
}

// NewOrders starts with the order_table of a genesis.
func NewOrders(size int) *Orders {
	return &Orders{size: cmp.Or(size, 1<<24), latest: map[OrderID]uint64{}}
}

// Resize takes the order_table of a change of rules. The next batch with orders goes by it.
func (o *Orders) Resize(size int) { o.size = size }

// Clone returns a copy that goes its own way, between two batches.
func (o *Orders) Clone() *Orders {
	clone := *o
	clone.Spans, clone.latest = slices.Clone(o.Spans), maps.Clone(o.latest)
	if last := len(clone.Spans) - 1; last >= 0 {
		clone.Spans[last].Records = slices.Clip(clone.Spans[last].Records)
	}
	return &clone
}

// Refusal says why a payment of any kind may not enter a batch at second, or nothing if it may.
func (o *Orders) Refusal(sender chain.Account, p *chain.Payment, second uint64) string {
	expiry := p.Expires>>53<<53 + p.Expires%(1<<32) // without the salt
	order, isOrder := ReadOrder(p)
	switch {
	case expiry < second || expiry > second+61*60:
		return "it is expired, or expires too late"
	case BarsPlain(sender):
		return "its sender pays only by transactions"
	case isOrder:
		return o.orderRefusal(sender, p, order, second)
	case p.Nonce >= 1<<50 || p.Nonce != sender.Nonce:
		return "its nonce is not the next"
	}
	return ""
}

func (o *Orders) orderRefusal(sender chain.Account, p *chain.Payment, order Order, second uint64) string {
	conversion, inSeries := OrderID{Payer: p.From}, order.InSeries()
	switch {
	case order.Kind > Stop || (order.Kind == Stop) != (order.Number == 0) || (order.Kind != Pay && (p.To != p.From || p.Amount != 0)):
		return "it is malformed"
	case order.Since <= o.Floor || order.Since > second:
		return "its since is not between the floor and the batch"
	case order.OrderID == conversion && (p.Reference == 0 || p.Reference != sender.Nonce || sender.Nonce >= converted):
		return "it converts at another nonce than the next"
	case order.OrderID == conversion:
		return ""
	case order.Kind == Stop && !inSeries:
		return "it stops no series"
	case MustConvert(sender):
		return "its key has not converted"
	case o.latest[order.OrderID] >= order.Since:
		return "its order has entered"
	case inSeries && o.latest[OrderID{p.From, order.Series, 0}] >= order.Since:
		return "its series is stopped"
	case o.latest[conversion] >= order.Since:
		return "it is dated before its key's conversion"
	}
	return ""
}

// Enter notes a payment of any kind that has entered the batch at second.
func (o *Orders) Enter(p *chain.Payment, second uint64, paid bool) {
	order, isOrder := ReadOrder(p)
	if !isOrder {
		return
	}
	if o.Keep(Record{order, second, paid}); order.OrderID == (OrderID{Payer: p.From}) {
		o.latest[order.OrderID] = order.Since
	}
}

// Keep adds a record to the batch's. With the three methods that follow, it is a World's table.
func (o *Orders) Keep(r Record) { o.batch, o.latest[r.OrderID] = append(o.batch, r), r.Second }

// Lapsed is as in a World.
func (o *Orders) Lapsed(payer chain.Key, since uint64) bool {
	return since <= max(o.Floor, o.latest[OrderID{Payer: payer}])
}

// Entered is as in a World.
func (o *Orders) Entered(order OrderID, since uint64) bool { return o.latest[order] >= since }

// Stamped is as in a World.
func (o *Orders) Stamped(undated OrderID, since uint64) bool {
	return o.latest[undated] > o.Floor && o.latest[undated]+86400 > since
}

// EndBatch adds the batch's orders to the table, and raises the floor.
func (o *Orders) EndBatch() {
	if len(o.batch) == 0 {
		return
	}
	second := o.batch[0].Second
	if n := len(o.Spans); n == 0 || len(o.Spans[n-1].Records) >= o.size/256 || second >= o.Spans[n-1].Start+3600 {
		o.Spans = append(o.Spans, Span{Start: second})
	}
	newest := &o.Spans[len(o.Spans)-1]
	newest.Last, newest.Records, o.batch = second, append(newest.Records, o.batch...), nil
	for o.Forgotten < len(o.Spans)-1 && (o.kept() > o.size || second > o.Spans[o.Forgotten].Last+86400) {
		o.Floor, o.Forgotten = o.Spans[o.Forgotten].Last, o.Forgotten+1
	}
}

func (o *Orders) kept() (count int) {
	for _, span := range o.Spans[o.Forgotten:] {
		count += len(span.Records)
	}
	return count
}

// count adds an order payment to its sender's nonce.
func count(sender *chain.Account) {
	switch {
	case sender.Nonce == 0:
		sender.Nonce = converted
	case sender.Nonce < converted:
		sender.Nonce += converted + usedNonces
	}
	sender.Nonce = sender.Nonce&^noPast + 1
}
