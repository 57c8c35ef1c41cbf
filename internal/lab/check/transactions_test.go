package check

import (
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// A claimed transaction has the entries that a test says, so its figures owe nothing to the model.
type claimed struct {
	t       *tx.Signed
	posting tx.Posting
	count   uint64
}

const claimedAt = 1000

func batchOf(all ...claimed) *load.Contents {
	contents := &load.Contents{}
	for _, c := range all {
		body, ids := c.t.AppendEntries(nil, nil, tx.Effect{Payer: c.posting, Count: c.count})
		for i, id := range ids {
			entry := api.Entry{Payment: (&chain.Batch{Body: body}).Payment(i), Result: api.Result{ID: id, Paid: true}, Time: claimedAt * 1000}
			contents.Payments = append(contents.Payments, entry)
		}
		contents.Attached = chain.Attach(contents.Attached, c.t.Bytes())
	}
	return contents
}

func TestAProvenRecordMustBeTheModels(t *testing.T) {
	open := rules.Lasting{State: "open", Steps: [256]bool{1: true}}
	for proven, same := range map[tx.Order]bool{
		{State: tx.Open, Steps: tx.Steps{2}}: true, {State: tx.Open, Steps: tx.Steps{3}}: false, {State: tx.Cancelled, Steps: tx.Steps{2}}: false, {}: false,
	} {
		if open.Is(proven) != same || new(rules.Lasting).Is(proven) != (proven.State == tx.Unknown) {
			t.Errorf("%+v is misjudged", proven)
		}
	}
}

func TestTheModelHoldsTransactionsToTheirRules(t *testing.T) {
	wallet, payee := keys.TestWallet("test", 1), keys.TestWallet("test", 0).Public()
	payer := txtest.Payer{Signer: wallet}
	row := func(amount uint64) tx.Transfer { return tx.Transfer{To: payee, Amount: amount} }
	payroll := func(since uint64, amounts ...uint64) []*tx.Signed {
		var steps []tx.Step
		for _, amount := range amounts {
			steps = append(steps, tx.Step{Transfers: []tx.Transfer{row(amount)}})
		}
		return txtest.Sign(payer.Envelope("may", since), steps, wallet)
	}
	may := payroll(claimedAt, 10, 20, 30)
	// The fee is 3, and a lasting record costs 7.
	first := claimed{may[1], tx.Posting{Fee: 10, Held: 40, Counted: 1}, 1}
	cancel := claimed{payer.Cancel("may", claimedAt), tx.Posting{Fee: 3, Freed: 40}, 1}
	dated := claimed{payer.PayDated("rent", 900, 990, row(5)), tx.Posting{Fee: 3, Counted: 3}, 3}
	made := claimed{payer.PayMade("auto", 990, row(5), row(6)), tx.Posting{Fee: 6, Counted: 3}, 3}
	stranger := txtest.Payer{Signer: keys.Generate()}
	stolen := payer.Envelope("x", claimedAt)
	stolen.Payer.Keyholders = tx.OneKey(stranger.Signer.Public())
	forged := append([]byte{}, made.t.Bytes()...)
	forged[len(forged)-1] ^= 1
	forgery, _ := tx.Parse(forged)
	plain := api.Entry{Payment: chain.Order{Payer: wallet.Public(), ID: "y"}.Pay(payee, 1, 0, claimedAt), Result: api.Result{Paid: true}}
	plain.ID = plain.Payment.Sign(chain.Hash{}, wallet)
	doctored := func(b *load.Contents, change func(*load.Contents)) *load.Contents {
		change(b)
		return b
	}
	replay := func(batch *load.Contents) (*model, violations) {
		var found violations
		m := newModel(&found, &load.Record{Plan: load.Plan{Family: "test", Wallets: 2}}, chain.LedgerRules{Fee: 3, OpeningFee: 7, MaxBatch: 10}, 100)
		m.applyAll(batch)
		return m, found
	}

	m, found := replay(batchOf(first, claimed{may[0], tx.Posting{Fee: 3, Freed: 10, Counted: 1}, 2}, claimed{cancel.t, tx.Posting{Fee: 3, Freed: 30}, 2},
		claimed{dated.t, dated.posting, 5}))
	if got := m.accounts[wallet.Public()].Balance; len(found) > 0 || got != 100-35-19 || m.feeAccount.Balance != 19 {
		t.Fatalf("an honest batch left %d, with the violations %v", got, found)
	}
	for _, c := range []struct {
		promise Promise
		detail  string
		batch   *load.Contents
	}{
		{AtMostOnce, "it has step 1", batchOf(first, claimed{t: payroll(claimedAt-1, 10, 20, 30)[1]})},
		{AtMostOnce, "it has other terms", batchOf(first, claimed{t: payroll(claimedAt, 10, 20, 31)[0]})},
		{AtMostOnce, "it is cancelled", batchOf(first, cancel, claimed{t: may[0]})},
		{AtMostOnce, "the table has it", batchOf(made, claimed{t: payer.PayMade("auto", 990, row(1))})},
		{AtMostOnce, "another date", batchOf(dated, claimed{t: payer.PayDated("rent", 901, 990, row(5))})},
		{AtMostOnce, "another date", batchOf(dated, claimed{t: payer.Pay("rent", claimedAt, row(5))})},
		{AtMostOnce, "another date", batchOf(first, claimed{t: payer.PayDated("may", 900, 990, row(5))})},
		{Ledger, "which has 100", batchOf(claimed{t: payer.PayMade("auto", 990, row(5), row(90))})},
		{Ledger, "which has 100", batchOf(claimed{t: payroll(claimedAt, 1, 99)[0]})},
		{Ledger, "outside its window", batchOf(claimed{t: payer.PayMade("auto", claimedAt+1, row(5))})},
		{Ledger, "do not control", batchOf(claimed{t: stranger.One(stolen, tx.Step{Transfers: []tx.Transfer{row(1)}})})},
		{Ledger, "not what its keyholders signed", batchOf(claimed{forgery, made.posting, made.count})},
		{Ledger, "has the posting", batchOf(claimed{first.t, tx.Posting{Fee: 10, Held: 39, Counted: 1}, 1})},
		{Ledger, "has the posting", batchOf(claimed{made.t, tx.Posting{Fee: 3, Counted: 3}, 3})},
		{Ledger, "has the transfer", batchOf(claimed{made.t, made.posting, 4})},
		{Ledger, "ends before its last transfer", doctored(batchOf(made), func(b *load.Contents) { b.Payments = b.Payments[:3] })},
		{Ledger, "follows no lead", doctored(batchOf(made), func(b *load.Contents) { b.Payments = append(b.Payments, b.Payments[3]) })},
		{Ledger, "has failed", doctored(batchOf(made), func(b *load.Contents) { b.Payments[3].Paid = false })},
		{Ledger, "its lead is another's", doctored(batchOf(made), func(b *load.Contents) { b.Attached = batchOf(dated).Attached })},
		{Ledger, "only by transactions", doctored(batchOf(first), func(b *load.Contents) { b.Payments = append(b.Payments, plain) })},
		{Ledger, "payer's cutover is", doctored(batchOf(first), func(b *load.Contents) { b.Payments = append([]api.Entry{plain}, b.Payments...) })},
		{Ledger, "its rules allow 10", batchOf(first, first, first, first, first)},
	} {
		_, found := replay(c.batch)
		wantViolation(t, found, c.promise, c.detail)
	}
}
