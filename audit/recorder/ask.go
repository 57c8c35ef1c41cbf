package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const askers = 8

// startAsking samples receipts, proofs, accounts and blocks, mostly recent ones, a little faster than payments are sent.
func (r *Recorder) startAsking(ctx context.Context, rate float64) {
	pause := time.Duration(askers / (1.5 * rate) * float64(time.Second))
	for i := range uint64(askers) {
		random := r.Random(100 + i)
		r.every(ctx, pause, func() { r.askSomething(ctx, random) })
	}
	for node := range r.Net.Nodes {
		random := r.Random(1000 + uint64(node))
		r.every(ctx, 500*time.Millisecond, func() { r.probe(ctx, node) })
		r.every(ctx, 200*time.Millisecond, func() { r.wait(ctx, node, random) })
	}
}

func (r *Recorder) askSomething(ctx context.Context, random *rand.Rand) {
	r.mu.Lock()
	watched := r.till.watched
	r.mu.Unlock()
	if len(watched) == 0 {
		return
	}
	window := []int{30, 200, 200, len(watched)}[random.IntN(4)]
	w := watched[len(watched)-1-random.IntN(min(window, len(watched)))]
	node := r.anyNode(random)
	var ask question
	switch kind := random.IntN(40); {
	case kind == 0:
		node, ask = w.node, r.proofOf(w.id)
	case kind == 1:
		ask = r.blockAt(1 + random.Uint64N(r.LastPoll(node).Height+1))
	case kind == 2:
		ask = r.balanceOf(r.Net.Genesis.FeeAccount)
	case kind < 7:
		ask = r.balanceOf(r.wallets[random.IntN(len(r.wallets))].Key())
	case kind < 14 || !r.LastPoll(w.node).Up:
		ask = r.receiptOf(w.id, new(string))
	default:
		node, ask = w.node, r.receiptOf(w.id, new(string))
	}
	_ = ask(ctx, node) // a sample may go unanswered
}

// question asks a node one thing, and records the answer.
type question func(ctx context.Context, node int) error

func (r *Recorder) receiptOf(id spec.Hash, status *string) question {
	return func(ctx context.Context, node int) error {
		answer, err := r.askReceipt(ctx, node, id, "")
		*status = answer.Status
		return err
	}
}

func (r *Recorder) askReceipt(ctx context.Context, node int, id spec.Hash, query string) (record.Receipt, error) {
	answer := record.Receipt{Receipt: spec.Receipt{ID: id}}
	call, err := r.ask(ctx, node, "/v1/payments/"+id.String()+query, nil, &answer.Receipt)
	if answer.Call, answer.Code = call, codeOf(err); answer.ID != id {
		r.Surprise("node %d answered for payment %v with the receipt of %v", node, id, answer.ID)
	}
	if answered(err) {
		add(r, &r.record.Receipts, answer)
	}
	return answer, err
}

func (r *Recorder) proofOf(id spec.Hash) question {
	return func(ctx context.Context, node int) error {
		var proof spec.Proof
		call, err := r.ask(ctx, node, "/v1/payments/"+id.String()+"/proof", nil, &proof)
		if err == nil {
			add(r, &r.record.Proofs, record.Proof{Call: call, ID: id, Proof: proof})
		}
		return err
	}
}

func (r *Recorder) balanceOf(address spec.Hash) question {
	return func(ctx context.Context, node int) error {
		_, err := r.askAccount(ctx, node, address)
		return err
	}
}

func (r *Recorder) askAccount(ctx context.Context, node int, address spec.Hash) (account record.Account, err error) {
	call, err := r.ask(ctx, node, "/v1/accounts/"+address.String(), nil, &account)
	if account.Call, account.Address = call, address; err == nil {
		add(r, &r.record.Accounts, account)
	}
	return account, err
}

func (r *Recorder) blockAt(height uint64) question {
	return func(ctx context.Context, node int) (err error) {
		var block record.Block
		if block.Call, err = r.ask(ctx, node, fmt.Sprint("/v1/blocks/", height), nil, &block); err != nil {
			return err
		}
		return r.addBlock(ctx, block)
	}
}

// Settle waits until every nonce has been in a block and every order is decided, and all the nodes have
// then seen the anchor pass a later block. The checker judges whatever is left.
func (r *Recorder) Settle(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	Sleep(ctx, 11*time.Second) // the longest of the short expiries
	Await(ctx, limit, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.till.waiting) == 0 && r.busyWorkers.Load() == 0 && r.log.Checkpoint.Cursor == r.log.Posted
	})
	for range 2 { // twice, to be past any carry
		var top uint64
		for node := range r.Net.Nodes {
			top = max(top, r.LastPoll(node).Height)
		}
		for node := range r.Net.Nodes {
			Await(ctx, limit, func() bool {
				poll := r.LastPoll(node)
				filled := poll.Archive == nil || poll.Archive.Missing == 0
				return r.Lies(node) || filled && poll.Serving() && !poll.Recovering && poll.FinalHeight > top+2
			})
		}
	}
}
