package ledger

import (
	"fmt"
	"math/bits"

	"harbor.example/kestrel/chain"
)

// No table comes near these. They keep a false outline from asking for much memory.
const (
	maxSpans       = 1 << 14
	maxSpanRecords = 1 << 24
)

// An Outline is a table of orders without its records, which is enough to check each run of those alone.
type Outline struct {
	Before chain.Trail   `json:"before"`
	Spans  []OutlineSpan `json:"spans"`
}

// An OutlineSpan is a span and the top of its tree.
type OutlineSpan struct {
	Span chain.Span `json:"span"`
	Top  chain.Hash `json:"top"`
}

func (t *OrderTable) outline() *Outline {
	if t == nil {
		return nil
	}
	o := &Outline{Before: t.trail(t.forgotten)}
	for _, s := range t.kept() {
		o.Spans = append(o.Spans, OutlineSpan{s.Span, s.top()})
	}
	return o
}

func (o *Outline) spans() []OutlineSpan {
	if o == nil {
		return nil
	}
	return o.Spans
}

// Records counts those in all of its spans.
func (o *Outline) Records() (count uint64) {
	for _, s := range o.spans() {
		count += s.Span.Count
	}
	return count
}

func (o *Outline) check() error {
	if o != nil && (len(o.Spans) == 0 || len(o.Spans) > maxSpans) {
		return fmt.Errorf("a table of orders can't have %d spans", len(o.Spans))
	}
	for _, s := range o.spans() {
		if s.Span.Count == 0 || s.Span.Count > maxSpanRecords {
			return fmt.Errorf("a span of orders can't have %d records", s.Span.Count)
		}
	}
	return nil
}

func (o *Outline) root() chain.Hash {
	if o == nil {
		return chain.Hash{}
	}
	trail := o.Before
	for _, s := range o.Spans {
		trail = trail.Add(s.Span, s.Top)
	}
	return chain.OrdersRoot(trail, o.Before.Last, uint64(len(o.Spans)))
}

func (o *Outline) table(spans []*span, size uint64) *OrderTable {
	if o == nil {
		return nil
	}
	t := &OrderTable{before: o.Before, spans: spans, floor: o.Before.Last, records: o.Before.Records + o.Records(), loose: len(spans)}
	t.shelve(size)
	return t
}

// A recordRun is a whole subtree of one span.
type recordRun struct {
	span int
	// index is its place among the span's runs, which are all at one level of the tree.
	index     uint64
	level     int
	from, end uint64
	// earlier counts the records of the spans before.
	earlier uint64
}

// recordsPerRun is a power of two, and makes such a run no longer than one of accounts.
func (r Runs) recordsPerRun() uint64 { return 2 * r.Size }

func (r Runs) runsOf(s chain.Span) uint64 {
	return (s.Count + r.recordsPerRun() - 1) / r.recordsPerRun()
}

// recordRun locates run i, unless it holds accounts. It must be no chunk.
func (r Runs) recordRun(i uint64) (run recordRun, ok bool) {
	if i < r.AccountRuns() {
		return run, false
	}
	run.index = i - r.AccountRuns()
	for _, s := range r.Orders.spans() {
		if run.index < r.runsOf(s.Span) {
			run.from, run.end = run.index*r.recordsPerRun(), min((run.index+1)*r.recordsPerRun(), s.Span.Count)
			run.level = min(s.Span.Height(), bits.Len64(r.recordsPerRun()/chain.LeafRecords-1))
			break
		}
		run.span, run.index, run.earlier = run.span+1, run.index-r.runsOf(s.Span), run.earlier+s.Span.Count
	}
	return run, true
}
