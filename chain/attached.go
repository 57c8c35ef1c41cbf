package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/manyhash"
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
	Cost  Cost
	// Fees is how many times the fee of a payment it takes from its payer's balance.
	Fees uint16
	// Revokes says that the payer's controller signed it, and that it only takes rights away: it ends grants, or replaces that controller.
	Revokes bool
	// Backer is the account of the sponsor or the grant that pays its fee, or nil if its payer's balance alone does.
	Backer *Key
	// Part is 0 unless its order has several steps. It then tells them apart, from those with other terms too.
	Part uint32
	// Parsed is for the ledger alone.
	Parsed any
}

// Room is how many plain payments take as much of a pool, a message or a batch as this one.
func (p *Payment) Room() int {
	if p.Attached == nil {
		return 1
	}
	return p.Attached.Cost.Room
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

// AttachedSize is how many bytes Attach adds.
func AttachedSize(transaction []byte) int {
	return (bits.Len(uint(len(transaction))|1)+6)/7 + len(transaction)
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

// IsLead reports that an entry is a transaction's first. It has the transaction's ID, and commits to its bytes.
func (p *Payment) IsLead() bool {
	kind, _ := p.Spare()
	return kind == SpareLead
}

// Commits reports that a lead is that of these bytes.
func (p *Payment) Commits(transaction []byte) bool {
	return sha256.Sum256(transaction) == Hash(p.Signature[:])
}

// Leads yields the index of each lead.
func (b *Batch) Leads() iter.Seq[int] {
	return func(yield func(int) bool) {
		var p Payment
		for i := range b.Len() {
			p.Nonce = b.Nonce(i)
			if p.IsLead() && !yield(i) {
				return
			}
		}
	}
}

// VerifyContent returns ErrWrongBody unless a batch has the body that its header names, and just the transactions that the body names.
func (b *Batch) VerifyContent() (err error) {
	var sum Hash
	cores.Beside(len(b.Attached) >= leastBesideBytes, func() { sum = sha256.Sum256(b.Body) }, func() { err = b.verifyAttached() })
	if sum != b.Header.BodyHash {
		return ErrWrongBody
	}
	return err
}

// leastBesideBytes take long enough to hash to repay waking a core.
const leastBesideBytes = 1 << 20

func (b *Batch) verifyAttached() error {
	var transactions [64][]byte
	var sums [len(transactions)]Hash
	rest := b.Attached
	for leads := range slices.Chunk(slices.Collect(b.Leads()), len(transactions)) {
		for n := range leads {
			transactions[n], rest = CutAttached(rest)
		}
		manyhash.SumEach(sums[:len(leads)], nil, func(n int) []byte { return transactions[n] })
		for n, i := range leads {
			if transactions[n] == nil || sums[n] != Hash(b.Body[i*EntrySize+signedSize:]) {
				return fmt.Errorf("%w: the transaction of entry %d is missing or another", ErrWrongBody, i)
			}
		}
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow its last transaction", ErrWrongBody, len(rest))
	}
	return nil
}

// MostContent is the largest Size of a batch whose payments take so much Room.
func MostContent(room int) int { return room * (EntrySize + PaymentSize) }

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
