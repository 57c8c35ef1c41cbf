package check

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// withEscrow loads what the escrow's rules need of the first 45 s of a real run. The rest was cut for size.
func withEscrow(t *testing.T) *record.Record { return load(t, "testdata/record-v6-escrow.json.gz") }

func TestRecordWithAnEscrowKeepsItsRules(t *testing.T) {
	report := Run(withEscrow(t), Options{})
	if found := slices.Concat(report.Violations[Escrow], report.Violations[Ledger]); len(found) > 0 {
		t.Errorf("%.200q", found)
	}
	for _, name := range []string{"deposits", "deposits refused for a used ID", "claims paid", "supplies", "books", "ledger roots"} {
		if report.Counts[name] == 0 {
			t.Error("no", name)
		}
	}
}

// rewriteLast changes the log's last step that is a movement of some kind, or for no kind that settles some.
func rewriteLast(kind string, change func(*record.Record, *spec.EscrowStep)) func(*record.Record) {
	return func(r *record.Record) {
		for _, entry := range slices.Backward(r.Log) {
			if step := entry.EscrowStep(); step.Movement != nil && step.Movement.Kind == kind || step.Settled > 0 && kind == "" {
				change(r, &step)
				entry.Fact.Body, _ = json.Marshal(step)
				return
			}
		}
	}
}

func paidClaim(r *record.Record) *record.Claim {
	return find(r.Claims, func(c record.Claim) bool { return c.Paid > 0 })
}

func TestDoctoredEscrowsFail(t *testing.T) {
	type step = *spec.EscrowStep
	failEach(t, withEscrow, []doctoring{
		{"one ID twice", Escrow, "is both movement", rewriteLast(spec.Deposit, func(r *record.Record, s step) { s.Movement.ID = r.Deposits[0].ID })},
		{"an overflow", Escrow, "can follow", rewriteLast(spec.Deposit, func(_ *record.Record, s step) { s.Movement.Amount = math.MaxUint64 })},
		{"a number skipped", Escrow, "is not movement", rewriteLast(spec.Deposit, func(_ *record.Record, s step) { s.Number++ })},
		{"a claim over the cap", Escrow, "over the cap", rewriteLast(spec.Claim, func(_ *record.Record, s step) { s.Movement.Amount = 1 << 30 })},
		{"a claim of more than is final", Escrow, "its final balance", rewriteLast(spec.Claim, func(_ *record.Record, s step) { s.Movement.Amount++ })},
		{"a batch with another movement", Escrow, "not the log's", rewriteLast(spec.Opening, func(_ *record.Record, s step) { s.Movement.Amount++ })},
		{"too many settled", Escrow, "settled, and", rewriteLast("", func(_ *record.Record, s step) { s.Settled += 1000 })},
		{"a false opening", Escrow, "add up to", func(r *record.Record) { r.Opening.Credit(r.Genesis.FeeAccount, 1) }},
		{"a movement that never becomes final", Escrow, "at the end", func(r *record.Record) {
			r.Survey.Finished, r.Log = true, slices.DeleteFunc(r.Log, func(e record.Entry) bool { return e.Proof != nil })
		}},
		{"a deposit answered too soon", Escrow, "had not confirmed", func(r *record.Record) { r.Deposits[0].Answered = r.Start }},
		{"a credited deposit refused", Escrow, "for no reason", func(r *record.Record) { r.Deposits[0].Code = "deposit_conflict" }},
		{"two claims told of one payment", Escrow, "of its own", func(r *record.Record) { r.Claims = append(r.Claims, *paidClaim(r)) }},
		{"false books", Escrow, "showed the books", func(r *record.Record) { lastOf(r.Books).Claimed++ }},
	})
}
