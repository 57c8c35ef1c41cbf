package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/keys"
)

// Every node is asked about sampledBlocks blocks, the busiest wallets, and
// sampledPayments from each of sampledBatches, with their senders and payees.
const (
	sampledBlocks   = 16
	busiestWallets  = 8
	sampledBatches  = 12
	sampledPayments = 5
	// witnesses nodes are asked about each unsettled payment.
	witnesses = 3
	// A long outage leaves many transactions that never entered. Past mostTries the nodes share those, and they may be far away.
	mostTries      = 5000
	receiptsAtOnce = 16
	// noAnswer stands for the code of a call that timed out or broke.
	noAnswer api.Code = "no_answer"
)

// answers are what the nodes said. A question that got an error is counted by its code.
type answers struct {
	mu         sync.Mutex
	served     []blockAnswer
	balances   map[chain.Height][]balanceAnswer
	statements map[chain.Height][]*statement
	records    map[chain.Height][]*recordsAnswer
	receipts   []receiptAnswer
	unanswered map[api.Code]int
	// sampled are the payments of the chain that every node was asked about.
	sampled []chain.Hash
	// pruned has their blocks, and is true of one that no node kept after the questions. A busy chain prunes between choosing and asking.
	pruned map[chain.Height]bool
	// height is the highest that any answer speaks of, and walker reads from the nodes on the highest fork.
	height chain.Height
	walker *load.Walker
}

type blockAnswer struct {
	node  string
	block api.Block
}

type balanceAnswer struct {
	node    string
	address chain.Key
	account chain.Account
}

type receiptAnswer struct {
	node    string
	receipt chain.Receipt
	// before is the node's status before it was asked.
	before api.Status
}

// question comes before the replay, so that the replay can reach every height that an answer names.
func question(ctx context.Context, client *load.Client, record *load.Record, nodes []string, statuses []api.Status) *answers {
	a := &answers{balances: map[chain.Height][]balanceAnswer{}, statements: map[chain.Height][]*statement{},
		records: map[chain.Height][]*recordsAnswer{}, pruned: map[chain.Height]bool{}, unanswered: map[api.Code]int{}}
	lead := 0
	for i, status := range statuses {
		if best := statuses[lead]; status.Fork > best.Fork || (status.Fork == best.Fork && status.Height > best.Height) {
			lead = i
		}
	}
	a.height = statuses[lead].Height
	var leaders []string
	for i, status := range statuses {
		if status.Fork == statuses[lead].Fork {
			leaders = append(leaders, nodes[i])
		}
	}
	a.walker = client.Walker(leaders, record)
	addresses := a.choose(ctx, record)
	revoked, neverInBlock := unsettledTries(record)
	tryWitnesses := max(witnesses, mostTries*len(nodes)/max(len(neverInBlock), 1))
	var asking sync.WaitGroup
	for i := range nodes {
		ids := slices.Concat(revoked, a.sampled)
		for k, id := range neverInBlock {
			if (i+k)%len(nodes) < tryWitnesses {
				ids = append(ids, id)
			}
		}
		for k, payment := range record.Unsettled {
			if (i+k)%len(nodes) < witnesses {
				ids = append(ids, payment.ID)
			}
		}
		// A node that has yet to see a reset can speak only for what is final.
		asking.Go(func() {
			a.ask(ctx, client, nodes[i], statuses[i], statuses[i].Fork == statuses[lead].Fork, addresses, ids)
			for _, payer := range payersOf(record) {
				a.askRecords(ctx, client, nodes[i], record, payer)
				if s := a.askStatement(ctx, client, nodes[i], payer); s != nil {
					a.keep(s.final.Height, func() { a.statements[s.final.Height] = append(a.statements[s.final.Height], s) })
				}
			}
		})
	}
	asking.Wait()
	unexplained := a.unexplained(record)
	for i := range nodes {
		asking.Go(func() {
			a.askReceipts(ctx, client, nodes[i], statuses[i], statuses[i].Fork == statuses[lead].Fork, unexplained)
		})
	}
	asking.Wait()
	for height := range a.pruned {
		a.pruned[height] = prunedEverywhere(ctx, client, nodes, height)
	}
	return a
}

