package chain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"

	"harbor.example/kestrel/internal/base/manyhash"
)

// An Outcome is what became of an order.
type Outcome uint8

// A record holds one of the first four. Of the rest, only a view speaks.
const (
	OrderPaid Outcome = iota
	OrderFailed
	OrderVoided
	OrderStopped
	// OrderBarred means that the order is dated no later than its key's conversion, so a nonce payment may have paid it.
	OrderBarred
	OrderOpen
)

var outcomeNames = []string{"paid", "failed", "voided", "stopped", "barred", "open"}

func (o Outcome) String() string { return outcomeNames[o] }

// MarshalText writes the outcome's name.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads an outcome's name.
func (o *Outcome) UnmarshalText(text []byte) error {
	i := slices.Index(outcomeNames, string(text))
	if i < 0 {
		return fmt.Errorf("%.40q is no outcome of an order", text)
	}
	*o = Outcome(i)
	return nil
}

// An OrderRecord is what the ledger remembers of a payment whose kind NamesOrder.
type OrderRecord struct {
	Key OrderKey `json:"key"`
	// Second is that of the payment's batch, and Since is its own.
	Second  uint64  `json:"second"`
	Since   uint64  `json:"since"`
	Outcome Outcome `json:"outcome"`
}

// Meets reports whether the record counts against a payment with the given since, if their keys are related.
// A conversion goes by its own since, so that it bars no more if a reset makes it enter again later.
func (r OrderRecord) Meets(since uint64) bool {
	if r.Key == ConversionKey {
		return r.Since >= since
	}
	return r.Second >= since
}

// A PackedRecord is an OrderRecord and its payer as one number, so that sorting brings a payer's
// records together, and within them a series. From the top, its bits are:
//
//	the account's index (32) | series (21) | number (49) | second less the span's start (13) | second less since (11) | outcome (2)
type PackedRecord struct{ High, Low uint64 }

const (
	// RecordSize is the length of a record's binary form.
	RecordSize = 16
	// LeafRecords is the number of records under each leaf of a span's tree but the last.
	LeafRecords = 16

	recordsTag  = "kestrel/records/v1"
	outcomeBits = 2
	delayBits   = 11
	detailBits  = 13 + delayBits + outcomeBits
)

// PackKey returns the least record that an account can have for a key.
func PackKey(account uint32, key OrderKey) PackedRecord {
	const lowBits = 64 - detailBits
	return PackedRecord{uint64(account)<<32 | uint64(key.Series)<<(numberBits-lowBits) | key.Number>>lowBits, key.Number << detailBits}
}

// With adds the details to a packed key.
func (r PackedRecord) With(afterStart, afterSince uint64, outcome Outcome) PackedRecord {
	return PackedRecord{r.High, r.Low | (afterStart<<delayBits|afterSince)<<outcomeBits | uint64(outcome)}
}

// Bare takes the details off again.
func (r PackedRecord) Bare() PackedRecord {
	return PackedRecord{r.High, r.Low >> detailBits << detailBits}
}

// Outcome returns the record's.
func (r PackedRecord) Outcome() Outcome { return Outcome(r.Low % (1 << outcomeBits)) }

// Unpack reads a record of the span that has the given start.
func (r PackedRecord) Unpack(start uint64) OrderRecord {
	const lowBits = 64 - detailBits
	second := start + r.Low%(1<<detailBits)>>(delayBits+outcomeBits)
	return OrderRecord{
		Key:    OrderKey{uint32(r.High) >> (numberBits - lowBits), (r.High<<lowBits | r.Low>>detailBits) % (1 << numberBits)},
		Second: second, Since: second - r.Low>>outcomeBits%(1<<delayBits), Outcome: r.Outcome(),
	}
}

// Less orders records as numbers.
func (r PackedRecord) Less(other PackedRecord) bool {
	_, borrow := bits.Sub64(r.Low, other.Low, 0)
	_, borrow = bits.Sub64(r.High, other.High, borrow)
	return borrow != 0
}

