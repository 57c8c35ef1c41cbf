package chain

import (
	"encoding/binary"
	"iter"
	"slices"
)

// MaxRoom is the most Room that one transaction takes. A batch may pass max_batch by its last.
const MaxRoom = 1200

// An Attachment is a signed transaction on its way to a batch. The Payment that has it is the transaction's handle: it
// looks like the order or the void that the transaction competes with, so a node routes both alike. A handle is never
// signed, sent or stored, since each node makes it again from the bytes. An Attachment never changes.
type Attachment struct {
	Bytes []byte
	ID    Hash
	// Since is the first second in which it may enter a batch.
	Since uint64
	// Room is as Payment.Room.
	Room int
	// Step tells apart the transactions of one order that may all enter.
	Step uint16
	// Parsed is for the ledger alone.
	Parsed any
}

// Room is how many plain payments take as much of a pool, a message or a batch as this one.
func (p *Payment) Room() int {
	if p.Attached == nil {
		return 1
	}
	return p.Attached.Room
}

// RoomOf adds up the Room of some payments.
func RoomOf(payments []Payment) (room int) {
	for i := range payments {
		room += payments[i].Room()
	}
	return room
}

// Attach adds a transaction's bytes to a batch's Attached.
func Attach(attached, transaction []byte) []byte {
	return append(binary.AppendUvarint(attached, uint64(len(transaction))), transaction...)
}

// CutAttached returns the first transaction of those that Attach has written, or nil if there is no whole one.
func CutAttached(attached []byte) (transaction, rest []byte) {
	length, size := binary.Uvarint(attached)
	// A length that is spelled longer than it need be would let anyone pad a batch.
	if size <= 0 || attached[size-1] == 0 || length > uint64(len(attached)-size) {
		return nil, attached
	}
	end := size + int(length)
	return attached[size:end:end], attached[end:]
}

// Transactions yields the bytes of each transaction, in the order of their entries.
func (b *Batch) Transactions() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for one, rest := CutAttached(b.Attached); one != nil && yield(one); {
			one, rest = CutAttached(rest)
		}
	}
}

// Size is the bytes of a batch's Content.
func (b *Batch) Size() int { return len(b.Body) + len(b.Attached) }

// Content returns all of a batch but its header: the body, and then what is attached.
func (b *Batch) Content() []byte {
	if len(b.Attached) == 0 {
		return b.Body
	}
	return slices.Concat(b.Body, b.Attached)
}

// BatchOf undoes Content. It checks nothing.
func BatchOf(header BatchHeader, content []byte) *Batch {
	b := &Batch{Header: header, Body: content}
	if end := int(header.Count) * EntrySize; end < len(content) {
		b.Body, b.Attached = content[:end:end], content[end:]
	}
	return b
}
