package chain

import (
	"errors"
	"fmt"
	"slices"
)

// An OrderRange is the keys from First to Last, both included.
type OrderRange struct{ First, Last OrderKey }

// AllOrders is every key that an account can have.
var AllOrders = OrderRange{Last: OrderKey{2*seriesFlag - 1, 1<<numberBits - 1}}

// Ranges returns the keys that decide an order: its own, its stop's and the conversion's.
func (k OrderKey) Ranges() []OrderRange {
	if k.InSeries() {
		return []OrderRange{{}, {k.Stop(), k.Stop()}, {k, k}}
	}
	return []OrderRange{{}, {k, k}}
}

// SeriesRanges is Ranges for all the orders in one's series.
func (k OrderKey) SeriesRanges() []OrderRange {
	return []OrderRange{{}, {k.Stop(), OrderKey{k.Series, AllOrders.Last.Number}}}
}

// An OrderProof shows all of one account's records in some ranges, from some second on.
type OrderProof struct {
	Account AccountProof `json:"account"`
	// Table may be nil for an account that has not converted.
	Table *TableProof `json:"table,omitempty"`
}

// A TableProof leads from the newest spans to the annex, which is the last step of the account's path.
type TableProof struct {
	Before    Trail       `json:"before"`
	Spans     []SpanProof `json:"spans"`
	Floor     uint64      `json:"floor"`
	KeptSpans uint64      `json:"kept_spans"`
	Rules     Hash        `json:"rules,omitzero"`
	Deposits  Hash        `json:"deposits,omitzero"`
}

// A SpanProof is some leaves of a span, by rising index, and the other nodes that FoldLeaves asks for.
type SpanProof struct {
	Span
	Shown    []RecordLeaf `json:"leaves"`
	Siblings []Hash       `json:"siblings"`
}

// A RecordLeaf is one leaf of a span's tree.
type RecordLeaf struct {
	Index   uint64         `json:"index"`
	Records []PackedRecord `json:"records"`
}

// FoldLeaves returns the top of the span's tree. It asks sibling for each node that the shown
// leaves don't give, level by level and from left to right.
func (p *SpanProof) FoldLeaves(sibling func(level int, index uint64) Hash) Hash {
	type node struct {
		index uint64
		hash  Hash
	}
	nodes := make([]node, len(p.Shown))
	for i, leaf := range p.Shown {
		nodes[i] = node{leaf.Index, HashRecords(leaf.Records)[0]}
	}
	for level := range p.Height() {
		parents := nodes[:0]
		for i := 0; i < len(nodes); i++ {
			left, right := nodes[i], nodes[i]
			switch {
			case left.index%2 == 1:
				left.hash = sibling(level, left.index-1)
			case i+1 < len(nodes) && nodes[i+1].index == left.index+1:
				i++
				right = nodes[i]
			default:
				right.hash = sibling(level, left.index+1)
			}
			parents = append(parents, node{left.index / 2, MerkleParent(left.hash, right.hash)})
		}
		nodes = parents
	}
	return nodes[0].hash
}

func (p *SpanProof) top() (Hash, error) {
	if len(p.Shown) == 0 {
		return Hash{}, errors.New("a span of the order proof shows no leaf")
	}
	for i, leaf := range p.Shown {
		if leaf.Index >= p.Leaves() || (i > 0 && leaf.Index <= p.Shown[i-1].Index) ||
			uint64(len(leaf.Records)) != min(LeafRecords, p.Count-leaf.Index*LeafRecords) {
			return Hash{}, errors.New("a leaf of the order proof does not fit its span")
		}
	}
	asked := 0
	top := p.FoldLeaves(func(int, uint64) Hash {
		asked++
		return nodeAt(p.Siblings, asked-1)
	})
	if asked != len(p.Siblings) {
		return Hash{}, fmt.Errorf("a span of the order proof has %d siblings, and needs %d", len(p.Siblings), asked)
	}
	return top, nil
}

// Shows reports that the proof leads to a span's top, and has all of an account's records in some ranges.
func (p *SpanProof) Shows(top Hash, account uint32, ranges []OrderRange) bool {
	if found, err := p.top(); err != nil || found != top {
		return false
	}
	return !slices.ContainsFunc(ranges, func(keys OrderRange) bool {
		_, whole := p.between(PackKey(account, keys.First), PackKey(account, keys.Last))
		return !whole
	})
}

// between returns the span's records for the keys from first to last, unless a leaf that is not shown could hold one.
func (p *SpanProof) between(first, last PackedRecord) (records []PackedRecord, whole bool) {
	at, _ := slices.BinarySearchFunc(p.Shown, first, func(leaf RecordLeaf, first PackedRecord) int {
		return leaf.Records[len(leaf.Records)-1].Compare(first)
	})
	// next is the first leaf that could hold a record of the range.
	var next uint64
	if at > 0 {
		next = p.Shown[at-1].Index + 1
	}
	if at < len(p.Shown) && p.Shown[at].Records[0].Less(first) {
		next = p.Shown[at].Index
	}
	for _, leaf := range p.Shown[at:] {
		if leaf.Index != next {
			return nil, false
		}
		for _, record := range leaf.Records {
			if last.Less(record.Bare()) {
				return records, true
			}
			if !record.Less(first) {
				records = append(records, record)
			}
		}
		next++
	}
	return records, next == p.Leaves()
}

// Verify returns what the proof shows of a payer after a batch. The caller must know that the batch is anchored.
func (p *OrderProof) Verify(batch *BatchHeader, payer Key) (*OrderView, error) {
	account, err := p.Account.Verify(batch.LedgerRoot, payer)
	if err != nil {
		return nil, err
	}
	view, index, table := &OrderView{Payer: payer, Account: account, Second: batch.Time.Seconds()}, p.Account.Index(payer), p.Table
	view.records = func(keys OrderRange, since uint64) ([]OrderRecord, error) { return table.records(index, keys, since) }
	if p.Table == nil {
		if account.Converted() {
			return nil, errors.New("the account has orders, and the proof has no table")
		}
		return view, nil
	}
	trail := p.Table.Before
	for i := range p.Table.Spans {
		span := &p.Table.Spans[i]
		top, err := span.top()
		if err != nil {
			return nil, err
		}
		trail = trail.Add(span.Span, top)
	}
	annex := Annex{OrdersRoot(trail, p.Table.Floor, p.Table.KeptSpans), p.Table.Rules, p.Table.Deposits}
	if trail == (Trail{}) && p.Table.Floor == 0 { // a lasting order converts its key, and puts nothing in the table
		annex.Orders = Hash{}
	}
	if path := p.Account.Path; len(path) == 0 || path[len(path)-1] != annex.Hash() {
		return nil, errors.New("the order proof does not lead to the ledger root")
	}
	view.Floor = p.Table.Floor
	return view, nil
}