// Compare orders records as numbers.
func (r PackedRecord) Compare(other PackedRecord) int {
	return cmp.Or(cmp.Compare(r.High, other.High), cmp.Compare(r.Low, other.Low))
}

// AppendRecords adds the binary form of records to buf.
func AppendRecords(buf []byte, records ...PackedRecord) []byte {
	for _, r := range records {
		buf = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, r.High), r.Low)
	}
	return buf
}

// DecodeRecords fills records in from their binary form.
func DecodeRecords(records []PackedRecord, buf []byte) {
	for i := range records {
		records[i] = PackedRecord{binary.BigEndian.Uint64(buf[i*RecordSize:]), binary.BigEndian.Uint64(buf[i*RecordSize+8:])}
	}
}

// MarshalText writes hex.
func (r PackedRecord) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, AppendRecords(nil, r)), nil
}

// UnmarshalText reads hex.
func (r *PackedRecord) UnmarshalText(text []byte) error {
	var buf [RecordSize]byte
	var one [1]PackedRecord
	err := parseHex(buf[:], text)
	DecodeRecords(one[:], buf[:])
	*r = one[0]
	return err
}

// HashRecords returns the hashes of the leaves that hold the records.
func HashRecords(records []PackedRecord) []Hash {
	full := len(records) / LeafRecords
	leaves := make([]Hash, full, full+1)
	manyhash.Sum(leaves, []byte(recordsTag), LeafRecords*RecordSize, func(i int, buf []byte) {
		AppendRecords(buf[:0], records[i*LeafRecords:][:LeafRecords]...)
	})
	if rest := records[full*LeafRecords:]; len(rest) > 0 {
		leaves = append(leaves, sha256.Sum256(AppendRecords([]byte(recordsTag), rest...)))
	}
	return leaves
}

// A Span describes the records of some consecutive batches, which are sorted under one Merkle tree.
type Span struct {
	Count uint64 `json:"count"`
	// Start and Last are the seconds of its first and last batch.
	Start uint64 `json:"start"`
	Last  uint64 `json:"last"`
}

// Leaves returns the width of the span's tree.
func (s Span) Leaves() uint64 { return (s.Count + LeafRecords - 1) / LeafRecords }

// Height returns the number of levels above the leaves.
func (s Span) Height() int { return bits.Len64(s.Leaves() - 1) }

// A Trail sums up all of a chain's spans up to one. The zero value comes before the first.
type Trail struct {
	Hash Hash `json:"hash"`
	// Records counts those in all the spans, and Last is the newest span's.
	Records uint64 `json:"records"`
	Last    uint64 `json:"last"`
}

// Add returns the trail after one more span, whose tree has the given top.
func (t Trail) Add(span Span, top Hash) Trail {
	return Trail{
		Hash:    Digest("kestrel/span/v1", []Hash{t.Hash, top}, t.Records, t.Last, span.Count, span.Start, span.Last),
		Records: t.Records + span.Count, Last: span.Last,
	}
}

// OrdersRoot commits to a table that keeps the newest spans of a trail. Its floor is the Last of the span before those.
func OrdersRoot(trail Trail, floor, keptSpans uint64) Hash {
	return Digest("kestrel/orders/v1", []Hash{trail.Hash}, trail.Records, trail.Last, floor, keptSpans)
}

// An Annex is what a ledger holds besides accounts. Unless it is all zero, its hash is the right sibling
// of the accounts' tree. A verifier that knows nothing of it sees only one more step in a path.
type Annex struct {
	Orders   Hash `json:"orders,omitzero"`
	Rules    Hash `json:"rules,omitzero"`
	Deposits Hash `json:"deposits,omitzero"`
}

// Hash returns the annex's node.
func (a Annex) Hash() Hash { return Digest("kestrel/annex/v1", []Hash{a.Orders, a.Rules, a.Deposits}) }

// Above returns the top of a ledger's tree, given that of its accounts.
func (a Annex) Above(accounts Hash) Hash {
	if a == (Annex{}) {
		return accounts
	}
	return MerkleParent(accounts, a.Hash())
}
