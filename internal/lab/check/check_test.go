package check

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/keys"
)

// A sample is a real run in the version 1 formats: 4 validators at 200 payments a
// second, with one reset that discards blocks 20 to 35 and carries them in block 21.
type sample struct {
	*load.Record
	Evidence
	inspection *Inspection
}

func openSample(t testing.TB) *sample {
	t.Helper()
	record, err := load.Open("testdata/reset-v1.rec")
	if err != nil {
		t.Fatal(err)
	}
	inspection, err := OpenInspection("testdata/reset-v1.rec.survey")
	if err != nil {
		t.Fatal(err)
	}
	return &sample{record, Evidence{Parts: []Part{{record, inspection}}}, inspection}
}

func (s *sample) block(fork chain.Fork, height chain.Height) *load.Block {
	return &s.Blocks[slices.IndexFunc(s.Blocks, func(b load.Block) bool { return b.Fork == fork && b.Height == height })]
}

func (s *sample) carry() *load.Block {
	return &s.Blocks[slices.IndexFunc(s.Blocks, func(b load.Block) bool { return b.Probe != nil })]
}

// forgeLog changes the anchor's entries and mends the hash chain, as a faulty anchor would.
func (s *sample) forgeLog(change func(*anchor.Entry)) {
	prev := s.ChainID
	for i := range s.Anchor {
		change(&s.Anchor[i])
		s.Anchor[i].Prev = prev
		prev = s.Anchor[i].Hash(s.ChainID)
	}
}

// delayFork makes the clients hear of every block of fork 1 later.
func (s *sample) delayFork(by time.Duration) {
	for i := range s.Blocks {
		if s.Blocks[i].Fork == 1 {
			s.Blocks[i].Known += by
		}
	}
	s.End += by
}

// dropCarried leaves one carried batch off the new fork, and returns it.
func (s *sample) dropCarried(from int) load.Batch {
	carry := s.carry()
	batch := s.Batches[carry.Batches[from]]
	carry.Batches = slices.Delete(carry.Batches, from, from+1)
	s.Trails = nil
	return batch
}

func (s *sample) vote(link int, fork chain.Fork, height chain.Height, value byte) {
	key := keys.TestWallet("validator", 0)
	ballot := chain.Ballot{Position: chain.Position{Fork: fork, Height: height, Step: chain.Prevote}, Value: chain.Hash{value}}
	s.Votes = append(s.Votes, SeenVote{link, key.Public(), chain.Vote{Ballot: ballot, Signature: key.Sign(ballot.Digest(s.ChainID))}})
}

// trail adds receipts for the first payment that paid in a block.
func (s *sample) trail(b *load.Block, at time.Duration, statuses ...chain.Status) *load.Trail {
	batch := s.Batches[b.Batches[0]]
	trail := load.Trail{Number: batch.Paid[0]}
	for _, status := range statuses {
		trail.Steps = append(trail.Steps, load.Step{At: at, Receipt: chain.Receipt{Status: status, Fork: b.Fork, Height: b.Height, Batch: batch.ID}})
	}
	s.Trails = append(s.Trails, trail)
	return &s.Trails[len(s.Trails)-1]
}

