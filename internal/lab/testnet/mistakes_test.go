package testnet

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestClustersThatAreNotYetListeningShareNoPort(t *testing.T) {
	// Without reservations, this many ports would repeat all but once in 100,000 runs.
	seen := map[string]bool{}
	for range 8 {
		_, places, err := OnFreePorts(50)
		must.Pass(t, err)
		for _, place := range places {
			for _, address := range []string{place.API.Listen, place.Peers.Listen} {
				if seen[address] {
					t.Fatalf("%s was given twice", address)
				}
				seen[address] = true
			}
		}
	}
}

func TestANewChainFundsNoAddressThatAnyoneCanSpend(t *testing.T) {
	dir := t.TempDir()
	plan := must.Get(NewPlan(Rules{Wallets: 3, Family: "test", Stakes: Stakes(1, false)}, Endpoint{}, make([]Place, 1)))
	must.Pass(t, plan.WriteAccounts(dir, ""))
	text := bytes.Replace(must.Get(os.ReadFile(plan.accountsPath)), []byte(plan.wallet(1).Address.String()), []byte(chain.Key{}.String()), 1)
	must.Pass(t, os.WriteFile(plan.accountsPath, text, 0o600))
	if err := plan.WriteAccounts(dir, ""); err == nil || !strings.Contains(err.Error(), "anyone can sign") {
		t.Errorf("got %v", err)
	}
}
