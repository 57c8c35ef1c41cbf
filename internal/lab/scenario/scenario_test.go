package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/scenarios"
)

func parse(steps, rest string) (*Scenario, error) {
	return Parse("t.toml", fmt.Appendf(nil, "[timeline]\nsteps = [%s]\n%s", steps, rest))
}

func TestShippedScenariosParse(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.toml")
	benchmarks, _ := filepath.Glob("../../../bench/scenarios/*.toml")
	if len(paths) == 0 || len(benchmarks) == 0 {
		t.Fatal("none found")
	}
	for _, path := range slices.Concat(paths, benchmarks) {
		if s, err := Read(path); err != nil {
			t.Error(err)
		} else if s.Description == "" || s.Expect.Resets == nil {
			t.Errorf("%s has no description, or does not say how many resets it expects", path)
		}
	}
}

func TestBadFilesNameTheCause(t *testing.T) {
	const wait = `{do = "wait"}`
	for _, c := range []struct{ steps, rest, cause string }{
		{``, ``, "timeline.steps is empty"},
		{wait, "[cluster]\nvalidator = 4", "t.toml:4: cluster.validator: unknown key"},
		{wait, "[cluster]\nvalidators = '4'", "cluster.validators: want a whole number"},
		{wait, "[cluster]\nvalidators = 0", "at least 1 validator"},
		{wait, "[cluster]\nepoch = \"100ms\"", "longer than cluster.block_interval"},
		{wait, "[load]\nrate = 0", "load.rate"},
		{wait, "[load]\nphases = [{rate = 5}]", "phase 1 needs a positive duration"},
		{wait, "[load]\nphases = [{rate = 5, for = '1s', new_accounts = 101}]", "must be a percentage"},
		{wait, "[load]\nsenders = 20_000", "senders must be"},
		{wait, "[load]\nalone = -1", "sent alone"},
		{wait, "[expect]\nvoting = \"0-4\"", "names node 4"},
		{wait, "[cluster]\nsites = [{nodes = '0-2', members = '1'}]", "node3 is in 0 of cluster.sites"},
		{wait, "[cluster]\nsites = [{nodes = 'all', members = '1'}, {members = '1', round_trips = ['1ms']}]", "anchor is in 2 of"},
		{wait, "[cluster]\nsites = [{nodes = 'all'}, {members = '1'}]", "site 2 needs 1 round_trips"},
		{wait, "[cluster]\nsites = [{nodes = 'all', members = 'leader'}]", "by number"},
		{`{do = "pause", nodes = "1", whole_site = true}`, ``, "whole_site needs cluster.sites"},
		{`{do = "pause", proposer = true}`, ``, "needs an await-turn"},
		{`{do = "explode"}`, ``, "want one of await-blocks"},
		{`{do = "kill"}`, ``, "step 1: kill needs nodes"},
		{`{do = "kill", node = "1"}`, ``, "unknown key"},
		{`{do = "kill", nodes = "1", by = "1s"}`, ``, "kill does not take by"},
		{`{do = "kill", nodes = "3-1"}`, ``, "not a choice of nodes"},
		{`{do = "lag", nodes = "1", by = "-1s"}`, ``, "by is negative"},
		{`{do = "wipe", nodes = "1", what = "keys"}`, ``, `what is "keys"`},
		{`{do = "register", nodes = "1"}`, ``, "needs stake"},
		{`{at = "noon", do = "wait"}`, ``, "not a moment"},
		{`{at = "anchored-1s", do = "wait"}`, ``, "known ahead"},
		{`{at = "deadline", do = "wait"}`, ``, "no deadline before"},
	} {
		if _, err := parse(c.steps, c.rest); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s %s: got %v, want %q", c.steps, c.rest, err, c.cause)
		}
	}
}