func TestEachCheckFailsOnADoctoredRecord(t *testing.T) {
	const committed, final = chain.StatusCommitted, chain.StatusFinal
	for _, c := range []struct {
		promise Promise
		detail  string
		doctor  func(*sample)
	}{
		{Agreement, "two blocks at height 25", func(s *sample) {
			s.Blocks = append(s.Blocks, load.Block{Fork: 0, Height: 25, Hash: chain.Hash{1}, Parent: s.block(0, 25).Parent})
		}},
		{Agreement, "builds on", func(s *sample) { s.block(0, 25).Parent[0]++ }},
		{Agreement, "signed both", func(s *sample) { s.vote(0, 0, 5, 1); s.vote(1, 0, 5, 2) }},
		{Agreement, "after it signed at fork 1", func(s *sample) { s.vote(0, 1, 20, 1); s.vote(0, 0, 36, 1) }},
		{Agreement, "did not sign", func(s *sample) { s.vote(0, 0, 5, 1); s.vote(0, 0, 5, 2); s.Votes[1].Vote.Signature[0]++ }},

		{Finality, "replaced the anchored block", func(s *sample) { s.Blocks = append(s.Blocks, load.Block{Fork: 1, Height: 15}) }},
		{Finality, "in place of the anchored block", func(s *sample) { s.inspection.Chain[18] = Link{Fork: 1, Height: 19} }},
		{Finality, "does not build on the anchored block 19", func(s *sample) { s.block(1, 20).Parent[0]++ }},
		{Finality, "no deadline called for it", func(s *sample) { s.Blocks = append(s.Blocks, load.Block{Fork: 2, Height: 99}) }},
		{Finality, "fork 1 discarded it", func(s *sample) {
			s.Finals[0].Height, s.Finals[0].Hash = 25, s.block(0, 25).Hash
		}},
		{Finality, "before the anchor accepted it", func(s *sample) { s.Finals[8].Known -= 3 * time.Second }},
		{Finality, "which was not anchored", func(s *sample) { s.trail(s.block(0, 25), s.End, final) }},
		{Finality, "does not follow", func(s *sample) { s.Anchor[3].Time++ }},
		{Finality, "checkpoint went from", func(s *sample) {
			s.forgeLog(func(e *anchor.Entry) {
				if e.Proof != nil && e.Proof.Fork == 1 {
					e.Proof.Height -= 5
				}
			})
		}},

		{Registrations, "past their deadline", func(s *sample) {
			s.forgeLog(func(e *anchor.Entry) {
				if e.Proof != nil {
					e.Proof.Cursor = min(e.Proof.Cursor, 2)
				}
			})
		}},
		{Registrations, "required fork 1", func(s *sample) {
			s.forgeLog(func(e *anchor.Entry) {
				if e.Proof != nil {
					e.Proof.Fork = 0
				}
			})
		}},

		{AtMostOnce, "used again", func(s *sample) { s.block(1, 30).Batches = append(s.block(1, 30).Batches, s.carry().Batches[0]) }},
		{AtMostOnce, "used again", func(s *sample) {
			later := &s.Batches[s.block(1, 30).Batches[0]]
			later.Paid = append(later.Paid, s.Batches[s.carry().Batches[0]].Paid[0]|load.Respent)
		}},
		{AtMostOnce, "neither re-included nor reported", func(s *sample) { s.dropCarried(3) }},
		{AtMostOnce, `its status is "reverted"`, func(s *sample) {
			s.inspection.Fates = []Fate{{Unsettled: load.Unsettled{Number: s.dropCarried(3).Paid[0]}, Status: chain.StatusReverted}}
		}},

		{Liveness, "committed within 10s", func(s *sample) { s.delayFork(10 * time.Second) }},
		{Liveness, "not anchored within 2m", func(s *sample) {
			s.End += 3 * time.Minute
			s.Anchor = s.Anchor[:slices.IndexFunc(s.Anchor, func(e anchor.Entry) bool { return e.Proof != nil && e.Proof.Fork == 1 })]
		}},

		{Ledger, "overdraft", func(s *sample) {
			batch := &s.Batches[s.block(0, 10).Batches[0]]
			batch.Paid, batch.Failed = append(batch.Paid, batch.Failed...), nil
		}},
		{Ledger, "from the inspection", func(s *sample) { s.inspection.Violations = []Violation{{Ledger, "from the inspection"}} }},

		{Receipts, `from "final"`, func(s *sample) { s.trail(s.block(0, 10), s.End, final, committed) }},
		{Receipts, `to "pending"`, func(s *sample) { s.trail(s.block(0, 25), s.End, committed, chain.StatusPending) }},
		{Receipts, `to "reverted"`, func(s *sample) { s.trail(s.block(0, 10), s.End, committed, chain.StatusReverted) }},
		{Receipts, "dropped, and it paid", func(s *sample) { s.trail(s.block(0, 10), s.End, chain.StatusDropped) }},
		{Receipts, "does not bear out", func(s *sample) { s.trail(s.block(0, 10), s.End, committed).Steps[0].Receipt.Height++ }},
		{Receipts, "before any reset", func(s *sample) { s.trail(s.block(0, 10), time.Second, chain.StatusReverted) }},
	} {
		t.Run(c.detail, func(t *testing.T) {
			s := openSample(t)
			c.doctor(s)
			report := Judge(s.Evidence)
			if report.PromisesHeld {
				t.Error("the report says that the promises held")
			}
			wantViolation(t, report.Violations, c.promise, c.detail)
		})
	}
}

