package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func TestWalletsFollowAChangeOfFees(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	ctx, c, bob, collector := net.Context, net.Client(), devnettest.Wallet(1).Public(), keys.Generate().Public()
	payer := c.Wallet(devnettest.Wallet(0))
	pay := func(to chain.Key) client.Outcome {
		return must.Get(payer.Pay(ctx, client.Order{Key: client.NewID(), To: to, Amount: 10}, client.Final))
	}
	change := func(fee uint64, set chain.Settings) {
		net.ChangeRules(set)
		devnettest.Eventually(t, "the change to be anchored", func() bool { return must.Get(c.Rules(ctx)).InForce.Fee == fee })
	}
	first := pay(bob)
	change(5, chain.Settings{"fee": "5", "opening_fee": "100", "fee_account": collector.String(), "max_batch": "2"})
	if before, after := first.Transaction.Envelope().MaxFee, pay(bob).Transaction.Envelope().MaxFee; before != 1 || after != 105 {
		t.Errorf("it has signed for fees of %d, and then of %d", before, after)
	}
	opening := pay(keys.Generate().Public())

	newcomer := keys.Generate().Public()
	preview := must.Get(payer.Preview(ctx, client.Payroll{Name: "wages", Placed: time.Now(), Rows: []tx.Transfer{
		{To: bob, Amount: 1}, {To: newcomer, Amount: 2}, {To: newcomer, Amount: 3},
	}}))
	if preview.Fees != 215 {
		t.Errorf("a lasting record and three rows, of which one opens an account, would pay %d in fees", preview.Fees)
	}
	answering := func(answer string) string {
		return through(t, net.URLs[0], func(path string, body []byte) []byte {
			return map[bool][]byte{true: []byte(answer), false: body}[path == "/v1/unopened"]
		})
	}
	for what, nodes := range map[string][]string{
		"a liar":                      {answering(`{"addresses": 2, "places": [0]}`), net.URLs[1], net.URLs[2]},
		"a place that was not posted": {answering(`{"addresses": 2, "places": [2]}`), net.URLs[1], net.URLs[2]},
		"a node without the call":     {answering("no such page")},
	} {
		if unopened, err := net.Client(nodes...).Unopened(ctx, []chain.Key{bob, newcomer}); len(unopened) != 1 || !unopened[newcomer] {
			t.Errorf("with %s, the unopened are %v: %v", what, unopened, err)
		}
	}
	change(2, chain.Settings{"fee": "2", "fee_account": net.Genesis.FeeAccount.String()})
	last := pay(collector)

	forgetful := through(t, net.URLs[0], func(path string, body []byte) []byte {
		var p receiptproof.Rules
		if path != "/v1/rules/proof" || json.Unmarshal(body, &p) != nil {
			return body
		}
		p.Rules.Amendments = nil
		return must.Get(json.Marshal(p))
	})
	s := must.Get(net.Client(forgetful, net.URLs[1], net.URLs[2]).Statement(ctx, devnettest.Wallet(0).Public(), 0, math.MaxInt64))
	var fees []uint64
	for _, line := range s.Lines {
		fees = append(fees, line.Fee)
	}
	if s.Opening != net.Manifest.Balance || !slices.Equal(fees, []uint64{1, 5, 105, 2}) {
		t.Errorf("the statement opens at %d, with the fees %v", s.Opening, fees)
	}
	proven := must.Get(c.Wait(ctx, opening.Receipt.ID, client.Final))
	if fee, err := c.FeeOf(ctx, proven); fee != 105 {
		t.Errorf("the payment that opened an account paid %d: %v", fee, err)
	}
	plain := must.Get(c.Settle(ctx, net.Plain(devnettest.Wallet(2), client.Order{To: bob, Amount: 1}), client.Final))
	disbelieves(t, "does not lead to the ledger root", func(ctx context.Context) (any, error) { return net.Client(forgetful).FeeOf(ctx, plain) })

	if _, err := c.Statement(ctx, collector, 0, math.MaxInt64); err == nil || !strings.Contains(err.Error(), "has no statement") {
		t.Errorf("the statement of an earlier fee account gives %v", err)
	}
	if s, err := c.Statement(ctx, collector, last.Receipt.Time, math.MaxInt64); err != nil || s.Opening != 110 || s.Closing != 120 {
		t.Errorf("once it has stopped collecting, it has %+v, %v", s, err)
	}
}

func TestAWalletSignsAnewWhenTheFeesRiseAndAProposalDoesNotPayThem(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}})
	// A node that took a signing before the rise says of it only that it waits.
	holding := through(t, net.URLs[0], func(path string, body []byte) []byte {
		if path == "/v1/transactions" && bytes.Contains(body, []byte(tx.RefusedMaxFee)) {
			return []byte(`{"status": "pending", "reason": "not_yet"}`)
		}
		return body
	})
	c, key := net.Client(), devnettest.Wallet(0)
	order := client.Order{Key: "rent", To: devnettest.Wallet(1).Public(), Amount: 10}
	_, err := c.WalletAt(client.Access{Account: key.Public()}).Pay(net.Context, order, client.Final)
	unsigned, _ := errors.AsType[*client.Unsigned](err)
	must.Pass(t, unsigned.Proposal.Approve(net.Context, client.Held(key)))

	wallet, signedFor := net.Client(holding).Wallet(key), []uint64{}
	wallet.Sending = func(signed *tx.Signed) {
		if signedFor = append(signedFor, signed.Envelope().MaxFee); len(signedFor) == 1 {
			net.ChangeRules(chain.Settings{"fee": "5"})
			devnettest.Eventually(t, "the change to be anchored", func() bool { return must.Get(c.Rules(net.Context)).InForce.Fee == 5 })
			if _, err := c.SendProposal(net.Context, unsigned.Proposal, client.Final); !errors.Is(err, tx.RefusedMaxFee) {
				t.Errorf("the proposal gives %v", err)
			}
		}
	}
	if o, err := wallet.Pay(net.Context, order, client.Final); err != nil || o.State != client.Paid || !slices.Equal(signedFor, []uint64{1, 5}) {
		t.Errorf("it is %s, after signings for %v: %v", o.State, signedFor, err)
	}
}

func TestAProposalAllowsForAnAnnouncedFee(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{1}})
	net.EnactRules(chain.Settings{"fee": "5"}, 2*time.Hour)
	c := net.Client()
	devnettest.Eventually(t, "the announcement", func() bool { return len(must.Get(c.Rules(net.Context)).ToCome) > 0 })
	for later, want := range map[time.Duration]uint64{time.Hour: 1, 3 * time.Hour: 5} {
		wallet := c.WalletAt(client.Access{Account: devnettest.Wallet(0).Public()})
		wallet.At = time.Now().Add(later)
		_, err := wallet.Pay(net.Context, client.Order{Key: "rent", To: devnettest.Wallet(1).Public(), Amount: 10}, client.Final)
		if unsigned, _ := errors.AsType[*client.Unsigned](err); unsigned == nil || unsigned.Proposal.Envelope().MaxFee != want {
			t.Errorf("in %s it allows another fee than %d: %v", later, want, err)
		}
	}
}
