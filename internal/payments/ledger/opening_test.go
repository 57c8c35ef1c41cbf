package ledger

import (
	"bytes"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
	"harbor.example/kestrel/keys"
)

func TestAnOpeningsRootIsThatOfItsState(t *testing.T) {
	for _, count := range []int{0, 1, 15, 16, 17, 500, 1023, 1024, 1025, 2048, 5000} {
		wallets := make([]Wallet, count)
		for i := range wallets {
			wallets[i] = Wallet{ledgertest.Address(i), uint64(i)}
		}
		for _, fees := range []chain.Key{ledgertest.Address(0), ledgertest.Address(count)} {
			state := must.Get(Open(Wallets(wallets), chain.LedgerRules{FeeAccount: fees}, chain.BatchRef{}))
			if root := must.Get(Root(Wallets(wallets), fees)); root != state.Root() {
				t.Errorf("%d wallets have the root %s, and their state has %s", count, root, state.Root())
			}
		}
	}
}

func TestAnAccountsFileMayDescribeTestWallets(t *testing.T) {
	var file bytes.Buffer
	must.Pass(t, TestWallets{Family: `a "b"`, Count: 2, Balance: 7}.Write(&file))
	want := []Wallet{{keys.TestWallet(`a "b"`, 0).Public(), 7}, {keys.TestWallet(`a "b"`, 1).Public(), 7}}
	if got, err := readAll(file.String()); err != nil || !slices.Equal(got, want) {
		t.Fatalf("read %v, %v", got, err)
	}
	if _, err := readAll(file.String() + hexA + ",1\n"); err == nil {
		t.Fatal("a line after the description was passed over")
	}
}