func TestLawfulOddities(t *testing.T) {
	for name, change := range map[string]func(*sample){
		"an old vote sent again":      func(s *sample) { s.vote(0, 0, 5, 1); s.vote(0, 1, 20, 1); s.vote(0, 0, 5, 1) },
		"a slow link":                 func(s *sample) { s.vote(0, 1, 20, 1); s.vote(1, 0, 35, 1) },
		"a poll that misses reverted": func(s *sample) { s.trail(s.block(0, 25), s.End, chain.StatusCommitted, chain.StatusReverted) },
		"a stall while the quorum is down": func(s *sample) {
			s.delayFork(15 * time.Second)
			s.Outages = []Span{{s.Start, s.Start.Add(40 * time.Second)}}
		},
		"a rolled-back payment reported dropped": func(s *sample) {
			s.inspection.Fates = []Fate{{Unsettled: load.Unsettled{Number: s.dropCarried(3).Paid[0]}, Status: chain.StatusDropped}}
		},
	} {
		s := openSample(t)
		change(s)
		if report := Judge(s.Evidence); !report.PromisesHeld {
			t.Errorf("%s: %v", name, report.Violations)
		}
	}
}

func near(got Seconds, want float64) bool { return math.Abs(float64(got)-want) < 0.06 }

func TestFigures(t *testing.T) {
	s := openSample(t)
	report := Judge(s.Evidence)
	reset := report.Resets[0]
	// With a block each second, waits are spread evenly over that second.
	if !report.PromisesHeld || report.Validators != 4 || report.CommittedPerS != 200 || !near(report.Steady.P50, 0.5) || !near(report.SteadyP99, 1) ||
		reset.BlocksDiscarded != 16 || reset.PaymentsRolledBack != 16*200 || reset.ReceiptsRevoked != 0 || !near(reset.ReplayP99, 0) || !near(reset.LiveP99, 1) {
		t.Fatalf("got:\n%s", report.Summary())
	}

	s.delayFork(4 * time.Second)
	if reset = Judge(s.Evidence).Resets[0]; !near(reset.ReplayP99, 4) || !near(reset.LiveP99, 5) || reset.Wait != reset.LiveP99 || !near(reset.FirstCommit, 4) {
		t.Errorf("with the new fork 4 s late: %+v", reset)
	}

	s = openSample(t)
	s.AnchorAhead = 2 * time.Second
	if reset = Judge(s.Evidence).Resets[0]; !near(reset.ReplayP99, 2) {
		t.Errorf("with the client's clock 2 s behind: %+v", reset)
	}

	s = openSample(t)
	*s.carry().Probe = load.Probe{Asked: 1000, Late: 1, Agreed: s.carry().Known + 7*time.Second}
	if reset = Judge(s.Evidence).Resets[0]; !near(reset.ReplayP99, 7) {
		t.Errorf("with a receipt that disagreed for 7 s: %+v", reset)
	}

	s = openSample(t)
	dropped := len(s.dropCarried(3).Paid)
	report = Judge(s.Evidence)
	if reset = report.Resets[0]; reset.ReceiptsRevoked != dropped || report.Lost != dropped || reset.ReplayP99 != Forever {
		t.Errorf("with %d receipts not honoured: %+v", dropped, reset)
	}
	if text, err := json.Marshal(report); err != nil || !bytes.Contains(text, []byte(`"replay_p99_s":null`)) {
		t.Errorf("an infinite wait must be null: %v", err)
	}
}

func TestPlotAndSeries(t *testing.T) {
	s := openSample(t)
	s.dropCarried(3)
	for _, report := range []*Report{Judge(s.Evidence), {}} {
		var plot, series bytes.Buffer
		if report.Plot(&plot) != nil || report.WriteSeries(&series) != nil || strings.Count(series.String(), "\n") != len(report.Series)+1 {
			t.Fatalf("the series is:\n%s", &series)
		}
		if strings.Contains(plot.String(), "NaN") || strings.Contains(plot.String(), "Inf") {
			t.Error("the plot has a point that is not a number")
		}
		decoder := xml.NewDecoder(&plot)
		for _, err := decoder.Token(); !errors.Is(err, io.EOF); _, err = decoder.Token() {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestPartsMustBelongTogether(t *testing.T) {
	a, b := openSample(t), openSample(t)
	evidence := Evidence{Parts: []Part{a.Parts[0], b.Parts[0]}}
	for _, cause := range []string{"given twice", "another record", "different loads", "different chains"} {
		if err := evidence.Validate(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
		switch cause {
		case "given twice":
			b.Plan.Part++
		case "another record":
			b.Plan.Seed++
		default:
			b.ChainID[0]++
		}
	}
}
