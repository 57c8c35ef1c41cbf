// Package loadtest owns a stand-in cluster for testing the load and the checker:
// one honest chain in memory behind several servers, which a test can stop or make lie.
package loadtest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/keys"
)

// Every address opens with Balance, and each payment costs Fee.
const (
	Balance = 1_000_000_000_000
	Fee     = 3
)

// AnchorKey and Genesis let a test run a real anchor beside the stand-in. No proofs reach it.
var (
	AnchorKey = keys.TestWallet("anchor", 0)
	Genesis   = &chain.Genesis{Anchor: AnchorKey.Public(), Epoch: time.Second, MaxValidators: 4, Validators: []chain.Validator{
		{Key: keys.TestWallet("node", 0).Public(), Stake: 100}, {Key: keys.TestWallet("node", 1).Public(), Stake: 100}}}
	chainID = Genesis.ChainID()
)

type turn struct {
	sender chain.Key
	nonce  uint64
}

// A Cluster commits a block every 50 ms, and calls it final at once unless it is holding.
type Cluster struct {
	URLs    []string
	Servers []*httptest.Server

	mu       sync.Mutex
	lie      func(node int, answer any)
	lacks    func(chain.Key) bool
	holding  bool
	fork     chain.Fork
	final    int
	pruned   int
	waiting  map[turn]chain.Payment
	accounts map[chain.Key]chain.Account
	blocks   []api.Block
	batches  map[chain.Hash]api.Batch
	receipts map[chain.Hash]chain.Receipt
	tip      chain.Hash
	events   []string
}

// Start runs a cluster until the test ends.
func Start(t testing.TB, nodes int) *Cluster {
	c := &Cluster{waiting: map[turn]chain.Payment{}, accounts: map[chain.Key]chain.Account{},
		batches: map[chain.Hash]api.Batch{}, receipts: map[chain.Hash]chain.Receipt{}}
	for node := range nodes {
		c.Servers = append(c.Servers, httptest.NewServer(c.handler(node)))
		c.URLs = append(c.URLs, c.Servers[node].URL)
		t.Cleanup(func() { c.Kill(node) })
	}
	go func() {
		// It catches up after a stall, since a drill counts on the pace of blocks.
		for due := time.Now(); t.Context().Err() == nil; time.Sleep(time.Until(due)) {
			c.with(c.commit)
			due = due.Add(50 * time.Millisecond)
		}
	}()
	return c
}

