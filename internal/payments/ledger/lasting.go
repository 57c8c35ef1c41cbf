package ledger

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// editBytes is about what an edit makes the trie copy.
const editBytes = 2048

// A trie of under cachedTrie bytes stays in a core's cache.
const cachedTrie = 1 << 18

// lastingRecords are those of a state, and the edits of the batch that is being executed on it.
type lastingRecords struct {
	trie *trie.Trie
	// seq is that of the state's batch.
	seq   uint64
	edits map[trie.Key][]byte
}

func (l *lastingRecords) get(key trie.Key) []byte {
	if value, edited := l.edits[key]; edited {
		return value
	}
	return l.trie.Get(key)
}

// warmOrders readies the records of the orders of up to half a window of payments. payer gives the index of each one's.
func warmOrders(records *trie.Trie, n int, payer func(i int) (*chain.Payment, int)) {
	if records.Sum().Bytes < cachedTrie {
		return
	}
	keys := make([]trie.Key, 0, window/2)
	for i := range n {
		if p, index := payer(i); p.Attached != nil && index != absent && !tx.Of(p).Envelope().Made {
			keys = append(keys, tx.RecordKey(uint32(index), tx.KindOrder, p.OrderKey()))
		}
	}
	records.Warm(keys)
}

func (l *lastingRecords) set(r trie.Record) {
	if l.edits == nil {
		l.edits = map[trie.Key][]byte{}
	}
	if len(r.Value) == 0 {
		r.Value = nil
	}
	l.edits[r.Key] = r.Value
}

// A trieChange is the trie before and after a batch that edits it.
type trieChange struct {
	before, after *trie.Trie
	// seq is that of the batch's parent.
	seq   uint64
	edits int
}

// end returns nil if there are no edits.
func (l *lastingRecords) end() *trieChange {
	if len(l.edits) == 0 {
		return nil
	}
	edits := make([]trie.Record, 0, len(l.edits))
	for key, value := range l.edits {
		edits = append(edits, trie.Record{Key: key, Value: value})
	}
	slices.SortFunc(edits, func(a, b trie.Record) int { return a.Key.Compare(b.Key) })
	return &trieChange{l.trie, l.trie.With(edits), l.seq, len(edits)}
}

// from returns the trie after the change, which may be nil.
func (c *trieChange) from(before *trie.Trie) *trie.Trie {
	if c == nil {
		return before
	}
	return c.after
}

func (c *trieChange) bytes() int {
	if c == nil {
		return 0
	}
	return min(editBytes*c.edits, 2*int(c.after.Sum().Bytes))
}

// trieBefore returns a trie as it was before some changes, which may be in any order.
func trieBefore(now *trie.Trie, changes []*Change) *trie.Trie {
	first := uint64(math.MaxUint64)
	for _, change := range changes {
		if c := change.lasting; c != nil && c.seq < first {
			now, first = c.before, c.seq
		}
	}
	return now
}

// Lasting returns the state's lasting records. It is safe for anyone.
func (s *State) Lasting() *trie.Trie {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.Lasting()
	}
	return s.lasting
}

// held adds up the money that has left balances for holds.
func (s *State) held() (sum uint64) {
	for r := range s.lasting.Under(nil) {
		sum += tx.HeldBy(r)
	}
	return sum
}

// noteKey names a note, which is a record of the chain's own. No account has its index, and it is of no kind that holds money.
func noteKey(name byte) trie.Key {
	return tx.RecordKey(math.MaxUint32, tx.KindSettings, chain.OrderKey{Number: uint64(name)})
}

// Note returns the value of one, or nil. It is safe for anyone, and the caller must not change it.
func (s *State) Note(name byte) []byte { return s.Lasting().Get(noteKey(name)) }

// Note returns the value as the batch so far has left it.
func (e *Execution) Note(name byte) []byte { return e.lasting.get(noteKey(name)) }

// SetNote keeps a value of up to trie.MaxValue bytes. An empty one deletes the note.
func (e *Execution) SetNote(name byte, value []byte) {
	if len(value) > trie.MaxValue {
		panic("ledger: a note is too long")
	}
	e.lasting.set(trie.Record{Key: noteKey(name), Value: value})
}

// ProveRecords returns the proof of an account and some of its lasting records under Root, if it exists.
// It does the part that needs the state, and anyone may call the function for the rest, which fails with trie.ErrTooLarge.
func (s *State) ProveRecords(address chain.Key) (prove func(...tx.Query) (*tx.Proof, error), exists bool) {
	return s.ProveRecordsWithin(address, trie.MaxProofBytes, nil)
}

// ProveRecordsWithin is ProveRecords with another limit on the records' bytes. Given a cursor, it adds that page of grants and holds.
func (s *State) ProveRecordsWithin(address chain.Key, most int, page *tx.Cursor) (prove func(...tx.Query) (*tx.Proof, error), exists bool) {
	account, exists := s.Prove(address)
	annex, supply, lasting := s.Annex(), s.Book().Supply, s.lasting
	return func(queries ...tx.Query) (*tx.Proof, error) {
		p := &tx.Proof{Account: account, Orders: annex.Orders, Rules: annex.Rules, Supply: supply, Trie: lasting.Sum(), Parts: []trie.Proof{}}
		room := most
		for _, q := range queries {
			part, err := lasting.ProveWithin(q.Prefix(account.Index(address)), most)
			room -= len(part.Records)
			if err != nil || room < 0 {
				return nil, trie.ErrTooLarge
			}
			p.Parts = append(p.Parts, part)
		}
		if page != nil {
			p.Page = lasting.Page(page.Keys(account.Index(address)))
		}
		return p, nil
	}, exists
}
