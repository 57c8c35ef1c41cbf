package check

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

func appendFact(r *record.Record, kind string, body any, after time.Duration) {
	entry := *lastOf(r.Log)
	text, _ := json.Marshal(body)
	entry.Entry = spec.Entry{Index: entry.Index + 1, Time: entry.Time + uint64(after.Milliseconds()), Fact: &spec.Fact{Kind: kind, Body: text}}
	r.Log = append(r.Log, entry)
}

// closeAndPay has the chain stand still, and then pays out an account.
func closeAndPay(r *record.Record, after time.Duration) spec.Payout {
	log := spec.NewLog(&r.Genesis)
	for _, entry := range r.Log {
		log.Add(entry.Entry)
	}
	appendFact(r, "closed", spec.Closing{Block: log.Checkpoint}, after)
	nobody := spec.Payout{ID: spec.Hash{1}.String(), Account: spec.Hash{1}}
	appendFact(r, "payout", nobody, 0)
	return nobody
}

const week = 7 * 24 * time.Hour

func TestAClosingAfterAWeekPasses(t *testing.T) {
	r := withEscrow(t)
	closeAndPay(r, week)
	if report := Run(r, Options{}); len(report.Violations[Escrow]) > 0 || report.Counts["payouts"] != 1 {
		t.Errorf("%d payouts, and %.200q", report.Counts["payouts"], report.Violations[Escrow])
	}
}

func TestDoctoredClosingsFail(t *testing.T) {
	failEach(t, withEscrow, []doctoring{
		{"too soon", Escrow, "has not stood still", func(r *record.Record) { closeAndPay(r, time.Hour) }},
		{"a payout twice", Escrow, "payout again", func(r *record.Record) { appendFact(r, "payout", closeAndPay(r, week), 0) }},
		{"a payout with no closing", Escrow, "on an open chain", func(r *record.Record) { appendFact(r, "payout", spec.Payout{}, 0) }},
		{"a wrong sum", Escrow, "does not owe", func(r *record.Record) {
			closeAndPay(r, week)
			appendFact(r, "payout", spec.Payout{ID: r.Genesis.FeeAccount.String(), Account: r.Genesis.FeeAccount, Amount: 1 << 60}, 0)
		}},
		{"a credited deposit paid back", Escrow, "does not owe", func(r *record.Record) {
			closeAndPay(r, week)
			d := r.Deposits[0]
			appendFact(r, "payout", spec.Payout{ID: "deposit:" + d.ID, Deposit: d.ID, Amount: d.Amount}, 0)
		}},
		{"a proof after it", Escrow, "has closed", func(r *record.Record) {
			closeAndPay(r, week)
			r.Log = append(r.Log, r.Log[slices.IndexFunc(r.Log, func(e record.Entry) bool { return e.Proof != nil })])
		}},
	})
}
