package client

import (
	"encoding/json"
	"os"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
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
		Mistyped map[string]bool
		Rows     []struct {
			book.Entry
			Want chain.OrderKey
		}
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("testdata/wallet.json")), &vectors))
	if len(vectors.IDs)*len(vectors.Mistyped)*len(vectors.Rows) == 0 {
		t.Fatal("a kind of vector is missing")
	}
	for _, v := range vectors.IDs {
		e := book.Entry{Key: v.ID, Placed: max(v.Placed, book.MadeDate(v.ID))}
		if valid := (&Order{Key: v.ID}).checkName() == nil; valid != v.Valid || (valid && (e.Placed != v.Date || e.Order(vectors.Payer).Key() != v.Key)) {
			t.Errorf("%q is valid: %t, with the date %d and the key %+v", v.ID, valid, e.Placed, e.Order(vectors.Payer).Key())
		}
	}
	for key, want := range vectors.Mistyped {
		if book.IsMistyped(key) != want {
			t.Errorf("%q is mistyped: %t", key, !want)
		}
	}
	for _, v := range vectors.Rows {
		if got := v.Order(vectors.Payer).Key(); got != v.Want {
			t.Errorf("the row %+v has the key %+v", v.Attempt, got)
		}
	}
}
