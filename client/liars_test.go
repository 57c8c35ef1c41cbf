package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// mock serves the answer whose key the request's path ends with, or else the one under "".
// It claims to be of the chain that it is asked about, and far ahead.
func mock(t *testing.T, answers map[string]any) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		covers := api.Coverage{Fork: 1 << 20, FirstHeight: 1, FinalHeight: 1 << 40, Height: 1 << 40}
		_ = covers.ChainID.UnmarshalText([]byte(r.Header.Get(api.ChainHeader))) // a call meant for an anchor has none
		w.Header().Set(api.CoverageHeader, covers.String())
		answer := answers[""]
		for suffix, special := range answers {
			if suffix != "" && strings.HasSuffix(r.URL.Path, suffix) {
				answer = special
			}
		}
		switch answer := answer.(type) {
		case func(http.ResponseWriter, *http.Request):
			answer(w, r)
		case api.Code:
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(api.Failure{Error: &api.Error{Code: answer, Message: "no"}})
		default:
			_ = json.NewEncoder(w).Encode(answer)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// claiming is a node that says the same status of every payment, and offers one proof for it.
func claiming(t *testing.T, status chain.Status, p any) string {
	return mock(t, map[string]any{"": chain.Receipt{Status: status}, "/proof": p})
}

func fetchProof(t *testing.T, node string, id chain.Hash) (p *receiptproof.Proof) {
	t.Helper()
	devnettest.Eventually(t, "a proof", func() bool {
		response, err := http.Get(node + "/v1/payments/" + id.String() + "/proof")
		must.Pass(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(&p) == nil
	})
	return p
}

func doctored(t *testing.T, p *receiptproof.Proof, change func(*receiptproof.Proof)) (copied *receiptproof.Proof) {
	text, err := json.Marshal(p)
	must.Pass(t, err)
	must.Pass(t, json.NewDecoder(bytes.NewReader(text)).Decode(&copied))
	change(copied)
	return copied
}

// disbelieves fails unless a call gets no answer out of a liar, for the given cause.
// It gives the call longer each time, since a busy machine may end one before the liar is even asked.
func disbelieves(t *testing.T, cause string, call func(context.Context) (any, error)) {
	t.Helper()
	for limit := 100 * time.Millisecond; ; limit *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		got, err := call(ctx)
		cancel()
		if err == nil {
			t.Fatalf("believed %+v", got)
		} else if strings.Contains(err.Error(), cause) {
			return
		} else if limit > 5*time.Second {
			t.Fatalf("want an error that says %q, got %v", cause, err)
		}
	}
}

func quick(t *testing.T, net *devnettest.Net, urls ...string) *client.Client {
	c, err := client.New(client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, Nodes: urls, Patience: 500 * time.Millisecond})
	must.Pass(t, err)
	return c
}

