package spec

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	converted  = 1 << 52
	usedNonces = 1 << 51
)

// ErrOrderOver means that a payment's order already has an outcome.
var ErrOrderOver = errors.New("its order is over")

// record is an entry of the table. Each leads to the one before, so that the states of many batches share them.
type record struct {
	Result
	payer, second uint64
	before        *record
}

type span struct {
	count, start, last uint64
	newest             *record
	top                Hash
}

// Table is every order that a chain has had. The ledger has let go of the first forgotten spans.
type Table struct {
	spans     []span
	forgotten int
	Floor     uint64
	newest    *record
	// fresh counts the records of the batch that has not ended.
	fresh uint64
}

func (t *Table) admit(p Payment, sender Account, second uint64) error {
	key := p.Key()
	switch {
	case p.Kind() > Stops || (p.Kind() == Stops) != (key.Number == 0) || p.Kind() != Pays && (p.To != p.From || p.Amount != 0),
		p.Kind() == Stops && !key.IsConversion() && key.Series < inSeries:
		return errors.New("it is malformed")
	case p.Since() <= t.Floor || p.Since() > second:
		return fmt.Errorf("its since %d is not between the floor %d and the batch's second %d", p.Since(), t.Floor, second)
	case key.IsConversion() != (sender.Nonce > 0 && sender.Nonce < converted) || key.IsConversion() && p.Reference != sender.Nonce:
		return fmt.Errorf("it is an order or a conversion that its sender's nonce %d does not allow", sender.Nonce)
	}
	for r := t.newest; r != nil && r.second >= p.Since(); r = r.before {
		if outcome := r.Decides(r.second, key, p.Since()); outcome != OrderOpen {
			return fmt.Errorf("%w: it is %s", ErrOrderOver, outcome)
		}
	}
	return nil
}

func (t *Table) add(result Result, payer int, second uint64) {
	t.newest, t.fresh = &record{result, uint64(payer), second, t.newest}, t.fresh+1
}

// EndBatch puts the batch's records into a span, and raises the floor.
func (t *Table) EndBatch(size uint64) {
	if t.fresh == 0 {
		return
	}
	second := t.newest.second
	t.spans = slices.Clone(t.spans)
	if n := len(t.spans); n == 0 || t.spans[n-1].count >= size/256 || second >= t.spans[n-1].start+3600 {
		t.spans = append(t.spans, span{start: second})
	}
	s := &t.spans[len(t.spans)-1]
	s.count, s.last, s.newest, t.fresh = s.count+t.fresh, second, t.newest, 0
	s.top = s.hash()
	var kept uint64
	for _, s := range t.spans[t.forgotten:] {
		kept += s.count
	}
	for ; t.forgotten < len(t.spans)-1 && (kept > size || second > t.spans[t.forgotten].last+86400); t.forgotten++ {
		kept, t.Floor = kept-t.spans[t.forgotten].count, t.spans[t.forgotten].last
	}
}

func (s *span) hash() Hash {
	var records [][]byte
	for r := s.newest; uint64(len(records)) < s.count; r = r.before {
		key, outcome := r.Key(), slices.Index([]string{OrderPaid, OrderFailed, OrderVoided, OrderStopped}, r.Outcome())
		high := r.payer<<32 | key.Series<<11 | key.Number>>38
		low := key.Number<<26 | (r.second-s.start)<<13 | (r.second-r.Since())<<2 | uint64(outcome)
		records = append(records, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), low))
	}
	slices.SortFunc(records, bytes.Compare)
	var leaves []Hash
	for leaf := range slices.Chunk(records, 16) {
		leaves = append(leaves, sha256.Sum256(append([]byte("kestrel/records/v1"), bytes.Join(leaf, nil)...)))
	}
	return MerkleRoot(leaves)
}

// above joins the annex to the top of the accounts, once there is one.
func (t *Table) above(accounts, rules, supply Hash) Hash {
	if len(t.spans) == 0 && rules == (Hash{}) && supply == (Hash{}) {
		return accounts
	}
	var trail Hash
	var records, last uint64
	for _, s := range t.spans {
		trail = H("kestrel/span/v1", []Hash{trail, s.top}, records, last, s.count, s.start, s.last)
		records, last = records+s.count, s.last
	}
	var table Hash
	if len(t.spans) > 0 {
		table = H("kestrel/orders/v1", []Hash{trail}, records, last, t.Floor, uint64(len(t.spans)-t.forgotten))
	}
	return merkleParent(accounts, H("kestrel/annex/v1", []Hash{table, rules, supply}))
}
