package trie

import (
	"bytes"
	"errors"
	"slices"
)

// PageBytes is about how many records a Page has, unless it is the last.
const PageBytes = 1 << 20

// A Page is parts of a trie that lie side by side. So it shows all the records from its first to its last, however many others there are.
type Page []Proof

// Page returns one that begins at a key or before it. It ends at another key or beyond, if that is within PageBytes.
func (t *Trie) Page(from, to Key) (page Page) {
	if t == nil {
		return nil
	}
	start, _ := t.leafAt(from)
	_, end := t.leafAt(to)
	end = min(end+1, start+PageBytes)
	var visit func(part *Trie, offset uint64, path []Fork)
	visit = func(part *Trie, offset uint64, path []Fork) {
		switch beyond := offset + part.sum.Bytes; {
		case beyond <= start || offset >= end:
		case !part.isFork() || (offset >= start && beyond <= end):
			page = append(page, Proof{slices.Clone(part.first[:]), part.Append(nil), slices.Clone(path)})
		default:
			left, right := part.sides[0], part.sides[1]
			visit(left, offset, append(path, Fork{part.bit, right.sum}))
			visit(right, offset+left.sum.Bytes, append(path, Fork{part.bit, left.sum}))
		}
	}
	visit(t, 0, nil)
	return page
}

// leafAt returns the offsets of the last leaf that begins at a key or before it, or else of the first.
func (t *Trie) leafAt(key Key) (start, end uint64) {
	for t.isFork() {
		if t.sides[1].first.Compare(key) <= 0 {
			start, t = start+t.sides[0].sum.Bytes, t.sides[1]
		} else {
			t = t.sides[0]
		}
	}
	return start, start + t.sum.Bytes
}

// A Span has all the records whose keys are from First to Last.
type Span struct {
	First, Last Key
	Records     []Record
}

// Verify returns what the page shows of the trie with a sum. The lengths in each part's path give its place.
func (p Page) Verify(whole Sum) (*Span, error) {
	span, start, end := &Span{Last: Key(bytes.Repeat([]byte{0xff}, KeySize))}, uint64(0), uint64(0)
	for i := range p {
		part, err := p[i].Verify(whole)
		if err != nil {
			return nil, err
		} else if i == 0 {
			start, end = p[i].offset(), p[i].offset()
		} else if p[i].offset() != end {
			return nil, errors.New("a page of records leaves some out")
		}
		span.Records, end = slices.AppendSeq(span.Records, part.Under(nil)), end+part.Sum().Bytes
	}
	if len(span.Records) == 0 && whole.Bytes > 0 {
		return nil, errors.New("a page has no records")
	}
	if start > 0 {
		span.First = span.Records[0].Key
	}
	if end < whole.Bytes {
		span.Last = span.Records[len(span.Records)-1].Key
	}
	return span, nil
}

// offset returns the length of the records that come before the proof's.
func (p *Proof) offset() (before uint64) {
	var key Key
	copy(key[:], p.Prefix)
	for _, fork := range p.Path {
		before += uint64(key.bit(int(fork.Bit))) * fork.Other.Bytes
	}
	return before
}
