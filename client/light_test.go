package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

func TestOneNodeCanProveABalanceAndCannotForgeOrReplayOne(t *testing.T) {
	net := devnettest.Start(t, 10*time.Second)
	payee, honest := keys.Generate().Public(), net.Client(net.URLs[0])
	payAndProve := func(want uint64) (p receiptproof.Balance) {
		_, err := honest.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: payee, Amount: 10}, client.Final)
		must.Pass(t, err)
		if proven, err := honest.ProvenAccount(net.Context, payee); err != nil || proven.Balance != want {
			t.Fatalf("got %+v, %v; want a balance of %d", proven, err, want)
		}
		response, err := http.Get(net.URLs[0] + "/v1/accounts/" + payee.String() + "/proof")
		must.Pass(t, err)
		defer response.Body.Close()
		must.Pass(t, json.NewDecoder(response.Body).Decode(&p))
		return p
	}
	old, forged := payAndProve(10), payAndProve(20)
	for i := range forged.Account.Accounts {
		forged.Account.Accounts[i].Balance++
	}
	unsigned := old
	unsigned.Anchored = nil
	for name, lie := range map[string]receiptproof.Balance{"old": old, "forged": forged, "unsigned": unsigned} {
		proven, err := net.Client(mock(t, map[string]any{"": lie}), net.URLs[1]).ProvenAccount(net.Context, payee)
		if err != nil || proven.Balance != 20 {
			t.Errorf("beside a node with a proof that is %s: got %+v, %v", name, proven, err)
		}
	}
}

func TestThatAnAddressHasNoAccountIsSaidAtOnce(t *testing.T) {
	net := devnettest.Start(t, 10*time.Second)
	ctx, cancel := context.WithTimeout(net.Context, 30*time.Second)
	defer cancel()
	_, err := net.Client(net.URLs...).ProvenAccount(ctx, keys.Generate().Public())
	if refusal, ok := errors.AsType[*client.Refusal](err); !ok || refusal.Code != api.CodeNoProof {
		t.Errorf("got %v", err)
	}
}