// unexplained lists the rolled-back payments that no witness has called settled. Only the holders of their batches may know of them.
func (a *answers) unexplained(record *load.Record) []chain.Hash {
	settled, open, ids := map[chain.Hash]bool{}, map[uint32]chain.Hash{}, []chain.Hash{}
	for _, answer := range a.receipts {
		settled[answer.receipt.ID] = settled[answer.receipt.ID] || answer.receipt.Status.Settled()
	}
	for _, payment := range record.Unsettled {
		if !settled[payment.ID] {
			open[payment.Number] = payment.ID
		}
	}
	eachPayment(record, anyBlock, func(_ *load.Block, number uint32, _ bool) {
		if id, isOpen := open[number]; isOpen {
			ids = append(ids, id)
			delete(open, number)
		}
	})
	return ids
}

// prunedEverywhere reports whether some node has pruned a block and none serves it.
func prunedEverywhere(ctx context.Context, client *load.Client, nodes []string, height chain.Height) (pruned bool) {
	for _, node := range nodes {
		_, err := client.Block(ctx, node, height)
		if err == nil {
			return false
		}
		if refusal, ok := errors.AsType[*load.Refusal](err); ok && refusal.Cause.Code == api.CodeGone {
			pruned = true
		}
	}
	return pruned
}

// choose picks payments from random batches that the nodes still keep, and returns the test wallets to ask about.
func (a *answers) choose(ctx context.Context, record *load.Record) (addresses []chain.Key) {
	plan := record.Plan
	for i := range min(busiestWallets, plan.Wallets) {
		addresses = append(addresses, keys.TestWallet(plan.Family, i).Public(), keys.TestWallet(plan.Family, plan.Wallets-1-i).Public())
	}
	var batches []chain.Hash
	heights := map[chain.Hash]chain.Height{}
	// The replay reports a failure to read the chain.
	_ = a.walker.Walk(ctx, a.height, func(b *api.Block, kept bool) {
		if kept && b.Payments > 0 {
			batches = append(batches, b.Batches...)
			for _, id := range b.Batches {
				heights[id] = b.Height
			}
		}
	}, nil)
	rand.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	_ = a.walker.Read(ctx, batches[:min(sampledBatches, len(batches))], func(batch *load.Contents) {
		if len(batch.Payments) == 0 {
			return
		}
		a.pruned[heights[batch.ID]] = false
		for range sampledPayments {
			entry := batch.Payments[rand.IntN(len(batch.Payments))]
			a.sampled = append(a.sampled, entry.ID)
			if load.FromLoad(entry.Payment.Reference) {
				addresses = append(addresses, entry.Payment.From, entry.Payment.To)
			}
		}
		for _, entry := range batch.Payments {
			if !entry.Paid {
				a.sampled = append(a.sampled, entry.ID)
				break
			}
		}
	})
	return addresses
}

func (a *answers) ask(ctx context.Context, client *load.Client, node string, status api.Status, current bool, addresses []chain.Key, ids []chain.Hash) {
	for i := range min(sampledBlocks, status.FinalHeight) {
		height := status.FinalHeight
		if i > 0 {
			height = 1 + rand.N(height)
		}
		if block, err := client.Block(ctx, node, height); a.answered(err) {
			a.keep(height, func() { a.served = append(a.served, blockAnswer{node, block}) })
		}
	}
	for _, address := range addresses {
		account, err := client.Account(ctx, node, address)
		states := []api.AccountState{account.Final}
		if !a.answered(err) {
			continue
		} else if current {
			states = append(states, account.Committed)
		}
		for _, state := range states {
			a.keep(state.Height, func() {
				a.balances[state.Height] = append(a.balances[state.Height], balanceAnswer{node, address, state.Account})
			})
		}
	}
	a.askReceipts(ctx, client, node, status, current, ids)
}

func (a *answers) askReceipts(ctx context.Context, client *load.Client, node string, status api.Status, current bool, ids []chain.Hash) {
	var asking errgroup.Group
	asking.SetLimit(receiptsAtOnce)
	for _, id := range ids {
		asking.Go(func() error {
			if receipt, err := client.Receipt(ctx, node, id); a.answered(err) && (current || receipt.Status.Settled()) {
				a.keep(receipt.Height, func() { a.receipts = append(a.receipts, receiptAnswer{node, receipt, status}) })
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
}

func (a *answers) answered(err error) bool {
	if refusal, refused := errors.AsType[*load.Refusal](err); refused {
		a.keep(0, func() { a.unanswered[refusal.Cause.Code]++ })
	} else if err != nil {
		a.keep(0, func() { a.unanswered[noAnswer]++ })
	}
	return err == nil
}

// keep stores an answer that speaks of a height.
func (a *answers) keep(height chain.Height, store func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.height = max(a.height, height)
	store()
}
