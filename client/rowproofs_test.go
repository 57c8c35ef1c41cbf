package client_test

import (
	"context"
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// doctoring changes a node's answers to the calls whose paths end in some way.
func doctoring[T any](t *testing.T, node, suffix string, change func(*T)) string {
	return through(t, node, func(path string, body []byte) []byte {
		var answer T
		if !strings.HasSuffix(path, suffix) || strings.HasPrefix(string(body), `{"error"`) || json.Unmarshal(body, &answer) != nil {
			return body
		}
		change(&answer)
		return must.Get(json.Marshal(answer))
	})
}

func TestRowsShareTheirProofs(t *testing.T) {
	t.Parallel()
	const rows = 150
	net := devnettest.Start(t, time.Minute)
	ctx, node, payer := net.Context, net.URLs[0], devnettest.Wallet(0)
	c, thief := net.Client(node), net.Thief()
	pay := func(name string) {
		payroll := client.Payroll{Name: name, Placed: time.Now()}
		for i := range uint64(rows / 2) {
			payroll.Rows = append(payroll.Rows, tx.Transfer{To: devnettest.Wallet(1).Public(), Amount: 1 + i}, tx.Transfer{To: keys.Generate().Public(), Amount: 1})
		}
		must.Get(c.Wallet(payer).PayPayroll(ctx, payroll))
	}
	pay("before")
	net.ChangeRules(chain.Settings{"fee": "5", "opening_fee": "100"})
	devnettest.Eventually(t, "the change to be anchored", func() bool { return must.Get(c.Rules(ctx)).InForce.Fee == 5 })
	net.ReplaceAnchorKey()
	pay("after")

	var proofs atomic.Int64
	q, batches := client.Query{Account: payer.Public(), FinalOnly: true, Limit: 1000}, map[chain.Hash]bool{}
	page := must.Get(net.Client(doctoring(t, node, "/proof", func(*receiptproof.Proof) { proofs.Add(1) })).History(ctx, q))
	for _, row := range page.Outcomes {
		batches[row.Receipt.Batch] = true
		if alone := must.Get(c.Receipt(ctx, row.Receipt.ID)); !reflect.DeepEqual(row, alone) {
			t.Fatalf("the page has %+v, and the row's own proof shows %+v", row, alone)
		}
	}
	if len(page.Outcomes) != 2*rows || proofs.Load() > int64(len(batches))+rows/2 { // a slow node is asked again
		t.Errorf("%d rows in %d batches took %d proofs", len(page.Outcomes), len(batches), proofs.Load())
	}
	fees, s := map[uint64]int{}, must.Get(net.Client().Statement(ctx, payer.Public(), 0, math.MaxInt64))
	for _, line := range s.Lines {
		fees[line.Fee]++
	}
	if s.Opening != net.Manifest.Balance || !reflect.DeepEqual(fees, map[uint64]int{0: 2*rows - 2, rows: 1, 5*rows + 100*(rows/2+1): 1}) { // each step's are on its first line
		t.Errorf("the statement opens at %d, with the fees %v", s.Opening, fees)
	}

	second := 1 // it shares its batch with the row before
	for page.Outcomes[second].Receipt.Batch != page.Outcomes[second-1].Receipt.Batch {
		second++
	}
	listing := func(change func(rows []api.AccountPayment)) string {
		return doctoring(t, node, "/payments", func(page *api.AccountHistory) { change(page.Payments) })
	}
	proving := func(change func(p *receiptproof.Proof)) string {
		return doctoring(t, node, "/proof", func(p *receiptproof.Proof) {
			if p.Rows != nil {
				change(p)
			}
		})
	}
	for name, lie := range map[string]struct{ node, cause string }{
		"a forged row":        {listing(func(rows []api.AccountPayment) { rows[second].Payment.Amount++ }), "receipts root"},
		"reordered rows":      {listing(func(rows []api.AccountPayment) { slices.Reverse(rows[second-1 : second+1]) }), "out of its place"},
		"a repeated row":      {listing(func(rows []api.AccountPayment) { rows[second] = rows[second-1] }), "twice"},
		"a blanked reference": {listing(func(rows []api.AccountPayment) { rows[second].Payment.Signature = chain.Signature{} }), "has been changed"},
		"a row unproven":      {proving(func(p *receiptproof.Proof) { p.Rows.Results = p.Rows.Results[1:] }), "does not cover"},
		"false results":       {proving(func(p *receiptproof.Proof) { p.Rows.Results = strings.ReplaceAll(p.Rows.Results, "1", "2") }), "receipts root"},
		"a forged entry":      {proving(func(p *receiptproof.Proof) { p.Anchored.Time++ }), "not signed"},
		"a retired anchor":    {thief, "its proof does not hold"},
	} {
		t.Run(name, func(t *testing.T) {
			disbelieves(t, lie.cause, func(ctx context.Context) (any, error) { return net.Client(lie.node).History(ctx, q) })
		})
	}
}
