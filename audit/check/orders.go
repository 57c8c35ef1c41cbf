package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// lateRepeat is longer than a clerk's first workers take to start.
const lateRepeat = 10 * record.Second

// orderView is the orders on the final chain, by payer and in the chain's order.
type orderView struct {
	entered map[spec.Hash][]outcome
	signed  map[spec.Hash]spec.Payment
}

// decision is the first entry of the final chain that decides a payment's order, from its since on.
func (a *audit) decision(p spec.Payment) (said string, by outcome) {
	for _, entry := range a.entered[p.From] {
		decides := entry.Decides(a.batchTimes[entry.batch]/1000, p.Key(), p.Since())
		if decides != spec.OrderOpen {
			return decides, entry
		}
	}
	return spec.OrderOpen, outcome{}
}

// checkOrders holds the final chain to the promise, whatever the table had forgotten, and each report to that chain.
func (a *audit) checkOrders() {
	for _, entries := range a.entered {
		over := map[spec.OrderKey]bool{}
		for _, entry := range entries {
			key := entry.Key()
			if a.count("orders " + entry.Outcome()); key.IsConversion() {
				a.count("conversions")
			}
			if entry.Kind() != spec.Stops && (over[key] || over[spec.OrderKey{Payer: key.Payer, Series: key.Series}]) {
				a.violate(Orders, "payment %v entered at height %d, though its order had entered or was stopped", entry.ID, entry.height)
			}
			over[key] = true
		}
	}
	for _, report := range a.OrderReports {
		a.count("reports of orders")
		if report.Lookup {
			a.count("lookups of orders")
		} else if said, by := a.decision(report.Payment); said != spec.OrderOpen && a.anchoredBy(by.height, report.Asked-lateRepeat) {
			a.count("late repeats of orders")
		}
		if untruth := a.falseReport(report); untruth != "" {
			a.violate(Orders, "%s said %s%s (final %t, lapsed %t) of payment %v, but %s",
				a.who(report.Call), report.Outcome, report.Code, report.Final, report.Lapsed, report.Payment.Digest(a.chain), untruth)
		}
	}
	for id, p := range a.signed {
		if said, _ := a.decision(p); said == spec.OrderOpen && !a.lapsedBy(p, a.End) {
			a.violate(Liveness, "at the end the order of payment %v has no outcome, though that could still enter", id)
		}
	}
}

func (a *audit) falseReport(r record.OrderReport) string {
	said, by := a.decision(r.Payment)
	switch {
	case r.Code == "gone" || r.Code == "needs_conversion" && (r.Payment.Key().IsConversion() || a.lacksConversion(r)):
	case r.Code != "":
		return "that is no answer to a valid order"
	case r.Final && (said != r.Outcome || !a.anchoredBy(by.height, r.Answered)):
		return "the chain that was anchored by then does not show that"
	case r.Lookup && !r.Final && said != spec.OrderOpen && r.Covers != nil && by.height <= r.Covers.Final:
		return "its order was " + said + " in a final block that the answer covers"
	case r.Lapsed && !a.lapsedBy(r.Payment, r.Answered):
		return "it could still enter"
	case r.Lapsed && r.Table != nil:
		a.count("orders renewed")
		height, anchored := a.anchoredHeights[r.Table.Batch.ID()]
		if !anchored || !a.anchoredBy(height, r.Answered) {
			return "its proof is of a batch that was not anchored"
		}
		if said != spec.OrderOpen && by.height <= height {
			return "its order was " + said + " by the batch of its proof"
		}
	}
	return ""
}

// checkOrderLists wants each list of a payroll to have all that had entered by the batch of its proof, and no more.
func (a *audit) checkOrderLists() {
	for _, list := range a.OrderLists {
		height, anchored := a.anchoredHeights[list.Table.Batch.ID()]
		if !anchored || !a.anchoredBy(height, list.Answered) {
			a.violate(Orders, "%s listed series %d of %v from a batch that was not anchored", a.who(list.Call), list.Series, list.Payer)
			continue
		}
		var want []record.OrderRecord
		for _, entry := range a.entered[list.Payer] {
			r := record.OrderRecord{Second: a.batchTimes[entry.batch] / 1000, Since: entry.Since(), Outcome: entry.Outcome()}
			if r.Key.Series, r.Key.Number = entry.Key().Series, entry.Key().Number; r.Key.Series == list.Series && r.Second >= list.Since && entry.height <= height {
				want = append(want, r)
				a.count("rows of payrolls listed")
			}
		}
		if len(list.Records) != len(want) || slices.ContainsFunc(want, func(r record.OrderRecord) bool { return !slices.Contains(list.Records, r) }) {
			a.violate(Orders, "%s listed %v for series %d of %v, and the final chain has %v", a.who(list.Call), list.Records, list.Series, list.Payer, want)
		}
	}
}

// lacksConversion says whether an answer covers only blocks below the one that converted the payer's key.
func (a *audit) lacksConversion(r record.OrderReport) bool {
	entries := a.entered[r.Payment.From]
	return r.Covers != nil && len(entries) > 0 && entries[0].Key().IsConversion() && r.Covers.Height < entries[0].height
}

// lapsedBy says whether the expiry or the floor had passed a payment on the chain that was anchored by some time.
func (a *audit) lapsedBy(p spec.Payment, t record.Time) bool {
	for height := uint64(len(a.final)); height > 0; height-- {
		if batches := a.final[height].Batches; len(batches) > 0 && a.anchoredBy(height, t) {
			tip := batches[len(batches)-1]
			state := a.stateAfter(tip)
			return p.ExpiredAt(a.batchTimes[tip]) || state == nil || p.Since() <= state.Table.Floor
		}
	}
	return false
}

// falseDrop says what is wrong with the reason for which a payment that names an order, and did not pay, was called dropped.
func (a *audit) falseDrop(r record.Receipt, p spec.Payment) string {
	said, by := a.decision(p)
	decided := said != spec.OrderOpen && a.anchoredBy(by.height, r.Answered)
	_, entered := a.outcomes[r.ID]
	outcomes := map[string][]string{
		spec.InsufficientFunds: {spec.OrderFailed, spec.OrderVoided, spec.OrderStopped}, spec.Replaced: {spec.OrderFailed, spec.OrderStopped},
		"already_paid": {spec.OrderPaid}, "cancelled": {spec.OrderVoided}, "stopped": {spec.OrderStopped}, "converted": {spec.OrderBarred},
	}
	switch {
	case entered != (r.Reason == spec.InsufficientFunds):
	case r.Reason == spec.Expired || r.Reason == "too_old":
		if a.lapsedBy(p, r.Answered) {
			return ""
		}
	case decided && slices.Contains(outcomes[r.Reason], said):
		return ""
	}
	return "no block anchored by then showed that"
}
