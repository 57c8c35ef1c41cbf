package tx

import (
	"bytes"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A Query asks for one of an account's records, or for all of a kind if its Order is zero.
type Query struct {
	Kind  Kind
	Order chain.OrderKey
}

// Prefix returns what the keys of those records begin with.
func (q Query) Prefix(account uint32) []byte {
	key := RecordKey(account, q.Kind, q.Order)
	if q.Order == (chain.OrderKey{}) {
		return key[:KindPrefix]
	}
	return key[:]
}

// A Proof shows an account and some of its lasting records, or that it has none of those.
type Proof struct {
	Account chain.AccountProof `json:"account"`
	// These give the annex. The supply is not yet folded.
	Orders chain.Hash   `json:"orders,omitzero"`
	Rules  chain.Hash   `json:"rules,omitzero"`
	Supply chain.Supply `json:"supply,omitzero"`
	Trie   trie.Sum     `json:"trie,omitzero"`
	// Parts has one for each Query.
	Parts []trie.Proof `json:"parts"`
	// Page has some of the account's grants and holds, if a Cursor has asked for them.
	Page trie.Page `json:"page,omitempty"`
}

// ErrNotCovered means that a sound proof is silent about what was asked for.
var ErrNotCovered = errors.New("the proof of records does not cover that")

// A View is what a verified Proof shows of one account after one batch.
type View struct {
	Address chain.Key
	Account chain.Account
	// Second is the batch's. It is the since for a transaction that is signed on the strength of this view.
	Second uint64

	index uint32
	parts []part
	page  *trie.Span
}

type part struct {
	prefix  []byte
	records *trie.Trie
}

// Verify returns what the proof shows of an account after a batch. The caller must know that the batch is anchored.
func (p *Proof) Verify(batch *chain.BatchHeader, address chain.Key) (*View, error) {
	account, err := p.Account.Verify(batch.LedgerRoot, address)
	if err != nil {
		return nil, err
	}
	if p.Supply.IsFolded() || !p.Account.EndsIn(chain.Annex{Orders: p.Orders, Rules: p.Rules, Deposits: p.Supply.Folded(p.Trie.Root()).Root()}) {
		return nil, errors.New("the proof of records does not lead to the ledger root")
	}
	v := &View{Address: address, Account: account, Second: batch.Time.Seconds(), index: p.Account.Index(address)}
	for i := range p.Parts {
		records, err := p.Parts[i].Verify(p.Trie)
		if err != nil {
			return nil, err
		}
		v.parts = append(v.parts, part{p.Parts[i].Prefix, records})
	}
	if p.Page != nil {
		if v.page, err = p.Page.Verify(p.Trie); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (v *View) covering(q Query) (*trie.Trie, error) {
	for _, p := range v.parts {
		if bytes.HasPrefix(q.Prefix(v.index), p.prefix) {
			return p.records, nil
		}
	}
	return nil, fmt.Errorf("%w: kind %d, key %v", ErrNotCovered, q.Kind, q.Order)
}

func (v *View) value(q Query) ([]byte, error) {
	records, err := v.covering(q)
	return records.Get(RecordKey(v.index, q.Kind, q.Order)), err
}

// Settings returns the account's, which give its cutover and its controller.
func (v *View) Settings() (Settings, error) {
	value, err := v.value(Query{Kind: KindSettings})
	return ReadSettings(value), err
}

// Order returns a lasting order's record.
func (v *View) Order(key chain.OrderKey) (Order, error) {
	value, err := v.value(Query{KindOrder, key})
	return ReadOrder(value), err
}

// Grant returns the one that the order with a key has made, unless it was never made or has been ended.
func (v *View) Grant(key chain.OrderKey) (_ Granted, exists bool, err error) {
	value, err := v.value(Query{KindGrant, key})
	g, exists := ReadGranted(value)
	return g, exists, err
}

// Grants returns all of the account's.
func (v *View) Grants() (map[chain.OrderKey]Granted, error) {
	return allOf(v, KindGrant, func(value []byte) Granted {
		g, _ := ReadGranted(value)
		return g
	})
}

// Holds returns those of all its open orders.
func (v *View) Holds() (map[chain.OrderKey]Hold, error) { return allOf(v, KindHold, ReadHold) }

// Reserved adds up all the money that the account has besides its balance. It needs all its grants and holds.
func (v *View) Reserved() (sum uint64, err error) {
	grants, noGrants := v.Grants()
	for _, g := range grants {
		sum += g.Held()
	}
	holds, noHolds := v.Holds()
	for _, hold := range holds {
		sum += uint64(hold)
	}
	return sum, errors.Join(noGrants, noHolds)
}

func allOf[T any](v *View, kind Kind, read func([]byte) T) (map[chain.OrderKey]T, error) {
	records, err := v.covering(Query{Kind: kind})
	if err != nil {
		return nil, err
	}
	all := map[chain.OrderKey]T{}
	for r := range records.Under(Query{Kind: kind}.Prefix(v.index)) {
		_, _, key := SplitKey(r.Key)
		all[key] = read(r.Value)
	}
	return all, nil
}
