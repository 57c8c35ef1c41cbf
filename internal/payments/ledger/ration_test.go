package ledger

import "testing"

func TestARationIsSpentByFailuresAndOpeningsAndEarnedByPaying(t *testing.T) {
	r := &Ration{Overdrafts: 1, Openings: 1}
	got := [...]bool{r.Admits(false, true), r.Admits(false, false), r.Admits(true, true), r.Admits(true, true)}
	if got != [...]bool{true, false, true, false} {
		t.Fatalf("it must admit one of each, and gave %v", got)
	}
	for range PaidPerOverdraft - 1 {
		r.Admits(true, false)
	}
	if r.Overdrafts != 1 {
		t.Errorf("%d paid earned %d overdrafts", PaidPerOverdraft, r.Overdrafts)
	}
}
