package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"harbor.example/kestrel/chain"
)

// An OldSpan is one that the floor has passed. A store keeps its body, so that a proof can reach further back than memory does.
//
//	for each subtree: its top (32), its first record (16) | the records (16 each)
type OldSpan struct {
	Before chain.Trail
	chain.Span
	Top chain.Hash
}

const subtreeEntry = len(chain.Hash{}) + chain.RecordSize

func (o *OldSpan) subtrees() int { return int((o.Count + subtreeRecords - 1) / subtreeRecords) }

// BodyBytes returns the length of its body.
func (o *OldSpan) BodyBytes() int64 {
	return int64(o.subtrees()*subtreeEntry) + int64(o.Count)*chain.RecordSize
}

// After returns the trail that the next span has before it.
func (o *OldSpan) After() chain.Trail { return o.Before.Add(o.Span, o.Top) }

// HasBody checks all of one against the span's top.
func (o *OldSpan) HasBody(body []byte) bool {
	if int64(len(body)) != o.BodyBytes() {
		return false
	}
	records := make([]chain.PackedRecord, o.Count)
	chain.DecodeRecords(records, body[o.subtrees()*subtreeEntry:])
	whole := PassedSpan{*o, newSpan(o.Span, records)}
	return whole.span.top() == o.Top && bytes.Equal(whole.AppendBody(nil), body)
}

// A PassedSpan is an OldSpan that is still in memory.
type PassedSpan struct {
	OldSpan
	span *span
}

// AppendBody adds that to buf.
func (p *PassedSpan) AppendBody(buf []byte) []byte {
	for i := range p.subtrees() {
		top := p.span.node(min(subtreeHeight, p.Height()), uint64(i))
		buf = chain.AppendRecords(append(buf, top[:]...), p.span.records[i*subtreeRecords])
	}
	return chain.AppendRecords(buf, p.span.records...)
}

// Passed returns the spans that the floor has passed since an earlier table of the same chain, if they end at or after a second.
// Some are missing if the two tables are so far apart that neither has them.
func (t *OrderTable) Passed(earlier *OrderTable, from uint64) (passed []PassedSpan) {
	next, end := earlier.belowFloor(), t.belowFloor()
	for _, table := range [...]*OrderTable{earlier, t} {
		if table == nil || next == end {
			continue
		}
		at := table.before.Records
		for i, s := range table.spans {
			// The earlier table's newest span may have grown since, so the later table's word comes first.
			if at >= next && at < end && s.Last >= from && (table == t || at < t.before.Records) {
				passed = append(passed, PassedSpan{OldSpan{table.trail(i), s.Span, s.top()}, s})
			}
			at += s.Count
		}
	}
	return passed
}

// Forgotten returns the trail of the spans that are no longer in memory.
func (t *OrderTable) Forgotten() chain.Trail {
	if t == nil {
		return chain.Trail{}
	}
	return t.before
}

// belowFloor counts the records that the floor has ever passed.
func (t *OrderTable) belowFloor() uint64 {
	if t == nil {
		return 0
	}
	return t.records - t.Len()
}

// ErrOldSpan means that a stored body is not that of its span.
var ErrOldSpan = errors.New("a span of old orders is damaged")

// OldSpans gives the stored span that ends at a trail, and its body. The error is ErrForgotten if there is none.
type OldSpans func(after chain.Trail) (*OldSpan, io.ReaderAt, error)

// ProveFurther is Prove, and goes on among old spans where memory ends.
func (t *OrderTable) ProveFurther(old OldSpans, account chain.AccountProof, annex chain.Annex, payer chain.Key, since uint64, ranges ...chain.OrderRange) (chain.OrderProof, error) {
	proof, err := t.Prove(account, annex, payer, since, ranges...)
	if !errors.Is(err, ErrForgotten) {
		return proof, err
	}
	table, room, err := t.proveFrom(0, account.Index(payer), annex, ranges)
	var older []chain.SpanProof
	for ; err == nil && table.Before.Records > 0 && table.Before.Last >= since; room += leavesPerOldSpan {
		var stored storedSpan
		var shown chain.SpanProof
		stored.OldSpan, stored.body, err = old(table.Before)
		if err == nil {
			shown, err = stored.prove(account.Index(payer), ranges, room+leavesPerOldSpan)
			older, table.Before, room = append(older, shown), stored.Before, room-len(shown.Shown)
		}
	}
	if err != nil {
		return chain.OrderProof{}, err
	}
	slices.Reverse(older)
	table.Spans = append(older, table.Spans...)
	return chain.OrderProof{Account: account, Table: table}, nil
}

// leavesPerOldSpan is what one order takes, with its key's conversion and its stamp. Wider ranges share maxProofLeaves.
const leavesPerOldSpan = 3

// A storedSpan reads only the subtrees that a proof touches. After an error it gives zeros.
type storedSpan struct {
	*OldSpan
	body io.ReaderAt
	err  error

	firsts []chain.PackedRecord
	upper  chain.MerkleTree
	read   map[int]*span
}

func (s *storedSpan) prove(account uint32, ranges []chain.OrderRange, room int) (chain.SpanProof, error) {
	index, tops := s.readAt(0, s.subtrees()*subtreeEntry), make([]chain.Hash, s.subtrees())
	s.firsts, s.read = make([]chain.PackedRecord, len(tops)), map[int]*span{}
	for i := range tops {
		entry := index[i*subtreeEntry:]
		tops[i], s.firsts[i] = chain.Hash(entry), chain.PackedRecord{High: binary.BigEndian.Uint64(entry[32:]), Low: binary.BigEndian.Uint64(entry[40:])}
	}
	s.upper = chain.NewMerkleTree(tops)
	proof, fits := proveSpan(s.Span, s, account, ranges, room)
	switch {
	case s.err != nil:
		return proof, s.err
	case !fits:
		return proof, ErrProofTooLarge
	case !proof.Shows(s.Top, account, ranges):
		return proof, ErrOldSpan
	}
	return proof, nil
}

func (s *storedSpan) readAt(offset int64, length int) []byte {
	buf := make([]byte, length)
	if _, err := s.body.ReadAt(buf, offset); err != nil && s.err == nil {
		s.err = fmt.Errorf("%w: %w", ErrOldSpan, err)
	}
	return buf
}

func (s *storedSpan) subtree(i int) *span {
	if s.read[i] == nil {
		records := make([]chain.PackedRecord, min(subtreeRecords, int(s.Count)-i*subtreeRecords))
		chain.DecodeRecords(records, s.readAt(int64(s.subtrees()*subtreeEntry+i*subtreeRecords*chain.RecordSize), len(records)*chain.RecordSize))
		s.read[i] = &span{Span: chain.Span{Count: uint64(len(records))}, records: records}
	}
	return s.read[i]
}

func (s *storedSpan) record(i int) chain.PackedRecord {
	if i%subtreeRecords == 0 {
		return s.firsts[i/subtreeRecords]
	}
	return s.subtree(i / subtreeRecords).records[i%subtreeRecords]
}

func (s *storedSpan) node(level int, index uint64) chain.Hash {
	if level >= subtreeHeight {
		return s.upper.Node(level-subtreeHeight, uint32(index))
	}
	if index<<level*chain.LeafRecords >= s.Count {
		return chain.Hash{}
	}
	perSubtree := uint64(1) << (subtreeHeight - level)
	return s.subtree(int(index/perSubtree)).node(level, index%perSubtree)
}
