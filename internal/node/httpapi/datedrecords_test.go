package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

func TestOneCallProvesWhatBecameOfADatedOrderAndItsID(t *testing.T) {
	n := newOrderNode(t, 0)
	n.settle()
	date := n.Now.Seconds()
	paying := n.Payer(0).PayDated("rent", date, date, n.to(1, 10))
	key, undated := paying.Key(), paying.Envelope().UndatedKey()
	look := func() receiptproof.Records {
		return get[receiptproof.Records](n, n.accountPath(0, fmt.Sprintf("records?dated=%d-%d&since=%d&stamp=%d-%d", key.Series, key.Number, date, undated.Series, undated.Number)))
	}
	outcome := func(r receiptproof.Records) chain.Outcome {
		return must.Get(must.Get(r.Table.Verify(&r.Batch, paying.Payer())).Find(key, date)).Outcome
	}
	if r := look(); outcome(r) != chain.OrderOpen || r.Decided != nil || r.Stamp != nil {
		t.Errorf("before it is sent: %+v", r)
	}
	n.enter(paying)
	if r := look(); outcome(r) != chain.OrderOpen || r.Decided.Certificate == nil || r.Stamp != nil {
		t.Errorf("while it is committed: %+v", r)
	}
	n.Finalize(n.Head().Height)
	r := look()
	if verdict, err := n.verify(&r.Decided.Proof, paying.ID(), n.Anchor.Log()); err != nil || verdict.Receipt.Status != chain.StatusFinal || !bytes.Equal(r.Decided.Bytes, paying.Bytes()) || r.Table != nil {
		t.Errorf("once it is final: %+v, %v", r, err)
	}
	if _, taken, err := receiptproof.StampOf(must.Get(r.Stamp.Table.Verify(&r.Batch, paying.Payer())), undated, r.Stamp.Second); !taken {
		t.Errorf("the stamp takes no ID: %v", err)
	}
	n.tick((tx.StampLife + 1) * time.Second)
	n.settle()
	n.Prune(n.Final)
	if r := look(); outcome(r) != chain.OrderPaid || r.Decided != nil || r.Stamp != nil {
		t.Errorf("a day later, and pruned: %+v", r)
	}
	for query, cause := range map[string]string{"dated=1-1": "together", "since=5": "together", "stamp=1-0": "no single order", "dated=x&since=5": "series and number"} {
		wantRefusal(t, n.do(http.MethodGet, n.accountPath(0, "records?"+query), nil), http.StatusBadRequest, api.CodeBadRequest, cause)
	}
}

func TestAPostCanBringItsProof(t *testing.T) {
	n := newOrderNode(t, 0)
	paying := n.transaction(0, "rent", n.to(1, 10))
	post := func() *receiptproof.Proof {
		body := must.Get(json.Marshal(api.Transaction{Bytes: paying.Bytes()}))
		return decode[struct{ Proof *receiptproof.Proof }](t, n.do(http.MethodPost, "/v1/transactions?proof=true&headers=8", body)).Proof
	}
	if proof := post(); proof != nil {
		t.Errorf("a pending one has the proof %+v", proof)
	}
	n.enter(paying)
	for _, want := range []chain.Status{chain.StatusCommitted, chain.StatusFinal} {
		if verdict, err := n.verify(post(), paying.ID(), n.Anchor.Log()); err != nil || verdict.Receipt.Status != want {
			t.Errorf("the proof shows %+v, %v, want %s", verdict.Receipt, err, want)
		}
		n.Finalize(n.Head().Height)
	}
	wantRefusal(t, n.do(http.MethodPost, "/v1/transactions?proof=true", []byte("[]")), http.StatusBadRequest, api.CodeBadRequest, "only a post of one")
}