func (c *Cluster) with(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// Kill stops a node's server.
func (c *Cluster) Kill(node int) {
	c.Servers[node].Listener.Close()
	c.Servers[node].CloseClientConnections()
}

// Lie lets f change each JSON answer, which it gets by pointer. Nil ends the lying.
// If f gets a *chain.Payment that is being posted and zeroes it, the node forgets that payment.
func (c *Cluster) Lie(f func(node int, answer any)) { c.with(func() { c.lie = f }) }

// Lack makes the addresses that f accepts open with nothing.
func (c *Cluster) Lack(f func(chain.Key) bool) { c.with(func() { c.lacks = f }) }

// Waiting counts the payments that are behind a gap, or wait for the next block.
func (c *Cluster) Waiting() (count int) {
	c.with(func() { count = len(c.waiting) })
	return count
}

// Hold stops blocks from becoming final.
func (c *Cluster) Hold() { c.with(func() { c.holding = true }) }

// Prune forgets the blocks up to a height, and their batches.
func (c *Cluster) Prune(through int) {
	c.with(func() {
		for ; c.pruned < through; c.pruned++ {
			for _, id := range c.blocks[c.pruned].Batches {
				delete(c.batches, id)
			}
		}
	})
}

// Reset discards the blocks that are not final, and carries their batches in one block of a new fork.
func (c *Cluster) Reset() {
	c.with(func() {
		var carried []chain.Hash
		for _, block := range c.blocks[c.final:] {
			carried = append(carried, block.Batches...)
		}
		c.announce(api.EventReset, api.Reset{OldFork: c.fork, Fork: c.fork + 1,
			FirstDiscarded: chain.Height(c.final + 1), LastDiscarded: chain.Height(len(c.blocks))})
		c.fork, c.blocks, c.holding = c.fork+1, c.blocks[:c.final], false
		c.extend(carried)
	})
}

func (c *Cluster) account(address chain.Key) chain.Account {
	if account, touched := c.accounts[address]; touched || (c.lacks != nil && c.lacks(address)) {
		return account
	}
	return chain.Account{Balance: Balance}
}

func (c *Cluster) commit() {
	batch := api.Batch{ID: chain.Digest("batch", []chain.Hash{c.tip}), Parent: c.tip}
	for taken := -1; taken < len(batch.Payments); {
		taken = len(batch.Payments)
		for at, p := range c.waiting {
			sender := c.account(p.From)
			if p.Nonce > sender.Nonce {
				continue
			}
			delete(c.waiting, at)
			if p.Nonce < sender.Nonce {
				continue
			}
			paid := rules.Charge(&sender, &p, Fee)
			c.accounts[p.From] = sender
			if paid {
				c.accounts[p.To] = chain.Account{Balance: c.account(p.To).Balance + p.Amount, Nonce: c.account(p.To).Nonce}
			}
			batch.Payments = append(batch.Payments, api.Entry{Payment: p, Result: api.Result{ID: p.ID(chainID), Paid: paid}})
		}
	}
	c.batches[batch.ID], c.tip = batch, batch.ID
	c.extend([]chain.Hash{batch.ID})
}

func (c *Cluster) extend(batches []chain.Hash) {
	block := api.Block{Fork: c.fork, Height: chain.Height(len(c.blocks) + 1), Batches: batches}
	if len(c.blocks) > 0 {
		block.Parent = c.blocks[len(c.blocks)-1].Hash
	}
	block.Hash = chain.Digest("block", []chain.Hash{block.Parent}, uint64(c.fork))
	for _, id := range batches {
		block.Payments += uint64(len(c.batches[id].Payments))
	}
	c.blocks = append(c.blocks, block)
	for _, id := range batches {
		for i, entry := range c.batches[id].Payments {
			receipt := chain.Receipt{ID: entry.ID, Status: chain.StatusCommitted, Fork: c.fork, Height: block.Height, Batch: id, Index: uint32(i)}
			if !entry.Paid {
				receipt.Status, receipt.Reason = chain.StatusFailed, chain.ReasonInsufficientFunds
			}
			c.receipts[entry.ID] = receipt
		}
	}
	c.announce(api.EventBlock, block)
	if !c.holding {
		c.final = len(c.blocks)
		c.announce(api.EventFinal, api.Final{Fork: c.fork, Height: block.Height, Hash: block.Hash})
	}
}

func (c *Cluster) announce(name string, data any) {
	text, _ := json.Marshal(data) // the views always encode
	c.events = append(c.events, fmt.Sprintf("event: %s\ndata: %s\n\n", name, text))
}

func (c *Cluster) receipt(id chain.Hash) chain.Receipt {
	receipt, known := c.receipts[id]
	switch {
	case !known:
		return chain.Receipt{ID: id, Status: chain.StatusPending}
	case int(receipt.Height) > c.final:
	case receipt.Status == chain.StatusFailed:
		receipt.Status = chain.StatusDropped
	default:
		receipt.Status = chain.StatusFinal
	}
	return receipt
}

func (c *Cluster) handler(node int) http.Handler {
	mux := http.NewServeMux()
	route := func(pattern string, answer func(r *http.Request, id chain.Hash) any) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			var id chain.Hash
			_ = id.UnmarshalText([]byte(r.PathValue("id"))) // zero on a route without one
			c.with(func() {
				value := answer(r, id)
				if c.lie != nil {
					c.lie(node, value)
				}
				if raw, isRaw := value.([]byte); isRaw {
					_, _ = w.Write(raw)
				} else if listing, isListing := value.(*api.Listing); isListing {
					_, _ = w.Write(*listing)
				} else if refusal, refused := value.(*api.Error); refused {
					refusal.Send(w, api.StatusOf[refusal.Code])
				} else if value == nil {
					w.WriteHeader(http.StatusNotFound)
				} else {
					_ = json.NewEncoder(w).Encode(value)
				}
			})
		})
	}
	route("GET /v1/genesis", func(*http.Request, chain.Hash) any {
		return &chain.LedgerRules{Fee: Fee, MaxBatch: chain.MaxBatchLimit}
	})
	route("GET /v1/status", func(*http.Request, chain.Hash) any {
		return &api.Status{ChainID: chainID, Fee: Fee, Ready: true, Voting: true, Fork: c.fork,
			Height: chain.Height(len(c.blocks)), FinalHeight: chain.Height(c.final)}
	})
	route("GET /v1/blocks/{height}", func(r *http.Request, _ chain.Hash) any {
		if height, _ := strconv.Atoi(r.PathValue("height")); height <= c.pruned {
			return api.Refuse(api.CodeGone, "pruned")
		} else if height <= len(c.blocks) {
			return new(c.blocks[height-1])
		}
		return nil
	})
	route("GET /v1/batches/{id}", func(_ *http.Request, id chain.Hash) any {
		if _, kept := c.batches[id]; !kept {
			return nil
		}
		return &api.Batch{ID: id, Parent: c.batches[id].Parent, Payments: slices.Clone(c.batches[id].Payments)}
	})
	route("GET /v1/batches/{id}/ids", func(_ *http.Request, id chain.Hash) any {
		var results []byte
		for _, entry := range c.batches[id].Payments {
			results = entry.Append(results)
		}
		return results
	})
	route("GET /v1/batches/{id}/listing", func(r *http.Request, id chain.Hash) any {
		listing := api.NewListing(c.batches[id].Parent, 0)
		for _, entry := range c.batches[id].Payments {
			listing = listing.Append(api.NewLine(entry.Payment.Reference, &entry.ID, entry.Paid))
		}
		from, _ := strconv.ParseUint(r.FormValue("from_reference"), 10, 64)
		if to, err := strconv.ParseUint(r.FormValue("to_reference"), 10, 64); err == nil {
			listing = listing.Between(from, to)
		}
		return new(listing)
	})
	route("GET /v1/payments/{id}", func(_ *http.Request, id chain.Hash) any { return new(c.receipt(id)) })
	route("GET /v1/accounts/{id}", func(_ *http.Request, id chain.Hash) any {
		state := api.AccountState{Account: c.account(chain.Key(id)), Exists: true, Height: chain.Height(len(c.blocks))}
		return &api.Account{Committed: state, Final: state}
	})
	route("POST /v1/payments", func(r *http.Request, _ chain.Hash) any { return c.submit(node, r) })
	mux.HandleFunc("GET /v1/events", c.stream)
	return mux
}

