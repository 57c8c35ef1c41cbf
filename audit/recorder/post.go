package recorder

import (
	"context"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// outcome is a node's answer to one payment of a post.
type outcome struct {
	spec.Receipt
	Error refusal
}

func (r *Recorder) post(ctx context.Context, node int, payments []spec.Payment, binary bool) {
	ids := make([]spec.Hash, len(payments))
	for i, p := range payments {
		ids[i] = p.Digest(r.Chain)
	}
	r.notePosting(node, ids)
	var outcomes []outcome
	var call record.Call
	var err error
	if binary {
		outcomes, call, err = r.postBinary(ctx, node, payments, ids)
	} else {
		call, err = r.ask(ctx, node, "/v1/payments", payments, &outcomes)
	}
	if r.addProbe(record.Probe{Call: call, Kind: record.Post}, err); codeOf(err) == record.OverloadedCode {
		outcomes = slices.Repeat([]outcome{{Error: refusal{Code: record.OverloadedCode}}}, len(payments))
	} else if err != nil {
		return
	}
	if len(outcomes) != len(payments) {
		r.Surprise("node %d gave %d answers to %d payments", node, len(outcomes), len(payments))
		return
	}
	for i, answer := range outcomes {
		if answer.Error.Code == "" && answer.ID != ids[i] {
			r.Surprise("node %d answered payment %v with the receipt of %v", node, ids[i], answer.ID)
		}
		answer.ID = ids[i]
		add(r, &r.record.Receipts, record.Receipt{Call: call, Receipt: answer.Receipt, Code: answer.Error.Code})
		if answer.Error.Code == record.OverloadedCode {
			r.overloads.Add(1)
		}
		if answer.Error.Code == "nonce_used" || spec.Settled(answer.Status) {
			r.giveUpIfSpent(ctx, node, payments[i])
		}
	}
}

func (r *Recorder) notePosting(node int, ids []spec.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	posting := record.Posting{Node: node, At: record.Now()}
	for _, id := range ids {
		posting.Sent = append(posting.Sent, r.till.sent[id])
	}
	r.record.Posts = append(r.record.Posts, posting)
}

// postBinary spells out the short answer, in which a payment that is not named is pending.
func (r *Recorder) postBinary(ctx context.Context, node int, payments []spec.Payment, ids []spec.Hash) ([]outcome, record.Call, error) {
	var body binaryPost
	outcomes := make([]outcome, len(payments))
	for i, p := range payments {
		body, outcomes[i].Receipt = p.AppendBytes(body), spec.Receipt{ID: ids[i], Status: spec.Pending}
	}
	var answer struct {
		Payments int
		Known    []struct {
			Place   uint
			Receipt spec.Receipt
		}
		Refused []struct {
			Error  refusal
			Places []uint
		}
	}
	call, err := r.ask(ctx, node, "/v1/payments", body, &answer)
	named := map[uint]bool{}
	name := func(place uint, said outcome) {
		if place >= uint(len(outcomes)) || named[place] {
			r.Surprise("node %d named place %d twice, or in a post of only %d", node, place, len(outcomes))
			return
		}
		named[place], outcomes[place] = true, said
	}
	for _, known := range answer.Known {
		name(known.Place, outcome{Receipt: known.Receipt})
	}
	for _, group := range answer.Refused {
		for _, place := range group.Places {
			name(place, outcome{Error: group.Error})
		}
	}
	if err == nil && answer.Payments != len(payments) {
		r.Surprise("node %d counted %d payments in a post of %d", node, answer.Payments, len(payments))
	}
	return outcomes, call, err
}

// maxSurge is the most payments a second that a surge sends, so that the record stays small enough to check.
const maxSurge = 20_000

// Surge has the load overrun the chain once, if its batches are small enough for that.
func (r *Recorder) Surge() { r.surgeWanted.Store(true) }

// surge sends one node twice what blocks can take, until it has been refusing for a second.
func (r *Recorder) surge(ctx, after context.Context, p *payer) {
	g := r.Net.Genesis
	rate := max(500, 2*float64(g.MaxBatch)/max(g.BlockInterval, tick).Seconds())
	if rate > maxSurge {
		r.Say("no surge: blocks can take %.0f payments a second", rate/2)
		return
	}
	node := r.anyNode(p.random)
	r.Say("a surge of %.0f payments a second at node %d", rate, node)
	defer r.Fault(record.Surge, -1, record.Now())
	before, end := r.overloads.Load(), record.Now()+15*record.Second
	for ticks := time.Tick(tick); record.Now() < end && ctx.Err() == nil; <-ticks {
		if !r.LastPoll(node).Serving() {
			node = r.anyNode(p.random)
		}
		var payments []spec.Payment
		for range int(rate * tick.Seconds()) {
			payments = append(payments, p.invent()...)
		}
		for _, payment := range payments {
			r.noteSent(payment, node, p.random.IntN(20) == 0)
		}
		to := node
		r.tasks.Go(func() { r.post(after, to, payments, true) })
		if r.overloads.Load() > before {
			end = min(end, record.Now()+record.Second)
		}
	}
}
