package ledger

import (
	"math"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestPaymentRules(t *testing.T) {
	alice, bob, stranger, fees := ledgertest.Address(0), ledgertest.Address(1), ledgertest.Address(9), ledgertest.FeeAccount
	type accounts = map[chain.Key]chain.Account
	failed := accounts{alice: {Balance: 100, Nonce: 1}, bob: {Balance: 100}, fees: {Balance: 50}}
	free := accounts{alice: {Balance: 98, Nonce: 1}, bob: {Balance: 100}, fees: {Balance: 52}}
	second := now.Seconds()
	for name, c := range map[string]struct {
		payment chain.Payment
		paid    bool
		after   accounts
		refusal string
	}{
		"all but the fee": {payment: chain.Payment{From: alice, To: bob, Amount: 98, Expires: second}, paid: true,
			after: accounts{alice: {Nonce: 1}, bob: {Balance: 198}, fees: {Balance: 52}}},
		"opens an address": {payment: chain.Payment{From: alice, To: stranger, Expires: second}, paid: true,
			after: accounts{alice: free[alice], bob: free[bob], fees: free[fees], stranger: {}}},
		"to the fee account": {payment: chain.Payment{From: alice, To: fees, Amount: 8, Expires: second}, paid: true,
			after: accounts{alice: {Balance: 90, Nonce: 1}, bob: {Balance: 100}, fees: {Balance: 60}}},
		"from the fee account": {payment: chain.Payment{From: fees, To: bob, Amount: 48, Expires: second}, paid: true,
			after: accounts{alice: {Balance: 100}, bob: {Balance: 148}, fees: {Balance: 2, Nonce: 1}}},
		"to oneself":        {payment: chain.Payment{From: alice, To: alice, Amount: 98, Expires: second}, paid: true, after: free},
		"longest expiry":    {payment: chain.Payment{From: alice, To: bob, Expires: second + 3660}, paid: true, after: free},
		"one short":         {payment: chain.Payment{From: alice, To: stranger, Amount: 99, Expires: second}, after: failed},
		"oneself, too much": {payment: chain.Payment{From: alice, To: alice, Amount: 99, Expires: second}, after: failed},
		"cost overflows":    {payment: chain.Payment{From: alice, To: bob, Amount: math.MaxUint64 - 1, Expires: second}, after: failed},
		"no sender":         {payment: chain.Payment{From: stranger, To: bob, Expires: second}, refusal: "no account"},
		"nonce ahead":       {payment: chain.Payment{From: alice, To: bob, Nonce: 1, Expires: second}, refusal: "nonce"},
		"expired":           {payment: chain.Payment{From: alice, To: bob, Expires: second - 1}, refusal: "expired"},
		"salted":            {payment: chain.Payment{From: alice, To: bob, Expires: second + 1<<53 - 1<<32}, paid: true, after: free},
		"salted, expired":   {payment: chain.Payment{From: alice, To: bob, Expires: second - 1 + 1<<32}, refusal: "expired"},
		"beyond the salt":   {payment: chain.Payment{From: alice, To: bob, Expires: second + 1<<53}, refusal: "too far"},
		"expires too late":  {payment: chain.Payment{From: alice, To: bob, Expires: second + 3661}, refusal: "too far"},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := Open(Wallets([]Wallet{{alice, 100}, {fees, 50}, {bob, 100}}), chain.LedgerRules{Fee: 2, FeeAccount: fees}, chain.BatchRef{})
			if err != nil {
				t.Fatal(err)
			}
			execute := func(paid bool) (*Change, error) {
				return s.Execute(&chain.Batch{Header: chain.BatchHeader{Time: now}, Body: chain.AppendEntry(nil, &c.payment, chain.ResultOf(paid))})
			}
			if _, err := execute(!c.paid); err == nil {
				t.Fatal("the wrong result was accepted")
			}
			change, err := execute(c.paid)
			if (err != nil) != (c.refusal != "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
				t.Fatalf("got %v, want refusal %q", err, c.refusal)
			}
			if err != nil {
				return
			}
			s.Apply(chain.BatchRef{}, change, nil)
			sameAccounts(t, s, &ledgertest.Model{Order: make([]chain.Key, len(c.after)), Accounts: c.after})
			if _, err := execute(c.paid); err == nil {
				t.Fatal("it entered twice")
			}
		})
	}
}
