package httpapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

func TestANodeThatNeverSawAPaymentProvesItsDrop(t *testing.T) {
	n := newTestNode(t)
	n.Now = n.Now.Add(-5 * time.Minute)
	replaced, expired, rival := n.Pay(0, 1, 5, 0), n.Pay(1, 0, 5, 0), n.Pay(0, 1, 6, 0)
	n.Now = n.Now.Add(5 * time.Minute)
	for _, p := range []*chain.Payment{&replaced, &rival} {
		p.Expires += 600
		p.Sign(n.ChainID, n.Wallets[0])
	}
	n.Commit(rival)
	n.Finalize(1)
	for reason, p := range map[chain.Reason]chain.Payment{chain.ReasonReplaced: replaced, chain.ReasonExpired: expired} {
		wantRefusal(t, n.do(http.MethodGet, n.path(p), nil), 404, api.CodeNotFound, "")
		if got := decode[chain.Receipt](t, n.post(p)); got.Status != chain.StatusDropped {
			t.Errorf("%s: got %+v", reason, got)
		}
		n.wantProof(p, chain.StatusDropped, reason)
	}
	if n.pooled() != 0 || n.History.Pending() != 0 {
		t.Error("a dropped payment is pending")
	}
}

func TestAPaymentIsFoundByItsNonce(t *testing.T) {
	n := newTestNode(t)
	path := func(nonce any) string { return fmt.Sprintf("/v1/accounts/%s/nonces/%v", n.Wallets[0].Public(), nonce) }
	n.Commit(n.Pay(0, 1, 5, 0))
	n.Finalize(1)
	n.Prune(1)
	p := n.Pay(0, 1, 6, 1)
	n.Commit(p)
	want := func(status chain.Status) {
		t.Helper()
		if got := get[api.AccountPayment](n, path(1)); got.Payment != p || got.Receipt.Status != status {
			t.Errorf("got %+v, want %s", got, status)
		}
	}
	want(chain.StatusCommitted)
	wantRefusal(t, n.do(http.MethodGet, path(0), nil), 410, api.CodeGone, "before height 2")
	wantRefusal(t, n.do(http.MethodGet, path(2), nil), 404, api.CodeNotFound, "next nonce at height 2 is 2")
	wantRefusal(t, n.do(http.MethodGet, path("-1"), nil), 400, api.CodeBadRequest, "nonce")

	n.Reset()
	want(chain.StatusReverted)
	page := get[api.AccountHistory](n, fmt.Sprintf("/v1/accounts/%s/payments", p.To))
	if len(page.Payments) != 0 || len(page.Reverted) != 1 || page.Reverted[0].Payment != p {
		t.Errorf("in mid-reset the payee's page is %+v", page)
	}
}

func TestAReceiptNamesTheNonceThatItWaitsFor(t *testing.T) {
	n := newTestNode(t)
	n.Commit(n.Pay(0, 1, 5, 0))
	due, ahead := n.Pay(0, 1, 5, 1), n.Pay(0, 1, 5, 3)
	n.post([]chain.Payment{due, ahead})
	if got := get[api.Waiting](n, n.path(ahead)).Nonce; got == nil || *got != 1 || get[api.Waiting](n, n.path(due)).Nonce != nil {
		t.Errorf("got %v", got)
	}
	n.Commit(due)
	if got := get[api.Waiting](n, n.path(ahead)).Nonce; got == nil || *got != 2 {
		t.Errorf("got %v", got)
	}
}

func TestASenderIsUnknownOnlyToANodeThatIsUpToDate(t *testing.T) {
	slow.Test(t)
	n := newTestNode(t)
	n.Wallets = append(n.Wallets, keys.Generate(), keys.Generate())
	justPaid, stranger := len(n.Wallets)-1, len(n.Wallets)-2
	postDuring := func(p chain.Payment, block ...chain.Payment) answer {
		answered := make(chan answer)
		go func() { answered <- n.post(p) }()
		waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() > 0 })
		n.Now = max(n.Now, chain.TimeOf(time.Now())).Add(time.Minute)
		n.Commit(block...)
		return <-answered
	}
	opening := n.Pay(0, justPaid, 100, 0)
	opening.Expires += 600
	opening.Sign(n.ChainID, n.Wallets[0])
	if got := decode[chain.Receipt](t, postDuring(n.Pay(justPaid, 0, 5, 0), opening)); got.Status != chain.StatusPending {
		t.Errorf("got %+v", got)
	}
	wantRefusal(t, postDuring(n.Pay(stranger, 0, 5, 0)), 422, api.CodeUnknownSender, "no account")
	wantRefusal(t, n.post(n.Pay(stranger, 0, 5, 0)), 503, api.CodeNotReady, "no recent block")
}

func TestALiarCannotMoveAPaymentToALaterBlock(t *testing.T) {
	n := newTestNode(t)
	p, later := n.Pay(0, 1, 5, 0), n.Pay(0, 1, 5, 1)
	n.Commit(p)
	n.Commit(later)
	honest, other := n.wantProof(p, chain.StatusCommitted, ""), n.wantProof(later, chain.StatusCommitted, "")
	lie := *honest
	lie.Batches, lie.Certificate = append(lie.Batches, other.Batches...), other.Certificate
	verify := func(proof *receiptproof.Proof) (receiptproof.Verdict, error) {
		return n.verify(proof, p.ID(n.ChainID), n.Anchor.Log())
	}
	for _, lie.Parent = range []*chain.Header{honest.Parent, other.Parent, nil} {
		if verdict, err := verify(&lie); err == nil && verdict.Receipt.Height != 0 {
			t.Errorf("believed %+v", verdict.Receipt)
		}
	}
	if must.Get(verify(honest)).Outdated {
		t.Error("a proof is outdated before its block is anchored")
	}
	n.Finalize(1)
	if !must.Get(verify(honest)).Outdated || !must.Get(verify(&lie)).Outdated {
		t.Error("a certificate passes for the last word on an anchored payment")
	}
}

func TestFinalReceiptsOutlastASnapshot(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 5, 0)
	n.Commit(p)
	n.Finalize(1)
	n.Silent = true
	n.Commit()
	n.Commit()
	n.Finalize(3)
	n.Join()
	n.wantProof(p, chain.StatusFinal, "")
}
