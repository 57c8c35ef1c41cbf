package tx_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

func orderKey(id string) chain.OrderKey { return new(payer.Envelope(id, since)).Key() }

var (
	settings = tx.Settings{Migrated: since - 60, Controller: twoOfThree}
	granted  = tx.Granted{Grant: tx.Grant{Keyholders: tx.OneKey(bob.Public()), End: since, Payee: bob.Public(), Amount: 500}, Spent: 120}
	wages    = tx.Order{State: tx.Open, Terms: tx.Terms{7}, Steps: tx.Steps{0b101, 0, 1}}
)

// provenLedger has two accounts, of which the second has a record of every kind.
func provenLedger(queries ...tx.Query) (*tx.Proof, *chain.BatchHeader) {
	records := []trie.Record{
		{Key: tx.RecordKey(1, tx.KindSettings, chain.OrderKey{}), Value: settings.Append(nil)},
		{Key: tx.RecordKey(1, tx.KindGrant, orderKey("ride")), Value: granted.Append(nil)},
		{Key: tx.RecordKey(1, tx.KindHold, orderKey("wages")), Value: tx.Hold(9000).Append(nil)},
		{Key: tx.RecordKey(1, tx.KindOrder, orderKey("wages")), Value: wages.Append(nil)},
	}
	for i := range 120 {
		records = append(records, trie.Record{Key: tx.RecordKey(uint32(i%2), tx.KindOrder, orderKey(fmt.Sprint(i))), Value: tx.Order{State: tx.Done, Terms: tx.Terms{byte(i)}}.Append(nil)})
	}
	slices.SortFunc(records, func(a, b trie.Record) int { return a.Key.Compare(b.Key) })
	all := (*trie.Trie)(nil).With(records)
	p := &tx.Proof{Trie: all.Sum(), Orders: chain.Hash{1}, Supply: chain.Supply{Movements: 1, Hash: chain.Hash{2}, Total: 10_000}}
	annex := chain.Annex{Orders: p.Orders, Deposits: p.Supply.Folded(p.Trie.Root()).Root()}
	p.Account = chain.AccountProof{
		Total: 2, Addresses: []chain.Key{bob.Public(), ann.Public()}, Path: []chain.Hash{annex.Hash()},
		Accounts: []chain.Account{{}, {Balance: 620, Nonce: chain.ConvertedFlag | chain.NoPlainFlag | 70}},
	}
	for _, q := range queries {
		p.Parts = append(p.Parts, must.Get(all.Prove(q.Prefix(1))))
	}
	leaf := chain.HashLeaf(chain.HashAddresses(p.Account.Addresses), p.Account.Accounts)
	return p, &chain.BatchHeader{Time: 1000 * since, LedgerRoot: chain.LedgerRoot(annex.Above(leaf), 2)}
}

func TestAProofOfRecordsReadsBack(t *testing.T) {
	type vector struct {
		Batch    *chain.BatchHeader `json:"batch"`
		Address  chain.Key          `json:"address"`
		Proof    *tx.Proof          `json:"proof"`
		Cutover  uint64             `json:"cutover"`
		Reserved uint64             `json:"reserved,string"`
		States   map[string]string  `json:"states_by_order_id"`
	}
	v := vector{Address: ann.Public(), Cutover: since - 60, Reserved: 9380, States: map[string]string{"wages": "open", "1": "paid", "2": "unknown"}}
	queries := []tx.Query{{Kind: tx.KindSettings}, {Kind: tx.KindGrant}, {Kind: tx.KindHold}}
	for _, id := range []string{"wages", "1", "2"} {
		queries = append(queries, tx.Query{Kind: tx.KindOrder, Order: orderKey(id)})
	}
	v.Proof, v.Batch = provenLedger(queries...)
	checkVectors(t, "testdata/records.json", v)

	var read tx.Proof
	must.Pass(t, json.Unmarshal(must.Get(json.Marshal(v.Proof)), &read))
	view := must.Get(read.Verify(v.Batch, v.Address))
	for id, want := range v.States {
		if got := must.Get(view.Order(orderKey(id))).State.String(); got != want {
			t.Errorf("%s is %s; want %s", id, got, want)
		}
	}
	grant, exists, err := view.Grant(orderKey("ride"))
	if got := must.Get(view.Settings()); !reflect.DeepEqual(got, settings) || got.Cutover(view.Account) != v.Cutover || !got.Controls(v.Address, twoOfThree) {
		t.Errorf("the settings are %+v", got)
	}
	if err != nil || !exists || !reflect.DeepEqual(grant, granted) || must.Get(view.Order(orderKey("wages"))) != wages || must.Get(view.Reserved()) != v.Reserved {
		t.Errorf("the grant, the payroll or their holds differ: %+v, %v", grant, err)
	}
}

func TestAProofOfRecordsSaysNothingFalse(t *testing.T) {
	asked := tx.Query{Kind: tx.KindOrder, Order: orderKey("1")}
	for name, lie := range map[string]func(*tx.Proof){
		"no records":      func(p *tx.Proof) { p.Parts[0].Records = nil },
		"another state":   func(p *tx.Proof) { p.Parts[0].Records[trie.KeySize+1]++ },
		"an empty trie":   func(p *tx.Proof) { p.Trie, p.Parts[0].Records, p.Parts[0].Path = trie.Sum{}, nil, nil },
		"a wider prefix":  func(p *tx.Proof) { p.Parts[0].Prefix = p.Parts[0].Prefix[:tx.KindPrefix] },
		"no part":         func(p *tx.Proof) { p.Parts = nil },
		"another account": func(p *tx.Proof) { p.Parts[0].Prefix = asked.Prefix(0) },
		"a folded supply": func(p *tx.Proof) {
			p.Supply, p.Trie, p.Parts[0].Records, p.Parts[0].Path = p.Supply.Folded(p.Trie.Root()), trie.Sum{}, nil, nil
		},
	} {
		p, batch := provenLedger(asked)
		lie(p)
		if view, err := p.Verify(batch, ann.Public()); err == nil {
			if _, err := view.Order(asked.Order); !errors.Is(err, tx.ErrNotCovered) {
				t.Errorf("a proof with %s passed", name)
			}
		}
	}
}
