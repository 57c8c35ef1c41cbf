package recorder

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// surveyors is how many calls of one kind the survey has under way for each node.
// With round trips of 140 ms that is about 230 calls a second, well under a node's limits.
const surveyors = 32

// Survey asks every node for every block and account, and some node for every receipt.
func (r *Recorder) Survey(ctx context.Context) error {
	var nodes []int
	Await(ctx, 10*time.Second, func() bool {
		nodes = nil
		for node := range r.Net.Nodes {
			if r.LastPoll(node).Serving() {
				nodes = append(nodes, node)
			}
		}
		return len(nodes) == len(r.Net.Nodes)-r.liarCount()
	})
	survey := record.Survey{From: record.Now(), Height: r.Terms().Checkpoint.Height}
	r.mu.Lock()
	sent, orders, watched := r.record.Sent, r.record.Orders, r.till.watched
	all := slices.Concat(sent, orders)
	for _, t := range r.record.Transactions {
		all = append(all, t.Lead())
	}
	r.mu.Unlock()

	var group sync.WaitGroup
	for _, node := range nodes {
		inParallel(ctx, &group, surveyors, int(survey.Height), func(i int) { r.insist(ctx, node, r.blockAt(uint64(i+1))) })
		inParallel(ctx, &group, surveyors, len(r.wallets), func(i int) { r.insist(ctx, node, r.balanceOf(r.wallets[i].Key())) })
	}
	group.Wait()
	inParallel(ctx, &group, surveyors*len(nodes), len(all), func(i int) {
		id, status := all[i].Digest(r.Chain), ""
		for try := 0; try < len(nodes) && !spec.Settled(status); try++ {
			r.insist(ctx, nodes[(i+try)%len(nodes)], r.receiptOf(id, &status))
		}
	})
	group.Wait()
	inParallel(ctx, &group, surveyors*len(nodes)/4, len(watched)/4, func(i int) {
		if w := watched[4*i]; r.LastPoll(w.node).Serving() {
			r.insist(ctx, w.node, r.proofOf(w.id))
		}
	})
	converts := paidBeforeConverting(sent, orders)
	for _, node := range nodes {
		if len(converts) > 0 {
			group.Go(func() { r.post(ctx, node, converts, false) })
		}
		if r.LastPoll(node).Archive != nil {
			r.surveyArchive(ctx, &group, node, sent)
		}
	}
	for _, turn := range r.turners {
		group.Go(func() { r.finishPages(ctx, turn, nodes, survey.Height) })
	}
	group.Wait()

	survey.Finished = ctx.Err() == nil
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.record.Survey = survey; !survey.Finished {
		return fmt.Errorf("the survey was cut short: %w", ctx.Err())
	}
	return nil
}

// paidBeforeConverting lists the nonce payments of keys that now pay by orders. A node without their blocks must not deny them.
func paidBeforeConverting(sent, orders []spec.Payment) []spec.Payment {
	converted := map[spec.Hash]bool{}
	for _, order := range orders {
		converted[order.From] = true
	}
	return slices.DeleteFunc(slices.Clone(sent), func(p spec.Payment) bool { return !converted[p.From] })
}

// surveyArchive asks for receipts from all through the run, and for the proofs of some.
func (r *Recorder) surveyArchive(ctx context.Context, group *sync.WaitGroup, node int, sent []spec.Payment) {
	const most = 10_000
	count := min(most, len(sent))
	inParallel(ctx, group, 2*surveyors, count, func(i int) {
		id := sent[i*len(sent)/count].Digest(r.Chain)
		if r.insist(ctx, node, r.receiptOf(id, new(string))); i%20 == 0 {
			r.insist(ctx, node, r.proofOf(id))
		}
	})
}

// insist asks until the node answers, unless it has gone away. The checker notices what is missing.
func (r *Recorder) insist(ctx context.Context, node int, ask question) {
	for ctx.Err() == nil && !answered(ask(ctx, node)) && r.LastPoll(node).Up {
		Sleep(ctx, 200*time.Millisecond)
	}
}

func inParallel(ctx context.Context, group *sync.WaitGroup, workers, count int, do func(int)) {
	var taken atomic.Int64
	for range workers {
		group.Go(func() {
			for i := int(taken.Add(1)); i <= count && ctx.Err() == nil; i = int(taken.Add(1)) {
				do(i - 1)
			}
		})
	}
}
