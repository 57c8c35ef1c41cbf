package recorder

import (
	"context"
	"errors"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// outcome is a node's answer to one payment of a post.
type outcome struct {
	spec.Receipt
	Error refusal
}

// post gives the node's answer to each payment, or nil if none came.
func (r *Recorder) post(ctx context.Context, node int, payments []spec.Payment, binary bool) []record.Receipt {
	ids := make([]spec.Hash, len(payments))
	for i, p := range payments {
		ids[i] = p.Digest(r.Chain)
	}
	r.notePosting(node, ids)
	answers := r.exchange(ctx, node, payments, ids, binary)
	add(r, &r.record.Receipts, answers...)
	for i, answer := range answers {
		if answer.Code == "nonce_used" || spec.Settled(answer.Status) {
			r.giveUpIfSpent(ctx, node, payments[i])
		}
	}
	return answers
}

// exchange makes the call, and records only that it was made.
func (r *Recorder) exchange(ctx context.Context, node int, payments []spec.Payment, ids []spec.Hash, binary bool) (answers []record.Receipt) {
	var outcomes []outcome
	var call record.Call
	var err error
	if binary {
		outcomes, call, err = r.postBinary(ctx, node, payments, ids)
	} else {
		call, err = r.ask(ctx, node, "/v1/payments", payments, &outcomes)
	}
	r.addProbe(record.Probe{Call: call, Kind: record.Post}, err)
	whole, refused := errors.AsType[*refusal](err)
	if refused && whole.Code == record.OverloadedCode {
		outcomes = slices.Repeat([]outcome{{Error: *whole}}, len(payments))
	} else if err != nil {
		return nil
	}
	if len(outcomes) != len(payments) {
		r.Surprise("node %d gave %d answers to %d payments", node, len(outcomes), len(payments))
		return nil
	}
	for i, said := range outcomes {
		if said.Error.Code == "" && said.ID != ids[i] {
			r.Surprise("node %d answered payment %v with the receipt of %v", node, ids[i], said.ID)
		}
		said.ID = ids[i]
		answer := record.Receipt{Call: call, Receipt: said.Receipt, Code: said.Error.Code}
		if answer.Code == record.OverloadedCode && (!refused || len(payments) == 1) {
			answer.Advice = new(said.Error.Advice)
		}
		answers = append(answers, answer)
	}
	return answers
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
