package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

func TestReceiptsAndProofsGiveTheFeeThatWasCharged(t *testing.T) {
	n := newTestNode(t)
	opening := n.Signed(chain.Payment{From: n.Wallets[0].Public(), To: chain.Key{9}, Amount: 1, Nonce: 2, Expires: n.Now.Seconds() + 60})
	again := opening
	again.Nonce++
	payments, fees := []chain.Payment{n.Pay(0, 1, 1, 0), n.Pay(0, 1, 1, 1), opening, n.Signed(again), n.Pay(0, 1, 1<<60, 4)}, []uint64{1, 5, 105, 5, 0}
	wantFees := func(when string) {
		t.Helper()
		for i, p := range payments {
			if got := get[chain.Receipt](n, "/v1/payments/"+p.ID(n.ChainID).String()); got.Fee != fees[i] {
				t.Errorf("%s, payment %d has %+v, and paid a fee of %d", when, i, got, fees[i])
			}
		}
	}
	n.Commit(payments[0])
	amending := n.Amend(func(r *chain.LedgerRules) { r.Fee, r.OpeningFee = 5, 100 })
	n.Commit(payments[1:]...)
	n.Amend(func(r *chain.LedgerRules) { r.Fee = 7 })
	wantFees("once committed")
	if listed := get[api.Batch](n, "/v1/batches/"+amending.Header.ID().String()); listed.Change == nil || listed.Change.Rules.Fee != 5 {
		t.Errorf("the batch lists the change %+v", listed.Change)
	}
	wantStatus := func(fee uint64) {
		t.Helper()
		if got := get[api.Status](n, "/v1/status"); got.Fee != fee {
			t.Errorf("the status has a fee of %d at height %d", got.Fee, got.Height)
		}
	}
	wantStatus(7)
	n.Reset()
	wantStatus(1)
	n.Carry(4)
	wantStatus(7)
	wantFees("once carried")
	n.Commit()
	n.Finalize(n.Head().Height)
	n.keepArchive()
	n.Prune(n.Final)
	wantFees("once archived")

	checker := receiptproof.NewChecker(n.Genesis, keys.Verifier{})
	book, _, err := checker.VerifyRules(new(get[receiptproof.Rules](n, "/v1/rules/proof")), n.Genesis.LedgerRules())
	must.Pass(t, err)
	for i, p := range payments {
		proof := get[receiptproof.Proof](n, "/v1/payments/"+p.ID(n.ChainID).String()+"/proof")
		if _, err := checker.Verify(&proof, p.ID(n.ChainID), nil); err != nil || book.At(proof.Batches[0].Seq).Charge(proof.Inclusion.Result()) != fees[i] {
			t.Errorf("payment %d does not prove a fee of %d: %v", i, fees[i], err)
		}
		proof.Inclusion.Opened = !proof.Inclusion.Opened
		if _, err := checker.Verify(&proof, p.ID(n.ChainID), nil); err == nil && fees[i] > 0 {
			t.Errorf("a node can lie about whether payment %d opened an account", i)
		}
	}
}

func TestACallerWithNoVersionGetsNoPageThatItWouldMisread(t *testing.T) {
	const early, payee, late, collector = 0, 1, 2, 3
	n := newTestNode(t)
	n.Commit(n.Pay(early, payee, 1, 0))
	n.Amend(func(r *chain.LedgerRules) { r.Fee, r.FeeAccount = 5, n.Wallets[collector].Public() })
	n.Commit(n.Pay(late, payee, 1, 0))
	for wallet, cause := range map[int]string{early: "", payee: "", late: "a fee of 5", collector: "the chain's fees"} {
		path := "/v1/accounts/" + n.Wallets[wallet].Public().String() + "/payments"
		if a := n.do(http.MethodGet, path, nil); (a.status == http.StatusOK) != (cause == "") || !strings.Contains(string(a.body), cause) {
			t.Errorf("wallet %d: %d %s", wallet, a.status, a.body)
		}
		get[api.AccountHistory](n, path+"?version=2")
	}
}
