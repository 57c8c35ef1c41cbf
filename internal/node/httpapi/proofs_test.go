package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

func (n *testNode) verify(p *receiptproof.Proof, id chain.Hash, log *anchor.Log) (receiptproof.Verdict, error) {
	var terms *anchor.Terms
	if log != nil && p.Certificate != nil {
		terms = log.Terms(p.Certificate.Header.SetCursor)
	}
	return receiptproof.NewChecker(n.Genesis, keys.Verifier{}).Verify(p, id, terms)
}

// wantProof checks that a payment's proof shows just what its receipt says.
func (n *testNode) wantProof(payment chain.Payment, status chain.Status, reason chain.Reason) *receiptproof.Proof {
	n.t.Helper()
	receipt, p := get[chain.Receipt](n, n.path(payment)), get[*receiptproof.Proof](n, n.path(payment)+"/proof")
	if status.Settled() {
		receipt.Fork, receipt.Height = 0, 0
	}
	verdict, err := n.verify(p, receipt.ID, n.Anchor.Log())
	if verdict.Receipt.Status.Paid() {
		verdict.Receipt.Fee = n.Genesis.Fee // which has a proof of its own
	}
	if err != nil || verdict.Receipt != receipt || receipt.Status != status || receipt.Reason != reason {
		n.t.Fatalf("the receipt is %+v and the proof shows %+v, %v; want %s %s", receipt, verdict.Receipt, err, status, reason)
	}
	return p
}

// everyProof plays a chain on which each kind of proof is given.
func everyProof(n *testNode) map[string]*receiptproof.Proof {
	paid, overdraft := n.Pay(0, 1, 5, 0), n.Pay(1, 0, 2*historytest.Balance, 0)
	replaced, expired := n.Pay(0, 2, 6, 0), n.Pay(3, 2, 6, 0)
	n.post([]chain.Payment{replaced, expired})
	wantRefusal(n.t, n.do(http.MethodGet, n.path(replaced)+"/proof", nil), 409, api.CodeNoProof, "pending")
	n.Commit(n.Pay(5, 1, 5, 0), paid, overdraft)
	n.Commit()
	proofs := map[string]*receiptproof.Proof{"abandoned": n.wantProof(paid, chain.StatusCommitted, "")}
	n.Reset()
	wantRefusal(n.t, n.do(http.MethodGet, n.path(paid)+"/proof", nil), 409, api.CodeNoProof, "reverted")
	n.Carry(2)
	proofs["committed"] = n.wantProof(paid, chain.StatusCommitted, "")
	proofs["failed"] = n.wantProof(overdraft, chain.StatusFailed, chain.ReasonInsufficientFunds)
	n.Finalize(1)
	n.Now = n.Now.Add(2 * time.Minute)
	n.Commit()
	n.Finalize(3)
	proofs["final"] = n.wantProof(paid, chain.StatusFinal, "")
	proofs["overdraft"] = n.wantProof(overdraft, chain.StatusDropped, chain.ReasonInsufficientFunds)
	proofs["replaced"] = n.wantProof(replaced, chain.StatusDropped, chain.ReasonReplaced)
	proofs["expired"] = n.wantProof(expired, chain.StatusDropped, chain.ReasonExpired)
	n.Commit(n.Pay(3, 2, 6, 0))
	n.Finalize(4)
	proofs["expired, then paid again"] = n.wantProof(expired, chain.StatusDropped, chain.ReasonExpired)
	return proofs
}