func (c *Cluster) submit(node int, r *http.Request) any {
	var payments []chain.Payment
	body, _ := io.ReadAll(r.Body) // one that is cut short holds fewer payments
	inBulk := r.Header.Get("Content-Type") == api.BulkType
	for ; inBulk && len(body) >= chain.PaymentSize; body = body[chain.PaymentSize:] {
		payments = append(payments, chain.DecodePayment(body))
	}
	alone := !inBulk && !bytes.HasPrefix(body, []byte("["))
	if alone {
		body = fmt.Appendf(nil, "[%s]", body)
	}
	if !inBulk && json.Unmarshal(body, &payments) != nil {
		return nil
	}
	var outcomes []api.Outcome
	for _, p := range payments {
		outcomes = append(outcomes, api.Outcome{Receipt: c.receipt(p.ID(chainID))})
		if c.lie != nil {
			c.lie(node, &p)
		}
		if p != (chain.Payment{}) {
			c.waiting[turn{p.From, p.Nonce}] = p
		}
	}
	if alone {
		return &outcomes[0]
	}
	if inBulk {
		return api.NewBulkAnswer(outcomes)
	}
	return &outcomes
}

func (c *Cluster) stream(w http.ResponseWriter, r *http.Request) {
	var sent int
	c.with(func() { sent = len(c.events) })
	for ; r.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
		var events []string
		c.with(func() { events, sent = c.events[sent:], len(c.events) })
		for _, event := range events {
			fmt.Fprint(w, event)
		}
		w.(http.Flusher).Flush()
	}
}
