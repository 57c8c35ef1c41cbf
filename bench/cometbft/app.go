package main

import (
	"context"
	"crypto/sha256"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

type rules struct {
	ChainID    chain.Hash `json:"chain_id"`
	Fee        uint64     `json:"fee"`
	FeeAccount chain.Key  `json:"fee_account"`
}

// app is the ABCI application. A transaction is a payment's binary form. Its state
// is only in memory, so after a restart CometBFT replays every block into it.
type app struct {
	abci.BaseApplication
	rules
	verifier chain.Verifier
	maxBatch int
	blocks   *feed

	ledger   sync.RWMutex
	accounts map[chain.Key]chain.Account

	// verified holds the hashes of uncommitted transactions with good signatures,
	// so that each is checked once, whether it comes first by gossip or in a block.
	mu       sync.Mutex
	verified map[chain.Hash]struct{}

	// Only the consensus connection uses these.
	hash     chain.Hash
	executed [][]byte
}

func newApp(r rules, v chain.Verifier, maxBatch int, opening ledger.Opening, wallets int) (*app, error) {
	a := &app{
		rules: r, verifier: v, maxBatch: maxBatch, blocks: newFeed(),
		accounts: make(map[chain.Key]chain.Account, wallets), verified: map[chain.Hash]struct{}{},
	}
	for wallet, err := range opening {
		if err != nil {
			return nil, err
		}
		a.accounts[wallet.Address] = chain.Account{Balance: wallet.Balance}
	}
	return a, nil
}

// CheckTx admits any nonce that is not yet used, since a busy sender's come out of order.
func (a *app) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	refuse := func(code api.Code) (*abci.ResponseCheckTx, error) {
		return &abci.ResponseCheckTx{Code: 1, Codespace: string(code)}, nil
	}
	if len(req.Tx) != chain.PaymentSize {
		return refuse(api.CodeMalformedPayment)
	}
	p := chain.DecodePayment(req.Tx)
	a.ledger.RLock()
	sender, exists := a.accounts[p.From]
	a.ledger.RUnlock()
	switch {
	case !exists:
		return refuse(api.CodeUnknownSender)
	case p.Nonce < sender.Nonce:
		return refuse(api.CodeNonceUsed)
	case !a.verify([][]byte{req.Tx}):
		return refuse(api.CodeBadSignature)
	}
	return &abci.ResponseCheckTx{}, nil
}

// verify checks, as one batch, the signatures that it has not checked before.
func (a *app) verify(txs [][]byte) bool {
	var claims []chain.Claim
	var hashes []chain.Hash
	for _, tx := range txs {
		if len(tx) != chain.PaymentSize {
			return false
		}
		hash := sha256.Sum256(tx)
		a.mu.Lock()
		_, known := a.verified[hash]
		a.mu.Unlock()
		if !known {
			p := chain.DecodePayment(tx)
			claims, hashes = append(claims, p.Claim(a.ChainID)), append(hashes, hash)
		}
	}
	if len(a.verifier.Forged(claims)) > 0 {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, hash := range hashes {
		a.verified[hash] = struct{}{}
	}
	return true
}

// PrepareProposal keeps the mempool's order, but each sender's payments go in
// nonce order. Those behind a gap stay in the mempool.
func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	type place struct {
		from  chain.Key
		nonce uint64
	}
	var picked [][]byte
	used, waiting := map[chain.Key]uint64{}, map[place][]byte{}
	a.ledger.RLock()
	defer a.ledger.RUnlock()
	for i := 0; i < len(req.Txs) && len(picked) < a.maxBatch; i++ {
		p := chain.DecodePayment(req.Txs[i])
		if p.ExpiredAt(chain.TimeOf(req.Time)) {
			continue
		}
		waiting[place{p.From, p.Nonce}] = req.Txs[i]
		next := place{p.From, a.accounts[p.From].Nonce + used[p.From]}
		for ; waiting[next] != nil && len(picked) < a.maxBatch; next.nonce++ {
			picked = append(picked, waiting[next])
			delete(waiting, next)
			used[p.From]++
		}
	}
	return &abci.ResponsePrepareProposal{Txs: picked}, nil
}

func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if !a.verify(req.Txs) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock tells clients of the block at once, as CometBFT has already saved it.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	entered, skipped := &abci.ExecTxResult{}, &abci.ExecTxResult{Code: 1}
	codes := make([]*abci.ExecTxResult, len(req.Txs))
	results := make([]byte, 0, len(req.Txs)*api.ResultSize)
	a.ledger.Lock()
	for i, tx := range req.Txs {
		p := chain.DecodePayment(tx)
		codes[i] = skipped
		if sender, exists := a.accounts[p.From]; exists && p.Nonce == sender.Nonce && !p.ExpiredAt(chain.TimeOf(req.Time)) {
			codes[i] = entered
			results = api.Result{ID: p.ID(a.ChainID), Paid: a.pay(sender, &p)}.Append(results)
		}
	}
	a.ledger.Unlock()
	a.blocks.add(chain.Hash(req.Hash), results)
	a.executed = req.Txs
	hash := chain.Digest("cometbench/results/v1", []chain.Hash{a.hash, sha256.Sum256(results)})
	a.hash = hash
	return &abci.ResponseFinalizeBlock{TxResults: codes, AppHash: hash[:]}, nil
}

// pay uses up the sender's nonce, and moves the money if there is enough.
func (a *app) pay(sender chain.Account, p *chain.Payment) (paid bool) {
	sender.Nonce++
	if paid = sender.Balance >= a.Fee && sender.Balance-a.Fee >= p.Amount; paid {
		sender.Balance -= p.Amount + a.Fee
	}
	a.accounts[p.From] = sender
	if paid {
		a.credit(p.To, p.Amount)
		a.credit(a.FeeAccount, a.Fee)
	}
	return paid
}

func (a *app) credit(address chain.Key, amount uint64) {
	account := a.accounts[address]
	account.Balance += amount
	a.accounts[address] = account
}

// Commit runs while the mempool is locked, so no CheckTx can put back what it forgets.
func (a *app) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, tx := range a.executed {
		delete(a.verified, sha256.Sum256(tx))
	}
	a.executed = nil
	return &abci.ResponseCommit{}, nil
}
