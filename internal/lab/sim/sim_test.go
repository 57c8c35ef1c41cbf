package sim

import (
	"bytes"
	"flag"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"harbor.example/kestrel/internal/lab/coalition"
)

var seedCount = flag.Int("seeds", defaultSeeds, "how many seeds TestSeeds runs")

// heavyAtOnce is how many runs under load share a process. Each can keep a gigabyte.
const heavyAtOnce = 2

func TestMain(m *testing.M) {
	TuneMemory(400, 16<<30)
	m.Run()
}

// needsFaultsTag marks a test of over about two CPU-seconds, so that the rest stay well within go test's limit on two cores.
func needsFaultsTag(t *testing.T) {
	t.Helper()
	if !slowCases {
		t.Skip("it is slow; pass -tags faults")
	}
}

func TestSeeds(t *testing.T) {
	run := inParts(t)
	run("random", func(t *testing.T) {
		expected := []string{
			"reset during a reset", "reset to a disjoint set", "dead old set removed", "carry of several batches", "batch executed on a borrowed state",
			"skipped to a summary", "started from a relayed summary", "snapshot installed", "pruning", "crashed between two writes", "stopped by a full disk", "recovered from a lost disk",
			"shard sent to a relay", "proposal packed against parts", "run spread", "run sent through relays", "run pulled",
			"leaver released", "links thinned", "equivocation reported", "receipt reverted", "receipt failed", "receipt dropped", "receipt final",
		}
		for _, name := range faultNames {
			expected = append(expected, "fault: "+name)
		}
		for _, name := range pestNames {
			expected = append(expected, "hostile client: "+name)
		}
		for _, name := range append(trickNames, stall) {
			expected = append(expected, "trick: "+name)
		}
		sweep(t, Options{Seed: 1}, *seedCount, expected)
	})
	run("coalition", func(t *testing.T) {
		expected := []string{"skipped to a summary", "restored from a snapshot", "recovered from a lost disk", "links thinned"}
		for _, tactic := range coalition.Tactics {
			expected = append(expected, "coalition: "+tactic)
		}
		// Each of these runs for longer, and so costs more.
		sweep(t, Options{Seed: 1, Coalition: true}, *seedCount/6, expected)
	})
	run("orders", func(t *testing.T) {
		sweep(t, Options{Seed: 1, Orders: true}, *seedCount/2, []string{
			"entered: order", "entered: void", "entered: stop", "entered: conversion", "order signed again",
			"order enters a full table", "order in a second batch after a reset", "batch executed on a borrowed state",
			"dropped: already_paid", "dropped: cancelled", "dropped: stopped", "dropped: converted", "dropped: too_old", "dropped: expired",
			"order is open", "order is paid", "order is failed", "order is voided", "order is stopped", "order is barred",
		})
	})
	run("transactions", func(t *testing.T) {
		sweep(t, Options{Seed: 1, Transactions: true}, *seedCount/4, []string{
			"entered: transaction", "entered: step", "entered: cancel", "transaction larger than max_batch", "transaction in a second batch after a reset",
			"entered: grant", "entered: end", "entered: control", "entered: migrate", "entered under a grant", "entered with a sponsor", "transaction enters a full table",
			"refused: funds", "refused: id_taken", "refused: signers", "record is open", "record is cancelled", "a stranger's cancel", "an invalid transaction proposed",
			"dropped: replaced", "dropped: expired", "batch executed on a borrowed state", "snapshot installed", "run spread", "shard sent to a relay",
		})
	})
	run("group", func(t *testing.T) {
		expected := []string{"new leader", "hand-back", "restore lost entries", "registration acknowledged", "member crashed between two writes"}
		for _, name := range slices.Concat(memberFaultNames, disasterNames) {
			expected = append(expected, "fault: "+name)
		}
		sweep(t, Options{Seed: 1, Group: true}, *seedCount/6, expected)
	})
	run("rules", func(t *testing.T) {
		sweep(t, Options{Seed: 1, Rules: true}, *seedCount/6, []string{
			"rules-withdrawn", "a batch changed the rules", "rules begun during a reset", "reset to a set of another size", "rules read from a summary", "new leader", "restore lost entries",
		})
	})
	run("money", func(t *testing.T) {
		sweep(t, Options{Seed: 1, Money: true}, *seedCount/6, []string{
			"deposit acknowledged", "deposit is reverted", "deposit forged", "logged: claim", "claim met the cap", "claim was paid before",
			"movements made first after a reset", "new leader", "skipped to a summary", "snapshot installed",
		})
	})
	run("closing", func(t *testing.T) {
		needsFaultsTag(t)
		expected := []string{"deposit paid back", "paid out with holds", "a thief's claim refused", "forced: paid true, stale false", "forced: paid false, stale false", "forced: paid false, stale true"}
		sweep(t, Options{Seed: 1, Closing: true}, *seedCount/50, expected)
	})
	run("outages", func(t *testing.T) {
		needsFaultsTag(t)
		sweep(t, Options{Seed: 1, Outages: true}, *seedCount/50, []string{"suspended", "suspension ended", "rescue"})
	})
	run("tree", func(t *testing.T) {
		expected := []string{"three levels of followers"}
		for _, name := range treeLieNames {
			expected = append(expected, "lie: "+name)
		}
		sweep(t, Options{Seed: 1, Tree: true}, *seedCount/12, expected)
	})
	run("signers", func(t *testing.T) {
		expected := []string{"started afresh for its signer", "signer crashed between two writes", "signer restored with its memory", "the lease changed hands"}
		for _, name := range signerFaultNames {
			expected = append(expected, "fault: "+name)
		}
		sweep(t, Options{Seed: 1, Signers: true}, *seedCount/6, expected)
	})
	run("signers and group", func(t *testing.T) {
		sweep(t, Options{Seed: 1, Signers: true, Group: true}, *seedCount/12, []string{"new leader", "crashed between two writes", "restored from a snapshot"})
	})
	run("quick", func(t *testing.T) {
		sweep(t, Options{Seed: 1, Quick: true}, *seedCount/40, []string{"block made from its parts"})
	})
	run("group under load", func(t *testing.T) {
		needsFaultsTag(t)
		sweep(t, Options{Seed: 1, Group: true, Load: true}, *seedCount/100, []string{"new leader"})
	})
	run("load", func(t *testing.T) {
		needsFaultsTag(t)
		expected := []string{"burst"}
		for _, name := range pestNames {
			expected = append(expected, "hostile client: "+name)
		}
		sweep(t, Options{Seed: 1, Load: true}, *seedCount/40, expected)
	})
}