func TestLyingNodes(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, 10*time.Second)
	ctx, payee := net.Context, keys.Generate().Public()
	pay := func(amount uint64, want client.Firmness) (chain.Hash, *receiptproof.Proof) {
		outcome, err := net.Client(net.URLs[0]).Settle(ctx, net.Plain(devnettest.Wallet(0), client.Order{To: payee, Amount: amount}), want)
		must.Pass(t, err)
		return outcome.Receipt.ID, fetchProof(t, net.URLs[0], outcome.Receipt.ID)
	}
	finalID, final := pay(10, client.Final)
	net.Hold()
	committedID, committed := pay(20, client.Committed)
	failedID, failed := pay(1<<60, client.Committed)

	for name, lie := range map[string]struct {
		id    chain.Hash
		want  client.Firmness
		proof *receiptproof.Proof
		cause string
	}{
		"final, when only committed": {committedID, client.Final, committed, "proves only committed"},
		"another payment's proof":    {committedID, client.Final, final, "for another payment"},
		"no proof at all":            {finalID, client.Committed, nil, "not what Kestrel sends"},
		"an overdraft paid": {failedID, client.Committed,
			doctored(t, failed, func(p *receiptproof.Proof) { p.Inclusion.Paid = true }), "Merkle path"},
		"a payment dropped": {finalID, client.Final,
			doctored(t, final, func(p *receiptproof.Proof) { p.Inclusion.Paid = false }), "Merkle path"},
		"half the stake": {committedID, client.Committed, doctored(t, committed, func(p *receiptproof.Proof) {
			p.Certificate.Signers, p.Certificate.Signatures = p.Certificate.Signers[:2], p.Certificate.Signatures[:2]
		}), "two-thirds"},
		"a forged vote": {committedID, client.Committed,
			doctored(t, committed, func(p *receiptproof.Proof) { p.Certificate.Signatures[0][0] ^= 1 }), "signature"},
		"an anchor entry moved to a newer block": {committedID, client.Final, doctored(t, committed, func(p *receiptproof.Proof) {
			entry := *final.Anchored
			entry.Proof = &p.Certificate.Header
			p.Anchored, p.Certificate = &entry, nil
		}), "not signed by this chain's anchor"},
	} {
		t.Run(name, func(t *testing.T) {
			c := net.Client(claiming(t, chain.StatusFinal, lie.proof))
			disbelieves(t, lie.cause, func(ctx context.Context) (any, error) { return c.Wait(ctx, lie.id, lie.want) })
		})
	}

	t.Run("a doctored history", func(t *testing.T) {
		row, inflated := api.AccountPayment{Payment: final.Payment}, api.AccountPayment{Payment: final.Payment}
		inflated.Payment.Amount *= 1000
		for cause, lie := range map[string]struct {
			account chain.Key
			rows    []api.AccountPayment
			proof   *receiptproof.Proof
		}{
			"twice":                 {payee, []api.AccountPayment{row, row}, final},
			"wrong account":         {keys.Generate().Public(), []api.AccountPayment{row}, final},
			"for another payment":   {payee, []api.AccountPayment{inflated}, final},
			"proves only committed": {payee, []api.AccountPayment{{Payment: committed.Payment}}, committed},
		} {
			c := net.Client(mock(t, map[string]any{"": api.AccountHistory{Payments: lie.rows}, "/proof": lie.proof}))
			disbelieves(t, cause, func(ctx context.Context) (any, error) {
				return c.History(ctx, client.Query{Account: lie.account, FinalOnly: true})
			})
		}
	})

	t.Run("a false balance", func(t *testing.T) {
		rich := mock(t, map[string]any{"": client.Account{Final: chain.Account{Balance: 1e9}}})
		c := net.Client(rich, rich+"/", net.URLs[0])
		disbelieves(t, "fewer than 2 nodes", func(ctx context.Context) (any, error) { return c.Account(ctx, payee) })
		account, err := net.Client(rich, net.URLs[0], net.URLs[1]).Account(ctx, payee)
		if err != nil || account.Final.Balance != 10 || account.Committed.Balance != 30 {
			t.Errorf("got %+v, %v", account, err)
		}
	})

	t.Run("nodes that never agree at one moment", func(t *testing.T) {
		rising := func(balance uint64) string {
			var asked atomic.Uint64
			return mock(t, map[string]any{"": func(w http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(w).Encode(client.Account{Final: chain.Account{Balance: balance + asked.Add(1)}})
			}})
		}
		if account, err := net.Client(rising(10), rising(8)).Account(ctx, payee); err != nil || account.Final.Balance != 11 {
			t.Errorf("got %+v, %v", account, err)
		}
	})

	t.Run("refusals of a payment that one node took", func(t *testing.T) {
		refusing := map[string]any{"": api.CodeExpired}
		c := net.Client(claiming(t, chain.StatusPending, nil), mock(t, refusing), mock(t, refusing))
		disbelieves(t, "deadline exceeded", func(ctx context.Context) (any, error) { return c.Settle(ctx, &final.Payment, client.Final) })
	})

	payer := 0
	for name, first := range map[string]map[string]any{
		"swallows payments": {"": chain.Receipt{Status: chain.StatusPending}, "/proof": api.CodeNoProof},
		"says dropped":      {"": chain.Receipt{Status: chain.StatusDropped}, "/proof": final},
		"refuses all":       {"": api.CodeNonceUsed},
		"is overloaded":     {"": api.CodeOverloaded},
		"talks nonsense":    {"": "<html>"},
		"hangs": {"": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}},
	} {
		payer++
		t.Run("fails over from a node that "+name, func(t *testing.T) {
			urls := []string{mock(t, first), net.URLs[0], net.URLs[1]}
			outcome, err := quick(t, net, urls...).Wallet(devnettest.Wallet(payer)).Pay(ctx, client.Order{Key: client.NewID(), To: payee, Amount: 1}, client.Committed)
			if err != nil || outcome.Receipt.Status != chain.StatusCommitted {
				t.Fatalf("got %+v, %v", outcome, err)
			}
			if again, err := quick(t, net, urls...).Receipt(ctx, outcome.Receipt.ID); err != nil || again.Receipt != outcome.Receipt {
				t.Errorf("asked again, got %+v, %v", again, err)
			}
		})
	}
}
