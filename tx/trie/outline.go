package trie

import (
	"encoding/binary"
	"errors"

	"harbor.example/kestrel/chain"
)

// An Outline cuts a trie into chunks that can each be checked alone, for snapshots. A chunk is a whole part that is
// within a size while its fork is not. Edits leave most chunks as they were. The nil Outline is the empty trie's.
type Outline struct {
	// form has the forks and chunks from the top down, left first: a fork's bit, or chunkMark and a chunk's sum.
	form   []byte
	sum    Sum
	chunks []Sum
	// starts has the length of the chunks before each.
	starts []uint64
	// These two are all that Check needs.
	largestChunk, leastFork uint64
}

const (
	chunkMark = 0xff
	chunkForm = 1 + len(chain.Hash{}) + 8
)

// chunkBytes is never less than a leaf, which can't be cut.
func chunkBytes(size uint64) uint64 { return max(size, maxRecord) }

// Cut returns the outline for chunks of up to a size, and those chunks.
func (t *Trie) Cut(size uint64) (_ *Outline, chunks []*Trie) {
	if t == nil {
		return nil, nil
	}
	o := &Outline{}
	var visit func(t *Trie)
	visit = func(t *Trie) {
		if t.sum.Bytes > chunkBytes(size) {
			o.form = append(o.form, t.bit)
			visit(t.sides[0])
			visit(t.sides[1])
		} else {
			o.form, chunks = binary.BigEndian.AppendUint64(append(append(o.form, chunkMark), t.sum.Hash[:]...), t.sum.Bytes), append(chunks, t)
		}
	}
	visit(t)
	_ = o.UnmarshalBinary(o.form) // it was just written
	return o, chunks
}

// At returns the chunk of a cut for some size that has the byte at an offset.
func (t *Trie) At(offset, size uint64) *Trie {
	for t.sum.Bytes > chunkBytes(size) {
		if left := t.sides[0]; offset < left.sum.Bytes {
			t = left
		} else {
			t, offset = t.sides[1], offset-left.sum.Bytes
		}
	}
	return t
}

// MarshalBinary returns bytes that the caller must not change.
func (o *Outline) MarshalBinary() ([]byte, error) { return o.form, nil }

// UnmarshalBinary works out the sum. Whoever trusts that may trust all else that passes Check.
func (o *Outline) UnmarshalBinary(form []byte) error {
	*o = Outline{form: append([]byte(nil), form...), leastFork: 1<<64 - 1}
	var start uint64
	sum, rest, ok := fold(form, -1, func(chunk Sum) Sum {
		o.chunks, o.starts, o.largestChunk = append(o.chunks, chunk), append(o.starts, start), max(o.largestChunk, chunk.Bytes)
		start += chunk.Bytes
		return chunk
	}, func(bit int, left, right Sum) Sum {
		o.leastFork = min(o.leastFork, left.Bytes+right.Bytes)
		return forkSum(bit, left, right)
	})
	if !ok || len(rest) > 0 {
		return errors.New("the trie's outline is malformed")
	}
	o.sum = sum
	return nil
}

// fold reads one part of a form, which lies under a fork at the bit above.
func fold[T any](form []byte, above int, chunk func(Sum) T, fork func(bit int, left, right T) T) (part T, rest []byte, ok bool) {
	if len(form) < chunkForm {
		return part, nil, false
	}
	bit := int(form[0])
	if bit == chunkMark {
		sum := Sum{chain.Hash(form[1:]), binary.BigEndian.Uint64(form[chunkForm-8:])}
		return chunk(sum), form[chunkForm:], sum.Bytes > 0
	}
	if bit <= above || bit >= 8*KeySize {
		return part, nil, false
	}
	left, rest, leftOK := fold(form[1:], bit, chunk, fork)
	right, rest, rightOK := fold(rest, bit, chunk, fork)
	return fork(bit, left, right), rest, leftOK && rightOK
}

// Check refuses an outline that Cut would not return for a size. So each trie has only one.
func (o *Outline) Check(size uint64) error {
	if o != nil && (len(o.chunks) == 0 || o.largestChunk > chunkBytes(size) || o.leastFork <= chunkBytes(size)) {
		return errors.New("the trie's outline is cut at other places")
	}
	return nil
}

// Sum returns the whole trie's.
func (o *Outline) Sum() Sum {
	if o == nil {
		return Sum{}
	}
	return o.sum
}

// Chunks returns their sums, in order.
func (o *Outline) Chunks() []Sum {
	if o == nil {
		return nil
	}
	return o.chunks
}

// Start returns the length of the chunks before one, which may be the one past the last.
func (o *Outline) Start(chunk int) uint64 {
	if chunk == len(o.Chunks()) {
		return o.Sum().Bytes
	}
	return o.starts[chunk]
}

// Join returns the trie that has some chunks. It is the outline's only if they are, which its Sum shows.
func (o *Outline) Join(chunks []*Trie) *Trie {
	if o == nil {
		return nil
	}
	whole, _, _ := fold(o.form, -1, func(Sum) (next *Trie) {
		next, chunks = chunks[0], chunks[1:]
		return next
	}, join)
	return whole
}
