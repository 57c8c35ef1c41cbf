//go:build faults

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

const (
	payers   = 10
	pageRows = 40
)

// A historyAsker keeps what nodes said about past payments, to hold it against the final chain.
type historyAsker struct {
	net *devnettest.Net

	mu      sync.Mutex
	sent    []chain.Payment
	answers []historyAnswer
}

// A historyAnswer is about a payment's receipt or nonce, or about a page of its sender's.
type historyAnswer struct {
	node    int
	path    string
	kind    string
	payment chain.Payment
	status  int
	covers  api.Coverage
	// anchored is the anchor's own checkpoint just after the answer.
	anchored chain.Height
	body     []byte
}

// call's answer has no status if the node gave none.
func (h *historyAsker) call(node int, method, path string, body []byte) (a historyAnswer) {
	ctx, cancel := context.WithTimeout(h.net.Context, 30*time.Second)
	defer cancel()
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(ctx, method, h.net.URLs[node]+path, bytes.NewReader(body))))
	if err != nil {
		return a
	}
	defer response.Body.Close()
	if a.body, err = io.ReadAll(response.Body); err == nil {
		a.node, a.path, a.status = node, path, response.StatusCode
		a.covers, _ = api.ParseCoverage(response.Header.Get(api.CoverageHeader)) // judge refuses an answer that covers nothing
	}
	return a
}

func (h *historyAsker) pay(ctx context.Context) {
	for n := 0; wait.For(ctx, 10*time.Millisecond) == nil; {
		p := chain.Payment{To: devnettest.Wallet((n + 1) % payers).Public(), Amount: 1, Nonce: uint64(n / payers), Expires: uint64(time.Now().Unix() + 1200)}
		p.Sign(h.net.Genesis.ChainID(), devnettest.Wallet(n%payers))
		if h.call(keeper, http.MethodPost, "/v1/payments", p.AppendJSON(nil)).status/100 == 2 {
			h.mu.Lock()
			h.sent, n = append(h.sent, p), n+1
			h.mu.Unlock()
		}
	}
}

func (h *historyAsker) ask(ctx context.Context, node int, random *rand.Rand) {
	anchor := remote.NewClient(h.net.Manifest.Anchor.API, chain.Key{})
	defer anchor.Close()
	for wait.For(ctx, 10*time.Millisecond) == nil {
		h.mu.Lock()
		sent := h.sent
		h.mu.Unlock()
		if len(sent) == 0 {
			continue
		}
		// Half are recent, since a node that prunes covers only those.
		p := sent[len(sent)-1-random.IntN([]int{len(sent), min(len(sent), 1000)}[random.IntN(2)])]
		kind := []string{"receipt", "nonce", "oldest", "newest"}[random.IntN(4)]
		path := map[string]string{
			"receipt": fmt.Sprintf("/v1/payments/%s", p.ID(h.net.Genesis.ChainID())),
			"nonce":   fmt.Sprintf("/v1/accounts/%s/nonces/%d", p.From, p.Nonce),
		}[kind]
		if path == "" {
			path = fmt.Sprintf("/v1/accounts/%s/payments?status=final&limit=%d&order=%s", p.From, pageRows, kind)
		}
		if a := h.call(node, http.MethodGet, path, nil); a.status != 0 && a.status != http.StatusServiceUnavailable {
			a.kind, a.payment, a.anchored = kind, p, must.Get(anchor.Status(h.net.Context)).Checkpoint.Height
			h.mu.Lock()
			h.answers = append(h.answers, a)
			h.mu.Unlock()
		}
	}
}

