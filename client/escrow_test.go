package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestNoNodeHoldsUpAClaimOrARepeatedDeposit(t *testing.T) {
	t.Parallel()
	net, owner := devnettest.Start(t, time.Minute), devnettest.Wallet(0)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})
	deposit := api.Deposit{ID: "wire", To: owner.Public(), Amount: 5}
	id := net.Deposit(deposit)
	must.Get(net.Client().Wallet(owner).Withdraw(net.Context, client.Order{Key: client.NewID(), Amount: 70}))

	padding := mock(t, map[string]any{"/exit": func(w http.ResponseWriter, r *http.Request) {
		var proof chain.ExitProof
		if response, err := http.Get(net.URLs[0] + r.URL.Path); err == nil {
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&proof)
		}
		proof.Account.Path = append(proof.Account.Path, make([]chain.Hash, 300)...)
		_ = json.NewEncoder(w).Encode(proof)
	}})
	if claimed, err := net.Client(padding, net.URLs[0]).Claim(net.Context, owner.Public()); err != nil || claimed.Paid != 70 {
		t.Errorf("beside a node that pads its proof, the claim gave %+v, %v", claimed, err)
	}

	ctx, cancel := context.WithTimeout(net.Context, 30*time.Second)
	defer cancel()
	pruned := net.Client(mock(t, map[string]any{"": api.CodeGone}))
	if outcome, err := pruned.Deposit(ctx, net.Manifest.Anchor.Token, deposit, client.Final); err != nil || outcome.Receipt != (chain.Receipt{ID: id}) {
		t.Errorf("once it was pruned, the deposit's repeat gave %+v, %v", outcome, err)
	}
}

func TestARepairedFeeIsNotCounted(t *testing.T) {
	rules := client.Rules{ToCome: []chain.LedgerChange{{Date: 5, Rules: chain.LedgerRules{Fee: 100}}, {Date: 5, Rules: chain.LedgerRules{Fee: 2}}}}
	if most := rules.MostFee(5, false); most != 2 {
		t.Errorf("got %d", most)
	}
}

func TestAFirstWithdrawalThatLacksTheOpeningFeeKeepsItsID(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100", "opening_fee": "50"})
	c := net.Client()
	devnettest.Eventually(t, "the change to be anchored", func() bool {
		return must.Get(c.Rules(net.Context)).InForce.OpeningFee == 50 && must.Get(c.Escrow(net.Context)).On
	})
	w, order := c.Wallet(devnettest.Wallet(1)), client.Order{Key: "all", Amount: net.Manifest.Balance - 100} // the exit and the lasting record cost 50 each
	if outcome, err := w.Withdraw(net.Context, order); !errors.Is(err, client.ErrFunds) {
		t.Errorf("it is %q: %v", outcome.State, err)
	}
	order.Amount--
	if outcome, err := w.Withdraw(net.Context, order); outcome.State != client.Paid {
		t.Errorf("one less gave %s, %v", outcome.State, err)
	}
}

func TestOnlyANodeWithTheLastLedgerDeniesAClaim(t *testing.T) {
	t.Parallel()
	c := mockedClient(t, mock(t, map[string]any{"": api.CodeNoProof})) // its final block is 1<<40
	for closedAt, denies := range map[chain.Height]bool{1 << 40: true, 1<<40 + 1: false} {
		ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: time.Minute, false: time.Second}[denies])
		_, err := c.Worth(ctx, &api.Closed{Block: chain.Header{Height: closedAt}}, chain.Key{1})
		if refusal, refused := errors.AsType[*api.Error](err); err == nil || denies != (refused && refusal.Code == api.CodeNotFound) {
			t.Errorf("of a closing at block %d, it says %v", closedAt, err)
		}
		cancel()
	}
}
