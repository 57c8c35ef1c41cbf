package check

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/load/loadtest"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestRecoveryCountsFromTheBurstsEndAndMustLast(t *testing.T) {
	burst := []load.Phase{{Rate: 1, For: 5 * time.Second}, {Rate: 9, For: 5 * time.Second}, {Rate: 1}}
	for name, c := range map[string]struct {
		slow func(second int) bool
		want Seconds
	}{
		"at once":         {func(s int) bool { return s < 10 }, 0},
		"later":           {func(s int) bool { return s < 17 }, 7},
		"after a relapse": {func(s int) bool { return s < 12 || s == 20 }, 11},
		"too late to say": {func(s int) bool { return s < 28 }, Forever},
	} {
		seen := &tally{first: map[int]*waits{}}
		for second := range 30 {
			addAt(seen.first, second, map[bool]Seconds{false: 1.9, true: 2.1}[c.slow(second)])
		}
		if got := *seen.recovery(burst); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
		if seen.recovery(burst[:2]) != nil {
			t.Error("a load that only rises has no burst")
		}
	}
}

func TestOpeningsThatWaitForTheRichAreOvertaken(t *testing.T) {
	r := &load.Record{Plan: load.Plan{Wallets: 9, Phases: []load.Phase{{Rate: 1000, For: 20 * time.Second, NewAccounts: 10}}}}
	r.Sent = r.Plan.Len()
	for _, richFirst := range []bool{false, true} {
		paid := make([]time.Duration, r.Sent)
		for i := range paid {
			due, _ := r.Plan.Due(i)
			paid[i] = 3 * due.Truncate(time.Second)
			if richFirst && r.Plan.Opener(i) == load.OrdinaryOpener {
				paid[i] += time.Minute
			}
		}
		j := &judge{Evidence: Evidence{Parts: []Part{{Record: r}}}, firstPaid: map[*load.Record][]time.Duration{r: paid}}
		got := j.measureOpenings()
		if (got.Overtaken.P99 > 15) != richFirst || (got.Overtaken.Max == 0) == richFirst || got.Rich.Payments < 8*got.Ordinary.Payments {
			t.Errorf("with richFirst=%t: %+v", richFirst, got)
		}
	}
}

func TestTheModelOpensNewAccountsEmpty(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, honest := range []bool{true, false} {
		cluster := loadtest.Start(t, 1)
		if honest {
			cluster.Lack(load.IsNewPayee)
		}
		record, err := load.Run(t.Context(), load.Config{Nodes: cluster.URLs, Plan: load.Plan{Seed: 1, Family: "test", Wallets: 300,
			Balance: loadtest.Balance, Phases: []load.Phase{{Rate: 8000, For: 500 * time.Millisecond, NewAccounts: 100}}}})
		if err != nil {
			t.Fatal(err)
		}
		inspection, err := Inspect(t.Context(), record, Cluster{Nodes: cluster.URLs, Opening: loadtest.Balance})
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(inspection.Violations, func(v Violation) bool { return v.Promise == Ledger }) == honest {
			t.Errorf("with honest=%t: %v", honest, inspection.Violations)
		}
	}
}
