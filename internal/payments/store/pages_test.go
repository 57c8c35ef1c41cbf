package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// The large account lies between two that have holds too.
func TestThePagesOfAClaimCountEachHoldOnce(t *testing.T) {
	t.Parallel()
	const holds = 7000
	c := historytest.New(8, 1_800_000_000_000)
	var holders []tx.Keyholder
	for _, wallet := range c.Wallets {
		holders = append(holders, tx.Keyholder{Scheme: tx.Ed25519, Key: wallet.Public()})
	}
	hold, all := tx.Grant{Keyholders: must.Get(tx.NewKeyholders(1, holders...)), End: tx.Never, Amount: 3}, []chain.Payment{}
	for i := range holds + len(c.Wallets) {
		payer := c.Payer(i % len(c.Wallets))
		if i >= len(c.Wallets) {
			payer = c.Payer(3)
		}
		all = append(all, payer.One(payer.Envelope(fmt.Sprint(i), c.Now.Seconds()), tx.Step{Grant: &hold}).Handle())
	}
	c.Commit(all...)
	c.Commit(c.Payer(3).Payroll("open", c.Now.Seconds(), slices.Repeat([]tx.Transfer{{To: stranger, Amount: 1}}, tx.MaxOperations+7))[0].Handle())
	c.Finalize(c.Head().Height)
	owner, want := c.Wallets[3], 3*uint64(holds+1)+7
	worth := must.Get(tx.GatherWorth(func(at tx.Cursor) (*tx.Worth, error) {
		return c.Store.ProveWorth(owner.Public(), trie.MaxProofBytes, &at)
	}))
	view, sum, err := worth.Verify()
	if err != nil || sum != view.Account.Balance+want || len(worth.Pages) != 2 {
		t.Fatalf("with %d more pages it is worth %d: %v", len(worth.Pages), sum, err)
	}
	for _, pages := range [][]*tx.Worth{nil, worth.Pages[:1], worth.Pages[1:]} {
		if _, _, err := (&tx.Worth{Account: worth.Account, Batch: worth.Batch, Records: worth.Records, Pages: pages}).Verify(); !errors.Is(err, tx.ErrPageSkipped) {
			t.Errorf("without a page it says %v", err)
		}
	}

	claim := &tx.Claim{Worth: *worth, To: stranger}
	signature := tx.Signature{By: tx.Keyholder{Scheme: tx.Ed25519, Key: owner.Public()}, Value: owner.Sign(claim.Hash(c.ChainID, chain.Hash{1}))}
	claim.Warrant = must.Get(tx.NewWarrant(tx.OneKey(owner.Public()), signature))
	var tally tx.Tally
	for _, post := range []int{0, 0, 1, 0, 1, 2, 2, 1} {
		if _, tally, err = claim.Posts()[post].Verify(keys.Verifier{}, c.ChainID, chain.Hash{1}, tally); err != nil {
			t.Fatal(err)
		}
	}
	if !tally.Done || tally.Reserved != want {
		t.Errorf("with repeats the tally is %+v, want %d", tally, want)
	}

	short := worth.Records
	short.Page = short.Page[:1]
	if _, err := (tx.Pager{}).With(must.Get(short.Verify(&worth.Batch, worth.Account))); err == nil {
		t.Error("a reader goes on after a page of one part")
	}
}
