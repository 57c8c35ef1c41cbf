package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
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

func TestAForcedWithdrawalYieldsToWhatMayHaveHadItsID(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}})
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "100"})
	c, dated, plain := net.Client(), devnettest.Wallet(1), devnettest.Wallet(2)
	must.Get(c.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: "a", To: dated.Public(), Amount: 1}, client.Final))
	devnettest.Eventually(t, "the escrow", func() bool { return must.Get(c.Escrow(net.Context)).On })
	net.Hold()
	must.Get(c.Wallet(dated).Pay(net.Context, client.Order{Key: "out", Placed: time.Now(), To: chain.ExitOf(dated.Public()), Amount: 7}, client.Committed))
	must.Get(c.Settle(net.Context, net.Plain(plain, client.Order{To: chain.ExitOf(plain.Public()), Amount: 7}), client.Committed))
	var forcing sync.WaitGroup
	posted := make(chan uint64, 10)
	for want, key := range map[error]chain.Signer{client.ErrKeyReused: dated, client.ErrMigrate: plain} {
		forcing.Go(func() {
			forced := client.Forced{ID: "out", Account: key.Public(), Amount: 7, Posted: func(movement uint64) { posted <- movement }}
			_, err := c.Force(net.Context, forced, key)
			if posted <- 0; !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
	last := max(<-posted, <-posted)
	net.Release()
	forcing.Wait()
	devnettest.Eventually(t, "both to be made", func() bool { return must.Get(c.Supply(net.Context)).Movements > last })
	for _, key := range []chain.Signer{dated, plain} {
		if paid := must.Get(c.Claim(net.Context, key.Public())).Paid; paid != 7 || last == 0 {
			t.Errorf("after the movement %d, the anchor has paid out %d", last, paid)
		}
	}
}
