package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// withRequests loads the first 38 s of a real run, through its fallback. The rest was cut for size, and so were most answers.
func withRequests(t *testing.T) *record.Record { return load(t, "testdata/record-v8-requests.json.gz") }

func TestRecordWithLookupsAndHistoriesKeepsTheirRules(t *testing.T) {
	report := Run(withRequests(t), Options{})
	for _, promise := range []Promise{Orders, Escrow, Receipts, Ledger, Fallback, Finality} {
		if found := report.Violations[promise]; len(found) > 0 {
			t.Errorf("%s: %.200q", promise, found)
		}
	}
	for _, name := range []string{"lookups of orders", "rows of payrolls listed", "receipts of deposits", "movements listed", "payments in a history of orders", "payments in an exit's history"} {
		if report.Counts[name] == 0 {
			t.Error("no", name)
		}
	}
}

func TestDoctoredLookupsAndHistoriesFail(t *testing.T) {
	list := func(r *record.Record) *record.OrderList {
		return find(r.OrderLists, func(l record.OrderList) bool { return len(l.Records) > 1 })
	}
	page := func(r *record.Record) *record.MovementPage {
		return find(r.MovementPages, func(p record.MovementPage) bool { return len(p.Movements) > 2 })
	}
	skipRow := func(history int) func(*record.Record) {
		return func(r *record.Record) {
			first := &r.Histories[history].Pages[0]
			first.Payments = first.Payments[1:]
		}
	}
	failEach(t, withRequests, []doctoring{
		{"a paid order that a lookup calls open", Orders, "that the answer covers", func(r *record.Record) {
			report := find(r.OrderReports, func(x record.OrderReport) bool { return x.Lookup && x.Final && x.Outcome == spec.OrderPaid })
			report.Final, report.Outcome = false, spec.OrderOpen
		}},
		{"a payroll's list that lacks a row", Orders, "and the final chain has", func(r *record.Record) { list(r).Records = list(r).Records[1:] }},
		{"a row with another outcome", Orders, "and the final chain has", func(r *record.Record) { list(r).Records[0].Outcome = spec.OrderFailed }},
		{"a list that is not anchored", Orders, "was not anchored", func(r *record.Record) { list(r).Answered = r.Start }},

		{"a movement skipped", Escrow, "of its place", func(r *record.Record) { page(r).Movements = page(r).Movements[1:] }},
		{"a movement of another amount", Escrow, "of its place", func(r *record.Record) { page(r).Movements[0].Amount++ }},
		{"a movement before it is confirmed", Escrow, "of its place", func(r *record.Record) { page(r).Answered = r.Start }},
		{"a false supply", Escrow, "the supply before", func(r *record.Record) { page(r).Before.Total++ }},
		{"a page that ends early", Escrow, "left out", func(r *record.Record) { page(r).Movements = nil }},
		{"movements called gone", Escrow, "with gone", func(r *record.Record) { page(r).Code = "gone" }},

		{"a final deposit that turns reverted", Receipts, "and then", func(r *record.Record) { follow(r, spec.Final, spec.Reverted) }},
		{"a deposit called dropped", AtMostOnce, "it paid", func(r *record.Record) { receipt(r, spec.Final).Status = spec.Dropped }},
		{"a history that lacks an order", Receipts, "history's next", skipRow(0)},
		{"a history that lacks a withdrawal", Receipts, "history's next", skipRow(1)},
	})
}

// failAll fails every payment that has come back after a reset, or else the first of each batch.
func failAll(r *record.Record, revoked bool) {
	copies := map[spec.Hash]int{}
	for _, block := range r.Blocks {
		for _, id := range block.Batches {
			batch := find(r.Batches, func(b spec.Batch) bool { return b.ID == id })
			for i, p := range batch.Payments {
				if copies[p.ID]++; (copies[p.ID] > 1) == revoked && !batch.Moves() && (revoked || i == 0) {
					batch.Payments[i].Paid = false
				}
			}
		}
	}
}

func TestYieldsThatNoFallbackMayMakeFail(t *testing.T) {
	failEach(t, withRequests, []doctoring{
		{"on the first fork", Ledger, "before any reset", func(r *record.Record) { failAll(r, false) }},
		{"of a payment that had paid", Fallback, "though it had paid", func(r *record.Record) { failAll(r, true) }},
		{"on an earlier protocol", Ledger, "before protocol 7", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Fact != nil && e.Fact.Kind == "first-protocol" }).Fact.Body = []byte("6")
			failAll(r, true)
		}},
	})
}

func TestAPaymentThatHadFailedMayYield(t *testing.T) {
	r := withRequests(t)
	failAll(r, true)
	yielded := map[spec.Hash]bool{}
	for _, batch := range r.Batches {
		for _, p := range batch.Payments {
			yielded[p.ID] = yielded[p.ID] || !p.Paid
		}
	}
	for _, batch := range r.Batches {
		for i, p := range batch.Payments {
			batch.Payments[i].Paid = !yielded[p.ID]
		}
	}
	report := Run(r, Options{})
	found := slices.Concat(report.Violations[Fallback], report.Violations[Ledger])
	if report.Counts["payments that yielded"] == 0 || says(found, "though it had paid") || says(found, "before protocol") {
		t.Errorf("%d yielded: %.200q", report.Counts["payments that yielded"], found[:min(len(found), 5)])
	}
}
