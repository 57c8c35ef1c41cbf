// Package attached owns the stored form of a batch's transactions, from which one can be read alone:
//
//	where each group's transactions begin (4 each) | where the last ends (4) | the batch's Attached
//
// A group is eight entries. The form needs no checksum, since each transaction's lead has its hash.
package attached

import (
	"encoding/binary"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
)

const (
	groupEntries = 8
	// mostGroupBytes keeps damage from asking for much memory.
	mostGroupBytes = groupEntries * chain.MaxRoom * chain.PaymentSize
)

// ErrWrong means that the stored bytes are not those that a lead names.
var ErrWrong = errors.New("a transaction fails its hash")

func groupsOf(entries int) int { return (entries + groupEntries - 1) / groupEntries }

// Offset is where Attached begins in the form, for a batch of so many entries. The four bytes before it are its length.
func Offset(entries int) int { return 4 * (groupsOf(entries) + 1) }

// Append adds the form of a batch that has transactions.
func Append(buf []byte, batch *chain.Batch) []byte {
	return append(AppendOffsets(buf, batch), batch.Attached...)
}

// AppendOffsets adds all of the form but the batch's Attached.
func AppendOffsets(buf []byte, batch *chain.Batch) []byte {
	first, rest := len(buf), batch.Attached
	buf = slices.Grow(buf, Offset(batch.Len()))
	markThrough := func(group int) {
		for len(buf) <= first+4*group {
			buf = binary.BigEndian.AppendUint32(buf, uint32(len(batch.Attached)-len(rest)))
		}
	}
	for i := range batch.Leads() {
		markThrough(i / groupEntries)
		_, rest = chain.CutAttached(rest)
	}
	markThrough(groupsOf(batch.Len()))
	return buf
}

// A Reader returns some bytes of a form.
type Reader func(offset, size int) ([]byte, error)

// Find returns the transaction of the lead at an index, in a batch of so many entries.
func (read Reader) Find(lead *chain.Payment, index, entries int) ([]byte, error) {
	bounds, err := read(4*(index/groupEntries), 8)
	if err != nil {
		return nil, err
	}
	start, end := int(binary.BigEndian.Uint32(bounds)), int(binary.BigEndian.Uint32(bounds[4:]))
	if end <= start || end-start > mostGroupBytes {
		return nil, ErrWrong
	}
	var group chain.Batch
	group.Attached, err = read(Offset(entries)+start, end-start)
	if err != nil {
		return nil, err
	}
	for transaction := range group.Transactions() {
		if lead.Commits(transaction) {
			return transaction, nil
		}
	}
	return nil, ErrWrong
}

// All returns the Attached of a batch of so many entries, unchecked.
func (read Reader) All(entries int) ([]byte, error) {
	length, err := read(Offset(entries)-4, 4)
	if err != nil {
		return nil, err
	}
	return read(Offset(entries), int(binary.BigEndian.Uint32(length)))
}
