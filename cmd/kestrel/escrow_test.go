package main

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestANewWalletTakesADepositAndWithdraws(t *testing.T) {
	slow.NeedsFaultsTag(t)
	cluster(t)
	net, key := devnettest.Start(t, time.Minute), filepath.Join(t.TempDir(), "wallet.toml")
	succeed(t, "wallet", "new", "--key", key)
	address := strings.TrimSpace(succeed(t, "wallet", "address", "--key", key))
	wallet := func(args ...string) []string {
		return append(append([]string{"wallet"}, args...), "--key", key, "--devnet", net.Dir)
	}
	deposit := func(amount string) []string {
		return asOperator(net.Dir, net.Manifest.Anchor.API, "deposit", address, amount, "--id=wire", "--reference=42", "--placed=2026-01-31T09:00:00Z", "--json")
	}
	shows := func(args []string, phrases ...string) {
		t.Helper()
		out := strings.Join(strings.Fields(succeed(t, args...)), " ")
		for _, phrase := range phrases {
			if !strings.Contains(out, phrase) {
				t.Errorf("%v lacks %q: %s", args[:2], phrase, out)
			}
		}
	}
	refuse(t, "the rule escrow is false", append(deposit("500"), "--id=too-early")...)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})

	var made api.Deposited
	must.Pass(t, json.Unmarshal([]byte(succeed(t, deposit("500")...)), &made))
	shows(deposit("500"), made.Payment.String())
	refuse(t, "another address, amount", deposit("501")...)
	shows([]string{"wallet", "receipt", made.Payment.String(), "--wait=final", "--devnet", net.Dir}, "FINAL")

	var list client.Watchlist
	must.Pass(t, list.Add(must.Get(keys.ParseAddress(address))))
	devnettest.Eventually(t, "a watchlist to prove the deposit", func() bool {
		page, _ := net.Client().Deposits(net.Context, &list, "", 10)
		return len(page.Outcomes) == 1 && page.Outcomes[0].Receipt.ID == made.Payment
	})

	refuse(t, "no final withdrawal", wallet("claim")...)
	shows(wallet("withdraw", "70", "--id=first"), "has paid out 70")
	shows(wallet("withdraw", "70", "--id=first"), "Nothing is left to claim")
	refuse(t, "20 stays in the exit", wallet("withdraw", "50", "--id=second")...)
	shows(wallet("history", "--csv", "--timeout=1m"), ",42,500,0,0,500,", ",0,0,70,1,429,", ",0,0,50,1,378,")
	shows([]string{"escrow", "--devnet", net.Dir, "--timeout=1m"}, "deposited 500 claimed 100", "0 of 100 an hour", "which agrees")
	shows([]string{"escrow", "--anchor", net.Manifest.Anchor.API}, "not compared")

	net.ChangeRules(chain.Settings{"max_outflow": "0"})
	shows(wallet("withdraw", "70", "--id=first", "--no-record", "--no-claim"), "FINAL")
	refuse(t, "the anchor pays no claims", wallet("withdraw", "70", "--id=third", "--no-record")...)
}

func TestADepositNeedsItsChecksum(t *testing.T) {
	cluster(t)
	net, to := devnettest.Start(t, time.Minute), keys.TestWallet("payee", 0).Public()
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})
	for _, c := range []struct {
		to, query string
		status    int
	}{{to.String(), "", http.StatusBadRequest}, {keys.FormatAddress(to), "", http.StatusOK}, {to.String(), "?as_read=true", http.StatusOK}} {
		body := strings.NewReader(`{"id": "wire", "amount": 5, "to": "` + c.to + `"}`)
		status := 0
		devnettest.Eventually(t, "the anchor's last word", func() bool {
			post := must.Get(http.NewRequestWithContext(net.Context, http.MethodPost, net.Manifest.Anchor.API+"/v1/deposits"+c.query, new(*body)))
			post.Header.Set("Authorization", "Bearer "+net.Manifest.Anchor.Token)
			answer, err := http.DefaultClient.Do(post)
			must.Pass(t, err)
			defer answer.Body.Close()
			status = answer.StatusCode
			return status < http.StatusInternalServerError
		})
		if status != c.status {
			t.Errorf("%+v got %d", c, status)
		}
	}
}
