package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/keys"
)

func (n *testNode) pooled() int {
	return n.server.Pool.Stats().Posted
}

func TestRefusedPaymentsChangeNothing(t *testing.T) {
	n := newTestNode(t)
	n.Commit(n.Pay(1, 0, 1, 0))
	n.Finalize(1)
	n.Prune(1)
	// It has expired by the clock, but not yet by any anchored batch.
	lapsed := n.Now.Seconds()
	time.Sleep(time.Until(time.Unix(int64(lapsed)+1, 0)))
	signed := func(signer *keys.Private, change func(*chain.Payment)) chain.Payment {
		p := n.Pay(0, 1, 5, 0)
		change(&p)
		p.Sign(n.ChainID, signer)
		return p
	}
	forged := n.Pay(0, 1, 5, 0)
	forged.Amount++
	cases := []struct {
		payment chain.Payment
		status  int
		code    api.Code
		cause   string
	}{
		{forged, 400, api.CodeBadSignature, forged.ID(n.ChainID).String()},
		{signed(n.Wallets[0], func(p *chain.Payment) { p.Expires = lapsed }), 422, api.CodeExpired, "expired at"},
		{signed(n.Wallets[0], func(p *chain.Payment) { p.Expires = 1_803_800_000_000 }), 422, api.CodeExpiryTooFar, "1803800000000 without the salt"},
		{signed(n.Wallets[0], func(p *chain.Payment) { p.Nonce = nonceWindow + 1 }), 422, api.CodeNonceTooFar, "next, which is 0"},
		{signed(n.Wallets[1], func(*chain.Payment) {}), 409, api.CodeNonceUsed, "next is 1"},
		{signed(n.Wallets[0], func(p *chain.Payment) { p.To = chain.Key{} }), 422, api.CodeBadPayee, "anyone could spend"},
	}
	var all []chain.Payment
	for _, c := range cases {
		wantRefusal(t, n.post(c.payment), c.status, c.code, c.cause)
		wantRefusal(t, n.do(http.MethodGet, n.path(c.payment), nil), 404, api.CodeNotFound, "not known")
		all = append(all, c.payment)
	}
	if n.pooled() != 0 || n.woken.Load() != 0 {
		t.Fatal("a refused payment reached the pool")
	}

	farthest := signed(n.Wallets[0], func(p *chain.Payment) { p.Nonce, p.Expires = nonceWindow, chain.Salted(n.Now.Seconds()+3600, 1) })
	outcomes := decode[[]api.Outcome](t, n.post([]any{"text", all[0], all[1], all[2], all[3], all[4], all[5], farthest}))
	for i, c := range cases {
		if got := outcomes[i+1].Error; got == nil || got.Code != c.code {
			t.Errorf("in an array, got %v for %s", got, c.code)
		}
	}
	if outcomes[0].Error.Code != api.CodeMalformedPayment || outcomes[7].Status != chain.StatusPending || n.pooled() != 1 || n.woken.Load() != 1 {
		t.Errorf("got %+v, with %d in the pool", outcomes, n.pooled())
	}
}

func TestBodies(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 5, 0)
	clean := p.AppendJSON(nil)
	var indented bytes.Buffer
	_ = json.Indent(&indented, clean, "", "\t")
	for _, body := range []string{
		"\ufeff" + strings.ReplaceAll(indented.String(), "\n", "\r\n") + "\r\n",
		strings.Replace(string(clean), p.From.String(), " 0x"+strings.ToUpper(p.From.String()), 1),
	} {
		if got := decode[chain.Receipt](t, n.do(http.MethodPost, "/v1/payments", []byte(body))); got.ID != p.ID(n.ChainID) {
			t.Errorf("%q gave %+v", body, got)
		}
	}
	if got := decode[[]api.Outcome](t, n.post([]int{})); len(got) != 0 {
		t.Errorf("an empty array gave %v", got)
	}
	for body, cause := range map[string]string{"": "end of JSON", "[{}": "end of JSON", "7": "must be a JSON object", "{}": `"from" is missing`} {
		wantRefusal(t, n.do(http.MethodPost, "/v1/payments", []byte(body)), 400, api.CodeMalformedPayment, cause)
	}
	if got := decode[[]api.Outcome](t, n.post(slices.Repeat([]chain.Payment{p}, api.MaxPayments))); len(got) != api.MaxPayments {
		t.Errorf("a full array gave %d outcomes", len(got))
	}
	wantRefusal(t, n.post(slices.Repeat([]chain.Payment{p}, api.MaxPayments+1)), 413, api.CodeTooLarge, "1000")
	wantRefusal(t, n.post(strings.Repeat("x", maxBody)), 413, api.CodeTooLarge, "1048576")
	if held := n.server.uploads.Used(); held != 0 {
		t.Errorf("%d bytes of upload are still counted", held)
	}
}

