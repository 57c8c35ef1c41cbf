//go:build faults

package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// eventful loads a real run with a fallback, three halts, a surge, a liar, a summary and an archive, from
// `audit local -seed 58 -duration 15s -lying 5s -rate 10`.
func eventful(t *testing.T) *record.Record { return load(t, "testdata/record-v4.json.gz") }

func TestEventfulRecordPasses(t *testing.T) {
	report := Run(eventful(t), Options{MinResets: 2})
	if len(report.Violations) > 0 {
		t.Error(report.Violations)
	}
	for _, name := range []string{"blocks that were not carried", "payments that the fallback had to keep in order", "overloads judged", "words of custody", "blocks committed beside a liar", "summaries", "receipts from an archive"} {
		if report.Counts[name] == 0 {
			t.Error("no", name)
		}
	}
}

func TestRecordOfTheSecondVersionStillPasses(t *testing.T) {
	if found := Run(load(t, "testdata/record-v2.json.gz"), Options{MinResets: 2}).Violations; len(found) > 0 {
		t.Error(found)
	}
}

func TestDoctoredEventfulRecordsFail(t *testing.T) {
	failEach(t, eventful, []doctoring{
		{"receipts revoked though the new set held them", Carry, "a third of the new stake", func(r *record.Record) {
			for _, block := range r.Blocks {
				if block.Fork == 0 && block.Node == 0 && block.Asked == 0 {
					block.Node = 5
					r.Blocks = append(r.Blocks, block)
				}
			}
		}},
		{"receipts revoked with a holder in reach", Carry, "in reach throughout", func(r *record.Record) { r.Faults = nil }},

		{"owed payments out of order", Fallback, "old order", func(r *record.Record) {
			payments := refill(r).Payments
			payments[1], payments[2] = payments[2], payments[1]
		}},
		{"a new payment ahead of owed ones", Fallback, "which was owed", func(r *record.Record) {
			batch := refill(r)
			batch.Payments = slices.Insert(batch.Payments, 0, spec.Result{ID: spec.Hash{1}})
		}},

		{"an honest node signs twice beside a liar", Agreement, "signed both", signTwice},
		{"evidence against an honest node", Agreement, "which is honest", func(r *record.Record) {
			r.Evidence = append(r.Evidence, record.Evidence{Call: calm(r), Validator: forger.Key()})
		}},
		{"evidence that proves nothing", Interface, "no double signature", func(r *record.Record) {
			r.Evidence = append(r.Evidence, record.Evidence{Call: calm(r), Validator: r.Nodes[lying(r).Node]})
		}},
		{"a stall that the liar's turns don't explain", Liveness, "committed in 10 s", func(r *record.Record) {
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Answered > r.End-30*record.Second })
		}},

		{"an answer that covers more than is anchored", Finality, "claimed to cover", func(r *record.Record) { r.Probes[0].Covers = &record.Covers{Final: 900, Height: 900} }},
		{"404 for a payment that the answer covers", Receipts, "in an answer that covers", func(r *record.Record) { addAnswer(r, covering(r), "", "not_found") }},
		{"nonce_used in place of a receipt", Interface, "nonce_used", func(r *record.Record) { addAnswer(r, covering(r), "", "nonce_used") }},

		{"an archive with a gap", Archives, "not whole", func(r *record.Record) {
			eachPoll(r, func(p *record.Poll) { p.Archive = &record.Archive{Missing: 1} })
		}},
		{"an archive that forgot a payment", Archives, "of the anchored payment", func(r *record.Record) {
			node := find(r.Polls, func(p record.Poll) bool { return p.Archive != nil }).Node
			addAnswer(r, record.Call{Node: node, Asked: r.End, Answered: r.End}, "", "gone")
		}},

		{"an old entry forgotten", Summaries, "no longer serves", func(r *record.Record) { r.Aged.Served = r.Aged.Served[1:] }},
		{"a restart that loses the fork", Summaries, "after a restart", func(r *record.Record) { r.Aged.Status.Fork-- }},
		{"a summary of another log", Summaries, "at a proof of the log", func(r *record.Record) { r.Aged.Summary.Last.Time++ }},
		{"a summary in a carry", Summaries, "in a carry", func(r *record.Record) { r.Aged.Summary.Last = r.Aged.Given[7] }},
		{"a summary of an hour ago", Summaries, "too young", func(r *record.Record) { r.Aged.Summary.Last = r.Aged.Given[11] }},
		{"a summary with other stakes", Summaries, "adds up to", func(r *record.Record) { r.Aged.Summary.Last = r.Aged.Given[3] }},
		{"a forged summary", Summaries, "not signed", func(r *record.Record) { r.Aged.Summary.Signature[0]++ }},
		{"a forged bridge", Summaries, "no signed bridge", func(r *record.Record) { r.Aged.Bridge.Signature[0]++ }},
	})
}

func TestOnlyALiarMaySignTwice(t *testing.T) {
	r := eventful(t)
	signTwice(r)
	r.Nodes, r.Faults = append(r.Nodes, forger.Key()), append(r.Faults, record.Fault{Kind: record.Lying, Node: len(r.Nodes), From: r.End, To: r.End})
	if found := Run(r, Options{}).Violations[Agreement]; len(found) > 0 {
		t.Error(found)
	}
}

func TestOnlyNodesNamedAsHavingLostDisksMayForget(t *testing.T) {
	r := honest(t)
	r.FaultsKnown = false
	follow(r, spec.Committed, spec.Pending)
	said := receipt(r, spec.Committed)
	r.Polls = append(r.Polls, record.Poll{Call: said.Call})
	for node, want := range map[int]int{said.Node: 0, said.Node + 1: 1} {
		if found := Run(r, Options{LostDisks: []int{node}}).Violations[Receipts]; len(found) != want {
			t.Errorf("with node %d named: %v", node, found)
		}
	}
}

func lying(r *record.Record) *record.Fault {
	return find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Lying })
}

// covering is a call at the end whose answer covers the whole final chain.
func covering(r *record.Record) record.Call {
	return record.Call{Asked: r.End, Answered: r.End, Covers: &record.Covers{First: 1, Final: r.Survey.Height, Height: r.Survey.Height}}
}

// refill is the batch that re-included the most payments of earlier ones.
func refill(r *record.Record) (batch *spec.Batch) {
	seen, most := map[spec.Hash]bool{}, 0
	for i := range r.Batches {
		again := 0
		for _, p := range r.Batches[i].Payments {
			if seen[p.ID] {
				again++
			}
			seen[p.ID] = true
		}
		if again > most {
			batch, most = &r.Batches[i], again
		}
	}
	return batch
}
