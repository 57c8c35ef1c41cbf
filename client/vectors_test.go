package client

import (
	"encoding/json"
	"os"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// The TypeScript client runs the same file. A change here would let one wallet pay again what the other has paid.
func TestSharedVectors(t *testing.T) {
	var vectors struct {
		Payer chain.Key
		IDs   []struct {
			ID           string
			Valid        bool
			Placed, Date uint64
			Key          chain.OrderKey
		}
		Rows []struct {
			Entry
			Want chain.OrderKey
		}
		Salts []struct {
			ID                     string
			Nonce, Expiry, Expires uint64
		}
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("testdata/wallet.json")), &vectors))
	if len(vectors.IDs)*len(vectors.Rows)*len(vectors.Salts) == 0 {
		t.Fatal("a kind of vector is missing")
	}
	for _, v := range vectors.IDs {
		e := Entry{Key: v.ID, Placed: max(v.Placed, madeDate(v.ID))}
		if valid := (&Order{Key: v.ID}).checkName() == nil; valid != v.Valid || (valid && (e.Placed != v.Date || e.order(vectors.Payer).Key() != v.Key)) {
			t.Errorf("%q is valid: %t, with the date %d and the key %+v", v.ID, valid, e.Placed, e.order(vectors.Payer).Key())
		}
	}
	for _, v := range vectors.Rows {
		if got := v.order(vectors.Payer).Key(); got != v.Want {
			t.Errorf("the row %+v has the key %+v", v.attempt, got)
		}
	}
	for _, v := range vectors.Salts {
		if got := releasedSalt(&chain.Payment{From: vectors.Payer, Nonce: v.Nonce, Expires: v.Expiry}, v.ID); got != v.Expires {
			t.Errorf("%q with nonce %d expires at %d", v.ID, v.Nonce, got)
		}
	}
}