// sweep also demands some events, since a generator that has stopped causing a fault would pass for ever.
func sweep(t *testing.T, first Options, count int, expected []string) {
	if testing.Short() {
		count /= 10
	}
	seen := map[string]int{}
	workers := runtime.GOMAXPROCS(0)
	if first.Load {
		workers = min(workers, heavyAtOnce)
	}
	for seed, result := range Sweep(first, count, workers) {
		if result.Violation != nil {
			fmt.Printf("FAIL: %s, seed %d: %.200v\n", t.Name(), seed, result.Violation) // the rest shows only when the test has ended
			t.Errorf("seed %d: %v\nwith %+v", seed, result.Violation, result.Plan.Options)
			path, err := result.Plan.WriteIn(FailedPlansDir())
			if err != nil {
				t.Fatal(err)
			}
			t.Fatalf("replay it: go run ./internal/lab/sim/simulate -trace -plan %s", path)
		}
		if result.Counts["reset"] == 0 {
			t.Errorf("seed %d had no reset", seed)
		}
		for name := range result.Counts {
			seen[name]++
		}
	}
	if testing.Short() || *seedCount < 500 {
		return
	}
	for _, name := range expected {
		if seen[name] == 0 {
			t.Errorf("no seed had %q", name)
		}
	}
}

// journal/simulator-findings.md and journal/coalition.md say why these seeds failed.
func TestSeedsThatOnceFailed(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	paths, _ := filepath.Glob("testdata/regressions/*.toml") // the pattern is well formed
	if len(paths) == 0 {
		t.Fatal("there are no saved plans")
	}
	run := inParts(t)
	for _, path := range paths {
		run(filepath.Base(path), func(t *testing.T) {
			saved, err := ReadPlan(path)
			if err != nil {
				t.Fatal(err)
			}
			t.Parallel()
			if v := saved.Replay(0).Violation; v != nil {
				t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -trace -plan internal/lab/sim/%s", v, path)
			}
		})
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for seed := range uint64(12) {
		var first, second bytes.Buffer
		hostile := seed%3 == 0
		traced := Run(Options{Seed: seed, Coalition: hostile, Trace: &first})
		Run(Options{Seed: seed, Coalition: hostile, Trace: &second})
		a, b := bytes.Split(first.Bytes(), []byte("\n")), bytes.Split(second.Bytes(), []byte("\n"))
		if len(a) < 100 {
			t.Fatalf("seed %d: the trace has only %d lines", seed, len(a))
		}
		for i := range max(len(a), len(b)) {
			if i == len(a) || i == len(b) || !bytes.Equal(a[i], b[i]) {
				t.Fatalf("seed %d: the traces part after line %d: %s", seed, i, a[i-1])
			}
		}
		if silent := Run(Options{Seed: seed, Coalition: hostile}); silent.Simulated != traced.Simulated {
			t.Errorf("seed %d ran for %s, but for %s when traced", seed, silent.Simulated, traced.Simulated)
		}
	}
}

func BenchmarkSeed(b *testing.B) {
	for _, validators := range []int{0, 150} {
		b.Run("validators="+strconv.Itoa(validators), func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				if v := Run(Options{Seed: seed, Validators: validators}).Violation; v != nil {
					b.Fatalf("seed %d: %v", seed, v)
				}
			}
		})
	}
}
