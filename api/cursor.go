package api

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"harbor.example/kestrel/chain"
)

// A Cursor is a payment's place in the ledger's order. It names the batch, so it means
// the same on every node, and a reset that replaces the batch can't go unnoticed.
type Cursor struct {
	Seq   uint64
	Index uint32
	// Batch is the start of the batch's ID.
	Batch uint64
}

// StartCursor asks a node for a list from the chain's first block. With no cursor, a list starts at the node's own first.
const StartCursor = "start"

const cursorFormat = "%d-%d-%016x"

// CursorAt returns the place of a payment in a batch.
func CursorAt(batch chain.BatchRef, index uint32) Cursor {
	return Cursor{batch.Seq, index, binary.BigEndian.Uint64(batch.ID[:])}
}

// EndOf returns the place after all of a batch's payments.
func EndOf(batch chain.BatchRef) Cursor { return CursorAt(batch, math.MaxUint32) }

// Passed returns the number of the last batch that lies wholly before the cursor.
func (c Cursor) Passed() uint64 {
	if c.Index == math.MaxUint32 {
		return c.Seq
	}
	return max(c.Seq, 1) - 1
}

// ParseCursor accepts only what String writes.
func ParseCursor(text string) (c Cursor, ok bool) {
	_, err := fmt.Sscanf(text, cursorFormat, &c.Seq, &c.Index, &c.Batch)
	return c, err == nil && c.String() == text
}

func (c Cursor) String() string { return fmt.Sprintf(cursorFormat, c.Seq, c.Index, c.Batch) }

// Compare orders places, oldest first.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Seq, other.Seq), cmp.Compare(c.Index, other.Index))
}

// MarshalText writes what String does.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is ParseCursor.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	var ok bool
	if *c, ok = ParseCursor(string(text)); !ok {
		return fmt.Errorf("%.60q is not a cursor that a node gave out", text)
	}
	return nil
}

// FirstIn returns the index of a batch's first entry that follows the cursor, if the batch is not Passed.
func (c Cursor) FirstIn(header *chain.BatchHeader) int {
	if c.Seq != header.Seq {
		return 0
	}
	return min(int(c.Index)+1, int(header.Count))
}
