package client

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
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
		Mistyped map[string]bool
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("testdata/wallet.json")), &vectors))
	if len(vectors.IDs)*len(vectors.Mistyped) == 0 {
		t.Fatal("a kind of vector is missing")
	}
	for _, v := range vectors.IDs {
		var placed time.Time
		if v.Placed != 0 {
			placed = time.Unix(int64(v.Placed), 0)
		}
		s, err := named(tx.Envelope{Payer: tx.Authority{Account: vectors.Payer}}, v.ID, placed)
		if (err == nil) != v.Valid || (v.Valid && (s.envelope.Date != v.Date || s.envelope.Key() != v.Key)) {
			t.Errorf("%q gives %+v, %v", v.ID, s, err)
		}
	}
	for key, want := range vectors.Mistyped {
		if isMistyped(key) != want {
			t.Errorf("%q is mistyped: %t", key, !want)
		}
	}
}
