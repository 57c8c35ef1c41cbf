package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// callingExpired is a set of nodes that call a posted payment expired, and prove nothing.
type callingExpired struct{ honestAccount }

func (n callingExpired) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := n.honestAccount.RoundTrip(r)
	if r.Method == http.MethodPost {
		answer := api.NewBulkAnswer([]api.Outcome{{Error: &api.Error{Code: api.CodeExpired}}})
		response.Body = io.NopCloser(bytes.NewReader(must.Get(json.Marshal(answer))))
	}
	return response, err
}

// A reset may have reverted an expired payment and will carry it, whatever the clock and the nodes say.
func TestOnlyAProofFreesANonce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must.Get(New(Config{Genesis: anchortest.New(1, 1, time.Hour).Genesis, Anchor: undialable, Nodes: []string{"a", "b", "c"}}))
		c.http.Transport = callingExpired{honestAccount{new(Account), c.ChainID()}}
		wallet, order := c.Wallet(keys.Generate()), Order{To: keys.Generate().Public(), Amount: 1}
		must.Get(wallet.Sign(t.Context(), order))
		time.Sleep(time.Hour)
		if p := must.Get(wallet.Sign(t.Context(), order)); p.Nonce != 1 {
			t.Errorf("the next payment has nonce %d", p.Nonce)
		}
	})
}
