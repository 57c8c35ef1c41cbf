package httpapi

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

// The exporter knows only what api.md says of each kind, and reads only JSON.
func TestABatchsRowsAloneGiveEveryBalance(t *testing.T) {
	n := newTestNode(t)
	outside, collector := chain.Key{7, 7}, n.Wallets[5].Public()
	exit, parties := chain.ExitOf(outside), []chain.Key{outside, chain.ExitOf(outside), n.Genesis.FeeAccount, collector}
	balances := map[chain.Key]uint64{}
	for _, wallet := range n.Wallets[:3] {
		parties = append(parties, wallet.Public())
	}
	for _, party := range parties {
		account, _, _ := n.Store.Head(party)
		balances[party] = account.Balance
	}
	var escrow anchor.Escrow
	for i, m := range []chain.Movement{
		{Kind: chain.MovementOpening, Amount: must.Get(n.Store.SumFinal())},
		{Kind: chain.MovementDeposit, To: outside, Amount: 5000, ID: "wire-1"},
		{Kind: chain.MovementClaim, To: outside, Amount: 1200},
	} {
		escrow.Held = append(escrow.Held, anchor.HeldMovement{Movement: m, After: must.Get(escrow.Supply().After(new(m.Entry(uint64(i)))))})
		escrow.Confirmed++
	}
	withdrawal := n.Pay(0, 1, 1200, 2)
	withdrawal.To = exit
	batches := []*chain.Batch{
		n.Commit(n.Pay(0, 1, 5, 0), n.Pay(0, 1, 1<<60, 1), n.PayOrder(n.Order(2, "", "rent"), 9)),
		n.Amend(func(r *chain.LedgerRules) { r.Fee, r.OpeningFee, r.FeeAccount = 5, 100, collector }),
		n.Commit(n.Signed(withdrawal)),
	}
	n.Finalize(n.Head().Height)
	batches = append(batches, n.Move(escrow))

	kinds := ""
	for _, made := range batches {
		batch := get[struct {
			FeeAccount chain.Key `json:"fee_account"`
			Payments   []struct {
				From, To chain.Key
				Amount   uint64 `json:",string"`
				Fee      uint64 `json:",string"`
				Kind     string
				Time     chain.Time
				Paid     bool
			}
		}](n, "/v1/batches/"+made.Header.ID().String())
		for _, row := range batch.Payments {
			kinds += row.Kind + " "
			balances[row.From] -= row.Fee
			balances[batch.FeeAccount] += row.Fee
			if row.Paid && (row.Kind == "nonce" || row.Kind == "order" || row.Kind == "claim") {
				balances[row.From] -= row.Amount
			}
			if row.Paid && (row.Kind == "nonce" || row.Kind == "order" || row.Kind == "deposit") {
				balances[row.To] += row.Amount
			}
			if row.Time != made.Header.Time {
				t.Errorf("a row is dated %d, and its batch %d", row.Time, made.Header.Time)
			}
		}
	}
	if want := "nonce nonce order change nonce opening deposit claim "; kinds != want {
		t.Errorf("the kinds are %q, want %q", kinds, want)
	}
	for _, party := range parties {
		if account, _, _ := n.Store.Head(party); account.Balance != balances[party] {
			t.Errorf("%s has %d, and the rows give %d", party, account.Balance, balances[party])
		}
	}

	type row struct {
		Kind    string
		Receipt chain.Receipt
	}
	rows := get[struct{ Payments []row }](n, "/v1/accounts/"+exit.String()+"/payments?version=2").Payments
	if len(rows) != 2 || rows[0].Kind != "nonce" || rows[1].Kind != "claim" {
		t.Fatalf("the exit's history is %+v", rows)
	}
	if details := get[row](n, "/v1/payments/"+rows[1].Receipt.ID.String()+"/details"); details != rows[1] {
		t.Errorf("the claim's details are %+v", details)
	}
}
