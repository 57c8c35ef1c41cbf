package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A Section is a part of a ledger that is known by its contents, so a file need not hold one that an
// earlier file has. It is a span of the table of orders, or else a chunk of the lasting records.
type Section struct {
	span  OutlineSpan
	chunk trie.Sum
}

// Bytes returns the length of its runs.
func (s Section) Bytes() int64 { return int64(s.span.Span.Count*chain.RecordSize + s.chunk.Bytes) }

// Sections returns those that follow the accounts, in order.
func (r Runs) Sections() (all []Section) {
	for _, span := range r.Orders.spans() {
		all = append(all, Section{span: span})
	}
	for _, chunk := range r.Lasting.Chunks() {
		all = append(all, Section{chunk: chunk})
	}
	return all
}

// InSection returns the one that a run past the accounts belongs to, its index, and its bytes before the run.
func (r Runs) InSection(i uint64) (_ Section, index int, offset int64) {
	if chunk, ok := r.chunk(i); ok {
		return Section{chunk: r.Lasting.Chunks()[chunk]}, len(r.Orders.spans()) + chunk, 0
	}
	at, _ := r.recordRun(i)
	return Section{span: r.Orders.Spans[at.span]}, at.span, int64(at.from) * chain.RecordSize
}

// chunkBytes makes a chunk no longer than a run of accounts, unless those are tiny.
func (r Runs) chunkBytes() uint64 { return r.Size * AccountBytes }

// chunk returns which of the chunks run i is, if it comes after all other runs.
func (r Runs) chunk(i uint64) (_ int, ok bool) {
	if r.Lasting == nil || i < r.AccountRuns() {
		return 0, false
	}
	first := r.firstChunk()
	return int(i - first), i >= first
}