func (h *historyAsker) finalChain(t *testing.T, through chain.Height) (rows []api.AccountPayment) {
	get := func(path string, into any) {
		must.Pass(t, json.Unmarshal(h.call(keeper, http.MethodGet, path, nil).body, into))
	}
	var status api.Status
	get("/v1/status", &status)
	for height := chain.Height(1); height <= through; height++ {
		var block api.Block
		get(fmt.Sprintf("/v1/blocks/%d", height), &block)
		for _, id := range block.Batches {
			var batch api.Batch
			get(fmt.Sprintf("/v1/batches/%s", id), &batch)
			for i, entry := range batch.Payments {
				rows = append(rows, api.AccountPayment{Payment: entry.Payment, Receipt: chain.Receipt{
					ID: entry.ID, Status: chain.StatusFinal, Fork: block.Fork, Height: height, Batch: id, Index: uint32(i), Fee: status.Fee,
				}})
			}
		}
	}
	return rows
}

func (h *historyAsker) judge(t *testing.T, through chain.Height) {
	byID, byAccount := map[chain.Hash]chain.Receipt{}, map[chain.Key][]chain.Receipt{}
	for _, row := range h.finalChain(t, through) {
		byID[row.Receipt.ID] = row.Receipt
		for _, party := range []chain.Key{row.Payment.From, row.Payment.To} {
			byAccount[party] = append(byAccount[party], row.Receipt)
		}
	}
	judged := map[string]int{}
	for _, a := range h.answers {
		var owed bool
		var wrong error
		if a.kind == "receipt" || a.kind == "nonce" {
			owed, wrong = a.judgeLookup(byID[a.payment.ID(h.net.Genesis.ChainID())])
		} else {
			owed, wrong = a.judgePage(byAccount[a.payment.From])
		}
		if wrong != nil || a.covers.FirstHeight == 0 {
			t.Fatalf("node %d answered %s with %d %.300s, covering %v: %v", a.node, a.path, a.status, a.body, a.covers, wrong)
		}
		if owed {
			judged[fmt.Sprintf("%s, pruned %t", a.kind, a.covers.FirstHeight > 1)]++
		}
	}
	if t.Log(judged); len(judged) < 8 {
		t.Error("some kind of answer was never owed")
	}
}

// judgeLookup takes the payment's true receipt, and reports whether the answer covered it.
func (a *historyAnswer) judgeLookup(truth chain.Receipt) (owed bool, wrong error) {
	var got api.AccountPayment
	var into any = &got
	if a.kind == "receipt" {
		into = &got.Receipt
	}
	if a.status == http.StatusOK {
		wrong = json.Unmarshal(a.body, into)
	} else if a.status != http.StatusNotFound && a.status != http.StatusGone {
		wrong = errors.New("it failed")
	}
	got.Receipt.Time = 0
	owed = a.covers.FirstHeight <= truth.Height && truth.Height <= a.covers.FinalHeight
	if (owed || got.Receipt.Status.Settled()) && (got.Receipt != truth || truth.Height > a.anchored) {
		wrong = fmt.Errorf("want %+v, with block %d anchored", truth, a.anchored)
	}
	return owed, wrong
}

// judgePage takes all of the account's true receipts, and reports whether the answer covered any.
func (a *historyAnswer) judgePage(truth []chain.Receipt) (owed bool, wrong error) {
	var page api.AccountHistory
	if a.status != http.StatusOK || json.Unmarshal(a.body, &page) != nil || page.FromHeight > a.covers.FirstHeight {
		return false, errors.New("want a page from the first height covered, or before")
	}
	// The header names only what held throughout the lookup, so a page may reach past it.
	var got []chain.Receipt
	last := a.covers.FinalHeight
	for _, row := range page.Payments {
		row.Receipt.Time = 0
		got, last = append(got, row.Receipt), max(last, row.Receipt.Height)
	}
	if last > a.anchored {
		return false, fmt.Errorf("it calls block %d final, with only %d anchored", last, a.anchored)
	}
	want := slices.DeleteFunc(slices.Clone(truth), func(r chain.Receipt) bool { return r.Height < page.FromHeight || r.Height > last })
	if a.kind == "newest" {
		slices.Reverse(want)
	}
	if !slices.Equal(got, want[:min(len(want), len(got))]) || (len(got) < len(want) && !page.More) {
		wrong = fmt.Errorf("its %d rows, with more %t, are not the first of the true %d", len(got), page.More, len(want))
	}
	return len(want) > 0, wrong
}
