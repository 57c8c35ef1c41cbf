package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// withOrders loads what the rules for orders need of a real run with a table of 40: its log, blocks, batches, orders and
// their receipts. The rest was cut for size, so the record breaks the rules of coverage and liveness.
func withOrders(t *testing.T) *record.Record { return load(t, "testdata/record-v5-orders.json.gz") }

func TestRecordWithOrdersKeepsTheirRules(t *testing.T) {
	report := Run(withOrders(t), Options{})
	for _, promise := range []Promise{Orders, Ledger} {
		if found := report.Violations[promise]; len(found) > 0 {
			t.Errorf("%s: %.200q", promise, found)
		}
	}
	for _, name := range []string{"orders paid", "orders voided", "orders stopped", "orders renewed", "conversions", "ledger roots"} {
		if report.Counts[name] == 0 {
			t.Error("no", name)
		}
	}
}

func paidReport(r *record.Record) *record.OrderReport {
	return find(r.OrderReports, func(x record.OrderReport) bool {
		return x.Final && x.Outcome == spec.OrderPaid && slices.ContainsFunc(r.Receipts, func(receipt record.Receipt) bool {
			return receipt.Status == spec.Final && receipt.ID == x.Payment.Digest(r.Genesis.ChainID())
		})
	})
}

func paidReceipt(r *record.Record) *record.Receipt {
	id := paidReport(r).Payment.Digest(r.Genesis.ChainID())
	return find(r.Receipts, func(x record.Receipt) bool { return x.ID == id && x.Status == spec.Final })
}

// enterFirst puts a payment at the start of the batch that paid an order.
func enterFirst(r *record.Record, payment func(paid spec.Payment) spec.Payment) {
	p := payment(paidReport(r).Payment)
	batch := find(r.Batches, func(b spec.Batch) bool { return b.ID == paidReceipt(r).Batch })
	batch.Payments = slices.Insert(batch.Payments, 0, spec.Result{Payment: p, ID: p.Digest(r.Genesis.ChainID()), Paid: true})
}

func TestDoctoredOrdersFail(t *testing.T) {
	twice := func(r *record.Record) { enterFirst(r, func(p spec.Payment) spec.Payment { p.Amount++; return p }) }
	renewal := func(r *record.Record) *record.OrderReport {
		return find(r.OrderReports, func(x record.OrderReport) bool { return x.Lapsed && x.Table != nil })
	}
	failEach(t, withOrders, []doctoring{
		{"an order that enters twice", Orders, "had entered or was stopped", twice},
		{"a batch that holds an order twice", AtMostOnce, "its order is over", twice},
		{"an order from before the floor", Ledger, "not between the floor", func(r *record.Record) {
			enterFirst(r, func(p spec.Payment) spec.Payment { return p.Key().Payment(spec.Pays, 0) })
		}},
		{"a false outcome", Orders, "does not show that", func(r *record.Record) { paidReport(r).Outcome = spec.OrderVoided }},
		{"an outcome that is final too soon", Orders, "does not show that", func(r *record.Record) { paidReport(r).Answered = r.Start }},
		{"a live order called lapsed", Orders, "could still enter", func(r *record.Record) {
			report := paidReport(r)
			report.Final, report.Lapsed, report.Answered = false, true, r.Start
		}},
		{"a renewal from a batch that is not anchored", Orders, "was not anchored", func(r *record.Record) { renewal(r).Table.Batch.Time++ }},
		{"a renewal of a paid order", Orders, "by the batch of its proof", func(r *record.Record) {
			report, batch := renewal(r), paidReceipt(r).Batch
			report.Table.Batch = *find(r.BatchHeaders, func(h spec.BatchHeader) bool { return h.ID() == batch })
			report.Payment, report.Answered = paidReport(r).Payment, r.End
		}},
		{"a refusal of a valid order", Orders, "no answer to a valid order", func(r *record.Record) { paidReport(r).Code = "expired" }},
		{"a paid order called too old", AtMostOnce, "it paid", func(r *record.Record) {
			receipt := paidReceipt(r)
			receipt.Status, receipt.Reason = spec.Dropped, "too_old"
		}},
		{"a cancelled order called paid by another", AtMostOnce, "already_paid", func(r *record.Record) { dropped(r, "cancelled").Reason = "already_paid" }},
		{"an order that never gets in", Liveness, "has no outcome", func(r *record.Record) {
			r.Orders = append(r.Orders, spec.Order{Payer: r.Orders[0].From, ID: "lost"}.Key().Payment(spec.Pays, uint64(r.End/record.Second)))
		}},
	})
}

func TestOnlyANodeThatLacksTheConversionMayAskForIt(t *testing.T) {
	for height, want := range map[uint64]int{1: 0, 9000: 1} {
		r := withOrders(t)
		payer := find(r.Orders, func(p spec.Payment) bool { return p.Key().IsConversion() }).From
		order := find(r.Orders, func(p spec.Payment) bool { return p.From == payer && !p.Key().IsConversion() })
		call := record.Call{Covers: &record.Covers{Height: height}}
		r.OrderReports = append(r.OrderReports, record.OrderReport{Call: call, Payment: *order, Code: "needs_conversion"})
		if found := Run(r, Options{}).Violations[Orders]; len(found) != want {
			t.Errorf("at height %d: %.200q", height, found)
		}
	}
}
