package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// provesCommitsWithoutTheAnchor takes a chain whose anchor is down, and a payment that it never anchored.
func provesCommitsWithoutTheAnchor(t *testing.T, net *devnettest.Net, committed client.Outcome) {
	for _, placed := range []time.Time{{}, time.Now().Add(-time.Minute)} {
		wallet := devnettest.Wallet(3)
		order := client.Order{Key: "in the outage " + placed.String(), Placed: placed, To: devnettest.Wallet(1).Public(), Amount: 77}
		folder := t.TempDir()
		for range 2 {
			ctx, cancel := context.WithTimeout(net.Context, 20*time.Second)
			outcome, err := must.Get(net.Client().OpenWallet(wallet, folder)).Pay(ctx, order, client.Committed)
			if cancel(); err != nil || outcome.Receipt.Status != chain.StatusCommitted {
				t.Fatalf("a new client got %+v, %v", outcome, err)
			}
		}
	}

	id := committed.Receipt.ID
	lying := func(node int, lies map[string]any) string {
		lies[""] = httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[node]))).ServeHTTP
		return mock(t, lies)
	}
	refuses := func(cause string, nodes ...string) {
		t.Helper()
		c := net.Client(nodes...)
		disbelieves(t, cause, func(ctx context.Context) (any, error) { return c.Receipt(ctx, id) })
	}
	proof := fetchProof(t, net.URLs[0], id)
	block := proof.Certificate.Header
	atItsHeight := fmt.Sprint("/blocks/", block.Height)
	refuses("too few nodes", net.URLs[0], lying(1, map[string]any{atItsHeight: api.Block{Hash: chain.Hash{1}}}))
	refuses("too few nodes", net.URLs[0], mock(t, map[string]any{"": api.CodeNotFound, atItsHeight: func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.CoverageHeader, api.Coverage{ChainID: net.Genesis.ChainID(), FinalHeight: 1 << 40, Height: 1 << 40, CutOff: true}.String())
		_ = json.NewEncoder(w).Encode(api.Block{Hash: block.Hash()})
	}}))

	// The client's only node shows a set that was anchored so long ago that its keys may be anyone's, and says that no time has passed.
	var aged receiptproof.Rules
	answer, err := http.Get(net.URLs[0] + "/v1/rules/proof")
	must.Pass(t, err)
	defer answer.Body.Close()
	must.Pass(t, json.NewDecoder(answer.Body).Decode(&aged))
	then := time.Now().Add(-61 * time.Minute)
	aged.Anchored.Time = chain.TimeOf(then)
	aged.Anchored.Signature = must.Get(client.ReadKey(filepath.Join(net.Manifest.Anchor.Home, "key.toml"))).Sign(aged.Anchored.Digest(net.Genesis.ChainID()))
	past := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(lying(0, map[string]any{"/rules/proof": aged}))))
	past.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", then.UTC().Format(http.TimeFormat))
		return nil
	}
	refuses("over an hour old", mock(t, map[string]any{"": past.ServeHTTP}))

	// All the client's nodes make up a set, and a block that it has certified.
	impostor := keys.Generate()
	set := chain.NewSet([]chain.Validator{{Key: impostor.Public(), Stake: 1}}, 1)
	forged := &chain.Certificate{Header: block, Step: chain.Precommit, Signers: []uint16{0}}
	forged.Header.SetHash = set.Hash()
	forged.Signatures = []chain.Signature{impostor.Sign(forged.Ballot().Digest(net.Genesis.ChainID()))}
	must.Pass(t, forged.Verify(net.Genesis.ChainID(), set, keys.Verifier{}))
	proof.Certificate = forged
	impostors := func(node int) string {
		return lying(node, map[string]any{
			id.String() + "/proof": proof, atItsHeight: api.Block{Hash: forged.Header.Hash()},
			"/validators": map[string][]anchor.Member{"validators": {{Key: impostor.Public(), Stake: 1}}},
		})
	}
	refuses("not of the fork and the set that were last anchored", impostors(0), impostors(1))
}
