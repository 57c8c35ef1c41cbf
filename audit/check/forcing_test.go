package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
)

func force(r *record.Record, stolen bool) *record.Force {
	return find(r.Forces, func(f record.Force) bool { return f.Answered != 0 && f.Stolen == stolen && (f.Code != "") == stolen })
}

func TestDoctoredForcesFail(t *testing.T) {
	failEach(t, withEnding, []doctoring{
		{"a stranger's taken", Escrow, "a stranger had signed", func(r *record.Record) { force(r, true).Code = "" }},
		{"a sound one refused", Escrow, "only its proof", func(r *record.Record) { force(r, false).Code = "bad_withdrawal" }},
		{"another's number", Escrow, "not its confirmed movement", func(r *record.Record) { force(r, false).Number++ }},
		{"answered too soon", Escrow, "not its confirmed movement", func(r *record.Record) { force(r, false).Answered = r.Start }},
		{"logged with no signature", Escrow, "has not signed", func(r *record.Record) {
			r.Forces = slices.DeleteFunc(r.Forces, func(f record.Force) bool { return !f.Stolen })
		}},
	})
}