func TestAKnownPaymentGetsItsReceipt(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 5, 0)
	resend := func(want chain.Status, pooled int) {
		t.Helper()
		if got := decode[chain.Receipt](t, n.post(p)); got.Status != want || n.pooled() != pooled {
			t.Fatalf("got %+v with %d in the pool, want %s with %d", got, n.pooled(), want, pooled)
		}
	}
	n.Commit(p) // through another node
	resend(chain.StatusCommitted, 0)
	n.Reset()
	n.Commit() // the new fork parts from the orphan
	resend(chain.StatusReverted, 1)
	n.Commit(p)
	n.Finalize(n.Head().Height)
	resend(chain.StatusFinal, 1)
}

type countingVerifier struct {
	keys.Verifier
	checked *int
}

func (v countingVerifier) Forged(claims []chain.Claim) []int {
	*v.checked += len(claims)
	return v.Verifier.Forged(claims)
}

func TestAFullPoolRefusesBeforeCheckingSignatures(t *testing.T) {
	checked := 0
	n := newTestNode(t, func(cfg *Config) {
		cfg.Verifier = countingVerifier{checked: &checked}
		cfg.Pool = pool.New(cfg.Genesis.ChainID(), cfg.Store, 4, time.Second)
	})
	var payments []chain.Payment
	for from := range 5 {
		payments = append(payments, n.Pay(from, 0, 1, 0))
	}
	outcomes := decode[[]api.Outcome](t, n.post(payments))
	if outcomes[3].Status != chain.StatusPending || outcomes[4].Error.Code != api.CodeOverloaded {
		t.Fatalf("got %+v", outcomes)
	}
	wantRefusal(t, n.post(payments[4]), 429, api.CodeOverloaded, "waiting")
	wantRefusal(t, n.do(http.MethodGet, n.path(payments[4]), nil), 404, api.CodeNotFound, "")
	forged := payments[1]
	forged.Signature[0]++
	outcomes = decode[[]api.Outcome](t, n.post([]chain.Payment{payments[0], forged}))
	if outcomes[0].Status != chain.StatusPending || outcomes[1].Error.Code != api.CodeBadSignature {
		t.Errorf("a copy and its forgery got %+v", outcomes)
	}
	if checked != len(payments)+1 {
		t.Errorf("checked %d signatures", checked)
	}
}

