package api

import (
	"encoding/binary"
	"fmt"

	"harbor.example/kestrel/chain"
)

// A Listing answers GET /v1/batches/{id}/listing: the ID of the batch before, and then a Line for each payment, in order.
type Listing []byte

// A Line is a payment's reference, the first 15 bytes of its ID, and then 1 if it paid or 0.
type Line [lineSize]byte

const (
	listingHead = len(chain.Hash{})
	lineSize    = 24
	lineID      = 8
	lineResult  = lineSize - 1
)

// NewLine returns the line of a payment.
func NewLine(reference uint64, id *chain.Hash, paid bool) (line Line) {
	binary.BigEndian.PutUint64(line[:], reference)
	copy(line[lineID:lineResult], id[:])
	if paid {
		line[lineResult] = 1
	}
	return line
}

// Reference returns the payment's reference. Anyone may use the same, so compare ShortID too.
func (l *Line) Reference() uint64 { return binary.BigEndian.Uint64(l[:]) }

// ShortID returns the start of the payment's ID.
func (l *Line) ShortID() []byte { return l[lineID:lineResult] }

// Paid reports whether the payment moved money.
func (l *Line) Paid() bool { return l[lineResult] == 1 }

// NewListing returns a listing with no lines yet, and room for some.
func NewListing(parent chain.Hash, room int) Listing {
	return append(make(Listing, 0, listingHead+room*lineSize), parent[:]...)
}

// ParseListing checks that data has the length of a listing.
func ParseListing(data []byte) (Listing, error) {
	if len(data) < listingHead || (len(data)-listingHead)%lineSize != 0 {
		return nil, fmt.Errorf("%d bytes are not a batch's ID and a whole number of %d-byte lines", len(data), lineSize)
	}
	return data, nil
}

// Parent returns the ID of the batch before.
func (l Listing) Parent() chain.Hash { return chain.Hash(l) }

// Len counts the lines.
func (l Listing) Len() int { return (len(l) - listingHead) / lineSize }

// Line returns line i, without copying it.
func (l Listing) Line(i int) *Line { return (*Line)(l[listingHead+i*lineSize:]) }

// Append adds a line.
func (l Listing) Append(line Line) Listing { return append(l, line[:]...) }

// Between returns the lines whose references lie from one to another, both included.
func (l Listing) Between(from, to uint64) Listing {
	wanted := func(i int) bool { return l.Line(i).Reference()-from <= to-from }
	count := 0
	for i := range l.Len() {
		if wanted(i) {
			count++
		}
	}
	if count == l.Len() {
		return l
	}
	kept := NewListing(l.Parent(), count)
	for i := range l.Len() {
		if wanted(i) {
			kept = kept.Append(*l.Line(i))
		}
	}
	return kept
}
