package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// callingExpired is a set of nodes, some of which call a posted payment expired while the others hold it.
type callingExpired struct {
	honestAccount
	hosts []string
}

func (n callingExpired) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := n.honestAccount.RoundTrip(r)
	if r.Method == http.MethodPost {
		answer := `{"payments": 1}`
		if slices.Contains(n.hosts, r.URL.Host) {
			refusal := must.Get(json.Marshal(api.Error{Code: api.CodeExpired}))
			answer = `{"payments": 1, "refused": [{"places": [0], "error": ` + string(refusal) + `}]}`
		}
		response.Body = io.NopCloser(bytes.NewReader([]byte(answer)))
	}
	return response, err
}

func TestItTakesTheClockAndTwoNodesToFreeANonce(t *testing.T) {
	for name, test := range map[string]struct {
		hosts []string
		after time.Duration
		want  uint64
	}{
		"one node, early":        {[]string{"a"}, time.Minute, 1},
		"two nodes, early":       {[]string{"a", "b"}, time.Minute, 1},
		"one node and the clock": {[]string{"a"}, time.Hour, 1},
		"two and the clock":      {[]string{"a", "b"}, time.Hour, 0},
		"the first dissents":     {[]string{"b", "c"}, time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := must.Get(New(Config{Genesis: anchortest.New(1, 1, time.Hour).Genesis, Anchor: undialable, Nodes: []string{"a", "b", "c"}}))
				c.http.Transport = callingExpired{honestAccount{new(Account), c.ChainID()}, test.hosts}
				wallet, order := c.Wallet(keys.Generate()), Order{To: keys.Generate().Public(), Amount: 1}
				must.Get(wallet.sign(t.Context(), []Order{order}, true, nil))
				time.Sleep(test.after)
				c.first.Store(0)
				if p := must.Get(wallet.Sign(t.Context(), order)); p.Nonce != test.want {
					t.Errorf("the next payment has nonce %d, want %d", p.Nonce, test.want)
				}
			})
		})
	}
}
