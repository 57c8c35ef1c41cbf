package archive

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/rowfile"
	"harbor.example/kestrel/internal/payments/archive/places"
	"harbor.example/kestrel/internal/payments/history"
)

// A blockRow is numbered by its height.
type blockRow struct {
	Header chain.Header
	// Batches counts those that it added, and Time is its tip's.
	Batches uint64
	Time    chain.Time
	// Entry is the anchor's for the block at AnchoredAt, which is this one or soon after it in the same span.
	AnchoredAt chain.Height
	Entry      entryRow
}

// An entryRow is the rest of the anchor's entry for a block.
type entryRow struct {
	Index     uint64
	Prev      chain.Hash
	Time      chain.Time
	Signature chain.Signature
}

func (r *entryRow) of(block *chain.Header) anchor.Entry {
	return anchor.Entry{Index: r.Index, Prev: r.Prev, Time: r.Time, Proof: block, Signature: r.Signature}
}

// A batchRow is numbered by its seq.
type batchRow struct {
	Header chain.BatchHeader
	Fork   chain.Fork
	Height chain.Height
	// Payments and Tops are its first rows in those tables.
	Payments, Tops uint64
}

// A top is the Merkle node over a group of receipts. With the tops, a proof hashes one group and not the whole batch.
const (
	groupHeight   = 8
	groupPayments = 1 << groupHeight
)

func topsOf(payments uint32) int {
	if payments <= groupPayments {
		return 0
	}
	return int(payments+groupPayments-1) / groupPayments
}

func appendRow[Row any](rows []byte, row *Row) []byte {
	return must.Get(binary.Append(rows, binary.BigEndian, row))
}

func readRows[Row any](table *rowfile.Table, at uint64, count int) ([]Row, error) {
	data, err := table.Read(at, count)
	if err != nil {
		return nil, err
	}
	rows := make([]Row, count)
	must.Get(binary.Decode(data, binary.BigEndian, rows))
	return rows, nil
}

func readRow[Row any](table *rowfile.Table, at uint64) (row Row, err error) {
	rows, err := readRows[Row](table, at, 1)
	if err != nil {
		return row, err
	}
	return rows[0], nil
}

// A kind says what a key of the index stands for. Only a hash of the key is kept, so a reader checks what it finds.
type kind uint64

const (
	// These lead to a payment's place.
	byPayment kind = iota
	bySender
	byPayee
	// These lead to a seq and to a height.
	byBatch
	byBlock
	// This leads to the places of an order's payments, voids or stops.
	byOrder
)

func (k kind) key(name []byte) uint64 { return xxhash.Sum64(name) + uint64(k) }

// indexBits leaves room past the last payment of the largest batch, for the cursor that follows it.
const (
	indexBits = 21
	lastIndex = 1<<indexBits - 1
	// everyPlace is past all places.
	everyPlace = 1 << 63
)

func placeOf(seq uint64, index uint32) uint64 { return seq<<indexBits | uint64(min(index, lastIndex)) }

func blockSlot(header *chain.Header) places.Slot {
	hash := header.Hash()
	return places.Slot{Key: byBlock.key(hash[:]), Place: uint64(header.Height)}
}

func batchSlot(header *chain.BatchHeader) places.Slot {
	id := header.ID()
	return places.Slot{Key: byBatch.key(id[:]), Place: header.Seq}
}

// paymentSlots takes the place of the first payment.
func (a *Archive) paymentSlots(batch *chain.Batch, first uint64) []places.Slot {
	ids := batch.IDs(a.chainID)
	slots := make([]places.Slot, 0, 3*len(ids))
	var namer history.Namer
	for i := range ids {
		place, names := first+uint64(i), namer.Name(batch.Body[i*chain.EntrySize:])
		slots = append(slots, places.Slot{Key: byPayment.key(ids[i][:]), Place: place})
		if names.HasSender {
			slots = append(slots, places.Slot{Key: bySender.key(names.Sender[:]), Place: place})
		}
		if names.HasOrder {
			slots = append(slots, places.Slot{Key: byOrder.key(names.Order[:]), Place: place})
		}
		if names.HasPayee {
			slots = append(slots, places.Slot{Key: byPayee.key(names.Payee[:]), Place: place})
		}
	}
	return slots
}

// find also returns the holes of the index that it searched.
func (a *Archive) find(s places.Search) ([]uint64, holes, error) {
	a.searching.RLock()
	defer a.searching.RUnlock()
	c := a.contents.Load()
	found, err := places.Find(a.folder, c.Runs, s)
	return found, c.Unindexed, err
}
