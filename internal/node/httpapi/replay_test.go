package httpapi

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
)

func TestAPaymentThatAReplayMadeFailSaysSo(t *testing.T) {
	n := newTestNode(t)
	n.Store.AllowReplays(1)
	overdraft, forced, paid := n.Pay(2, 1, historytest.Balance+1, 0), n.Pay(0, 1, 5, 0), n.Pay(0, 1, 5, 1)
	n.Commit(n.Pay(1, 0, 1, 0), n.Pay(1, 0, 1, 1), n.Pay(1, 0, 1, 2), n.Pay(1, 0, 1, 3), overdraft)
	orphan := &ledger.Orphan{
		Seq: 1, Fees: n.Store.HeadRules().Fees(), Lot: ledger.NewLot(n.ChainID, []chain.Payment{forced, paid}, nil), Had: []chain.Result{chain.Failed, chain.Paid},
	}
	in := &chain.Instalment{Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: 1}, From: 1, First: 1, Last: 1, Allowance: ledger.LeastAllowance}
	n.CommitBuilt(must.Get(n.Store.BuildInstalment(n.Head().Tip, n.Now, in, []*ledger.Orphan{orphan}, true)))
	check := func(when string) {
		for p, want := range map[chain.Payment]bool{overdraft: false, forced: true, paid: false} {
			if got := get[map[string]any](n, n.path(p)); (got["failed_before"] == true) != want || (got["reason"] == "insufficient_funds") == (p == paid) {
				t.Errorf("%s, a receipt is %v", when, got)
			}
		}
	}
	check("in a block")
	n.Commit()
	n.Finalize(n.Head().Height)
	n.keepArchive()
	n.Prune(n.Final)
	check("in the archive")
}
