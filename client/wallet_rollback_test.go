package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// undialable has a port that is out of range, so a call to it fails without a socket.
const undialable = "127.0.0.1:99999"

// honestAccount answers every call with one account, and opens no socket.
type honestAccount struct {
	*Account
	chainID chain.Hash
}

func (a honestAccount) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	answer.Header().Set(api.CoverageHeader, api.Coverage{ChainID: a.chainID}.String())
	err := json.NewEncoder(answer).Encode(a.Account)
	return answer.Result(), err
}

// After a reset the chain's nonce falls back until the carry restores it. The wallet does not follow it down,
// even for payments that have expired by the clock: the default expiry is 600 s, and a deep reset discards 800.
func TestWalletFollowsARollbackDown(t *testing.T) {
	for name, unanchored := range map[string]time.Duration{"control, 400 s": 400 * time.Second, "800 s": 800 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, err := New(Config{Genesis: anchortest.New(1, 1, time.Hour).Genesis, Anchor: undialable, Nodes: []string{"a.invalid", "b.invalid"}})
				must.Pass(t, err)
				account := new(Account)
				c.http.Transport = honestAccount{account, c.ChainID()}
				wallet, order := c.Wallet(keys.Generate()), Order{To: keys.Generate().Public(), Amount: 1}
				for began := time.Now(); time.Since(began) < unanchored; time.Sleep(40 * time.Second) {
					p, err := wallet.Sign(t.Context(), order)
					must.Pass(t, err)
					synctest.Wait()
					account.Committed = chain.Account{Nonce: p.Nonce + 1} // it commits at once, and nothing is anchored
				}
				used := account.Committed.Nonce
				account.Committed = account.Final // the reset
				p, err := wallet.Sign(t.Context(), order)
				must.Pass(t, err)
				if p.Nonce != used {
					t.Errorf("it signed nonce %d again, with payments 0 to %d committed and being carried", p.Nonce, used-1)
				}
			})
		})
	}
}
