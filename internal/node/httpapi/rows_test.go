package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

func TestRowsMustRiseWithinTheBatch(t *testing.T) {
	n := newTestNode(t)
	first := n.Pay(0, 1, 5, 0)
	n.Commit(first, n.Pay(1, 2, 5, 0), n.Pay(2, 3, 5, 0))
	for rows, cause := range map[string]string{"1,1": "rising", "2,1": "rising", "-1": "rising", "1,": "rising", "1,3": "no row 3", strings.Repeat("9", 30): "rising"} {
		wantRefusal(t, n.do(http.MethodGet, n.path(first)+"/proof?rows="+rows, nil), 400, api.CodeBadRequest, cause)
	}
	if p := get[receiptproof.Proof](n, n.path(first)+"/proof?rows=1,2"); p.Rows.Results != "11" {
		t.Errorf("got %+v", p.Rows)
	}
}

func TestProofsVisitTheLoopOnceABlock(t *testing.T) {
	visits := 0
	n := newTestNode(t, func(cfg *Config) {
		onLoop := cfg.OnLoop
		cfg.OnLoop = func(ctx context.Context, f func(Replica)) error { visits++; return onLoop(ctx, f) }
	})
	for height := range chain.Height(3) {
		p := n.Pay(0, 1, 5, uint64(height))
		n.Commit(p)
		for range 3 {
			n.wantProof(p, chain.StatusCommitted, "")
		}
		n.Finalize(height + 1)
		for range 3 {
			n.wantProof(p, chain.StatusFinal, "")
			if got := get[receiptproof.Balance](n, "/v1/accounts/"+p.From.String()+"/proof"); got.Anchored.Proof.Height != height+1 {
				t.Fatalf("block %d is final, and a balance is proven at %d", height+1, got.Anchored.Proof.Height)
			}
		}
	}
	if visits != 6 {
		t.Errorf("three certificates and three entries took %d visits", visits)
	}
}