func TestLooseTypingIsAccepted(t *testing.T) {
	text := "\ufeff[timeline]\r\nsteps = [{do = 'register', nodes = ' 3, 0 - 1,1', stake = 0}, {at = 'Deadline - 1.5 s', do = 'kill', nodes = 2}]\r\n"
	s, err := Parse("t.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if got := s.Steps[0].String(); got != "register nodes=0-1,3 stake=0" {
		t.Errorf("got %q", got)
	}
	if step := s.Steps[1]; step.At != (Moment{atDeadline, -1500 * time.Millisecond}) || !slices.Equal(step.Nodes.among(4), []int{2}) {
		t.Errorf("got %+v", step)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(scenarios.Demo)
	f.Fuzz(func(_ *testing.T, text []byte) {
		if s, err := Parse("f.toml", text); err == nil {
			_, _ = s.fit(1e9, 1e9)
		}
	})
}

func TestFitToTheMachine(t *testing.T) {
	brief := func() *Scenario {
		s, err := Read("../../../scenarios/brief.toml")
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	if notes, err := brief().fit(1e12, 1e12); err != nil || notes != nil {
		t.Errorf("on a large machine: %v, %v", notes, err)
	}
	if _, err := brief().fit(8e9, 1e12); err == nil || !strings.Contains(err.Error(), "memory") {
		t.Errorf("with little memory: %v", err)
	}
	if _, err := brief().fit(1e12, 1e9); err == nil || !strings.Contains(err.Error(), "disk") {
		t.Errorf("with little disk: %v", err)
	}
	s := brief()
	notes, err := s.fit(1e12, 50e9)
	if _, disk := s.needs(); err != nil || len(notes) != 1 || disk > 50e9 || s.Expect.MinBlocksDiscarded >= 800 {
		t.Errorf("with disk for part of the depth: %v, %v, needs %.0f", notes, err, disk)
	}
}

func TestAHighRateSaysWhenTheProcessorIsSlow(t *testing.T) {
	for name, noted := range map[string]bool{"bench-100k": true, "demo": false} {
		s, err := Read("../../../scenarios/" + name + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		if s.slowProcessor(true) != nil || strings.Contains(fmt.Sprint(s.slowProcessor(false)), "AVX-512 IFMA") != noted {
			t.Errorf("%s notes %q", name, s.slowProcessor(false))
		}
	}
}

func TestEachExpectationCanFail(t *testing.T) {
	s, err := parse(`{do = "wait"}`, `[expect]
		resets = 1
		min_blocks_discarded = 5
		min_payments_rolled_back = 9
		min_replay_p99 = "1s"
		min_split = "1s"
		min_respends = 7
		min_storm = 100
		min_turns_missed = 1
		max_worst_final = "5s"
		max_finality_pause = "3s"
		max_reset_wait = "3s"
		max_steady_p99 = "2s"
		max_recovery = "9s"
		max_alone_p99 = "2s"
		max_overtaken = "5s"
		fallback = true
		voting = "0-2"`)
	if err != nil {
		t.Fatal(err)
	}
	for cause, spoil := range map[string]func(*findings){
		"":                    func(*findings) {},
		"nothing was checked": func(o *findings) { o.Votes = 0 },
		"signed for fork 2":   func(o *findings) { o.signed = 2 },
		"expected 1 resets":   func(o *findings) { o.required, o.Resets = 2, append(o.Resets, o.Resets[0]) },
		"never did":           func(o *findings) { o.Lost = 1 },
		"steady p99":          func(o *findings) { o.SteadyP99 = 2.1 },
		"final wait was 5.1":  func(o *findings) { o.WorstFinalP99 = 5.1 },
		"wait was forever":    func(o *findings) { o.WorstFinalP99 = check.Forever },
		"paused for 3.1":      func(o *findings) { o.FinalityPause = 3.1 },
		"by its proof":        func(o *findings) { o.Proved.Verified = 0 },
		"had no proposal":     func(o *findings) { o.turnsMissed = missed([]chain.Position{{}}, []sighting{{}}) },
		"revoked 1":           func(o *findings) { o.Resets[0].ReceiptsRevoked = 1 },
		"reset wait":          func(o *findings) { o.Resets[0].Wait = check.Forever },
		"fewer than 5":        func(o *findings) { o.Resets[0].BlocksDiscarded = 4 },
		"fewer than 9":        func(o *findings) { o.Resets[0].PaymentsRolledBack = 8 },
		"sooner than 1s":      func(o *findings) { o.Resets[0].ReplayP99 = 0.9 },
		"only 99 queries":     func(o *findings) { o.Resets[0].Storm.Least = 99 },
		"only 0 queries":      func(o *findings) { o.Resets[0].Storm = nil },
		"6 nonces":            func(o *findings) { o.Traffic.Respends = 6 },
		"burst took 10":       func(o *findings) { *o.Recovery = 10 },
		"took forever":        func(o *findings) { o.Recovery = nil },
		"sent alone":          func(o *findings) { o.Alone.P99 = 3 },
		"overtaken":           func(o *findings) { o.Openings.Overtaken.Max = 6 },
		"in phase 1":          func(o *findings) { o.Phases[0].CommittedPerS = 49 },
		"neither fork":        func(o *findings) { o.Splits = nil },
		"fallback":            func(o *findings) { o.uncarried = 0 },
		"voting at the end":   func(o *findings) { o.voting = []int{0, 1, 2, 3} },
	} {
		o := findings{required: 1, signed: 1, uncarried: 1, voting: []int{0, 1, 2}, Report: &Report{
			Splits: []check.Seconds{1}, Report: &check.Report{Sent: 1, Votes: 1, Traffic: load.Traffic{Respends: 7},
				Resets: []check.Reset{{BlocksDiscarded: 5, PaymentsRolledBack: 9, ReplayP99: 1, Wait: 3, Storm: &check.Storm{Least: 100}}}},
		}}
		o.Recovery, o.Alone, o.Openings = new(check.Seconds(9)), check.Spread{Payments: 1}, &check.Openings{}
		o.schedule, o.Phases = []Phase{{MinCommittedRate: 50}}, []check.Phase{{CommittedPerS: 50}}
		o.Proved.Verified, o.turnsMissed = 1, 1
		spoil(&o)
		if unmet := s.Expect.unmet(o, 4); len(unmet) != min(1, len(cause)) || !strings.Contains(fmt.Sprint(unmet), cause) {
			t.Errorf("want %q, got %v", cause, unmet)
		}
	}
}

func TestAResetThatWasNotMeasuredFails(t *testing.T) {
	o := findings{required: 1, Report: &Report{Report: &check.Report{Sent: 1, Votes: 1}}}
	if unmet := new(Expect).unmet(o, 4); !strings.Contains(fmt.Sprint(unmet), "only 0 of 1 resets") {
		t.Errorf("got %v", unmet)
	}
}

func TestAStormWithNoResetMustLastTheWholeRun(t *testing.T) {
	o := findings{Report: &Report{Report: &check.Report{Sent: 1, Votes: 1, Storm: &check.Storm{Mean: 200, Least: 99}}}}
	if unmet := (&Expect{MinStorm: 100}).unmet(o, 4); !strings.Contains(fmt.Sprint(unmet), "only 99 queries") {
		t.Errorf("got %v", unmet)
	}
}
