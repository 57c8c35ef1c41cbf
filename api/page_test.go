package api_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestAPageWritesItselfAsTheLibraryWould(t *testing.T) {
	rows := []api.AccountPayment{{Payment: chain.Payment{Amount: 1}}, {Receipt: chain.Receipt{Status: chain.StatusFinal, Fee: 2}}}
	for _, page := range []api.AccountHistory{{}, {Payments: rows[:0]}, {Payments: rows[:1]}, {Payments: rows, Next: "n", More: true, Reverted: rows}} {
		if got, want := must.Get(page.JSON()), must.Get(json.Marshal(page)); !bytes.Equal(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