func TestALyingNodeIsCaught(t *testing.T) {
	n := newTestNode(t)
	proofs := everyProof(n)
	paid := proofs["final"].Payment
	unexpired := n.Pay(3, 1, 1, 7)
	for name, lie := range map[string]struct {
		of     string
		change func(*receiptproof.Proof)
	}{
		"a failure paid":            {"failed", func(p *receiptproof.Proof) { p.Inclusion.Paid = true }},
		"another index":             {"final", func(p *receiptproof.Proof) { p.Inclusion.Index = 0 }},
		"another payment":           {"final", func(p *receiptproof.Proof) { p.Payment.Amount++ }},
		"a missing link":            {"committed", func(p *receiptproof.Proof) { p.Batches = p.Batches[:1] }},
		"no batch":                  {"final", func(p *receiptproof.Proof) { p.Batches = nil }},
		"no block":                  {"final", func(p *receiptproof.Proof) { p.Anchored = nil }},
		"no fact":                   {"final", func(p *receiptproof.Proof) { p.Inclusion = nil }},
		"no quorum":                 {"committed", func(p *receiptproof.Proof) { p.Certificate.Signers, p.Certificate.Signatures = nil, nil }},
		"a forged vote":             {"committed", func(p *receiptproof.Proof) { p.Certificate.Round++ }},
		"a forged entry":            {"final", func(p *receiptproof.Proof) { p.Anchored.Proof.Height++ }},
		"an entry of another kind":  {"final", func(p *receiptproof.Proof) { p.Anchored = &n.Anchor.Log().Entries(0, 1)[0] }},
		"replaced by itself":        {"replaced", func(p *receiptproof.Proof) { p.Payment = paid }},
		"replaced by another nonce": {"replaced", func(p *receiptproof.Proof) { p.Payment.Nonce++ }},
		"replaced by a stranger":    {"replaced", func(p *receiptproof.Proof) { p.Payment.From = paid.To }},
		"replaced but not anchored": {"committed", func(p *receiptproof.Proof) { p.Inclusion.Rival, p.Payment = &paid, proofs["replaced"].Payment }},
		"expired though it paid":    {"expired", func(p *receiptproof.Proof) { p.Payment = paid }},
		"expired too early":         {"expired", func(p *receiptproof.Proof) { p.Payment = unexpired }},
		"a made-up account":         {"expired", func(p *receiptproof.Proof) { p.Payment, p.Account.Accounts[0].Nonce = paid, 0 }},
	} {
		var p receiptproof.Proof
		if err := json.Unmarshal(must.Get(json.Marshal(proofs[lie.of])), &p); err != nil {
			t.Fatal(err)
		}
		if _, err := n.verify(&p, p.Payment.ID(n.ChainID), n.Anchor.Log()); err != nil {
			t.Fatalf("%s: before the lie: %v", name, err)
		}
		lie.change(&p)
		if verdict, err := n.verify(&p, p.Payment.ID(n.ChainID), n.Anchor.Log()); err == nil {
			t.Errorf("%s was believed: %+v", name, verdict.Receipt)
		}
	}
	id := paid.ID(n.ChainID)
	if _, err := n.verify(proofs["overdraft"], id, nil); err == nil {
		t.Error("another payment's proof was believed")
	}
	if _, err := n.verify(proofs["abandoned"], id, n.Anchor.Log()); !errors.Is(err, receiptproof.ErrStale) {
		t.Errorf("an abandoned fork's certificate gave %v", err)
	}
	if _, err := n.verify(proofs["committed"], id, anchor.NewLog(n.Genesis)); !errors.Is(err, receiptproof.ErrUnseen) {
		t.Errorf("a certificate ahead of the log gave %v", err)
	}
}

func TestOnlyThePresentSetsPrecommitsCount(t *testing.T) {
	n := newTestNode(t)
	honest := everyProof(n)["committed"]
	for name, change := range map[string]func(*chain.Certificate){
		"prevotes":       func(c *chain.Certificate) { c.Step = chain.Prevote },
		"a replaced set": func(c *chain.Certificate) { c.Header.SetCursor, c.Header.SetHash = 0, n.Genesis.Set().Hash() },
	} {
		p, certificate := *honest, *honest.Certificate
		change(&certificate)
		certificate.Signatures = []chain.Signature{n.Validator.Sign(certificate.Ballot().Digest(n.ChainID))}
		p.Certificate = &certificate
		if _, err := n.verify(&p, p.Payment.ID(n.ChainID), n.Anchor.Log()); err == nil {
			t.Errorf("%s were believed", name)
		}
	}
}

// FuzzProof checks that no proof shows an outcome that the chain does not have.
func FuzzProof(f *testing.F) {
	n := newTestNode(f)
	for _, p := range everyProof(n) {
		f.Add(must.Get(json.Marshal(p)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var p receiptproof.Proof
		if json.Unmarshal(text, &p) != nil {
			return
		}
		id := p.Payment.ID(n.ChainID)
		verdict, err := n.verify(&p, id, n.Anchor.Log())
		if truth, _ := n.History.Receipt(id); err == nil && verdict.Receipt.Status.Paid() != truth.Status.Paid() {
			t.Fatalf("it shows %+v, but the chain has %+v", verdict.Receipt, truth)
		}
	})
}
