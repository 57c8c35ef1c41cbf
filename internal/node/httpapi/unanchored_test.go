package httpapi

import (
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

func TestAllThatMayYetPayIsListed(t *testing.T) {
	n := newTestNode(t)
	list := func(from uint64) (all []chain.Payment, resetting bool) {
		for next := &from; next != nil; {
			page := get[api.Unanchored](n, fmt.Sprintf("/v1/accounts/%s/unanchored?from=%d", n.Wallets[0].Public(), *next))
			all, resetting, next = append(all, page.Payments...), page.Resetting, page.Next
		}
		slices.SortFunc(all, func(a, b chain.Payment) int { return int(a.Nonce) - int(b.Nonce) })
		return all, resetting
	}
	var payments []chain.Payment
	for nonce := range uint64(2*noncesListed + 30) {
		payments = append(payments, n.Pay(0, 1, 1, nonce))
	}
	n.Commit(payments[:noncesListed+10]...)
	payments = slices.Delete(payments, noncesListed+10, noncesListed+11) // the rest wait behind a gap
	n.post(payments[noncesListed+10:])
	if got, resetting := list(3); !slices.Equal(got, payments[3:]) || resetting {
		t.Errorf("got %d payments of %d, and resetting is %t", len(got), len(payments[3:]), resetting)
	}
	n.Reset()
	if got, resetting := list(3); !slices.Equal(got, payments[3:]) || !resetting {
		t.Errorf("in mid-reset, got %d payments of %d, and resetting is %t", len(got), len(payments[3:]), resetting)
	}
	n.Carry(1)
	n.Commit()
	if _, resetting := list(3); resetting {
		t.Error("the reset has not ended with the first fresh batch")
	}
}