func TestARefusalNamesTheNonceToSendFirstAndAReceiptSaysWhyItWaits(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) { cfg.Pool = pool.New(cfg.Genesis.ChainID(), cfg.Store, 4, time.Second) })
	overdraft, gapped := n.Pay(0, 1, 1<<62, 0), n.Pay(1, 0, 1, 1)
	outcomes := decode[[]api.Outcome](t, n.post([]chain.Payment{overdraft, gapped, n.Pay(0, 1, 1, 8), n.Pay(0, 1, 1, 9)}))
	if e := outcomes[3].Error; e == nil || e.SendFirst == nil || *e.SendFirst != 1 || e.RetryAfterMS <= 0 {
		t.Fatalf("got %+v", outcomes)
	}
	reason := func(p chain.Payment, query string) chain.Reason {
		return decode[chain.Receipt](t, n.do(http.MethodGet, n.path(p)+query, nil)).Reason
	}
	if got := reason(overdraft, ""); got != chain.ReasonOverdraft || reason(gapped, "") != "" {
		t.Errorf("the overdraft waits for %q", got)
	}
	n.server.Pool.Reached(n.server.Now().Add(time.Minute), true)
	for nearer := range 2 { // these fill the room for what is set aside, which leaves the last the farthest
		n.sweepPool()
		gapped = n.Pay(3+2*nearer, 0, 1, 2)
		decode[[]api.Outcome](t, n.post([]chain.Payment{n.Pay(2+2*nearer, 0, 1, 1), gapped}))
	}
	n.sweepPool()
	if got := reason(gapped, "?wait=committed&timeout=30s"); got != chain.ReasonGivenUp {
		t.Errorf("the payment that a crowded node let go has the reason %q", got)
	}
}

func (n *testNode) sweepPool() {
	if n.server.Pool.FollowHead(n.server.Now(), n.server.Now()) {
		n.server.Pool.Sweep()
	}
}

func TestAGivenUpPaymentThatIsRefusedAgainIsNotCalledPending(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 1, 0)
	id := p.ID(n.Genesis.ChainID())
	if _, err := n.History.Admit(&p, id, func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	n.server.Pool.Pause(true)
	if got := n.server.door.admit(n.server.Now(), n.History.Sight(ledger.LotOf(&p, id)))[0]; !errors.Is(got.Err, pool.ErrFull) {
		t.Errorf("got %+v", got)
	}
}

func TestAPaymentThatWasPostedElsewhereIsNeverGivenUp(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 1, 0)
	record := history.Record{Payment: p, Receipt: chain.Receipt{ID: p.ID(n.Genesis.ChainID()), Status: chain.StatusPending}}
	n.server.prover.addReason(&record)
	if record.Receipt.Reason != "" {
		t.Errorf("it has the reason %q", record.Receipt.Reason)
	}
}

// The ledger used the nonce, so the pool let the payment go, and the reset came before its block was announced.
func TestAPaymentThatACarryMayBringBackIsNotYetGivenUp(t *testing.T) {
	n := newTestNode(t)
	p := n.Pay(0, 1, 1, 0)
	id := p.ID(n.Genesis.ChainID())
	if _, err := n.History.Admit(&p, id, func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	n.Reset()
	w := n.server.prover.watchReceipt(id, wish{})
	watch := func() (*history.Record, error) { return &w.record, w.read(w.watch.Record, new(n.server.summary())) }
	if got := decode[chain.Receipt](t, n.do(http.MethodGet, n.path(p), nil)); got.Reason != "" || must.Get(watch()).Receipt.Reason != "" {
		t.Errorf("during the carry it has the reason %q", got.Reason)
	}
	n.Commit()
	if got := must.Get(watch()).Receipt.Reason; got != chain.ReasonGivenUp {
		t.Errorf("after a carry without it, a wait finds the reason %q", got)
	}
}

func FuzzPost(f *testing.F) {
	n := newTestNode(f)
	p := n.Pay(0, 1, 5, 0)
	f.Add(p.AppendJSON(nil))
	f.Add(fmt.Appendf(nil, `[%s, null, [[]], {"from": {"a": "]"}}]`, p.AppendJSON(nil)))
	f.Fuzz(func(t *testing.T, body []byte) {
		n.t = t
		got := n.do(http.MethodPost, "/v1/payments", body)
		if got.status >= 500 || n.pooled() > 1 {
			t.Fatalf("got %d %s, with %d in the pool", got.status, got.body, n.pooled())
		}
		var sent []json.RawMessage
		if json.Unmarshal(body, &sent) == nil && sent != nil && got.status == http.StatusOK && len(decode[[]api.Outcome](t, got)) != len(sent) {
			t.Fatalf("%d payments got %s", len(sent), got.body)
		}
	})
}
