//go:build faults

package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

func TestDoctoredQueuesFail(t *testing.T) {
	failEach(t, eventful, []doctoring{
		{"429 from an idle node", Overload, "payments waiting", func(r *record.Record) {
			addAnswer(r, record.Call{Asked: r.Start + record.Second, Answered: r.Start + record.Second}, "", record.OverloadedCode)
		}},
		{"429 long after the ballast expired", Overload, "payments waiting", func(r *record.Record) { addAnswer(r, calm(r), "", record.OverloadedCode) }},
		{"429 with a queue that was under half full", Overload, "payments waiting", func(r *record.Record) { holdBallast(r, 12_000) }},
		{"429 for a next nonce while there is room", Overload, "its sender's next", func(r *record.Record) {
			holdBallast(r, 20_000)
			refusal := *advised(r)
			refusal.ID, refusal.Advice = plainPending(r).ID, nil
			r.Receipts = append(r.Receipts, refusal)
		}},
		{"429 for one of two rivals", Overload, "payments waiting", func(r *record.Record) {
			r.Receipts = append(r.Receipts, record.Receipt{Call: calm(r), Receipt: spec.Receipt{ID: r.Cancels[0].Newer}, Code: record.OverloadedCode})
		}},
		{"a read refused in a storm of posts", Overload, "refused a read", func(r *record.Record) { addProbe(r, calm(r), record.Read, record.OverloadedCode, "") }},
		{"429 with no nonce", Overload, "did not say", func(r *record.Record) { advised(r).Advice.SendFirst = nil }},
		{"429 with no time", Overload, "did not say", func(r *record.Record) { advised(r).Advice.RetryAfterMS = 0 }},
		{"429 that asks for a later nonce", Overload, "the later", func(r *record.Record) { advised(r).Advice.SendFirst = new(uint64(1 << 40)) }},
		{"429 that asks for a used nonce", Overload, "knew to be used", func(r *record.Record) {
			refusal := *advised(r)
			refusal.Call, refusal.ID = calm(r), lastOf(r.Vigils).ID
			r.Receipts = append(r.Receipts, refusal)
		}},
		{"an overload that stops payments", Overload, "no block took", func(r *record.Record) { delayBlocks(r, advised(r).Answered-record.Second, 12*record.Second) }},
		{"a backlog that stays", Overload, "the last of them", func(r *record.Record) {
			end := surge(r).To
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.From > end })
			r.Log = slices.DeleteFunc(r.Log, func(e record.Entry) bool { return e.Seen > end && e.Epoch != nil })
			delayBlocks(r, end, 50*record.Second)
		}},
		{"a surge that nobody refused", Coverage, "no refusals with advice", func(r *record.Record) {
			r.Receipts = slices.DeleteFunc(r.Receipts, func(x record.Receipt) bool { return x.Code == record.OverloadedCode })
		}},

		{"given up with room to spare", Receipts, "no queue was half full", func(r *record.Record) { plainPending(r).Reason = spec.GivenUp }},
		{"given up at once", Receipts, "under 4 s", func(r *record.Record) {
			end := surge(r).To
			for i, x := range r.Receipts {
				if x.Status == spec.Pending && x.Answered > end-2*record.Second && x.Answered < end {
					r.Receipts[i].Reason = spec.GivenUp
				}
			}
		}},
		{"an overdraft that is none", Receipts, "always covered", func(r *record.Record) { plainPending(r).Reason = spec.Overdraft }},
		{"a new account that is old", Receipts, "from the start", func(r *record.Record) { plainPending(r).Reason = spec.NewAccount }},
		{"an unknown reason", Receipts, "no reason", func(r *record.Record) { plainPending(r).Reason = spec.Expired }},
		{"a wait that ends at an overdraft", Receipts, "early", func(r *record.Record) {
			r.Probes = append(r.Probes, record.Probe{Call: calm(r), Kind: record.WaitCommitted, Status: spec.Pending, Reason: spec.Overdraft})
		}},

		{"a payment forgotten in silence", Waiting, "no restart between", func(r *record.Record) {
			r.Vigils = append(r.Vigils, record.Vigil{Call: calm(r), Forgotten: calm(r).Answered + step})
		}},
		{"a payment that only waits", Waiting, "neither in a block nor given up", func(r *record.Record) {
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Lying })
			r.Vigils = append(r.Vigils, record.Vigil{Call: record.Call{Asked: r.End - 17*record.Second, Answered: r.End}})
		}},
		{"a cancel that loses", Waiting, "the older one still", func(r *record.Record) {
			for i, c := range r.Cancels {
				r.Cancels[i].Older, r.Cancels[i].Newer = c.Newer, c.Older
			}
		}},
	})
}

func surge(r *record.Record) *record.Fault {
	return find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Surge })
}

// holdBallast has the node refuse all but so many payments of the ballast.
func holdBallast(r *record.Record, held int) {
	for i, b := range r.Ballast {
		r.Ballast[i].Refused = b.Payments - min(held, b.Payments)
		held -= min(held, b.Payments)
	}
}

func advised(r *record.Record) *record.Receipt {
	return find(r.Receipts, func(x record.Receipt) bool { return x.Advice != nil })
}

func delayBlocks(r *record.Record, from, by record.Time) {
	for i, block := range r.Blocks {
		if block.Answered > from {
			r.Blocks[i].Answered += by
		}
	}
}

// plainPending is the receipt of a patient wallet's first payment of 1, which has no rival.
func plainPending(r *record.Record) *record.Receipt {
	chain := r.Genesis.ChainID()
	plain := find(r.Sent, func(p spec.Payment) bool { return p.Amount == 1 && p.Nonce == 0 }).Digest(chain)
	return find(r.Receipts, func(x record.Receipt) bool { return x.ID == plain && x.Status == spec.Pending })
}
