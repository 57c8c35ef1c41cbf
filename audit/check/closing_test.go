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

// withEnding loads what the feed, the forced withdrawals and the closing need of a short real run with no fault.
func withEnding(t *testing.T) *record.Record { return load(t, "testdata/record-v12-ending.json.gz") }

func TestRecordWithAnEndingKeepsItsRules(t *testing.T) {
	report := Run(withEnding(t), Options{})
	if found := slices.Concat(report.Violations[Escrow], report.Violations[Postings], report.Violations[Ledger], report.Violations[Interface]); len(found) > 0 {
		t.Errorf("%.200q", found)
	}
	for _, name := range []string{"postings in the feed", "forced withdrawals paid", "payouts of deposits", "last claims refused", "last claims that came again"} {
		if report.Counts[name] == 0 {
			t.Error("no", name)
		}
	}
}

func lastClaim(r *record.Record, refused bool) *record.LastClaim {
	return find(r.Ending.Claims, func(c record.LastClaim) bool {
		return refused && c.Code == "bad_proof" || !refused && c.Paid.Amount > 0
	})
}

func TestDoctoredEndingsFail(t *testing.T) {
	failEach(t, withEnding, []doctoring{
		{"a replaced key's claim taken", Escrow, "do not control it", func(r *record.Record) { lastClaim(r, true).Code = "" }},
		{"a controller's claim refused", Escrow, "rightful claim", func(r *record.Record) { lastClaim(r, false).Code = "bad_proof" }},
		{"a second address paid", Escrow, "rightful claim", func(r *record.Record) { lastClaim(r, false).Paid.To[0]++ }},
		{"a payout to nobody's address", Escrow, "has asked for", func(r *record.Record) { lastClaim(r, false).To[0]++ }},
		{"a payout not listed", Escrow, "other payouts", func(r *record.Record) { r.Ending.Listed = r.Ending.Listed[1:] }},
		{"money left over", Escrow, "that are owed", func(r *record.Record) { r.Ending.Books.Closed.Balance++ }},
		{"an entry left out", Interface, "signed and chained", func(r *record.Record) { r.Ending.Log = r.Ending.Log[1:] }},
		{"another last ledger", Coverage, "did not close", func(r *record.Record) { r.Ending.Batch.LedgerRoot[0]++; r.Batches = r.Batches[:1] }},
	})
}
