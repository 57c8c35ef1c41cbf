package httpapi

import (
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

func TestTheServedGenesisGivesTheChainID(t *testing.T) {
	n := newTestNode(t)
	g := get[Genesis](n, "/v1/genesis")
	rebuilt := chain.Genesis{
		Name: g.Name, Time: g.Time, Anchor: g.Anchor, Epoch: time.Duration(g.Epoch), BlockInterval: time.Duration(g.BlockInterval), Fee: g.Fee,
		FeeAccount: g.FeeAccount, MaxValidators: g.MaxValidators, MaxBatch: g.MaxBatch, Validators: g.Validators, LedgerRoot: g.LedgerRoot,
	}
	if rebuilt.ChainID() != n.ChainID || g.ChainID != n.ChainID {
		t.Errorf("got %+v", g)
	}
}

func TestABlockIsFoundByHeightHashOrAsTheLatest(t *testing.T) {
	n := newTestNode(t)
	wantRefusal(t, n.do(http.MethodGet, "/v1/blocks/latest", nil), 404, api.CodeNotFound, "block 0")
	paid := n.Pay(0, 1, 5, 0)
	n.Commit(paid)
	n.Commit()
	first, latest := get[api.Block](n, "/v1/blocks/1"), get[api.Block](n, "/v1/blocks/latest")
	if byHash := get[api.Block](n, "/v1/blocks/"+first.Hash.String()); byHash.Height != 1 || latest.Height != 2 {
		t.Errorf("got %+v and %+v", byHash, latest)
	}
	if got := get[api.AccountPayment](n, n.path(paid)+"/details"); got.Payment != paid || got.Receipt.Height != 1 {
		t.Errorf("got %+v", got)
	}
	n.Reset()
	wantRefusal(t, n.do(http.MethodGet, "/v1/blocks/"+latest.Hash.String(), nil), 404, api.CodeNotFound, "block")
}
