package ledger

import (
	"errors"
	"fmt"
	"iter"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/tx"
)

// stretchItems keeps a stretch's parsed transactions in the cache until they are executed.
const stretchItems = 512

// A mixedBatch is one with transactions. Its items are the payments and handles that made it.
type mixedBatch struct {
	*chain.Batch
	// entries has the index of each item's first entry, and then the batch's length.
	entries []int
	// encoded has the transactions of each stretch.
	encoded [][][]byte
	// faults has what is wrong with each stretch, once that is sighted.
	faults []error
	room   []byte
}

// readMixed takes the entries from first on. It leaves the chain of each transaction to whoever checks its signatures.
func readMixed(batch *chain.Batch, first int) (*mixedBatch, error) {
	m, rest, size := &mixedBatch{Batch: batch, entries: make([]int, 0, batch.Len()-first+1)}, batch.Attached, 0
	for i := first; i < batch.Len(); i++ {
		entry := chain.Payment{Nonce: batch.Nonce(i)}
		if i > first && !entry.Signed() && !entry.IsLead() {
			continue
		}
		if len(m.entries)%stretchItems == 0 {
			m.encoded = append(m.encoded, make([][]byte, 0, min(stretchItems, batch.Len()-i)))
		}
		m.entries = append(m.entries, i)
		if entry.IsLead() {
			var one []byte
			if one, rest = chain.CutAttached(rest); one == nil {
				return nil, fmt.Errorf("entry %d has no transaction", i)
			}
			last := &m.encoded[len(m.encoded)-1]
			*last, size = append(*last, one), size+chain.AttachedSize(one)
		}
	}
	if size < len(batch.Attached) {
		return nil, errors.New("it has bytes that are of none of its transactions")
	}
	m.entries, m.faults = append(m.entries, batch.Len()), make([]error, len(m.encoded))
	return m, nil
}

// sight parses and looks up the items on all cores. It ends early, and sets fault, at a stretch that no state could take.
func (m *mixedBatch) sight(s *State, fault *error) iter.Seq[*stretch] {
	return func(yield func(*stretch) bool) {
		i := 0
		for t := range cores.Ahead(len(m.encoded), func(i int) *stretch {
			t, first := spareStretches.Get().(*stretch), i*stretchItems
			t.decoded = resized(t.decoded, min(stretchItems, len(m.entries)-1-first))
			m.faults[i] = m.decode(t.decoded, m.entries[first:], m.encoded[i])
			if m.faults[i] == nil {
				t.add(s, position{first: first}, t.decoded, nil)
			}
			return t
		}) {
			if m.faults[i] != nil {
				*fault = m.faults[i]
				return
			}
			i++
			if !yield(t) {
				return
			}
		}
	}
}

// decode fills in some items, and checks all of their entries that does not depend on the state.
func (m *mixedBatch) decode(items []chain.Payment, entries []int, encoded [][]byte) (fault error) {
	leads, following := make([]int, 0, len(encoded)), make([]int, 0, entries[len(items)]-entries[0]-len(items))
	for i := range items {
		items[i].Decode(m.Body[entries[i]*chain.EntrySize:])
		if items[i].IsLead() {
			leads = append(leads, i)
		} else if entries[i+1] != entries[i]+1 {
			return fmt.Errorf("entry %d is of no transaction", entries[i]+1)
		}
		for at := entries[i] + 1; at < entries[i+1]; at++ {
			following = append(following, at)
		}
	}
	tx.ParseAll(encoded, func(n int, t *tx.Signed, err error) {
		switch i := leads[n]; {
		case fault != nil:
		case err != nil:
			fault = fmt.Errorf("entry %d: %w", entries[i], err)
		case t.Entries() != entries[i+1]-entries[i]:
			fault = errOtherEntries(entries[i])
		default:
			items[i] = t.Handle()
		}
	})
	if fault == nil && !tx.AreBound(m.Body, following) {
		return fmt.Errorf("an entry between %d and %d is not bound to its transaction", entries[0], entries[len(items)])
	}
	return fault
}

func errOtherEntries(lead int) error {
	return fmt.Errorf("the entries from %d on are not those of their transaction", lead)
}

// holds reports whether the i-th item's entries are those of an effect, if it is a transaction.
func (m *mixedBatch) holds(i int, item *chain.Payment, effect tx.Effect) bool {
	if item.Attached == nil {
		return true
	}
	m.room = tx.Of(item).AppendUnbound(m.room[:0], effect)
	return tx.EqualOnceBound(m.room, m.Body[m.entries[i]*chain.EntrySize:m.entries[i+1]*chain.EntrySize])
}
