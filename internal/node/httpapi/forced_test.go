package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

func TestForcedWithdrawalsAmidASendersNoncesKeepItsBooksWhole(t *testing.T) {
	n := newTestNode(t)
	sender, escrow := n.Wallets[0].Public(), anchor.Escrow{}
	move := func(m chain.Movement) {
		escrow.Held = append(escrow.Held, anchor.HeldMovement{Movement: m, After: must.Get(escrow.Supply().After(new(m.Entry(escrow.Confirmed))))})
		escrow.Confirmed++
		n.Move(escrow)
	}
	move(chain.Movement{Kind: chain.MovementOpening, Amount: must.Get(n.Store.SumFinal())})
	const payments = 6
	for nonce := range uint64(payments) {
		n.Commit(n.Pay(0, 1, 1, nonce))
		order := chain.OrderKey{Number: 1 + nonce/2} // so every second one fails
		move(chain.Movement{Kind: chain.MovementForced, To: chain.Key{7}, Amount: 2, Forcing: chain.Forcing{From: sender, Controller: sender, Order: order, MaxFee: 1000}})
	}
	n.Finalize(n.Head().Height)

	n.keepArchive()
	for _, base := range []chain.Height{0, n.Final} {
		n.Prune(base)
		for nonce := range uint64(payments) {
			if got := get[api.AccountPayment](n, fmt.Sprintf("/v1/accounts/%s/nonces/%d", sender, nonce)); got.Payment.Nonce != nonce {
				t.Errorf("nonce %d gives %+v", nonce, got)
			}
		}
	}
	newestFirst := n.accountPath(0, "payments?order=newest&version=")
	wantRefusal(t, n.do(http.MethodGet, newestFirst+"2", nil), http.StatusUnprocessableEntity, api.CodeVersionNeeded, "forced withdrawal")
	wantRefusal(t, n.do(http.MethodGet, fmt.Sprintf("/v1/accounts/%s/payments?order=newest&version=2", n.Genesis.FeeAccount), nil),
		http.StatusUnprocessableEntity, api.CodeVersionNeeded, "forced withdrawal")
	get[api.AccountHistory](n, newestFirst+"3")
	get[api.AccountHistory](n, newestFirst+"2&limit=2") // the last of them has failed, and so paid nothing

	all, _ := n.feedFrom("", api.MaxFeedPage)
	balances := api.Balances{}
	for _, p := range all {
		balances.Add(&p)
	}
	for address, balance := range balances {
		if account, _, _ := n.Store.Final(address); account.Balance != balance {
			t.Errorf("%s has %d, and its postings give %d", address, account.Balance, balance)
		}
	}
	if paid := slices.DeleteFunc(all, func(p api.Posting) bool { return p.Kind != api.PostedWithdrawal }); len(paid) != payments/2 {
		t.Errorf("the withdrawals are %+v", paid)
	}
}
