package httpapi

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

func (n *testNode) amountsListed(wallet int, query string) (amounts []uint64) {
	page := get[api.AccountHistory](n, fmt.Sprintf("/v1/accounts/%s/payments?%s", n.Wallets[wallet].Public(), query))
	for _, row := range slices.Concat(page.Payments, page.Reverted) {
		amounts = append(amounts, row.Payment.Amount)
	}
	return amounts
}

func TestAPayeesPageLeavesOutWhatNeverPaid(t *testing.T) {
	const huge = 1_000_000_000
	n := newTestNode(t)
	want := func(wallet int, query string, amounts ...uint64) {
		t.Helper()
		if got := n.amountsListed(wallet, query); !slices.Equal(got, amounts) {
			t.Errorf("wallet %d with %q lists %v, want %v", wallet, query, got, amounts)
		}
	}
	n.Commit(n.Pay(0, 1, huge, 0), n.Pay(2, 1, 5, 0))
	want(1, "", 5)
	n.Reset()
	want(1, "", 5)
	want(1, "failed=true", 5, huge)
	n.Carry(1)
	n.Finalize(n.Head().Height)
	want(1, "status=final", 5)
	want(1, "status=final&order=newest", 5)
	want(1, "status=final&failed=true", huge, 5)
	want(0, "status=final", huge)
}

func TestAPayeesStreamTellsOnlyOfWhatOncePaid(t *testing.T) {
	n := newTestNode(t)
	query := "?account=" + n.Wallets[1].Public().String()
	plain, all := n.events(query, ""), n.events(query+"&failed=true", "")
	overdraft, revoked, replaced := n.Pay(0, 1, 2*historytest.Balance, 0), n.Pay(2, 1, 5, 0), n.Pay(3, 1, 5, 0)
	n.post(replaced)
	n.Commit(overdraft, revoked)
	n.Reset()
	n.Commit(overdraft, n.Pay(2, 4, 5, 0), n.Pay(3, 4, 5, 0))
	n.Finalize(n.Head().Height)
	last := n.Pay(5, 1, 5, 0)
	n.Commit(last)
	told := func(next func() event) map[chain.Hash][]chain.Status {
		statuses := map[chain.Hash][]chain.Status{}
		for e := next(); e.name != ""; e = next() {
			var r chain.Receipt
			if must.Do(json.Unmarshal([]byte(e.data), &r)); r.ID == last.ID(n.ChainID) {
				break
			} else if e.name == api.EventPayment {
				statuses[r.ID] = append(statuses[r.ID], r.Status)
			}
		}
		return statuses
	}
	got := told(plain)
	if want := []chain.Status{chain.StatusCommitted, chain.StatusReverted, chain.StatusDropped}; len(got) != 1 || !slices.Equal(got[revoked.ID(n.ChainID)], want) {
		t.Errorf("the payee was told %v, want only %v", got, want)
	}
	if got := told(all); len(got[overdraft.ID(n.ChainID)]) != 4 || len(got[replaced.ID(n.ChainID)]) != 1 {
		t.Errorf("with failed=true the payee was told %v", got)
	}
}
