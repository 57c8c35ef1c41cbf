package tx_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

var update = flag.Bool("update", false, "write the vectors again, which breaks every other implementation")

type example struct {
	name, id string
	signed   *tx.Signed
}

// examples use every field and every operation.
func examples(t testing.TB) []example {
	one := func(id string, step tx.Step) *tx.Signed { return payer.One(payer.Envelope(id, since), step) }
	payroll, pull, old := payer.Envelope("wages", since), payer.Envelope("fare", since), payer.Envelope("old", since)
	payroll.Placed, payroll.Cutover, payroll.MaxFee, old.Cutover = since-60, since-3600, 1000, tx.Never
	hold := new(payer.Envelope("ride", since)).Key()
	pull.Payer.Keyholders, pull.Payer.Grant, pull.Space, pull.Sponsor = tx.OneKey(bob.Public()), hold, bob.Public(), &tx.Authority{Account: carol.Public()}
	pays := tx.Step{Transfers: []tx.Transfer{toBob}}
	return []example{
		{"a made ID", "auto-1800000000-a", payer.PayMade("auto-1800000000-a", since, toBob)},
		{"a caller's ID with a date", "rent", payer.PayDated("rent", since-60, since, toBob)},
		{"a lasting split payment", "split", payer.Pay("split", since, toBob, longOne)},
		{"the last of three steps", "wages", txtest.Sign(payroll, []tx.Step{pays, pays, {Transfers: []tx.Transfer{longOne}}}, ann)[2]},
		{"a cancel", "wages", payer.Cancel("wages", since)},
		{"a hold", "ride", one("ride", tx.Step{Grant: &tx.Grant{Keyholders: tx.OneKey(bob.Public()), End: since + 3600, Payee: bob.Public(), Amount: 500}})},
		{"a sponsored pull", "fare", txtest.Sign(pull, []tx.Step{pays}, bob, carol)[0]},
		{"a limit, an end and a controller", "keys", one("keys", tx.Step{
			Grant: &tx.Grant{Keyholders: twoOfThree, End: tx.Never, Amount: 900, Period: 86400}, Ends: []tx.End{{Grant: hold}}, Control: &tx.Control{Keyholders: twoOfThree},
		})},
		{"a migration", "old", payer.One(old, tx.Step{Imports: []tx.Import{{Key: hold, Terms: tx.Terms{1, 2}}}, Migrate: &tx.Migrate{Count: 41, Second: since - 1}})},
		{"two of three, with a passkey", "shared", signShared(t, func(*tx.Signature) {})},
	}
}

func TestTheVectorsHold(t *testing.T) {
	type vector struct {
		Name         string         `json:"name"`
		OrderID      string         `json:"order_id"`
		Bytes        string         `json:"bytes"`
		EnvelopeHash chain.Key      `json:"envelope_hash"`
		ID           chain.Hash     `json:"id"`
		Key          chain.OrderKey `json:"key"`
		Terms        string         `json:"terms"`
		Weight       int            `json:"weight"`
		Controller   chain.Key      `json:"keyholders_address"`
		// The entries are for a payer's posting with a fee of 3, 5 freed and 2 counted, and a count of 100.
		Entries  []chain.Payment `json:"entries"`
		EntryIDs []chain.Hash    `json:"entry_ids"`
	}
	var all []vector
	for _, v := range examples(t) {
		s, terms := v.signed, v.signed.Envelope().Terms()
		if err := s.Verify(keys.Verifier{}); err != nil || s.Envelope().ID != tx.HashID(v.id) {
			t.Errorf("%s: %v", v.name, err)
		}
		body, ids := s.AppendEntries(nil, nil, tx.Effect{Payer: tx.Posting{Fee: 3, Freed: 5, Counted: 2}, Count: 100})
		var entries []chain.Payment
		for i := range ids {
			entries = append(entries, chain.DecodePayment(body[i*chain.EntrySize:]))
		}
		all = append(all, vector{
			v.name, v.id, hex.EncodeToString(s.Bytes()), s.Lead().To, s.ID(), s.Key(), hex.EncodeToString(terms[:]),
			s.Weight(), s.Envelope().Payer.Keyholders.Address(), entries, ids,
		})
	}
	checkVectors(t, "testdata/transactions.json", all)
}

func checkVectors(t *testing.T, name string, vectors any) {
	text := append(must.Get(json.MarshalIndent(vectors, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(name, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(text, must.Get(os.ReadFile(name))) {
		t.Errorf("%s no longer holds", name)
	}
}
