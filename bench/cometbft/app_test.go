package main

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

type countingVerifier struct {
	keys.Verifier
	checked int
}

func (v *countingVerifier) Forged(claims []chain.Claim) []int {
	v.checked += len(claims)
	return v.Verifier.Forged(claims)
}

var (
	payer, payee = keys.TestWallet("test", 0), keys.TestWallet("test", 1).Public()
	feeAccount   = chain.Key{1}
	blockTime    = time.Unix(50, 0)
)

func testApp(t *testing.T) (*app, *countingVerifier) {
	v := &countingVerifier{}
	a, err := newApp(rules{Fee: 1, FeeAccount: feeAccount}, v, 10, ledger.Wallets([]ledger.Wallet{{Address: payer.Public(), Balance: 100}}), 1)
	if err != nil {
		t.Fatal(err)
	}
	return a, v
}

func tx(nonce, amount uint64) []byte {
	p := chain.Payment{To: payee, Amount: amount, Nonce: nonce, Expires: 60}
	p.Sign(chain.Hash{}, payer)
	return p.Append(nil)
}

func TestABlockOrdersNoncesChecksOnceAndPays(t *testing.T) {
	a, v := testApp(t)
	mempool := [][]byte{tx(2, 20), tx(4, 1), tx(1, 1<<64-1), tx(0, 10)}
	for _, tx := range mempool[:3] {
		if answer, _ := a.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: tx}); answer.IsErr() {
			t.Fatal(answer.Codespace)
		}
	}
	block, _ := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: mempool, Time: blockTime})
	if verdict, _ := a.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: block.Txs}); !verdict.IsAccepted() || v.checked != 4 {
		t.Fatalf("%v after %d checks of 4 signatures", verdict.Status, v.checked)
	}
	_, _ = a.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Txs: block.Txs, Time: blockTime, Hash: make([]byte, 32)})
	_, _ = a.Commit(t.Context(), nil)

	raw, _ := a.blocks.resultsOf(chain.Hash{})
	results, _ := api.DecodeResults(raw)
	if len(results) != 3 || !results[0].Paid || results[1].Paid || !results[2].Paid {
		t.Errorf("results are %v, want paid, failed, paid", results)
	}
	got := []chain.Account{a.accounts[payer.Public()], a.accounts[payee], a.accounts[feeAccount]}
	if want := []chain.Account{{Balance: 68, Nonce: 3}, {Balance: 30}, {Balance: 2}}; !slices.Equal(got, want) {
		t.Errorf("accounts are %v, want %v", got, want)
	}
	if len(a.verified) != 1 {
		t.Errorf("%d signatures are remembered, want only the gapped payment's", len(a.verified))
	}
}

func TestBadTransactionsAreRefusedInGossipAndInBlocks(t *testing.T) {
	a, _ := testApp(t)
	forged := tx(0, 1)
	forged[chain.PaymentSize-40] ^= 1
	for _, bad := range [][]byte{forged, {1, 2, 3}} {
		answer, _ := a.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: bad})
		verdict, _ := a.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: [][]byte{tx(0, 1), bad}})
		if answer.IsOK() || verdict.IsAccepted() {
			t.Errorf("%x: code %d, %v", bad, answer.Code, verdict.Status)
		}
	}
}

func TestGossipReachesEveryNodeOverDialledLinks(t *testing.T) {
	for _, n := range []int{1, 2, 4, 16, 150} {
		dials, gossips := make([][]int, n), make([][]int, n)
		for i := range n {
			dials[i], gossips[i] = neighbours([32]byte{7}, n, 4, i)
		}
		reached := []int{0}
		for i := 0; i < len(reached); i++ {
			from := reached[i]
			for _, to := range gossips[from] {
				if slices.Contains(dials[from], to) == slices.Contains(dials[to], from) {
					t.Fatalf("of %d nodes, both or neither of %d and %d dial", n, from, to)
				}
				if !slices.Contains(reached, to) {
					reached = append(reached, to)
				}
			}
		}
		if len(reached) != n {
			t.Errorf("gossip reaches %d of %d nodes", len(reached), n)
		}
	}
}
