package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
)

// honest loads the record of a real run, from `audit local -seed 57 -duration 35s -rate 10`.
func honest(t *testing.T) *record.Record { return load(t, "testdata/record-v1.json.gz") }

func load(t *testing.T, path string) *record.Record {
	t.Helper()
	r, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestHonestRecordPasses(t *testing.T) {
	for _, known := range []bool{true, false} {
		r := honest(t)
		r.FaultsKnown = known
		if found := Run(r, Options{MinResets: 2}).Violations; len(found) > 0 {
			t.Errorf("faults known: %t: %v", known, found)
		}
	}
}

func TestOlderRecordOpensAndLacksOnlyCoverage(t *testing.T) {
	r, err := record.Load("testdata/record-v1-unprobed.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	if found := Run(r, Options{}).Violations; len(found) != 1 || len(found[Coverage]) == 0 {
		t.Errorf("want only a lack of coverage, got %.200q", found)
	}
}

func TestRecordWithLessThanWasIntendedIsNoPass(t *testing.T) {
	want := []string{
		"2 resets, and 3 are wanted", "no payments that the fallback had to keep in order", "no blocks committed beside a liar", "no summaries",
		"no receipts from an archive", "no faults: rebooted", "no faults: paused", "no faults: restored", "no faults: anchor wiped",
	}
	if found := Run(honest(t), Options{MinResets: 3, EveryFault: true}).Violations[Coverage]; !slices.Equal(found, want) {
		t.Errorf("got %q, want %q", found, want)
	}
}

func TestOnlyNodesNamedAsGoneMayMissTheSurvey(t *testing.T) {
	r := honest(t)
	r.Accounts = slices.DeleteFunc(r.Accounts, func(a record.Account) bool { return a.Node == 3 })
	if found := Run(r, Options{Gone: []int{3}}).Violations; len(found) > 0 {
		t.Error(found)
	}
	if found := Run(r, Options{Gone: []int{2}}).Violations; len(found[Coverage]) != 1 {
		t.Errorf("want a lack of coverage, got %v", found)
	}
}

// A stall is no violation while the quorum is known, or seen, to be away.
func TestOutageExcusesAStall(t *testing.T) {
	for _, known := range []bool{true, false} {
		r := honest(t)
		until := r.Start + 20*record.Second
		r.FaultsKnown = known
		r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Answered < until })
		for node := range 3 {
			r.Faults = append(r.Faults, record.Fault{Kind: record.CutOff, Node: node, From: r.Start, To: until})
		}
		for i, poll := range r.Polls {
			if poll.Answered < until {
				r.Polls[i].Peers = 3
			}
		}
		if found := Run(r, Options{}).Violations[Liveness]; len(found) > 0 {
			t.Errorf("faults known: %t: %v", known, found)
		}
	}
}
